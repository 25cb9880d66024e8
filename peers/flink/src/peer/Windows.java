package peer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Slides the windows of some queries a second at a time, and answers them. Flink's own sliding
 * windows would add each pane to every window that holds it: up to 900 of them.
 */
final class Windows extends AbstractStreamOperator<byte[]> implements OneInputStreamOperator<Tuple3<Integer, Long, byte[]>, byte[]> {
  private record Standing(Index.Query query, Summary.Window window) {}

  private static final int ANSWER = 24;

  private final Summary summary;
  private transient List<Standing> mine;
  private transient Map<Long, Map<Integer, List<byte[]>>> open; // by second and query

  Windows(Summary summary) {
    this.summary = summary;
  }

  @Override
  public void open() {
    var task = getRuntimeContext().getTaskInfo();
    mine = Index.get().queries.stream().filter(q -> q.id() % task.getNumberOfParallelSubtasks() == task.getIndexOfThisSubtask())
        .map(q -> new Standing(q, summary.window(q))).toList();
    open = new HashMap<>();
  }

  @Override
  public void processElement(StreamRecord<Tuple3<Integer, Long, byte[]>> record) {
    Tuple3<Integer, Long, byte[]> pane = record.getValue();
    open.computeIfAbsent(pane.f1, second -> new HashMap<>()).computeIfAbsent(pane.f0, query -> new ArrayList<>()).add(pane.f2);
  }

  @Override
  public void processWatermark(Watermark seal) {
    Map<Integer, List<byte[]>> panes = open.containsKey(seal.getTimestamp()) ? open.remove(seal.getTimestamp()) : Map.of();
    long end = seal.getTimestamp() + 1;
    ByteBuffer answers = Feed.buffer(ANSWER * mine.size());
    char[] speeds = new char[4];
    for (Standing s : mine) {
      s.window.slide(panes.getOrDefault(s.query.id(), List.of()));
      if (end % s.query.refresh() == 0) {
        answers.putInt(s.query.id()).putInt((int) end).putLong(s.window.answer(speeds));
        for (char speed : speeds) {
          answers.putChar(speed);
        }
      }
    }
    output.collect(new StreamRecord<>(Arrays.copyOf(answers.array(), answers.position())));
  }
}

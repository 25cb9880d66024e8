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

/** Adds up the territories' parts of each window from {@link LateWindows}, and answers it. */
final class LateAnswers extends AbstractStreamOperator<byte[]> implements OneInputStreamOperator<Tuple3<Integer, Long, byte[]>, byte[]> {
  private transient List<Index.Query> mine;
  /** By second of arrival, and by query. */
  private transient Map<Long, Map<Integer, List<byte[]>>> parts;
  private transient Counts window;
  private transient long newest;

  @Override
  public void open() {
    mine = Windows.queriesOf(getRuntimeContext().getTaskInfo()).toList();
    parts = new HashMap<>();
    window = new Counts(Index.get().speeds);
  }

  @Override
  public void processElement(StreamRecord<Tuple3<Integer, Long, byte[]>> record) {
    var part = record.getValue();
    parts.computeIfAbsent(part.f1, second -> new HashMap<>()).computeIfAbsent(part.f0, query -> new ArrayList<>()).add(part.f2);
  }

  @Override
  public void processWatermark(Watermark seal) {
    if (newest == 0) {
      newest = seal.getTimestamp() - 1;
    }
    while (newest < seal.getTimestamp()) {
      answer(++newest);
      parts.remove(newest);
    }
  }

  private void answer(long second) {
    ByteBuffer answers = Feed.buffer(Windows.ANSWER * mine.size());
    Map<Integer, List<byte[]>> byQuery = parts.getOrDefault(second, Map.of());
    for (Index.Query q : mine) {
      long end = second + 1 - q.waits();
      if (end % q.refresh() == 0) {
        window.clear();
        byQuery.getOrDefault(q.id(), List.of()).forEach(part -> window.addPane(part, 1));
        Windows.putAnswer(answers, q, end, window);
      }
    }
    output.collect(new StreamRecord<>(Arrays.copyOf(answers.array(), answers.position())));
  }
}

package peer;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Slides the windows of some queries a second at a time, and answers them. Flink's own sliding
 * windows would add each pane to every window that holds it: up to 900 of them.
 * The panes are keyed state, by query and second. Their sums are made again after a failure.
 */
final class Windows extends AbstractStreamOperator<byte[]> implements OneInputStreamOperator<Tuple3<Integer, Long, byte[]>, byte[]> {
  private record Window(Index.Query query, Counts sum) {}

  static final int ANSWER = 24;

  private final ListStateDescriptor<byte[]> panes = new ListStateDescriptor<>("panes", Job.BYTES);
  private transient List<Window> mine;
  /** The newest second in the windows, or 0 before the first. */
  private transient long newest;
  private transient ListState<Long> savedNewest;

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    savedNewest = context.getOperatorStateStore().getListState(new ListStateDescriptor<>("newest", Types.LONG));
    savedNewest.get().forEach(second -> newest = second);
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    savedNewest.update(List.of(newest));
  }

  @Override
  public void open() throws Exception {
    mine = queriesOf(getRuntimeContext().getTaskInfo()).map(q -> new Window(q, new Counts(Index.get().speeds))).toList();
    for (Window w : mine) {
      for (int age = 0; newest > 0 && age < w.query.window(); age++) {
        add(w, newest - age, 1);
      }
    }
  }

  @Override
  public void processElement(StreamRecord<Tuple3<Integer, Long, byte[]>> record) throws Exception {
    getPartitionedState(record.getValue().f1, LongSerializer.INSTANCE, panes).add(record.getValue().f2);
  }

  @Override
  public void processWatermark(Watermark seal) throws Exception {
    if (newest == 0) {
      newest = seal.getTimestamp() - 1;
    }
    while (newest < seal.getTimestamp()) {
      slide(++newest);
    }
  }

  private void slide(long second) throws Exception {
    ByteBuffer answers = Feed.buffer(ANSWER * mine.size());
    for (Window w : mine) {
      add(w, second, 1);
      add(w, second - w.query.window(), -1).clear();
      if ((second + 1) % w.query.refresh() == 0) {
        putAnswer(answers, w.query, second + 1, w.sum);
      }
    }
    output.collect(new StreamRecord<>(Arrays.copyOf(answers.array(), answers.position())));
  }

  static Stream<Index.Query> queriesOf(TaskInfo task) {
    return Index.get().queries.stream().filter(q -> task.getIndexOfThisSubtask()
        == KeyGroupRangeAssignment.assignKeyToParallelOperator(q.id(), task.getMaxNumberOfParallelSubtasks(), task.getNumberOfParallelSubtasks()));
  }

  static void putAnswer(ByteBuffer answers, Index.Query query, long end, Counts window) {
    char[] speeds = new char[4];
    answers.putInt(query.id()).putInt((int) end).putLong(window.answer(query.quantiles(), speeds));
    for (char speed : speeds) {
      answers.putChar(speed);
    }
  }

  /** Adds one second's panes to a window's sum or takes them away, and returns them. */
  private ListState<byte[]> add(Window w, long second, int sign) throws Exception {
    setCurrentKey(w.query.id());
    ListState<byte[]> state = getPartitionedState(second, LongSerializer.INSTANCE, panes);
    Iterable<byte[]> found = state.get();
    if (found != null) {
      found.forEach(pane -> w.sum.addPane(pane, sign));
    }
    return state;
  }
}

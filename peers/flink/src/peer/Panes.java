package peer;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Makes, of each second in one territory, a pane for every query that reaches into it.
 * Its checkpoint is the readings of the seconds that are still open.
 */
final class Panes extends AbstractStreamOperator<Tuple3<Integer, Long, byte[]>>
    implements OneInputStreamOperator<Tuple3<Integer, Long, byte[]>, Tuple3<Integer, Long, byte[]>> {

  private transient Counts counts;
  private transient List<Part> parts;
  private transient Border border;
  private transient TreeMap<Long, Readings> open;
  private transient ArrayDeque<Readings> spare;
  private transient ListState<Tuple2<Long, byte[]>> saved;

  /** The sealed second's readings. */
  private transient Run sorted;

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    open = new TreeMap<>();
    spare = new ArrayDeque<>();
    saved = context.getOperatorStateStore().getListState(new ListStateDescriptor<>("open", Types.TUPLE(Types.LONG, Job.BYTES)));
    saved.get().forEach(second -> take(second.f0, second.f1));
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    saved.update(open.entrySet().stream().map(second -> Tuple2.of(second.getKey(), second.getValue().rows())).toList());
  }

  @Override
  public void open() {
    Index index = Index.get();
    parts = Part.of(index, getRuntimeContext().getTaskInfo());
    counts = new Counts(index.speeds);
    border = new Border(index.height);
    sorted = new Run(0, false);
    sorted.starts = new int[index.cells + 2];
  }

  @Override
  public void processElement(StreamRecord<Tuple3<Integer, Long, byte[]>> record) {
    take(record.getValue().f1, record.getValue().f2);
  }

  private void take(long second, byte[] rows) {
    open.computeIfAbsent(second, s -> spare.isEmpty() ? new Readings() : spare.pop()).addAll(rows);
  }

  @Override
  public void processWatermark(Watermark seal) throws Exception {
    while (!open.isEmpty() && open.firstKey() <= seal.getTimestamp()) {
      var second = open.pollFirstEntry();
      sort(second.getValue());
      sorted.tiles = new HashMap<>();
      for (Part part : parts) {
        output.collect(new StreamRecord<>(Tuple3.of(part.query().id(), second.getKey(), pane(part))));
      }
      super.processWatermark(new Watermark(second.getKey()));
      if (spare.size() < 2) {
        spare.push(second.getValue().cleared());
      }
    }
    super.processWatermark(seal);
  }

  private void sort(Readings readings) {
    int[] starts = sorted.starts;
    if (sorted.speeds.length < readings.size) {
      sorted = new Run(readings.size + readings.size / 4, false);
      sorted.starts = starts;
    }
    sorted.size = readings.size;
    char[] xs = sorted.xs, ys = sorted.ys, speeds = sorted.speeds;
    Arrays.fill(starts, 0);
    for (int i = 0; i < readings.size; i++) {
      starts[Readings.cell(readings.places[i]) + 2]++;
    }
    for (int cell = 1; cell < starts.length; cell++) {
      starts[cell] += starts[cell - 1];
    }
    for (int i = 0; i < readings.size; i++) {
      long place = readings.places[i];
      int to = starts[Readings.cell(place) + 1]++;
      xs[to] = Readings.x(place);
      ys[to] = Readings.y(place);
      speeds[to] = readings.speeds[i];
    }
  }

  private byte[] pane(Part part) {
    counts.clear();
    counts.add(part, sorted, border, 1);
    return counts.pane(part.query().epsilon());
  }
}

package peer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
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

  /** A query's tiles as (first cell, end cell), and its terms as (cell, low, high, a, b, c, sign), one after another. */
  private record Part(Index.Query query, int[] tiles, long[] terms) {
    long firstCell() {
      return terms.length > 0 ? terms[0] : tiles[0];
    }
  }

  private static final int TERM = 7;

  private transient Counts counts;
  private transient List<Part> parts;
  private transient int height;
  private transient TreeMap<Long, Readings> open;
  private transient ArrayDeque<Readings> spare;
  private transient ListState<Tuple2<Long, byte[]>> saved;

  // The sealed second's readings in order of cell, and room to clip them.
  private transient int[] starts, windings;
  private transient char[] xs, ys, speeds, inside;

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
    int mine = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
    byte[] territoryOf = index.territories(getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks());
    parts = new ArrayList<>();
    for (Index.Query q : index.queries) {
      int[] tiles = q.tiles().stream().map(t -> new int[] {(int) t[1] << 2 * t[0], (int) (t[1] + 1) << 2 * t[0]})
          .filter(t -> territoryOf[t[0]] == mine).flatMapToInt(Arrays::stream).toArray();
      long[] terms = q.terms().stream().filter(t -> territoryOf[(int) t[0]] == mine).flatMapToLong(Arrays::stream).toArray();
      if (tiles.length + terms.length > 0) {
        parts.add(new Part(q, tiles, terms));
      }
    }
    parts.sort(Comparator.comparingLong(Part::firstCell)); // neighbours find their cells in cache
    counts = new Counts(index.speeds);
    height = index.height;
    starts = new int[index.cells + 2];
    speeds = new char[0];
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
      counts.forgetTiles();
      for (Part part : parts) {
        output.collect(new StreamRecord<>(Tuple3.of(part.query.id(), second.getKey(), pane(part))));
      }
      super.processWatermark(new Watermark(second.getKey()));
      if (spare.size() < 2) {
        spare.push(second.getValue().cleared());
      }
    }
    super.processWatermark(seal);
  }

  private void sort(Readings readings) {
    if (speeds.length <= readings.size) {
      int room = readings.size + readings.size / 4 + 1;
      xs = new char[room];
      ys = new char[room];
      speeds = new char[room];
      inside = new char[room];
      windings = new int[room];
    }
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
    for (int i = 0; i < part.tiles.length; i += 2) {
      counts.addTile(speeds, starts[part.tiles[i]], starts[part.tiles[i + 1]]);
    }
    long[] terms = part.terms;
    int found = 0;
    for (int first = 0, end = 0; first < terms.length; first = end) {
      int cell = (int) terms[first], from = starts[cell], to = starts[cell + 1];
      while (end < terms.length && terms[end] == cell) {
        end += TERM;
      }
      boolean halfPlane = end - first == TERM && terms[first + 1] == 0 && terms[first + 2] == height;
      found = halfPlane ? clip(terms, first, from, to, found) : wind(terms, first, end, from, to, found);
    }
    counts.add(inside, 0, found);
    return counts.pane(part.query.epsilon());
  }

  /** Appends the speeds on one side of a line to inside. Like wind, it has no branch to mispredict. */
  private int clip(long[] terms, int term, int from, int to, int found) {
    long a = terms[term + 3], b = terms[term + 4], c = terms[term + 5];
    for (int i = from; i < to; i++) {
      inside[found] = speeds[i];
      found += (int) (~(a * xs[i] + b * ys[i] + c) >>> 63);
    }
    return found;
  }

  private int wind(long[] terms, int first, int end, int from, int to, int found) {
    Arrays.fill(windings, 0, to - from, 0);
    for (int term = first; term < end; term += TERM) {
      long low = terms[term + 1], top = terms[term + 2] - 1, a = terms[term + 3], b = terms[term + 4], c = terms[term + 5];
      int sign = (int) terms[term + 6];
      for (int i = from; i < to; i++) {
        long y = ys[i];
        windings[i - from] += sign & (int) (~(a * xs[i] + b * y + c | y - low | top - y) >> 63);
      }
    }
    for (int i = from; i < to; i++) {
      inside[found] = speeds[i];
      found += windings[i - from] & 1;
    }
    return found;
  }
}

package peer;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.util.Collector;

/** Is {@link Feed} for readings of any age. It divides them by territory and by second of arrival. */
final class LateFeed extends RichFlatMapFunction<byte[], Tuple3<Integer, Long, byte[]>> {
  /** Between tasks a reading is its fingerprint (8 bytes), its cell (4), and its offsets there, its speed and its age (2 each). */
  static final int ROW = 20;
  private static final int HEADER = 12, READING = 22;

  private transient Index index;
  private transient byte[] territoryOf;
  /** For each territory, the rows that arrive in the record's second, and those that are of the next. */
  private transient ByteBuffer[] rows;

  @Override
  public void open(OpenContext context) {
    int territories = getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks();
    index = Index.get();
    territoryOf = index.territories(territories);
    rows = new ByteBuffer[2 * territories];
    Arrays.fill(rows, Feed.buffer(0));
  }

  @Override
  public void flatMap(byte[] record, Collector<Tuple3<Integer, Long, byte[]>> out) {
    ByteBuffer in = Feed.wrap(record);
    long arrival = Integer.toUnsignedLong(in.getInt(8));
    int count = (record.length - HEADER) / READING;
    if (rows[0].capacity() < ROW * count) {
      Arrays.setAll(rows, i -> Feed.buffer(2 * ROW * count));
    }
    int times = HEADER + 8 * count, xs = times + 4 * count, ys = xs + 4 * count, speeds = ys + 4 * count;
    for (int i = 0; i < count; i++) {
      int x = in.getInt(xs + 4 * i) - index.west, y = in.getInt(ys + 4 * i) - index.south, time = in.getInt(times + 4 * i);
      int column = x / index.width, row = y / index.height, cell = Index.morton(column, row), age = -Math.floorDiv(time, 1000);
      long hash = mix(mix(mix(in.getLong(HEADER + 8 * i)) ^ ((long) x << 32 | y)) ^ 1000 * arrival + time);
      long rest = x - column * index.width | (long) (y - row * index.height) << 16 | (long) in.getChar(speeds + 2 * i) << 32 | (long) Math.max(age, 0) << 48;
      if (age <= index.lateS) {
        rows[2 * territoryOf[cell] + (age >>> 31)].putLong(hash == 0 ? 1 : hash).putInt(cell).putLong(rest);
      }
    }
    for (int i = 0; i < rows.length; i++) {
      if (rows[i].position() > 0) {
        out.collect(Tuple3.of(i / 2, arrival + i % 2, Arrays.copyOf(rows[i].array(), rows[i].position())));
        rows[i].clear();
      }
    }
  }

  private static long mix(long bits) {
    bits *= 0xbf58476d1ce4e5b9L;
    return (bits ^ bits >>> 32) * 0x9e3779b97f4a7c15L;
  }
}

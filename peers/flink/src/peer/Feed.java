package peer;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.util.Collector;

/** Finds the cells of a Kafka record's readings, and divides them by territory and second. ../README.md has the record's layout. */
final class Feed extends RichFlatMapFunction<byte[], Tuple3<Integer, Long, byte[]>> {
  private static final int HEADER = 12, READING = 20;

  private transient Index index;
  private transient byte[] territoryOf;
  /** For each territory, the rows of the record's first second and of the next. */
  private transient ByteBuffer[] rows;

  @Override
  public void open(OpenContext context) {
    int territories = getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks();
    index = Index.get();
    territoryOf = index.territories(territories);
    rows = new ByteBuffer[2 * territories];
    Arrays.fill(rows, buffer(0));
  }

  @Override
  public void flatMap(byte[] record, Collector<Tuple3<Integer, Long, byte[]>> out) {
    ByteBuffer in = wrap(record);
    long first = Integer.toUnsignedLong(in.getInt(8));
    int count = (record.length - HEADER) / READING;
    if (rows[0].capacity() < Readings.ROW * count) {
      Arrays.setAll(rows, i -> buffer(2 * Readings.ROW * count));
    }
    int times = HEADER + 8 * count, xs = times + 2 * count, ys = xs + 4 * count, speeds = ys + 4 * count;
    for (int i = 0; i < count; i++) {
      int x = in.getInt(xs + 4 * i) - index.west, y = in.getInt(ys + 4 * i) - index.south, time = in.getChar(times + 2 * i);
      int column = x / index.width, row = y / index.height, cell = Index.morton(column, row);
      long place = Readings.place(cell, x - column * index.width, y - row * index.height, time % 1000);
      rows[2 * territoryOf[cell] + time / 1000].putLong(in.getLong(HEADER + 8 * i)).putLong(place).putChar(in.getChar(speeds + 2 * i));
    }
    for (int i = 0; i < rows.length; i++) {
      if (rows[i].position() > 0) {
        out.collect(Tuple3.of(i / 2, first + i % 2, Arrays.copyOf(rows[i].array(), rows[i].position())));
        rows[i].clear();
      }
    }
  }

  static ByteBuffer buffer(int size) {
    return wrap(new byte[size]);
  }

  static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}

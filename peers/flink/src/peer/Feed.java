package peer;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.streaming.api.functions.source.legacy.SourceFunction;
import org.apache.flink.streaming.api.watermark.Watermark;

/** Reads batches of readings, finds their cells, and deals them out by territory. */
final class Feed implements SourceFunction<Tuple3<Integer, Long, byte[]>> {
  /** A reading goes on as its cell (4 bytes), its offsets in the cell and its speed (2 each). */
  static final int PLACED = 10;
  private static final int SENT = 26;

  private final int territories;
  private volatile boolean cancelled;

  Feed(int territories) {
    this.territories = territories;
  }

  @Override
  public void run(SourceContext<Tuple3<Integer, Long, byte[]>> out) throws IOException {
    byte[] territoryOf = Index.get().territories(territories);
    ByteBuffer header = buffer(8), batch = buffer(0);
    ByteBuffer[] lots = new ByteBuffer[territories];
    try (Socket socket = Job.connect("PEER_READINGS")) {
      for (DataInputStream in = new DataInputStream(socket.getInputStream()); !cancelled; ) {
        in.readFully(header.array());
        long second = Integer.toUnsignedLong(header.getInt(0));
        int count = header.getInt(4);
        if (count == 0) {
          out.emitWatermark(new Watermark(second));
          continue;
        }
        if (batch.capacity() < SENT * count) {
          batch = buffer(2 * SENT * count);
          Arrays.setAll(lots, i -> buffer(2 * PLACED * count));
        }
        in.readFully(batch.array(), 0, SENT * count);
        deal(batch, count, territoryOf, lots);
        for (int i = 0; i < territories; i++) {
          out.collect(Tuple3.of(i, second, Arrays.copyOf(lots[i].array(), lots[i].position())));
          lots[i].clear();
        }
      }
    }
  }

  private static void deal(ByteBuffer batch, int count, byte[] territoryOf, ByteBuffer[] lots) {
    Index index = Index.get();
    for (int i = 0; i < count; i++) {
      int x = batch.getInt(16 * count + 4 * i) - index.west, y = batch.getInt(20 * count + 4 * i) - index.south;
      int column = x / index.width, row = y / index.height, cell = Index.morton(column, row);
      lots[territoryOf[cell]].putInt(cell).putChar((char) (x - column * index.width)).putChar((char) (y - row * index.height))
          .putChar(batch.getChar(24 * count + 2 * i));
    }
  }

  static ByteBuffer buffer(int size) {
    return wrap(new byte[size]);
  }

  static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  public void cancel() {
    cancelled = true;
  }
}

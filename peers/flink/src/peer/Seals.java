package peer;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;

/**
 * The watermarks of one partition, in seconds. A second is sealed when its grace has passed and every
 * station of the partition has sent all of it. So no reading is dropped as late while Kafka recovers.
 */
final class Seals implements WatermarkGenerator<byte[]> {
  private static final long GRACE_MS = 500;

  /** By station, the last second that it has sent in full. */
  private final Map<Integer, Long> finished = new HashMap<>();
  private int stations = Integer.MAX_VALUE;
  private long sealed;

  @Override
  public void onEvent(byte[] record, long timestamp, WatermarkOutput out) {
    ByteBuffer in = Feed.wrap(record);
    if (finished.isEmpty()) {
      Index index = Index.get();
      stations = Math.ceilDiv(index.stations - in.getInt(0) % index.partitions, index.partitions);
    }
    finished.put(in.getInt(0), Integer.toUnsignedLong(in.getInt(4)));
  }

  @Override
  public void onPeriodicEmit(WatermarkOutput out) {
    long due = (System.currentTimeMillis() - GRACE_MS) / 1000 - 1;
    if (due > sealed && finished.size() == stations) {
      sealed = Math.min(due, Collections.min(finished.values()));
      out.emitWatermark(new Watermark(sealed));
    }
  }
}

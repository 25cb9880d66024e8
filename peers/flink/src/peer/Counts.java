package peer;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts by speed. They subtract, which no library sketch does. A pane is such counts, made as
 * coarse as the query's bound allows: pairs of a step in speed and a count, both as varints.
 */
final class Counts {
  /** From this many readings on, adding a tile's counts is faster than counting its speeds again. */
  private static final int SHARED_FROM = 1000;

  private final int[] counts;
  private long total;
  /** The second's tiles that some query has counted already. */
  private final Map<Long, int[]> tiles = new HashMap<>();
  private ByteBuffer pane;

  Counts(int speeds) {
    counts = new int[speeds];
  }

  void forgetTiles() {
    tiles.clear();
  }

  void clear() {
    Arrays.fill(counts, 0);
    total = 0;
  }

  void add(char[] speeds, int from, int to) {
    count(counts, speeds, from, to);
    total += to - from;
  }

  /** Like add, for a range of the second's speeds that other queries will want too. */
  void addTile(char[] speeds, int from, int to) {
    if (to - from < SHARED_FROM) {
      add(speeds, from, to);
      return;
    }
    long key = ((long) from << 32 | to) * 0x9e3779b97f4a7c15L;
    int[] tile = tiles.computeIfAbsent(key, k -> trimmed(count(new int[counts.length], speeds, from, to)));
    for (int speed = 0; speed < tile.length; speed++) {
      counts[speed] += tile[speed];
    }
    total += to - from;
  }

  /**
   * Moves readings up to a higher speed, but never more than epsilon of them past any one speed.
   * The same then holds for a sum of panes, so its quantiles keep the bound.
   */
  byte[] pane(double epsilon) {
    pane = pane == null ? Feed.buffer(8 * counts.length) : pane.clear();
    long allowed = (long) (epsilon * total), left = total;
    for (int speed = 0, last = 0; left > 0; speed++) {
      int moved = counts[speed];
      for (long enough = Math.min(allowed + 1, left); moved < enough; ) {
        moved += counts[++speed];
      }
      putVarint(speed - last);
      putVarint(moved);
      last = speed;
      left -= moved;
    }
    return Arrays.copyOf(pane.array(), pane.position());
  }

  /** Adds a pane with a sign of 1, and takes it away with -1. */
  void addPane(byte[] bytes, int sign) {
    ByteBuffer in = Feed.wrap(bytes);
    for (int speed = 0; in.hasRemaining(); ) {
      speed += varint(in);
      int count = sign * varint(in);
      counts[speed] += count;
      total += count;
    }
  }

  /** Fills in a speed for each of some rising quantiles, and returns the count. */
  long answer(double[] quantiles, char[] speeds) {
    int speed = 0;
    long upto = counts[0];
    for (int i = 0; i < quantiles.length && total > 0; i++) {
      for (long rank = Math.max(1, (long) Math.ceil(quantiles[i] * total)); upto < rank; ) {
        upto += counts[++speed];
      }
      speeds[i] = (char) speed;
    }
    return total;
  }

  private void putVarint(int value) {
    for (; value > 127; value >>>= 7) {
      pane.put((byte) (value | 128));
    }
    pane.put((byte) value);
  }

  private static int varint(ByteBuffer in) {
    for (int value = 0, shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 127) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static int[] count(int[] counts, char[] speeds, int from, int to) {
    for (int i = from; i < to; i++) {
      counts[speeds[i]]++;
    }
    return counts;
  }

  private static int[] trimmed(int[] counts) {
    int end = counts.length;
    while (counts[end - 1] == 0) {
      end--;
    }
    return Arrays.copyOf(counts, end);
  }
}

package peer;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Counts by speed. They subtract, which no library sketch does. A pane is such counts, made as
 * coarse as the query's bound allows: pairs of a step in speed and a count, both as varints.
 */
final class Counts {
  /** From this many readings on, adding a tile's counts is faster than counting its speeds again. */
  private static final int SHARED_FROM = 1000;

  /** The last is for readings that are to be left out: see {@link Run#olderThan}. It is 0 between calls. */
  private final int[] counts;
  private long total;
  private ByteBuffer pane;

  Counts(int speeds) {
    counts = new int[speeds + 1];
  }

  void clear() {
    Arrays.fill(counts, 0);
    total = 0;
  }

  /** Adds the readings of a run that are in a query's part with a sign of 1, and takes them away with -1. */
  void add(Part part, Run run, Border border, int sign) {
    int[] tiles = part.tiles();
    for (int i = 0, to = 0; i < tiles.length && to < run.size; i += 2) {
      int from = run.startOf(tiles[i], to);
      to = run.startOf(tiles[i + 1], from);
      if (run.tiles == null || to - from < SHARED_FROM) {
        count(counts, run.speeds, from, to, sign);
        total += sign * (to - from);
      } else {
        addTile(run, from, to, sign);
      }
    }
    int found = border.select(part, run);
    count(counts, border.inside, 0, found, sign);
    total += sign * found - counts[counts.length - 1];
    counts[counts.length - 1] = 0;
  }

  /** Adds a range of a run's speeds that other queries will want too. */
  private void addTile(Run run, int from, int to, int sign) {
    long key = ((long) from << 32 | to) * 0x9e3779b97f4a7c15L;
    Tile tile = run.tiles.computeIfAbsent(key, k -> Tile.of(count(new int[counts.length], run.speeds, from, to, 1), to - from));
    int[] some = tile.counts;
    if (sign > 0) {
      for (int speed = 0; speed < some.length; speed++) {
        counts[speed] += some[speed];
      }
    } else {
      for (int speed = 0; speed < some.length; speed++) {
        counts[speed] -= some[speed];
      }
    }
    total += sign * tile.total;
  }

  /** A tile's counts, up to its highest speed. */
  record Tile(int[] counts, int total) {
    static Tile of(int[] counts, int readings) {
      int end = counts.length - 1;
      while (end > 0 && counts[end - 1] == 0) {
        end--;
      }
      return new Tile(Arrays.copyOf(counts, end), readings - counts[counts.length - 1]);
    }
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

  private static int[] count(int[] counts, char[] speeds, int from, int to, int sign) {
    for (int i = from; i < to; i++) {
      counts[speeds[i]] += sign;
    }
    return counts;
  }
}

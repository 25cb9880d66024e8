package peer;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * Exact counts by speed, written by hand. They subtract, which no library sketch does.
 * A pane is pairs of a speed (2 bytes) and its count (4).
 */
final class Counts implements Summary {
  /** From this many readings on, adding a tile's counts is faster than counting its speeds again. */
  private static final int SHARED_FROM = Integer.getInteger("share.from", 1000);

  @Override
  public Builder builder() {
    return new Builder() {
      private final int[] counts = new int[index.speeds];
      private final ByteBuffer pane = Feed.buffer(6 * index.speeds + 6);

      @Override
      void beginPane(Index.Query query) {
        Arrays.fill(counts, 0);
      }

      @Override
      void add(char[] speeds, int from, int to) {
        count(counts, speeds, from, to);
      }

      @Override
      void addTile(char[] speeds, int from, int to) {
        if (to - from < SHARED_FROM) {
          add(speeds, from, to);
          return;
        }
        int[] tile = (int[]) tiles.computeIfAbsent(key(from, to, 0), key -> trimmed(count(new int[counts.length], speeds, from, to)));
        for (int speed = 0; speed < tile.length; speed++) {
          counts[speed] += tile[speed];
        }
      }

      @Override
      byte[] endPane() {
        int size = 0;
        for (int speed = 0; speed < counts.length; speed++) {
          pane.putChar(size, (char) speed).putInt(size + 2, counts[speed]);
          size += 6 & -counts[speed] >> 31;
        }
        return Arrays.copyOf(pane.array(), size);
      }
    };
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

  @Override
  public Window window(Index.Query query) {
    return new Window() {
      private final int[] counts = new int[Index.get().speeds];
      private final ArrayDeque<List<byte[]>> seconds = new ArrayDeque<>();
      private long total;

      @Override
      public void slide(List<byte[]> panes) {
        seconds.add(panes);
        panes.forEach(pane -> add(Feed.wrap(pane), 1));
        if (seconds.size() > query.window()) {
          seconds.remove().forEach(pane -> add(Feed.wrap(pane), -1));
        }
      }

      private void add(ByteBuffer pane, int sign) {
        for (int at = 0; at < pane.limit(); at += 6) {
          int count = sign * pane.getInt(at + 2);
          counts[pane.getChar(at)] += count;
          total += count;
        }
      }

      @Override
      public long answer(char[] speeds) {
        int speed = 0;
        long upto = counts[0];
        for (int i = 0; i < query.quantiles().length && total > 0; i++) {
          for (long rank = Math.max(1, (long) Math.ceil(query.quantiles()[i] * total)); upto < rank; ) {
            upto += counts[++speed];
          }
          speeds[i] = (char) speed;
        }
        return total;
      }
    };
  }
}

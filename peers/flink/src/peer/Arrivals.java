package peer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;

/** A territory's readings, each once: those that arrive in the present second, and all that any window still needs. */
final class Arrivals {
  /** A run is merged into the one before it unless that is this many times as large. */
  private static final int RATIO = 6;
  private static final int TOUCHED_AT_ONCE = 256;

  private final int firstCell, endCell, keptS;
  private final long usualReadings;
  private final char leftOut;
  /** By age. They move up by one in each second. */
  private final Fingerprints[] seen;
  private final List<List<Run>> kept = new ArrayList<>();

  // The present second's, in the order in which they came: their cells, and their other columns as in a row.
  private int count;
  private int[] cells = new int[0];
  private long[] rests = new long[0];
  long touched;

  /** Once the second is sealed, the first has all of them, and band k those that are at least 2^k seconds old. */
  private final Run[] bands = new Run[13];

  Arrivals(Index index, int firstCell, int endCell, int keptS) {
    this.firstCell = firstCell;
    this.endCell = endCell;
    this.keptS = keptS;
    usualReadings = index.load(firstCell, endCell);
    leftOut = (char) index.speeds;
    seen = new Fingerprints[index.lateS + 1];
    Arrays.setAll(bands, k -> new Run(0, true));
  }

  /** Takes rows of {@link LateFeed}, and drops the repeats. */
  void add(byte[] rows) {
    if (count + rows.length / LateFeed.ROW > cells.length) {
      cells = Arrays.copyOf(cells, 2 * (count + rows.length / LateFeed.ROW));
      rests = Arrays.copyOf(rests, cells.length);
    }
    ByteBuffer in = Feed.wrap(rows);
    for (int from = 0, end; from < rows.length; from = end) {
      end = Math.min(from + TOUCHED_AT_ONCE * LateFeed.ROW, rows.length);
      for (int at = from; at < end; at += LateFeed.ROW) {
        int age = in.getChar(at + 18);
        if (seen[age] == null) {
          seen[age] = new Fingerprints(usualReadings);
        }
        touched += seen[age].touch(in.getLong(at));
      }
      for (int at = from; at < end; at += LateFeed.ROW) {
        if (seen[in.getChar(at + 18)].add(in.getLong(at))) {
          cells[count] = in.getInt(at + 8);
          rests[count++] = in.getLong(at + 12);
        }
      }
    }
  }

  /** Ends the present second. */
  void seal() {
    sort();
    for (int k = 1; k < bands.length; k++) {
      bands[k] = bands[k - 1].atLeast(1 << k, withRoom(bands[k], bands[k - 1].size + 1)).indexed(firstCell, endCell);
    }
    kept.addFirst(new ArrayList<>());
    if (kept.size() > keptS + 1) {
      kept.removeLast();
    }
    file(bands[0]);
    System.arraycopy(seen, 0, seen, 1, seen.length - 1);
    seen[0] = null;
    count = 0;
  }

  private static Run withRoom(Run run, int size) {
    return run.cells.length >= size ? run : new Run(size + size / 4, true);
  }

  private void sort() {
    Run all = bands[0] = withRoom(bands[0], count);
    int[] starts = new int[endCell - firstCell + 2];
    for (int i = 0; i < count; i++) {
      starts[cells[i] - firstCell + 2]++;
    }
    for (int cell = 1; cell < starts.length; cell++) {
      starts[cell] += starts[cell - 1];
    }
    for (int i = 0; i < count; i++) {
      int to = starts[cells[i] - firstCell + 1]++;
      all.cells[to] = cells[i];
      all.xs[to] = (char) rests[i];
      all.ys[to] = (char) (rests[i] >> 16);
      all.speeds[to] = (char) (rests[i] >> 32);
      all.ages[to] = (char) (rests[i] >> 48);
    }
    all.size = count;
    all.starts = starts;
    all.firstCell = firstCell;
  }

  /** Keeps each reading with its own second. */
  private void file(Run all) {
    int[] sizes = new int[seen.length];
    for (int i = 0; i < all.size; i++) {
      sizes[all.ages[i]]++;
    }
    Run[] byAge = new Run[seen.length];
    Arrays.setAll(byAge, age -> sizes[age] > 0 ? new Run(sizes[age], false) : null);
    Arrays.fill(sizes, 0);
    for (int i = 0; i < all.size; i++) {
      byAge[all.ages[i]].set(sizes[all.ages[i]]++, all, i);
    }
    for (int age = 0; age < Math.min(kept.size(), byAge.length); age++) {
      List<Run> runs = kept.get(age);
      Run run = byAge[age];
      while (run != null && !runs.isEmpty() && runs.getLast().size < RATIO * run.size) {
        Run last = runs.removeLast();
        run = last.size >= run.size ? last.with(run) : run.with(last);
      }
      if (run != null) {
        runs.add(run.indexed(firstCell, endCell));
      }
    }
  }

  /**
   * Returns the readings that have now both arrived and reached some age, and had not a second ago: all of the second that is so old, and the older ones
   * that have just come. They are valid until room is used again.
   */
  List<Run> reaching(int age, boolean shared, char[] room) {
    List<Run> runs = new ArrayList<>();
    if (age == 0) {
      runs.add(bands[0]);
    } else {
      runs.addAll(age < kept.size() ? kept.get(age) : List.of());
      runs.add(bands[Math.min(31 - Integer.numberOfLeadingZeros(age + 1), bands.length - 1)].olderThan(age, leftOut, room));
    }
    runs.forEach(run -> run.tiles = shared ? new HashMap<>() : null);
    return runs;
  }

  /** Returns how long the room for {@link #reaching} must be. */
  int sealed() {
    return bands[0].size;
  }
}

package peer;

import java.util.Map;

/** Readings in order of cell, in columns. */
final class Run {
  int size;
  int[] cells;
  char[] xs, ys, speeds;
  /** In seconds; only of readings that have just arrived. */
  char[] ages;
  /** If set, the index of each cell's first reading, from firstCell on. Otherwise cells are searched for. */
  int[] starts;
  int firstCell;
  /** If set, the tiles that some query has counted already. */
  Map<Long, Counts.Tile> tiles;

  private Run() {}

  Run(int size, boolean withAges) {
    this.size = size;
    cells = new int[size];
    xs = new char[size];
    ys = new char[size];
    speeds = new char[size];
    ages = withAges ? new char[size] : null;
  }

  /** Returns the index of the first reading in a cell or after it, given that this is at least from. */
  int startOf(int cell, int from) {
    if (starts != null) {
      return starts[cell - firstCell];
    }
    int step = 1;
    for (; from + step <= size && cells[from + step - 1] < cell; step *= 2) {
      from += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      from += from + step <= size && cells[from + step - 1] < cell ? step : 0;
    }
    return from;
  }

  /** Gives the run its starts, unless it has too few readings for that to pay. */
  Run indexed(int first, int end) {
    if (size > (end - first) / 2) {
      firstCell = first;
      starts = new int[end - first + 1];
      for (int i = 0; i < size; i++) {
        starts[cells[i] - first + 1]++;
      }
      for (int cell = 1; cell < starts.length; cell++) {
        starts[cell] += starts[cell - 1];
      }
    }
    return this;
  }

  void set(int at, Run from, int i) {
    cells[at] = from.cells[i];
    xs[at] = from.xs[i];
    ys[at] = from.ys[i];
    speeds[at] = from.speeds[i];
  }

  /** Merges in a run that is no larger. */
  Run with(Run other) {
    Run both = new Run(size + other.size, false);
    int done = 0;
    for (int i = 0; i < other.size; i++) {
      if (i == 0 || other.cells[i] != other.cells[i - 1]) {
        int before = startOf(other.cells[i], done);
        both.copy(done + i, this, done, before - done);
        done = before;
      }
      both.set(done + i, other, i);
    }
    both.copy(done + other.size, this, done, size - done);
    return both;
  }

  private void copy(int at, Run from, int first, int count) {
    if (count < 8) {
      for (int i = 0; i < count; i++) {
        set(at + i, from, first + i);
      }
      return;
    }
    System.arraycopy(from.cells, first, cells, at, count);
    System.arraycopy(from.xs, first, xs, at, count);
    System.arraycopy(from.ys, first, ys, at, count);
    System.arraycopy(from.speeds, first, speeds, at, count);
  }

  /** Copies the readings of at least some age into a run that has room for all of these. */
  Run atLeast(int age, Run into) {
    int found = 0;
    for (int i = 0; i < size; i++) {
      into.set(found, this, i);
      into.ages[found] = ages[i];
      found += age - 1 - ages[i] >>> 31;
    }
    into.size = found;
    into.starts = null;
    return into;
  }

  /** Returns the same columns, but with the speed leftOut for all readings up to some age. That is far cheaper than to remove them. */
  Run olderThan(int age, char leftOut, char[] room) {
    Run view = new Run();
    view.size = size;
    view.cells = cells;
    view.xs = xs;
    view.ys = ys;
    view.starts = starts;
    view.firstCell = firstCell;
    view.speeds = room;
    for (int i = 0; i < size; i++) {
      int older = (short) (age - ages[i]) >> 15;
      room[i] = (char) (speeds[i] & older | leftOut & ~older);
    }
    return view;
  }
}

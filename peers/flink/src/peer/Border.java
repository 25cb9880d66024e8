package peer;

import java.util.Arrays;

/** Finds the speeds of the readings that lie inside a query's border cells. */
final class Border {
  private final int height;
  private int[] windings = new int[0];
  /** The speeds that have been found. */
  char[] inside = new char[0];

  Border(int height) {
    this.height = height;
  }

  /** Returns how many of a run's readings are in the part's border cells, and inside its area. */
  int select(Part part, Run run) {
    if (inside.length <= run.size) {
      inside = new char[run.size + run.size / 4 + 1];
      windings = new int[inside.length];
    }
    long[] terms = part.terms();
    int found = 0;
    for (int first = 0, end = 0, to = 0; first < terms.length && to < run.size; first = end) {
      int cell = (int) terms[first], from = run.startOf(cell, to);
      to = run.startOf(cell + 1, from);
      while (end < terms.length && terms[end] == cell) {
        end += Part.TERM;
      }
      if (from < to) {
        boolean halfPlane = end - first == Part.TERM && terms[first + 1] == 0 && terms[first + 2] == height;
        found = halfPlane ? clip(run, terms, first, from, to, found) : wind(run, terms, first, end, from, to, found);
      }
    }
    return found;
  }

  /** Appends the speeds on one side of a line to inside. Like wind, it has no branch to mispredict. */
  private int clip(Run run, long[] terms, int term, int from, int to, int found) {
    char[] xs = run.xs, ys = run.ys, speeds = run.speeds;
    long a = terms[term + 3], b = terms[term + 4], c = terms[term + 5];
    for (int i = from; i < to; i++) {
      inside[found] = speeds[i];
      found += (int) (~(a * xs[i] + b * ys[i] + c) >>> 63);
    }
    return found;
  }

  private int wind(Run run, long[] terms, int first, int end, int from, int to, int found) {
    char[] xs = run.xs, ys = run.ys, speeds = run.speeds;
    Arrays.fill(windings, 0, to - from, 0);
    for (int term = first; term < end; term += Part.TERM) {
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

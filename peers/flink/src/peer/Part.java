package peer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.flink.api.common.TaskInfo;

/** What a query has of one territory: its tiles as (first cell, end cell), and its terms as (cell, low, high, a, b, c, sign). Both are in order of cell. */
record Part(Index.Query query, int[] tiles, long[] terms) {
  static final int TERM = 7;

  /** Returns those of a task's territory. Neighbours follow each other, so that they find their cells in cache. */
  static List<Part> of(Index index, TaskInfo task) {
    int mine = task.getIndexOfThisSubtask();
    byte[] territoryOf = index.territories(task.getNumberOfParallelSubtasks());
    List<Part> parts = new ArrayList<>();
    for (Index.Query q : index.queries) {
      int[] tiles = q.tiles().stream().map(t -> new int[] {(int) t[1] << 2 * t[0], (int) (t[1] + 1) << 2 * t[0]})
          .filter(t -> territoryOf[t[0]] == mine).flatMapToInt(Arrays::stream).toArray();
      long[] terms = q.terms().stream().filter(t -> territoryOf[(int) t[0]] == mine).flatMapToLong(Arrays::stream).toArray();
      if (tiles.length + terms.length > 0) {
        parts.add(new Part(q, tiles, terms));
      }
    }
    parts.sort(Comparator.comparingLong(part -> part.terms.length > 0 ? part.terms[0] : part.tiles[0]));
    return parts;
  }
}

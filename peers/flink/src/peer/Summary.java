package peer;

import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A way to hold the speeds of a pane or a window. */
interface Summary extends Serializable {
  Builder builder();

  Window window(Index.Query query);

  /** Makes one territory's panes. */
  abstract class Builder {
    final Index index = Index.get();
    /** The second's tiles that some query has summed up already, by {@link #key}. */
    final Map<Long, Object> tiles = new HashMap<>();

    void beginSecond() {
      tiles.clear();
    }

    abstract void beginPane(Index.Query query);

    abstract void add(char[] speeds, int from, int to);

    /** Like add, for a range of the second's speeds that other queries will want too. */
    abstract void addTile(char[] speeds, int from, int to);

    abstract byte[] endPane();

    static long key(int from, int to, int kind) {
      return ((long) from << 40 | (long) to << 16 | kind) * 0x9e3779b97f4a7c15L;
    }
  }

  interface Window {
    /** Takes the newest second's panes, one from each territory, and lets the oldest go. */
    void slide(List<byte[]> panes);

    /** Fills in a speed for each quantile, and returns the count. */
    long answer(char[] speeds);
  }
}

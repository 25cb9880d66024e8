package peer;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.datasketches.kll.KllFloatsSketch;
import org.apache.datasketches.kll.KllSketch;
import org.apache.datasketches.quantilescommon.QuantileSearchCriteria;

/**
 * KLL sketches from Apache DataSketches, each sized for its query's bound. The library states its
 * error with 99% confidence, so one who must keep the bound asks for some times less: tighten.
 */
record Kll(double tighten) implements Summary {
  private static final int SHARED_FROM = Integer.getInteger("share.from", 1);

  private int k(Index.Query query) {
    return KllSketch.getKFromEpsilon(query.epsilon() / tighten, false);
  }

  @Override
  public Builder builder() {
    return new Builder() {
      private final float[] items = new float[4096];
      private KllFloatsSketch pane;

      @Override
      void beginPane(Index.Query query) {
        pane = KllFloatsSketch.newHeapInstance(k(query));
      }

      @Override
      void add(char[] speeds, int from, int to) {
        update(pane, speeds, from, to);
      }

      /** A sketch of fewer than k readings has not compressed them, and is no faster to merge. */
      @Override
      void addTile(char[] speeds, int from, int to) {
        int k = pane.getK();
        if (to - from < SHARED_FROM * k) {
          add(speeds, from, to);
        } else {
          pane.merge((KllFloatsSketch) tiles.computeIfAbsent(key(from, to, k), key -> update(KllFloatsSketch.newHeapInstance(k), speeds, from, to)));
        }
      }

      @Override
      byte[] endPane() {
        return pane.toByteArray();
      }

      private KllFloatsSketch update(KllFloatsSketch sketch, char[] speeds, int from, int to) {
        for (; from < to; from += items.length) {
          int count = Math.min(items.length, to - from);
          for (int i = 0; i < count; i++) {
            items[i] = speeds[from + i];
          }
          sketch.update(items, 0, count);
        }
        return sketch;
      }
    };
  }

  @Override
  public Window window(Index.Query query) {
    return new TwoStacks(query, k(query));
  }

  /** Sketches do not subtract, so a window is two stacks, at a few merges a second however long it is. */
  private static final class TwoStacks implements Window {
    private final Index.Query query;
    private final int k;
    private final ArrayDeque<KllFloatsSketch> older = new ArrayDeque<>(); // each holds its second and those beneath it
    private final List<KllFloatsSketch> newer = new ArrayList<>(); // one second each
    private KllFloatsSketch allNewer;

    /** It starts full of empty seconds, split so that queries turn their stacks at different times. */
    TwoStacks(Index.Query query, int k) {
      this.query = query;
      this.k = k;
      allNewer = merged();
      KllFloatsSketch empty = merged();
      for (int i = 0; i < query.window(); i++) {
        (i < query.id() * 7919L % query.window() ? older : newer).add(empty);
      }
    }

    @Override
    public void slide(List<byte[]> panes) {
      if (older.isEmpty()) {
        turn();
      }
      older.pop();
      KllFloatsSketch second = panes.isEmpty() ? merged() : KllFloatsSketch.heapify(MemorySegment.ofArray(panes.get(0)));
      panes.stream().skip(1).forEach(pane -> second.merge(KllFloatsSketch.heapify(MemorySegment.ofArray(pane))));
      newer.add(second);
      allNewer.merge(second);
    }

    private void turn() {
      for (int i = newer.size() - 1; i >= 0; i--) {
        KllFloatsSketch second = newer.get(i);
        if (older.isEmpty()) {
          older.push(second);
        } else if (second.isEmpty()) {
          older.push(older.peek());
        } else {
          second.merge(older.peek());
          older.push(second);
        }
      }
      newer.clear();
      allNewer = merged();
    }

    @Override
    public long answer(char[] speeds) {
      KllFloatsSketch all = older.isEmpty() ? allNewer : merged(older.peek(), allNewer);
      for (int i = 0; i < query.quantiles().length && !all.isEmpty(); i++) {
        speeds[i] = (char) all.getQuantile(query.quantiles()[i], QuantileSearchCriteria.INCLUSIVE);
      }
      return all.getN();
    }

    private KllFloatsSketch merged(KllFloatsSketch... parts) {
      KllFloatsSketch sum = KllFloatsSketch.newHeapInstance(k);
      for (KllFloatsSketch part : parts) {
        sum.merge(part);
      }
      return sum;
    }
  }
}

package peer;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Keeps the exact counts of each query's window in one territory, while readings come late. A reading enters a window once it has arrived and is as
 * old as the query's wait, and leaves when it is older by the window's length. So all queries with the same such age share their work.
 *
 * <p>It has no checkpoints, since its state is gigabytes a minute. After a failure the job reads the topic again from the start.
 */
final class LateWindows extends AbstractStreamOperator<Tuple3<Integer, Long, byte[]>>
    implements OneInputStreamOperator<Tuple3<Integer, Long, byte[]>, Tuple3<Integer, Long, byte[]>> {

  private record Window(Part part, Counts sum) {}

  private record Change(Window window, int sign) {}

  /** Tiles are shared among at least so many windows. */
  private static final int SHARING = 8;

  private transient List<Window> windows;
  /** By the age at which readings enter or leave. */
  private transient TreeMap<Integer, List<Change>> changes;
  private transient Arrivals arrivals;
  private transient Border border;
  private transient char[] room;
  /** The second that is to be sealed next, or 0 before the first. The rows of later ones wait, so that a reading's first copy counts. */
  private transient long present;
  private transient TreeMap<Long, List<byte[]>> early;

  @Override
  public void open() {
    Index index = Index.get();
    var task = getRuntimeContext().getTaskInfo();
    windows = Part.of(index, task).stream().map(part -> new Window(part, new Counts(index.speeds))).toList();
    changes = new TreeMap<>();
    for (Window w : windows) {
      Index.Query q = w.part.query();
      changes.computeIfAbsent(q.waits(), age -> new ArrayList<>()).add(new Change(w, 1));
      changes.computeIfAbsent(q.waits() + q.window(), age -> new ArrayList<>()).add(new Change(w, -1));
    }
    byte[] territoryOf = index.territories(task.getNumberOfParallelSubtasks());
    int first = 0, end = 0;
    for (byte territory : territoryOf) {
      first += territory < task.getIndexOfThisSubtask() ? 1 : 0;
      end += territory <= task.getIndexOfThisSubtask() ? 1 : 0;
    }
    arrivals = new Arrivals(index, first, end, changes.isEmpty() ? 0 : changes.lastKey());
    border = new Border(index.height);
    room = new char[0];
    early = new TreeMap<>();
  }

  @Override
  public void processElement(StreamRecord<Tuple3<Integer, Long, byte[]>> record) {
    if (record.getValue().f1 == present) {
      arrivals.add(record.getValue().f2);
    } else {
      early.computeIfAbsent(record.getValue().f1, second -> new ArrayList<>()).add(record.getValue().f2);
    }
  }

  @Override
  public void processWatermark(Watermark seal) throws Exception {
    if (present == 0) {
      present = early.isEmpty() ? seal.getTimestamp() : Math.min(seal.getTimestamp(), early.firstKey());
      takeEarly();
    }
    while (present <= seal.getTimestamp()) {
      slide();
      super.processWatermark(new Watermark(present++));
      takeEarly();
    }
  }

  private void takeEarly() {
    early.getOrDefault(present, List.of()).forEach(arrivals::add);
    early.remove(present);
  }

  private void slide() {
    arrivals.seal();
    if (room.length < arrivals.sealed()) {
      room = new char[2 * arrivals.sealed()];
    }
    changes.forEach((age, some) -> {
      List<Run> runs = arrivals.reaching(age, some.size() >= SHARING, room);
      for (Change change : some) {
        for (Run run : runs) {
          change.window.sum.add(change.window.part, run, border, change.sign);
        }
      }
      runs.forEach(run -> run.tiles = null);
    });
    for (Window w : windows) {
      Index.Query q = w.part.query();
      if ((present + 1 - q.waits()) % q.refresh() == 0) {
        output.collect(new StreamRecord<>(Tuple3.of(q.id(), present, w.sum.pane(q.epsilon()))));
      }
    }
  }
}

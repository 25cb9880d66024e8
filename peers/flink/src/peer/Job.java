package peer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.Partitioner;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.legacy.RichSinkFunction;

/**
 * All the standing queries as one Flink job, on a mini-cluster in this process:
 *
 * <pre>Feed -(by territory)-> Panes -(by query)-> Windows -> Subscriber</pre>
 *
 * <p>Records are (key, second, bytes) and hold a whole batch of readings or a whole pane, so Flink's
 * cost for each record hardly matters. A watermark seals a second. State is in plain fields, and
 * there are no checkpoints: this is the least that Flink can cost, and it survives no failure.
 */
public final class Job {
  private Job() {}

  public static void main(String[] args) throws Exception {
    Summary summary = switch (args[0]) {
      case "counts" -> new Counts();
      case "kll" -> new Kll(Double.parseDouble(System.getProperty("kll.tighten", "1")));
      default -> throw new IllegalArgumentException("no summary " + args[0] + ": want counts or kll");
    };
    int parallelism = Integer.parseInt(args[1]);
    Index.get(); // before the feed is opened, which starts the clock

    Configuration settings = new Configuration();
    settings.setString("taskmanager.memory.network.min", "512m");
    settings.setString("taskmanager.memory.network.max", "512m");
    settings.setString("taskmanager.memory.segment-size", "128kb");
    StreamExecutionEnvironment env = StreamExecutionEnvironment.createLocalEnvironment(parallelism, settings);
    env.getConfig().enableObjectReuse();
    env.setBufferTimeout(Long.getLong("flush.ms", 20));

    TypeInformation<byte[]> bytes = TypeInformation.of(byte[].class);
    TypeInformation<Tuple3<Integer, Long, byte[]>> keyed = Types.TUPLE(Types.INT, Types.LONG, bytes);
    DataStream<Tuple3<Integer, Long, byte[]>> readings = env.addSource(new Feed(parallelism), "feed", keyed);
    DataStream<Tuple3<Integer, Long, byte[]>> panes = byKey(readings).transform("panes", keyed, new Panes(summary));
    byKey(panes).transform("windows", bytes, new Windows(summary)).addSink(new Subscriber());
    env.execute("percentiles");
  }

  /** Unlike keyBy, this spreads a few keys evenly. */
  private static DataStream<Tuple3<Integer, Long, byte[]>> byKey(DataStream<Tuple3<Integer, Long, byte[]>> records) {
    return records.partitionCustom((Partitioner<Integer>) (key, tasks) -> key % tasks, record -> record.f0);
  }

  static Socket connect(String portVariable) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(System.getenv(portVariable)));
    socket.setTcpNoDelay(true);
    return socket;
  }

  private static final class Subscriber extends RichSinkFunction<byte[]> {
    private transient Socket socket;

    @Override
    public void open(OpenContext context) throws IOException {
      socket = connect("PEER_ANSWERS");
    }

    @Override
    public void invoke(byte[] answers, Context context) throws IOException {
      socket.getOutputStream().write(answers);
    }
  }
}

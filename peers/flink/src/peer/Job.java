package peer;

import java.io.IOException;
import java.net.URI;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.Partitioner;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * All the standing queries as one Flink job:
 *
 * <pre>Kafka -> Feed -(by territory)-> Panes -(by query)-> Windows -> Kafka</pre>
 *
 * <p>With late readings the three steps are LateFeed, LateWindows and LateAnswers.
 *
 * <p>Records are (key, second, bytes) and hold a whole batch of readings or a whole pane, so Flink's
 * cost for each record hardly matters. State is exactly-once. Answers are written at least once, because
 * a transactional sink would hold each one back until the next checkpoint.
 */
public final class Job {
  static final TypeInformation<byte[]> BYTES = TypeInformation.of(byte[].class);

  private Job() {}

  /** The arguments are the brokers' addresses and the job manager's URL. ../node.sh has the settings. */
  public static void main(String[] args) throws Exception {
    KafkaSource<byte[]> readings = KafkaSource.<byte[]>builder().setBootstrapServers(args[0]).setTopics("readings")
        .setProperty("fetch.min.bytes", "1048576").setProperty("fetch.max.wait.ms", "50")
        .setProperty("max.partition.fetch.bytes", "8388608").setProperty("receive.buffer.bytes", "-1")
        .setValueOnlyDeserializer(new Unchanged()).build();
    KafkaSink<byte[]> answers = KafkaSink.<byte[]>builder().setBootstrapServers(args[0])
        .setDeliveryGuarantee(DeliveryGuarantee.AT_LEAST_ONCE).setProperty("linger.ms", "0")
        .setRecordSerializer(KafkaRecordSerializationSchema.<byte[]>builder().setTopic("answers")
            .setValueSerializationSchema(new Unchanged()).build())
        .build();

    TypeInformation<Tuple3<Integer, Long, byte[]>> keyed = Types.TUPLE(Types.INT, Types.LONG, BYTES);
    StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    boolean late = Index.get().lateS > 0;
    env.fromSource(readings, WatermarkStrategy.forGenerator(context -> new Seals()), "readings")
        .flatMap(late ? new LateFeed() : new Feed(), keyed)
        .partitionCustom((Partitioner<Integer>) (territory, tasks) -> territory, record -> record.f0)
        .transform("panes", keyed, late ? new LateWindows() : new Panes())
        .keyBy(record -> record.f0, Types.INT)
        .transform("windows", BYTES, late ? new LateAnswers() : new Windows())
        .sinkTo(answers);
    awaitTaskManagers(args[1]);
    env.execute("percentiles");
  }

  /** Without this wait, the task manager that registers first would get the whole job. */
  private static void awaitTaskManagers(String jobManager) throws Exception {
    for (String overview = ""; !overview.contains("\"taskmanagers\":2"); Thread.sleep(200)) {
      try (var in = URI.create(jobManager + "/overview").toURL().openStream()) {
        overview = new String(in.readAllBytes());
      } catch (IOException starting) {
        overview = "";
      }
    }
  }

  private static final class Unchanged extends AbstractDeserializationSchema<byte[]> implements SerializationSchema<byte[]> {
    @Override
    public byte[] serialize(byte[] record) {
      return record;
    }

    @Override
    public byte[] deserialize(byte[] record) {
      return record;
    }
  }
}

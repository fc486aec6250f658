package dev.tidemark.example;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The audit's input. Each record is one time step later than the previous one of its task, and
 * gives the size of the values to write.
 */
final class AuditInputGenerator implements AutoCloseable {
  private static final int STEP_MS = 20;

  /** Event time runs faster than the clock, and a broker rejects future timestamps. */
  private final long startMs = System.currentTimeMillis() - Duration.ofHours(20).toMillis();

  private final LocalCluster cluster;
  private final KafkaProducer<byte[], String> producer;
  private final SplittableRandom random;
  private final String value;
  private final long[] sent;

  AuditInputGenerator(LocalCluster cluster, int tasks, int valueBytes, long seed) {
    // A new topic may reject the first batch, and the second must not overtake it.
    Map<String, Object> config =
        Map.of("bootstrap.servers", cluster.kafka, "max.in.flight.requests.per.connection", 1);
    this.cluster = cluster;
    this.producer = new KafkaProducer<>(config, new ByteArraySerializer(), new StringSerializer());
    this.random = new SplittableRandom(seed);
    this.value = String.valueOf(valueBytes);
    this.sent = new long[tasks];
  }

  /** Sends 100 ms of input to each task whose lag is under 3 s of input. */
  void tick(int perSecond) throws Exception {
    var committed = cluster.offsets(RecordingProcessor.JOB);
    int share = Math.max(1, perSecond / sent.length / 10);
    for (int task = 0; task < sent.length; task++) {
      for (int i = 0;
          i < share && sent[task] < committed.getOrDefault(task, 0L) + 30 * share;
          i++) {
        byte[] key = StoreCall.bytes(StoreCall.key(random));
        long time = startMs + sent[task]++ * STEP_MS;
        producer.send(new ProducerRecord<>(JobInstance.INPUT, task, time, key, value));
      }
    }
    Wait.pause(Duration.ofMillis(100));
  }

  long count() {
    return LongStream.of(sent).sum();
  }

  List<Long> times(int task) {
    return LongStream.range(0, sent[task]).mapToObj(index -> startMs + index * STEP_MS).toList();
  }

  @Override
  public void close() {
    producer.close();
  }
}

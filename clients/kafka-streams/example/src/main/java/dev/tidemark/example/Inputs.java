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
 * The probe's input. Each record is one step later than the last one of its task, and says how long
 * the values are that it should cause.
 */
final class Inputs implements AutoCloseable {
  private static final int STEP_MS = 20;

  /** Event time runs faster than the clock, and a broker takes nothing from the future. */
  private final long startMs = System.currentTimeMillis() - Duration.ofHours(20).toMillis();

  private final Site site;
  private final KafkaProducer<byte[], String> producer;
  private final SplittableRandom random;
  private final String value;
  private final long[] sent;

  Inputs(Site site, int tasks, int valueBytes, long seed) {
    // A new topic may refuse the first batch, and a second must not pass it.
    Map<String, Object> config =
        Map.of("bootstrap.servers", site.kafka, "max.in.flight.requests.per.connection", 1);
    this.site = site;
    this.producer = new KafkaProducer<>(config, new ByteArraySerializer(), new StringSerializer());
    this.random = new SplittableRandom(seed);
    this.value = String.valueOf(valueBytes);
    this.sent = new long[tasks];
  }

  /** Sends a tenth of a second's worth to each task that is less than three seconds' behind. */
  void tick(int perSecond) throws Exception {
    var committed = site.offsets(Probe.JOB);
    int share = Math.max(1, perSecond / sent.length / 10);
    for (int task = 0; task < sent.length; task++) {
      for (int i = 0;
          i < share && sent[task] < committed.getOrDefault(task, 0L) + 30 * share;
          i++) {
        byte[] key = Call.bytes(Call.key(random));
        long time = startMs + sent[task]++ * STEP_MS;
        producer.send(new ProducerRecord<>(Instance.INPUT, task, time, key, value));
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

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.TaskCorruptedException;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyProcessorContext;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A processor may write in its {@code init}, where Kafka 3.9 has no record. */
class PutInInitTest {
  private static final class Seed extends ContextualProcessor<String, String, String, String> {
    private KeyValueStore<String, String> rows;

    @Override
    public void init(ProcessorContext<String, String> context) {
      super.init(context);
      rows = context.getStateStore("rows");
      rows.put("seed", "v");
    }

    @Override
    public void process(Record<String, String> record) {
      context().forward(record.withValue(rows.get("seed")));
    }
  }

  /** Returns what the first record reads. */
  public record Story(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      Broker.create(1, job + "-in", job + "-out");
      var supplier = TidemarkStores.persistentKeyValueStore("rows", Duration.ofDays(1));
      var topology =
          new Topology()
              .addSource("in", job + "-in")
              .addProcessor("seed", Seed::new, "in")
              .addSink("out", job + "-out", "seed")
              .addStateStore(
                  Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()), "seed");
      Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", 0, 1000L, "k", "v"));
      try (var instance = new Instance(topology, Instance.onTidemark(job, Map.of()))) {
        instance.await("the answer", () -> !Broker.committed(job + "-out").isEmpty());
      }
      return Broker.committed(job + "-out").get(0).value();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.9.2", OlderStreams.BUILT})
  void toAStoreWithARetention(String version) throws Exception {
    assertEquals("v", OlderStreams.run(version, Story.class));
  }

  /** The second of three records fails its task once, while no transaction is open. */
  public record Revival(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(1, job, out);
      List.of("dropped", "fails", "polled")
          .forEach(key -> Broker.PRODUCER.send(new ProducerRecord<>(job, key, "v")));
      Broker.PRODUCER.flush();
      var hasFailed = new AtomicBoolean();
      var builder = new StreamsBuilder();
      builder.<String, String>stream(job)
          .peek(
              (key, value) -> {
                if (key.equals("fails") && !hasFailed.getAndSet(true)) {
                  throw new TaskCorruptedException(Set.of(new TaskId(0, 0)));
                }
              })
          .filter((key, value) -> !key.equals("dropped"))
          .toTable(Materialized.as("s"))
          .toStream()
          .to(out);
      var props = Instance.onTidemark(job, Map.of("commit.interval.ms", 500));
      var starts = new AtomicInteger();
      builder.<String, String>stream(job).processValues(() -> new SlowInit(starts));
      try (var instance = new Instance(builder.build(), props)) {
        instance.await("the revival", () -> starts.get() > 1);
        Broker.PRODUCER.send(new ProducerRecord<>(job, "last", "v"));
        instance.await("the last record", () -> keys(out).contains("last"));
      }
      return keys(out).toString();
    }
  }

  private static List<String> keys(String topic) {
    return Broker.committed(topic).stream().map(ConsumerRecord::key).toList();
  }

  /** After a revival it outlasts the commit interval, so a commit comes before the next poll. */
  private record SlowInit(AtomicInteger starts) implements FixedKeyProcessor<String, String, Void> {
    @Override
    public void init(FixedKeyProcessorContext<String, Void> context) {
      Utils.sleep(starts.incrementAndGet() > 1 ? 600 : 0);
    }

    @Override
    public void process(FixedKeyRecord<String, String> record) {}
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.9.2", "4.2.2", OlderStreams.BUILT})
  void aTaskThatIsRevivedOutsideATransactionSkipsNoInput(String version) throws Exception {
    assertEquals("[fails, polled, last]", OlderStreams.run(version, Revival.class));
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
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
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Whatever fails as one task closes in a clean stop, all tasks keep their unlogged stores. That of
 * a task whose own close throws is rolled back, where Streams would erase it.
 */
class FailedCloseTest {
  private static final int TASKS = 3;

  /** The producer's methods that fail from the first task's close on. */
  private static volatile List<String> failing = List.of();

  public static final class Fails extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (!failing.contains(method.getName())) {
            return forward(method, args);
          }
          if (!method.getName().equals("send")) {
            throw new TimeoutException("on purpose");
          }
          // As with a real failure, Streams learns of it only later.
          ((Callback) args[1]).onCompletion(null, new ProducerFencedException("on purpose"));
          return null;
        }
      }.as(Producer.class);
    }
  }

  /** Its arguments are what fails. Returns what each task's unlogged and remote store have then. */
  public record Stop(List<String> faults) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      Broker.create(TASKS, job);
      Broker.create(1, job + "-seen");
      for (int task = 0; task < TASKS; task++) {
        Broker.PRODUCER.send(new ProducerRecord<>(job, task, "k", "v"));
      }
      var props =
          Instance.onTidemark(
              job,
              Map.of(
                  "default.client.supplier", Fails.class, TidemarkConfig.ALLOW_UNLOGGED_LOSS, "u"));
      try (var instance = start(job, props, faults, new ConcurrentSkipListMap<>())) {
        instance.await("the input", () -> Broker.committed(job + "-seen").size() == TASKS);
      } finally {
        failing = List.of();
      }
      var found = new ConcurrentSkipListMap<Integer, String>();
      try (var instance = start(job, props, List.of(), found)) {
        instance.await("all tasks", () -> found.size() == TASKS);
      }
      return String.join(" | ", found.values());
    }
  }

  private static Instance start(
      String job, Properties props, List<String> faults, Map<Integer, String> found) {
    var builder = new StreamsBuilder();
    builder.addStateStore(store(TidemarkStores.persistentKeyValueStore("u")).withLoggingDisabled());
    builder.addStateStore(store(TidemarkStores.persistentKeyValueStore("s")));
    builder.addStateStore(store(Stores.inMemoryKeyValueStore("cached")).withCachingEnabled());
    var input = builder.<String, String>stream(job);
    input.to(job + "-seen");
    input.process(() -> new Saves(faults, found), "u", "s", "cached");
    return new Instance(builder.build(), props);
  }

  private static StoreBuilder<?> store(KeyValueBytesStoreSupplier supplier) {
    return Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String());
  }

  private static final class Saves extends ContextualProcessor<String, String, Void, Void> {
    private final List<String> faults;
    private final Map<Integer, String> found;

    Saves(List<String> faults, Map<Integer, String> found) {
      this.faults = faults;
      this.found = found;
    }

    private KeyValueStore<String, String> store(String name) {
      return context().getStateStore(name);
    }

    @Override
    public void init(ProcessorContext<Void, Void> context) {
      super.init(context);
      found.put(context.taskId().partition(), store("u").get("k") + " " + store("s").get("k"));
    }

    @Override
    public void process(Record<String, String> record) {
      store("u").put("k", "kept");
      store("s").put("k", "running");
    }

    @Override
    public void close() {
      if (faults.isEmpty()) {
        return;
      }
      failing = faults;
      store("cached").put("k", "closed");
      store("s").put("k", "closed");
      if (faults.contains("job") && context().taskId().partition() == 0) {
        throw new UnsupportedOperationException("on purpose");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3.9.2", "built"})
  void ifOneCloseThrowsTheOtherTasksCommitTheirs(String version) throws Exception {
    assertEquals(
        "kept running | kept closed | kept closed", OlderStreams.run(version, Stop.class, "job"));
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.2, sendOffsetsToTransaction",
    "3.9.2, commitTransaction",
    "3.9.2, job abortTransaction",
    "built, send",
    "built, commitTransaction"
  })
  void ifKafkaFailsOnlyTheWritesInCloseAreLost(String version, String faults) throws Exception {
    assertEquals(
        "kept running | kept running | kept running",
        OlderStreams.run(version, Stop.class, faults.split(" ")));
  }
}

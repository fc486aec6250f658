package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.TopologyConfig;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.api.FixedKeyProcessorSupplier;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorSupplier;
import org.apache.kafka.streams.processor.api.ProcessorWrapper;
import org.apache.kafka.streams.processor.api.WrappedFixedKeyProcessorSupplier;
import org.apache.kafka.streams.processor.api.WrappedProcessorSupplier;
import org.apache.kafka.streams.state.BuiltInDslStoreSuppliers;
import org.apache.kafka.streams.state.StoreBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many retentions of stream time pass within a second, some of them in one step. */
class EmissionInBacklogTest {
  private static final int RECORDS = 200;
  private static final Duration SIZE = Duration.ofSeconds(20);
  private static final Duration GRACE = Duration.ofSeconds(5);

  /**
   * Gives the results that were not emitted on close exactly once, as their last updates had them.
   */
  public record Story(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      Broker.create(1, job, job + "-seen", job + "-updates", job + "-closes");
      var props = Instance.onTidemark(job, Map.of("statestore.cache.max.bytes", args.get(0)));
      if (args.contains("wrapped")) {
        props.put("processor.wrapper.class", Wrapper.class);
      }
      if (args.contains("ROCKS_DB")) {
        props.put("dsl.store.suppliers.class", BuiltInDslStoreSuppliers.ROCKS_DB.getClass());
      } else if (args.contains("IN_MEMORY")) {
        props.put("dsl.store.suppliers.class", BuiltInDslStoreSuppliers.IN_MEMORY.getClass());
      }
      var builder = new StreamsBuilder(new TopologyConfig(new StreamsConfig(props)));
      var input = builder.<String, String>stream(job);
      input.to(job + "-seen");
      count(input.groupByKey(), EmitStrategy.onWindowUpdate(), job + "-updates");
      count(input.groupByKey(), EmitStrategy.onWindowClose(), job + "-closes");
      var random = new Random(1);
      long time = 1_000_000;
      for (int sent = 1; sent < RECORDS; sent++) {
        time += random.nextInt(sent % 20 == 0 ? 400_000 : 6000);
        Broker.PRODUCER.send(
            new ProducerRecord<>(job, 0, time - random.nextInt(4000), "k" + random.nextInt(3), ""));
      }
      Broker.PRODUCER.send(new ProducerRecord<>(job, 0, time + 400_000, "last", ""));

      try (var instance = new Instance(builder.build(), props)) {
        instance.await("the input", () -> Broker.committed(job + "-seen").size() == RECORDS);
      }
      var missing = new TreeMap<String, String>();
      Broker.committed(job + "-updates").forEach(it -> missing.put(it.key(), it.value()));
      missing
          .entrySet()
          .removeIf(it -> it.getKey().contains("last") || it.getValue().equals("null"));
      assertTrue(missing.size() > RECORDS);
      var wrong =
          Broker.committed(job + "-closes").stream()
              .filter(it -> !missing.remove(it.key(), it.value()))
              .count();
      return missing.size() + " missing, " + wrong + " wrong";
    }

    private static void count(
        KGroupedStream<String, String> keys, EmitStrategy emit, String topic) {
      var tumbling = TimeWindows.ofSizeAndGrace(SIZE, GRACE);
      Map.of(
              "tumbling",
              keys.windowedBy(tumbling).emitStrategy(emit).count(),
              "hopping",
              keys.windowedBy(tumbling.advanceBy(GRACE)).emitStrategy(emit).count(),
              "sliding",
              keys.windowedBy(SlidingWindows.ofTimeDifferenceAndGrace(SIZE, GRACE))
                  .emitStrategy(emit)
                  .count(),
              "sessions",
              keys.windowedBy(SessionWindows.ofInactivityGapAndGrace(SIZE, GRACE))
                  .emitStrategy(emit)
                  .count())
          .forEach(
              (name, table) ->
                  table
                      .toStream()
                      .map((window, count) -> KeyValue.pair(name + window, "" + count))
                      .to(topic));
    }
  }

  @ParameterizedTest
  @CsvSource({"built,0", "built,1000000", "3.9.2,0"})
  void noWindowExpiresBeforeItIsEmitted(String version, String cacheBytes) throws Exception {
    assertEquals("0 missing, 0 wrong", OlderStreams.run(version, Story.class, cacheBytes));
  }

  public static final class Wrapper implements ProcessorWrapper {
    @Override
    public <K, V, L, W> WrappedProcessorSupplier<K, V, L, W> wrapProcessorSupplier(
        String name, ProcessorSupplier<K, V, L, W> supplier) {
      return new WrappedProcessorSupplier<>() {
        @Override
        public Processor<K, V, L, W> get() {
          return new ForwardingProxy<>(supplier.get()) {
            @Override
            public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
              return forward(method, args);
            }
          }.as(Processor.class);
        }

        @Override
        public Set<StoreBuilder<?>> stores() {
          return supplier.stores();
        }
      };
    }

    @Override
    public <K, V, W> WrappedFixedKeyProcessorSupplier<K, V, W> wrapFixedKeyProcessorSupplier(
        String name, FixedKeyProcessorSupplier<K, V, W> supplier) {
      return ProcessorWrapper.asWrappedFixedKey(supplier);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "built,wrapped",
    "4.2.2,wrapped",
    "built,ROCKS_DB",
    "3.9.2,ROCKS_DB",
    "built,IN_MEMORY"
  })
  void norDoesOneOfAWrappedOperatorOrOfALocalStore(String version, String kind) throws Exception {
    assertEquals("0 missing, 0 wrong", OlderStreams.run(version, Story.class, "0", kind));
  }
}

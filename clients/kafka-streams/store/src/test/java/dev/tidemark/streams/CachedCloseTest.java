package dev.tidemark.streams;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.ValueTransformerWithKey;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.BuiltInDslStoreSuppliers;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.TimestampedKeyValueStore;
import org.apache.kafka.streams.state.ValueAndTimestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A {@code close} writes three rows to a record cache, which forwards to earlier processors. */
class CachedCloseTest {
  private static final String ALL_ROWS = "k1x2y3z4 k1x2y3z4";

  private static final class SavesThreeRows
      extends ContextualProcessor<String, String, Void, Void> {
    private final boolean savesAgain;

    SavesThreeRows(boolean savesAgain) {
      this.savesAgain = savesAgain;
    }

    @Override
    public void process(Record<String, String> record) {}

    @Override
    public void close() {
      TimestampedKeyValueStore<String, Long> store = context().getStateStore("s");
      var keys = List.of("x", "y", "z");
      if (savesAgain || store.get("x") == null) {
        keys.forEach(key -> store.put(key, ValueAndTimestamp.make(2L + keys.indexOf(key), 1)));
      }
    }
  }

  private static class FreesItsResources
      extends ContextualProcessor<String, String, String, String> {
    private boolean isClosed;

    @Override
    public void init(ProcessorContext<String, String> context) {
      super.init(context);
      isClosed = false;
    }

    @Override
    public void process(Record<String, String> record) {
      assertFalse(isClosed);
      context().forward(record);
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private static final class Transformer
      implements ValueTransformerWithKey<String, String, String> {
    private boolean isClosed;

    @Override
    public void init(org.apache.kafka.streams.processor.ProcessorContext context) {}

    @Override
    public String transform(String key, String value) {
      assertFalse(isClosed);
      return value;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  /** Gives the rows of the changelog, and those of the output. */
  public record Story(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(1, job, job + "-other", out);
      var builder = new StreamsBuilder();
      var input = builder.<String, String>stream(job);
      var table = input.groupByKey().count(Materialized.as("s"));
      var other = builder.<String, String>table(job + "-other");
      if (args.get(2).equals("transformed")) {
        other = other.transformValues(Transformer::new);
      }
      // The DSL's join has a close of its own.
      var counts = table.leftJoin(other, (count, none) -> "" + count).toStream();
      if (args.get(2).matches("own|loop.*")) {
        counts = counts.process(FreesItsResources::new);
      }
      if (args.contains("starts once")) {
        var hasStarted = new AtomicBoolean();
        counts =
            counts.process(
                () ->
                    new FreesItsResources() {
                      @Override
                      public void init(ProcessorContext<String, String> context) {
                        if (hasStarted.getAndSet(true)) {
                          throw new IllegalStateException("on purpose");
                        }
                        super.init(context);
                      }
                    });
      }
      if (args.contains("batches")) {
        counts = counts.processValues(ForwardsInClose::new);
      }
      counts.to(out);
      (args.get(2).startsWith("loop") ? counts : input)
          .process(() -> new SavesThreeRows(!args.get(2).equals("loop that ends")), "s");
      Map<String, Object> settings =
          Map.of("processing.guarantee", args.get(1), "commit.interval.ms", 100);
      var props =
          args.get(0).equals("RocksDB")
              ? Instance.onRocksDb(job, settings)
              : Instance.onTidemark(job, settings);
      if (args.contains("local")) {
        props.put("dsl.store.suppliers.class", BuiltInDslStoreSuppliers.ROCKS_DB.getClass());
      }
      try (var instance = new Instance(builder.build(), props)) {
        Broker.PRODUCER.send(new ProducerRecord<>(job, "k", ""));
        var first = args.contains("batches") ? job + "-s-changelog" : out;
        instance.await("the count", () -> !Broker.committed(first).isEmpty());
      }
      return rows(job + "-s-changelog") + " " + rows(out);
    }

    private static String rows(String topic) {
      return Broker.committed(topic).stream()
          .map(
              record ->
                  record.key()
                      + (topic.endsWith("-changelog")
                          ? ByteBuffer.wrap(record.value().getBytes(UTF_8)).getLong()
                          : record.value()))
          .collect(Collectors.joining());
    }
  }

  static String[][] versionsAndGuarantees() {
    return new String[][] {
      {"built", "exactly_once_v2"},
      {"built", "at_least_once"},
      {"3.9.2", "exactly_once_v2"},
      {"3.9.2", "at_least_once"}
    };
  }

  @ParameterizedTest
  @MethodSource("versionsAndGuarantees")
  void allRowsOfACloseAreLoggedAndForwarded(String version, String guarantee) throws Exception {
    assertEquals(ALL_ROWS, OlderStreams.run(version, Story.class, "Tidemark", guarantee, "dsl"));
  }

  @ParameterizedTest
  @CsvSource({
    "built,exactly_once_v2,own",
    "built,at_least_once,own",
    "3.9.2,at_least_once,own",
    "built,exactly_once_v2,transformed",
    "built,at_least_once,transformed"
  })
  void soTheyAreThroughCodeOfTheJobsThatHasACloseOfItsOwn(
      String version, String guarantee, String code) throws Exception {
    assertEquals(ALL_ROWS, OlderStreams.run(version, Story.class, "Tidemark", guarantee, code));
  }

  @ParameterizedTest
  @MethodSource("versionsAndGuarantees")
  void soTheyAreInACycleIfTheNextCloseHasNothingToSave(String version, String guarantee)
      throws Exception {
    var rows = OlderStreams.run(version, Story.class, "Tidemark", guarantee, "loop that ends");
    assertEquals(ALL_ROWS, rows);
  }

  /** It keeps its batch after its close, as it may if Streams never starts it again. */
  @ParameterizedTest
  @MethodSource("versionsAndGuarantees")
  void aProcessorInThatCycleForwardsItsBatchOnce(String version, String guarantee)
      throws Exception {
    var rows =
        OlderStreams.run(version, Story.class, "Tidemark", guarantee, "loop that ends", "batches");
    assertEquals(ALL_ROWS, rows);
  }

  @ParameterizedTest
  @MethodSource("versionsAndGuarantees")
  void soItDoesInATaskWithNoRemoteStore(String version, String guarantee) throws Exception {
    var rows =
        OlderStreams.run(
            version, Story.class, "Tidemark", guarantee, "loop that ends", "batches", "local");
    assertEquals(ALL_ROWS, rows);
  }

  @Test
  void withoutTransactionsAllRowsAreLoggedThoughItsSuccessorCannotStart() {
    var story = new Story(List.of("Tidemark", "at_least_once", "loop that ends", "starts once"));
    assertEquals("k1x2y3z4 k1", story.call());
  }

  /** Expected to fail: see docs/known-issues.md. A transaction takes all of a close or nothing. */
  @ParameterizedTest
  @CsvSource({"exactly_once_v2,k1 k1", "at_least_once,k1x2y3z4x2y3z4 k1x2y3z4"})
  void soTheyAreIfTheyComeBackToAProcessorAboveTheirWriter(String guarantee, String left) {
    var rows = new Story(List.of("Tidemark", guarantee, "loop")).call();
    // Without transactions, each of the writer's two lives logs its rows.
    var right = guarantee.equals("at_least_once") ? "k1x2y3z4x2y3z4 k1x2y3z4x2y3z4" : ALL_ROWS;
    var failure = assertThrows(AssertionError.class, () -> assertEquals(right, rows));
    UnsupportedSettingsTest.assertSays("but was: <" + left + ">", failure);
  }

  private static final class ForwardsInClose
      extends ContextualFixedKeyProcessor<String, String, String> {
    private final List<FixedKeyRecord<String, String>> batch = new ArrayList<>();

    @Override
    public void process(FixedKeyRecord<String, String> record) {
      batch.add(record);
    }

    @Override
    public void close() {
      batch.forEach(record -> context().forward(record));
    }
  }

  @ParameterizedTest
  @CsvSource({"exactly_once_v2", "at_least_once"})
  void atARebalanceTooACacheForwardsBeforeTheNextProcessorCloses(String guarantee) {
    var job = DevCluster.newJob();
    Broker.create(2, job);
    Broker.create(1, job + "-seen", job + "-out");
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job);
    input.to(job + "-seen");
    input
        .processValues(ForwardsInClose::new)
        .groupByKey()
        .reduce(String::concat)
        .toStream()
        .process(FreesItsResources::new)
        .to(job + "-out");
    List.of(0, 1).forEach(task -> Broker.PRODUCER.send(new ProducerRecord<>(job, task, "k", "")));
    var props = Instance.onTidemark(job, Map.of("processing.guarantee", guarantee));
    try (var instance = new Instance(builder.build(), props)) {
      instance.await("the input", () -> Broker.committed(job + "-seen").size() == 2);
      instance.streams.addStreamThread();
      instance.await(
          "a task on each thread",
          () ->
              instance.streams.metadataForLocalThreads().stream()
                  .allMatch(it -> it.activeTasks().size() == 1));
    }
    assertEquals("kk", Story.rows(job + "-out"));
  }

  /** The first would save a batch, and the second would send it. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void twoProcessorsThatShareAStoreCloseInStreamsOrder(boolean isFirstBehindTable) {
    var job = DevCluster.newJob();
    Broker.create(1, job);
    var closed = new CopyOnWriteArrayList<String>();
    record Closing(String name, List<String> closed)
        implements Processor<Object, Object, Void, Void> {
      @Override
      public void process(Record<Object, Object> record) {}

      @Override
      public void close() {
        closed.add(name);
      }
    }
    var builder = new StreamsBuilder();
    builder.addStateStore(
        Stores.keyValueStoreBuilder(
            TidemarkStores.persistentKeyValueStore("batch"), Serdes.String(), Serdes.String()));
    var input = builder.stream(job);
    var counts = input.groupByKey().count(Materialized.as("s")).toStream();
    (isFirstBehindTable ? counts.<Object>mapValues(count -> count) : input)
        .process(() -> new Closing("first", closed), "batch");
    input.process(() -> new Closing("second", closed), "batch", "s");
    try (var instance = new Instance(builder.build(), Instance.onTidemark(job, Map.of()))) {
      instance.await("the start", () -> instance.streams.state() == KafkaStreams.State.RUNNING);
    }
    assertEquals(List.of("first", "second"), closed);
  }

  @Test
  void onRocksDbOnlyTheFirstIsLogged() {
    assertEquals("k1x2 k1", new Story(List.of("RocksDB", "at_least_once", "dsl")).call());
  }
}

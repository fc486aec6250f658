package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.common.utils.LogCaptureAppender;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.TimestampedKeyValueStore;
import org.apache.kafka.streams.state.ValueAndTimestamp;
import org.apache.kafka.streams.state.internals.InMemoryKeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.internals.InMemoryKeyValueStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Without transactions, a processor writes in its {@code close} as one of two tasks moves. */
class HandOverTest {
  /** Each send of the key "doomed" times out. */
  public static final class TimesOut extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("send")
              && ((ProducerRecord<?, ?>) args[0]).key() instanceof byte[] key
              && new String(key, StandardCharsets.UTF_8).equals("doomed")) {
            var error = new TimeoutException("on purpose");
            ((Callback) args[1]).onCompletion(null, error);
            return CompletableFuture.failedFuture(error);
          }
          return forward(method, args);
        }
      }.as(Producer.class);
    }
  }

  private static final class Job {
    final String name = DevCluster.newJob();
    final Map<String, Object> settings = new HashMap<>();
    final AtomicBoolean hasClosed = new AtomicBoolean();

    Job(String protocol) {
      Broker.create(2, name + "-in", name + "-out");
      settings.put("group.protocol", protocol);
      settings.put("processing.guarantee", "at_least_once");
      settings.put("commit.interval.ms", 100);
      // Only a flush sends a record.
      settings.put("producer.linger.ms", 80_000);
    }

    /** Returns how many keys the output has, once both tasks have had input after the move. */
    String move(Topology topology) {
      try (var first = new Instance(topology, Instance.onTidemark(name, settings))) {
        feed(first, "before");
        try (var second = new Instance(topology, Instance.onTidemark(name, settings))) {
          first.await("a close", hasClosed::get);
          feed(first, "after");
          assertEquals(null, second.death);
        }
      }
      return String.valueOf(count("-out", "before") + count("-out", "after"));
    }

    private void feed(Instance instance, String key) {
      for (int task = 0; task < 2; task++) {
        Broker.PRODUCER.send(new ProducerRecord<>(name + "-in", task, key + task, "1"));
      }
      instance.await("the output", () -> count("-out", key) == 2);
    }

    long count(String suffix, String prefix) {
      return IntStream.range(0, 2)
          .boxed()
          .flatMap(task -> Broker.committed(name + suffix, task).stream())
          .map(record -> record.key())
          .filter(key -> key.startsWith(prefix))
          .distinct()
          .count();
    }

    /** Its first close puts this key. */
    Topology saving(String key, String isCached) {
      var hooks = new Hooks();
      hooks.isCached = Boolean.parseBoolean(isCached);
      hooks.close =
          store -> {
            if (!hasClosed.getAndSet(true)) {
              store.put(key, new byte[1]);
            }
          };
      return hooks.topology(name + "-in", name + "-out");
    }
  }

  /** Returns how many of the rows are in the changelog when Streams closes the revoked task. */
  public record Saves(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = new Job(args.get(0));
      var logged = new CompletableFuture<Long>();
      var probe =
          new InMemoryKeyValueBytesStoreSupplier("probe") {
            @Override
            public KeyValueStore<Bytes, byte[]> get() {
              return new InMemoryKeyValueStore("probe") {
                @Override
                public void close() {
                  if (job.hasClosed.get() && !logged.isDone()) {
                    logged.complete(job.count("-s-changelog", "saved"));
                  }
                  super.close();
                }
              };
            }
          };
      var store = Stores.keyValueStoreBuilder(probe, Serdes.String(), Serdes.String());
      job.move(job.saving("saved", args.get(1)).addStateStore(store.withLoggingDisabled(), "work"));
      return String.valueOf(logged.getNow(null));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.2, classic, true",
    "built, classic, false",
    "built, classic, true",
    "built, streams, true"
  })
  void theChangelogHasThemBeforeTheTaskMoves(String version, String protocol, String isCached)
      throws Exception {
    assertEquals("1", OlderStreams.run(version, Saves.class, protocol, isCached));
  }

  /** Returns how many rows are in the changelog when the dying thread leaves its group. */
  public record Throws(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = new Job("classic");
      NotesLeaving.job = job;
      job.settings.put("default.client.supplier", NotesLeaving.class);
      var hooks = new Hooks();
      var closes = new AtomicInteger();
      hooks.close =
          store -> {
            store.put("saved" + closes.incrementAndGet(), new byte[1]);
            if (!job.hasClosed.getAndSet(true)) {
              throw new IllegalStateException("on purpose");
            }
          };
      var topology = hooks.topology(job.name + "-in", job.name + "-out");
      try (var first = new Instance(topology, Instance.onTidemark(job.name, job.settings))) {
        job.feed(first, "before");
        try (var second = new Instance(topology, Instance.onTidemark(job.name, job.settings))) {
          second.await("the first to leave", NotesLeaving.LOGGED::isDone);
        }
      }
      return String.valueOf(NotesLeaving.LOGGED.join());
    }
  }

  public static final class NotesLeaving extends DefaultKafkaClientSupplier {
    static final CompletableFuture<Long> LOGGED = new CompletableFuture<>();
    static volatile Job job;

    @Override
    public org.apache.kafka.clients.consumer.Consumer<byte[], byte[]> getConsumer(
        Map<String, Object> config) {
      return new ForwardingProxy<>(super.getConsumer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().matches("unsubscribe|close") && job.hasClosed.get()) {
            LOGGED.complete(job.count("-s-changelog", "saved"));
          }
          return forward(method, args);
        }
      }.as(org.apache.kafka.clients.consumer.Consumer.class);
    }
  }

  /** One row is the revoked task's, and the other that of the task that was to stay. */
  @Test
  void alsoIfTheCloseThenThrows() throws Exception {
    assertEquals("2", OlderStreams.run("3.9.2", Throws.class));
  }

  public record FailsToSave(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = new Job(args.get(0));
      job.settings.put("default.client.supplier", TimesOut.class);
      return job.move(job.saving("doomed", args.get(1)));
    }
  }

  @ParameterizedTest
  @CsvSource({"3.9.2, classic, false", "built, classic, true", "built, streams, false"})
  void aSendThatTimesOutThenCostsNoThread(String version, String protocol, String isCached)
      throws Exception {
    assertEquals("4", OlderStreams.run(version, FailsToSave.class, protocol, isCached));
  }

  /** The first close puts a row that is too large between two others, and the handler goes on. */
  private static Topology savingTooMuch(Job job) {
    job.settings.put(
        "default.production.exception.handler", FencedProducerFailureTest.GoesOn.class);
    var hooks = new Hooks();
    hooks.close =
        store -> {
          if (!job.hasClosed.getAndSet(true)) {
            store.put("saved before", new byte[1]);
            store.put("too large", new byte[2 << 20]);
            store.put("saved after", new byte[1]);
          }
        };
    return hooks.topology(job.name + "-in", job.name + "-out");
  }

  @ParameterizedTest
  @CsvSource({"classic", "streams"})
  void aRecordThatIsTooLargeInARevokedTasksCloseStopsTheJobAndCostsNoOtherRow(String protocol) {
    var job = new Job(protocol);
    var topology = savingTooMuch(job);
    try (var first = new Instance(topology, Instance.onTidemark(job.name, job.settings))) {
      job.feed(first, "before");
      first.streams.addStreamThread();
      DevCluster.await("its end", () -> first.death != null);
      UnsupportedSettingsTest.assertSays("Kafka has refused a changelog record", first.death);
    }
    assertEquals(2, job.count("-s-changelog", "saved"));
  }

  /** Streams only logs what fails as its thread stops. */
  @Test
  void aRecordThatIsTooLargeInTheCloseOfAStopIsInTheLogAndCostsNoOtherRow() {
    var job = new Job("classic");
    var topology = savingTooMuch(job);
    try (var logs = LogCaptureAppender.createAndRegister()) {
      try (var instance = new Instance(topology, Instance.onTidemark(job.name, job.settings))) {
        job.feed(instance, "before");
      }
      assertTrue(
          logs.getEvents().stream()
              .filter(event -> event.getLevel().equals("ERROR"))
              .flatMap(event -> event.getThrowableInfo().stream())
              .anyMatch(thrown -> thrown.contains("Kafka has refused a changelog record")));
    }
    assertEquals(2, job.count("-s-changelog", "saved"));
  }

  /** The job's first output times out, which shows only in the flush of a revoked task. */
  public static final class TimesOutLate extends DefaultKafkaClientSupplier {
    static final AtomicReference<Callback> PENDING = new AtomicReference<>();
    static volatile Job job;

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("send")
              && ((ProducerRecord<?, ?>) args[0]).topic().endsWith("-out")
              && !job.hasClosed.get()) {
            PENDING.set((Callback) args[1]);
            return new CompletableFuture<>();
          }
          if (method.getName().equals("flush") && job.hasClosed.get() && PENDING.get() != null) {
            PENDING.getAndSet(null).onCompletion(null, new TimeoutException("on purpose"));
          }
          return forward(method, args);
        }
      }.as(Producer.class);
    }
  }

  /** Task 0 stays. Task 1 has no input, so Streams commits nothing as it revokes that. */
  @Test
  void andTheTaskThatStaysRepeatsItsInputIfTheSendWasItsOwn() {
    var job = new Job("classic");
    TimesOutLate.job = job;
    job.settings.put("default.client.supplier", TimesOutLate.class);
    job.settings.put("commit.interval.ms", Long.MAX_VALUE);
    job.settings.put("producer.linger.ms", 0);
    var builder = new StreamsBuilder();
    var store = TidemarkStores.persistentKeyValueStore("s");
    builder.addStateStore(Stores.keyValueStoreBuilder(store, Serdes.String(), Serdes.String()));
    var input = builder.<String, String>stream(job.name + "-in");
    input.to(job.name + "-out");
    input.process(() -> new Closes(context -> job.hasClosed.set(true)), "s");
    var topology = builder.build();
    try (var first = new Instance(topology, Instance.onTidemark(job.name, job.settings))) {
      first.await("both tasks", () -> first.streams.state() == KafkaStreams.State.RUNNING);
      Broker.PRODUCER.send(new ProducerRecord<>(job.name + "-in", 0, "k", "1"));
      first.await("the send", () -> TimesOutLate.PENDING.get() != null);
      try (var second = new Instance(topology, Instance.onTidemark(job.name, job.settings))) {
        first.await("the output", () -> job.count("-out", "k") == 1);
        assertEquals(null, second.death);
      }
    }
  }

  /** A close writes to a table's cached store, which forwards what it flushes. */
  public record Forwards(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = new Job(args.get(0));
      var builder = new StreamsBuilder();
      var rows =
          builder.<String, String>stream(job.name + "-in").toTable(Materialized.as("t")).toStream();
      rows.to(job.name + "-out");
      Consumer<ProcessorContext<?, ?>> save =
          context -> {
            if (!job.hasClosed.getAndSet(true)) {
              TimestampedKeyValueStore<String, String> table = context.getStateStore("t");
              table.put("saved", ValueAndTimestamp.make("1", 0));
            }
          };
      rows.process(() -> new Closes(save), "t");
      return job.move(builder.build());
    }
  }

  /** Unlike {@link Hooks} it has no punctuator, which would give each task something to commit. */
  private static final class Closes extends ContextualProcessor<String, String, Void, Void> {
    private final Consumer<ProcessorContext<?, ?>> close;

    Closes(Consumer<ProcessorContext<?, ?>> close) {
      this.close = close;
    }

    @Override
    public void process(Record<String, String> record) {}

    @Override
    public void close() {
      close.accept(context());
    }
  }

  @ParameterizedTest
  @CsvSource({"3.9.2, classic", "built, streams"})
  void norDoesACacheThatForwardsToAClosedProcessor(String version, String protocol)
      throws Exception {
    assertEquals("4", OlderStreams.run(version, Forwards.class, protocol));
  }

  /** A revoked task that becomes a standby drops its cache, so on RocksDB nothing is forwarded. */
  @Test
  void andWithStandbysThatCostsTheTaskThatStaysNothing() {
    var job = new Job("classic");
    job.settings.put("num.standby.replicas", 1);
    var closed = new CopyOnWriteArrayList<TaskId>();
    var builder = new StreamsBuilder();
    var rows =
        builder.<String, String>stream(job.name + "-in").toTable(Materialized.as("t")).toStream();
    rows.to(job.name + "-out");
    Consumer<ProcessorContext<?, ?>> save =
        context -> {
          closed.add(context.taskId());
          if (closed.size() == 1) {
            TimestampedKeyValueStore<String, String> table = context.getStateStore("t");
            table.put("saved", ValueAndTimestamp.make("1", 0));
          }
        };
    rows.process(() -> new Closes(save), "t");
    var topology = builder.build();
    try (var first = new Instance(topology, Instance.onTidemark(job.name, job.settings))) {
      job.feed(first, "before");
      try (var second = new Instance(topology, Instance.onTidemark(job.name, job.settings))) {
        first.await("a close", () -> !closed.isEmpty());
        job.feed(second, "after");
        // The row comes back to its writer, whose successor takes it and closes too.
        assertEquals(List.of(closed.get(0), closed.get(0)), closed);
      }
    }
  }
}

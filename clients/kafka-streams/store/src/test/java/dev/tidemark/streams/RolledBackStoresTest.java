package dev.tidemark.streams;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource.Type;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.errors.TaskCorruptedException;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.processor.internals.StreamThread;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.internals.InMemoryKeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.internals.InMemoryKeyValueStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After an abort, stores with logging off have just their committed rows, or none at all. */
class RolledBackStoresTest {
  private static final long TEN_MINUTES_MS = 600_000;

  enum Fault {
    /** The record has made its writes, and its thread gives its tasks up. */
    GIVES_UP,
    /** The same, and its instance stops. */
    THROWS,
    /** The commit does, and Streams revives the task. */
    TIMES_OUT,
    FAILS_TO_COMMIT,
    COMMITS_UNHEARD,
    CLOSE_THROWS,
    /** In the other task, as both start between the same two polls. */
    STORE_FAILS_TO_OPEN,
    /** In the task with the stores, after those have opened. */
    OWN_STORE_FAILS_TO_OPEN,
    /** The task puts its start off. */
    OFFSETS_TIME_OUT,
    POLL_THROWS,
    /** Streams commits the other tasks, and revives this one. */
    IS_CORRUPTED,
    OTHER_TASK_IS_CORRUPTED
  }

  /** The faults to come, in their order. The tests of one class loader run one at a time. */
  private static final Queue<Fault> FAULTS = new ConcurrentLinkedQueue<>();

  /** The open transaction has a record's or a punctuator's writes. */
  private static final AtomicBoolean HAS_WRITES = new AtomicBoolean();

  private static boolean comes(Fault fault) {
    return FAULTS.peek() == fault && FAULTS.poll() == fault;
  }

  public static final class Clients extends DefaultKafkaClientSupplier {
    @Override
    public Consumer<byte[], byte[]> getConsumer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getConsumer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("committed") && comes(Fault.OFFSETS_TIME_OUT)) {
            throw new TimeoutException("on purpose");
          }
          if (method.getName().equals("poll") && comes(Fault.POLL_THROWS)) {
            throw new IllegalStateException("on purpose");
          }
          return forward(method, args);
        }
      }.as(Consumer.class);
    }

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          boolean commits =
              method.getName().equals("commitTransaction") && HAS_WRITES.getAndSet(false);
          if (commits && comes(Fault.FAILS_TO_COMMIT)) {
            throw new ProducerFencedException("on purpose");
          }
          if (commits && comes(Fault.TIMES_OUT)) {
            throw new TimeoutException("on purpose");
          }
          var result = forward(method, args);
          if (commits && comes(Fault.COMMITS_UNHEARD)) {
            throw new ProducerFencedException("on purpose");
          }
          return result;
        }
      }.as(Producer.class);
    }
  }

  private static final class Fragile extends InMemoryKeyValueBytesStoreSupplier {
    private final Fault fault;

    Fragile(Fault fault) {
      super(fault.name());
      this.fault = fault;
    }

    @Override
    public KeyValueStore<Bytes, byte[]> get() {
      return new InMemoryKeyValueStore(name()) {
        @Override
        public void init(StateStoreContext context, StateStore root) {
          // Since 4.3 an instance's start opens them too.
          if (Thread.currentThread() instanceof StreamThread && comes(fault)) {
            throw new IllegalStateException("on purpose");
          }
          super.init(context, root);
        }
      };
    }
  }

  /** Its subtopology has "rows" and "windows" with logging off, and the local "logged". */
  public static final class Story implements Callable<String> {
    private final String job = DevCluster.newJob();
    private final List<String> args;
    private final AtomicBoolean punctuates = new AtomicBoolean();
    private final Properties props;

    /** The steps go to the last of these partitions. */
    private final int inputs;

    public Story(List<String> args) {
      this.args = args;
      inputs = args.contains("wider") ? 2 : 1;
      Broker.create(inputs, job + "-in");
      Broker.create(1, job + "-other", job + "-out");
      props = settings();
    }

    private Properties settings() {
      var more = new HashMap<String, Object>();
      more.put("default.client.supplier", Clients.class);
      more.put(TidemarkConfig.ALLOW_UNLOGGED_LOSS, "rows,windows");
      if (args.contains("streams")) {
        more.put("group.protocol", "streams");
      }
      return Instance.onTidemark(job, more);
    }

    /** Answers with all the rows that it has found. Then it overwrites, deletes and adds one. */
    private final class Step extends ContextualProcessor<String, String, String, String> {
      @Override
      public void init(ProcessorContext<String, String> context) {
        super.init(context);
        context.schedule(
            ofMillis(10),
            PunctuationType.WALL_CLOCK_TIME,
            now -> {
              if (context.taskId().subtopology() == 0 && punctuates.getAndSet(false)) {
                process(new Record<>("k", "2", 2));
              }
            });
      }

      @Override
      public void process(Record<String, String> record) {
        if (context().taskId().subtopology() == 1) {
          failIfCorrupted(Fault.OTHER_TASK_IS_CORRUPTED);
          return;
        }
        KeyValueStore<String, String> rows = context().getStateStore("rows");
        WindowStore<String, String> windows = context().getStateStore("windows");
        KeyValueStore<String, String> logged = context().getStateStore("logged");
        var found = new ArrayList<String>();
        try (var all = rows.all();
            var times = windows.all()) {
          all.forEachRemaining(row -> found.add(row.key + "=" + row.value));
          times.forEachRemaining(row -> found.add("w" + row.value));
        }
        found.add("logged=" + logged.get("all"));
        context().forward(record.withValue(String.join(" ", found)));
        int step = Integer.parseInt(record.value());
        rows.put("all", (rows.get("all") == null ? "" : rows.get("all")) + step);
        if (!args.contains("logs nothing")) {
          logged.put("all", (logged.get("all") == null ? "" : logged.get("all")) + step);
        }
        rows.delete("k" + (step - 1));
        rows.put("k" + step, "" + step);
        // Each drops the segment of the one before.
        windows.put("k", "" + step, step * TEN_MINUTES_MS);
        HAS_WRITES.set(true);
        if (comes(Fault.GIVES_UP)) {
          throw new TaskMigratedException("on purpose");
        } else if (comes(Fault.THROWS)) {
          throw new IllegalStateException("on purpose");
        }
        failIfCorrupted(Fault.IS_CORRUPTED);
      }

      private void failIfCorrupted(Fault fault) {
        if (comes(fault)) {
          throw new TaskCorruptedException(Set.of(context().taskId()));
        }
      }

      @Override
      public void close() {
        if (context().taskId().subtopology() == 0 && comes(Fault.CLOSE_THROWS)) {
          context().<KeyValueStore<String, String>>getStateStore("rows").put("all", "half closed");
          throw new IllegalStateException("on purpose");
        }
      }
    }

    private Topology topology() {
      var text = Serdes.String();
      var rows =
          Stores.keyValueStoreBuilder(TidemarkStores.persistentKeyValueStore("rows"), text, text);
      var windows =
          Stores.windowStoreBuilder(
              Stores.persistentWindowStore("windows", ofMinutes(1), ofMinutes(1), false),
              text,
              text);
      var logged =
          Stores.keyValueStoreBuilder(Stores.persistentKeyValueStore("logged"), text, text);
      var moved =
          Stores.keyValueStoreBuilder(TidemarkStores.persistentKeyValueStore("moved"), text, text);
      return new Topology()
          .addSource("in", job + "-in")
          .addProcessor("step", Step::new, "in")
          .addSink("out", job + "-out", "step")
          .addStateStore(rows.withLoggingDisabled().withCachingEnabled(), "step")
          .addStateStore(windows.withLoggingDisabled(), "step")
          .addStateStore(logged, "step")
          .addStateStore(fragile(Fault.OWN_STORE_FAILS_TO_OPEN), "step")
          .addSource("other", job + "-other")
          .addProcessor("idle", Step::new, "other")
          .addStateStore(fragile(Fault.STORE_FAILS_TO_OPEN), "idle")
          .addStateStore(moved, args.contains("apart") ? "idle" : "step");
    }

    private static StoreBuilder<?> fragile(Fault fault) {
      var text = Serdes.String();
      return Stores.keyValueStoreBuilder(new Fragile(fault), text, text).withLoggingDisabled();
    }

    private void send(int step) {
      Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", inputs - 1, "k", "" + step));
    }

    private String answer(Instance instance, int step) {
      instance.await("the answer", () -> Broker.committed(job + "-out").size() >= step);
      return Broker.committed(job + "-out").get(step - 1).value();
    }

    private String ask(Instance instance, int step) {
      send(step);
      return answer(instance, step);
    }

    /** Gives the answers of the second step, which meets the faults, and of the third. */
    @Override
    public String call() {
      if (args.contains("damaged")) {
        return answerAfterDamage();
      }
      try (var instance = new Instance(topology(), props)) {
        ask(instance, 1);
        DevCluster.await("the commit", () -> !HAS_WRITES.get());
        List.of(args.get(0).split(" ")).forEach(fault -> FAULTS.add(Fault.valueOf(fault)));
        if (args.contains("punctuator")) {
          punctuates.set(true);
        } else {
          send(2);
        }
        var answers = answer(instance, 2) + " | " + ask(instance, 3);
        assertEquals(List.of(), List.copyOf(FAULTS));
        return answers;
      } finally {
        FAULTS.clear();
      }
    }

    /** The second step is a punctuator's, in a task with no input. No commit is due meanwhile. */
    String answerAfterIdleStep(Fault next) {
      try (var instance = new Instance(topology(), props)) {
        ask(instance, 1);
      }
      props.put("commit.interval.ms", DevCluster.LIMIT.toMillis() / 2);
      try (var instance = new Instance(topology(), props)) {
        instance.await("the start", () -> instance.streams.state() == KafkaStreams.State.RUNNING);
        FAULTS.add(next);
        punctuates.set(true);
        instance.await("the punctuator", () -> !punctuates.get());
        if (next == Fault.OTHER_TASK_IS_CORRUPTED) {
          Broker.PRODUCER.send(new ProducerRecord<>(job + "-other", "k", ""));
        }
        if (next != Fault.CLOSE_THROWS) {
          answer(instance, 2);
        }
      }
      assertEquals(List.of(), List.copyOf(FAULTS));
      props.remove("commit.interval.ms");
      try (var instance = new Instance(topology(), props)) {
        return ask(instance, 3);
      }
    }

    /** A thread that dies stays in its group, where the next instance would wait 45 s for it. */
    private void awaitDeath(Instance instance) {
      DevCluster.await("the failure", () -> instance.streams.state().hasCompletedShutdown());
      Broker.emptyGroup(job);
    }

    private void stopAfterTwoSteps() {
      try (var instance = new Instance(topology(), props)) {
        ask(instance, 1);
        ask(instance, 2);
      }
    }

    String answerAfterFailedStart(Fault... faults) {
      stopAfterTwoSteps();
      FAULTS.addAll(List.of(faults));
      try (var instance = new Instance(topology(), props)) {
        awaitDeath(instance);
      }
      assertEquals(List.of(), List.copyOf(FAULTS));
      try (var instance = new Instance(topology(), props)) {
        return ask(instance, 3);
      }
    }

    private String answerAfterDamage() {
      stopAfterTwoSteps();
      var file = Path.of(props.getProperty("state.dir"), job, "0_0/rocksdb/logged/CURRENT");
      assertDoesNotThrow(() -> Files.writeString(file, ""));
      try (var instance =
          new Instance(topology(), props, StreamThreadExceptionResponse.REPLACE_THREAD)) {
        return ask(instance, 3);
      }
    }

    String answerAfterFailedPunctuator() {
      try (var instance = new Instance(topology(), props)) {
        ask(instance, 1);
        DevCluster.await("the commit", () -> !HAS_WRITES.get());
        FAULTS.add(Fault.FAILS_TO_COMMIT);
        punctuates.set(true);
        instance.await("the fault", FAULTS::isEmpty);
        return ask(instance, 2);
      }
    }

    private void dieAfterOneStep() {
      try (var instance = new Instance(topology(), props)) {
        ask(instance, 1);
        DevCluster.await("the commit", () -> !HAS_WRITES.get());
        FAULTS.add(Fault.POLL_THROWS);
        awaitDeath(instance);
      }
    }

    /** The second step is a punctuator's, on another instance. */
    String answerAfterIdleStepElsewhere() {
      dieAfterOneStep();
      punctuates.set(true);
      try (var instance = new Instance(topology(), settings())) {
        answer(instance, 2);
      }
      try (var instance = new Instance(topology(), props)) {
        return ask(instance, 3);
      }
    }

    /** The instance dies after the first step, and its changelog is then trimmed to its end. */
    String answerAfterTrim() throws Exception {
      dieAfterOneStep();
      var changelog = new TopicPartition(job + "-logged-changelog", 0);
      Broker.set(Type.TOPIC, changelog.topic(), "cleanup.policy", "delete");
      DevCluster.await(
          "the trim",
          () -> {
            try {
              var trim =
                  Broker.ADMIN.deleteRecords(Map.of(changelog, RecordsToDelete.beforeOffset(2)));
              return trim.all().get() == null;
            } catch (ExecutionException settingOrMarkerIsLate) {
              return false;
            }
          });
      try (var instance = new Instance(topology(), props)) {
        return ask(instance, 2);
      }
    }

    /** The instance dies in the second step. */
    String answerAfterRestart(boolean hasRunElsewhere) {
      try (var instance = new Instance(topology(), props)) {
        ask(instance, 1);
        FAULTS.add(Fault.THROWS);
        send(2);
        awaitDeath(instance);
      }
      if (hasRunElsewhere) {
        try (var instance = new Instance(topology(), settings())) {
          answer(instance, 2);
        }
      }
      try (var instance = new Instance(topology(), props)) {
        return ask(instance, 3);
      }
    }
  }

  private static final String AFTER_TWO = "all=12 k2=2 w2 logged=12";
  private static final String RIGHT = "all=1 k1=1 w1 logged=1 | " + AFTER_TWO;

  @ParameterizedTest
  @CsvSource({
    "built, GIVES_UP GIVES_UP FAILS_TO_COMMIT COMMITS_UNHEARD, together",
    "built, TIMES_OUT GIVES_UP, apart",
    "built, GIVES_UP COMMITS_UNHEARD, streams",
    "4.2.2, GIVES_UP FAILS_TO_COMMIT COMMITS_UNHEARD, together",
    "3.9.2, TIMES_OUT GIVES_UP FAILS_TO_COMMIT COMMITS_UNHEARD, apart"
  })
  void anAbortCostsOnlyItsOwnWrites(String version, String faults, String job) throws Exception {
    assertEquals(RIGHT, OlderStreams.run(version, Story.class, faults, job));
  }

  /** The other subtopology has a changelog, with no partition of this task's number. */
  @Test
  void soItDoesBesideASubtopologyWithFewerTasks() {
    assertEquals(RIGHT, new Story(List.of("GIVES_UP", "apart", "wider")).call());
  }

  @Test
  void soDoesAFailureThatStopsTheInstance() {
    assertEquals(AFTER_TWO, new Story(List.of()).answerAfterRestart(false));
  }

  @Test
  void evenIfATrimHasTakenTheLastCommitsMarker() throws Exception {
    assertEquals("all=1 k1=1 w1 logged=null", new Story(List.of()).answerAfterTrim());
  }

  @Test
  void aCloseThatThrowsCostsNothingOfTheStopsLastCommit() {
    assertEquals(AFTER_TWO, new Story(List.of()).answerAfterIdleStep(Fault.CLOSE_THROWS));
  }

  @Test
  void aTaskThatHasJustOpenedItsStoresKeepsThemWhenAnotherFails() {
    assertEquals(AFTER_TWO, new Story(List.of()).answerAfterFailedStart(Fault.STORE_FAILS_TO_OPEN));
  }

  @Test
  void soDoesOneThatIsYetToOpenThemWhenItsThreadDies() {
    var story = new Story(List.of());
    assertEquals(
        AFTER_TWO, story.answerAfterFailedStart(Fault.OFFSETS_TIME_OUT, Fault.POLL_THROWS));
  }

  /** Expected to fail: see docs/known-issues.md. */
  @Test
  void soDoesOneWhoseOwnStoreFailsToOpen() {
    var answer = new Story(List.of()).answerAfterFailedStart(Fault.OWN_STORE_FAILS_TO_OPEN);
    var failure = assertThrows(AssertionError.class, () -> assertEquals(AFTER_TWO, answer));
    UnsupportedSettingsTest.assertSays("but was: <logged=12>", failure);
  }

  /** It takes Streams' deletion of the task's folder. Since 4.3 such an instance does not start. */
  @Test
  void aLoggedStoreWhoseFilesAreDamagedIsRestored() throws Exception {
    assertEquals("logged=12", OlderStreams.run("3.9.2", Story.class, "damaged"));
  }

  @Test
  void aTaskWithNoInputKeepsWhatItCommitsBeforeAnotherIsRevived() {
    assertEquals(
        AFTER_TWO, new Story(List.of()).answerAfterIdleStep(Fault.OTHER_TASK_IS_CORRUPTED));
  }

  /** Its record cache was not flushed for that commit. */
  @Test
  void butOneThatIsItselfRevivedGetsNoPartOfThat() {
    assertEquals("logged=12", new Story(List.of()).answerAfterIdleStep(Fault.IS_CORRUPTED));
  }

  @Test
  void aTaskThatHasRunElsewhereGetsNoStaleRows() {
    assertEquals("logged=12", new Story(List.of()).answerAfterRestart(true));
  }

  @ParameterizedTest
  @CsvSource({"together", "apart"})
  void norIfItHasHadNoInputThere(String job) {
    assertEquals("logged=12", new Story(List.of(job)).answerAfterIdleStepElsewhere());
  }

  @ParameterizedTest
  @CsvSource({"built, together", "3.9.2, apart"})
  void aCommitInDoubtThatHasOnlyAPunctuatorsWritesIsKept(String version, String job)
      throws Exception {
    assertEquals(
        RIGHT, OlderStreams.run(version, Story.class, "COMMITS_UNHEARD", "punctuator", job));
  }

  @Test
  void orUndoneIfItHasFailed() {
    var story = new Story(List.of());
    assertEquals("all=1 k1=1 w1 logged=1", story.answerAfterFailedPunctuator());
  }

  /** Expected to fail: see docs/known-issues.md. Only the output tells whether it has committed. */
  @Test
  void soIsOneThatHasLoggedNothing() {
    var answers = new Story(List.of("COMMITS_UNHEARD", "punctuator", "logs nothing")).call();
    var right = RIGHT.replaceAll("logged=\\d+", "logged=null");
    var failure = assertThrows(AssertionError.class, () -> assertEquals(right, answers));
    UnsupportedSettingsTest.assertSays(" | logged=null>", failure);
  }
}

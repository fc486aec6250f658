package dev.tidemark.streams;

import static dev.tidemark.streams.thread.Constants.OPEN_WAIT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.MemoryBudget;
import dev.tidemark.streams.thread.ThreadContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage of the nodes or of storage ends no thread, wherever it meets a job. */
class OutageTest {
  private static final int TIMEOUT_MS = 1000;
  private static final int OUTAGE_MS = 3 * TIMEOUT_MS;
  private static final Executor AFTER_OUTAGE =
      CompletableFuture.delayedExecutor(OUTAGE_MS, TimeUnit.MILLISECONDS);

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";
  private final DevCluster dev = new DevCluster("--nodes=1", "--", "--threads=2");
  private final String node = dev.nodes().get(0);
  private final Hooks hooks = new Hooks();
  private final Map<String, Object> settings =
      new HashMap<>(Map.of(TidemarkConfig.REQUEST_TIMEOUT_MS, TIMEOUT_MS));
  private boolean hasLocalStore;
  private int sent;

  @AfterEach
  void stop() {
    dev.close();
  }

  private void createTopics(int tasks) {
    Broker.create(tasks, in);
    Broker.create(1, out);
  }

  private Instance start() {
    var props = Tidemark.configure(Instance.onRocksDb(job, settings), node);
    var topology = hooks.topology(in, out);
    if (hasLocalStore) {
      var supplier = Stores.inMemoryKeyValueStore("local");
      topology.addStateStore(
          Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()), "work");
    }
    return new Instance(topology, props);
  }

  private void send(int task, int valueBytes) {
    Broker.PRODUCER.send(new ProducerRecord<>(in, task, "k" + sent++, "" + valueBytes));
  }

  private void awaitOutput(Instance instance) {
    instance.await("the output", () -> Broker.committed(out).size() >= sent);
  }

  /** Of two tasks, so that a read needs the node. */
  private void fillStores() {
    createTopics(2);
    List.of(0, 1).forEach(task -> send(task, 1));
    try (var instance = start()) {
      awaitOutput(instance);
      instance.await(
          "the primary",
          () -> instance.total("applied-offset") == instance.total("committed-offset"));
    }
  }

  /** Runs a job of two tasks, one of which makes {@code read} once, in the place named. */
  private void runWithOneRead(String where, Consumer<KeyValueStore<String, byte[]>> read) {
    fillStores();
    var isDue = new AtomicBoolean(true);
    var hasEnded = new AtomicBoolean();
    Consumer<KeyValueStore<String, byte[]>> once =
        store -> {
          if (isDue.getAndSet(false)) {
            try {
              read.accept(store);
            } finally {
              hasEnded.set(true);
            }
          }
        };
    switch (where) {
      case "init" -> hooks.init = once;
      case "process" -> hooks.process = (store, record) -> once.accept(store);
      case "punctuate" -> hooks.punctuate = once;
      default -> hooks.close = once;
    }
    send(0, 1);
    try (var instance = start()) {
      awaitOutput(instance);
      if (where.equals("close")) {
        // It takes one of the tasks.
        instance.streams.addStreamThread();
      }
      instance.await("the read", hasEnded::get);
      List.of(0, 1).forEach(task -> send(task, 1));
      awaitOutput(instance);
      assertNull(instance.death);
    }
    assertEquals(sent, Broker.committed(out).size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"init", "process"})
  void aThreadWithLocalStoresWaitsOnForARead(String where) {
    hasLocalStore = true;
    assertWaitsOn(where);
  }

  /** It would repeat its input since the last commit, on stores that have that input's writes. */
  @ParameterizedTest
  @ValueSource(strings = {"init", "process", "punctuate", "close"})
  void aThreadWithoutTransactionsWaitsOnForARead(String where) {
    settings.putAll(Map.of("processing.guarantee", "at_least_once", "commit.interval.ms", 100));
    assertWaitsOn(where);
  }

  private void assertWaitsOn(String where) {
    var isAnswered = new AtomicBoolean();
    runWithOneRead(
        where,
        store -> {
          dev.signalNode("STOP", node);
          AFTER_OUTAGE.execute(() -> dev.signalNode("CONT", node));
          isAnswered.set(store.get("absent") == null);
        });
    assertTrue(isAnswered.get());
  }

  @ParameterizedTest
  @ValueSource(strings = {"init", "process", "punctuate", "close"})
  void aReadThatNoNodeAnswersGivesUpTheTasksButNotTheThread(String where) {
    assertIsGivenUp(where);
  }

  @Test
  void aThreadWithLocalStoresGivesUpAReadOnceTheGroupHasTakenItsTasks() {
    hasLocalStore = true;
    settings.put("max.poll.interval.ms", OUTAGE_MS);
    assertIsGivenUp("init");
  }

  private void assertIsGivenUp(String where) {
    var isGivenUp = new AtomicBoolean();
    runWithOneRead(
        where,
        store -> {
          dev.signalNode("STOP", node);
          try {
            store.get("absent");
          } catch (TaskMigratedException e) {
            isGivenUp.set(true);
            throw e;
          } finally {
            dev.signalNode("CONT", node);
          }
        });
    assertTrue(isGivenUp.get());
  }

  /** It gives the task up. */
  private void failRead(KeyValueStore<String, byte[]> store) {
    dev.signalNode("STOP", node);
    try {
      store.get("absent");
    } finally {
      dev.signalNode("CONT", node);
    }
  }

  /** Its {@code close} may save what its {@code init} has failed to load. */
  @Test
  void aProcessorWhoseInitWasGivenUpIsNotClosed() {
    var unloaded = new AtomicReference<KeyValueStore<String, byte[]>>();
    var isClosed = new AtomicBoolean();
    hooks.close = store -> isClosed.compareAndSet(false, store == unloaded.get());
    runWithOneRead(
        "init",
        store -> {
          unloaded.set(store);
          failRead(store);
        });
    assertFalse(isClosed.get());
  }

  /** Without transactions, nothing could take that record back. */
  @ParameterizedTest
  @ValueSource(strings = {"init", "process"})
  void whatAProcessorWritesOnceItHasCaughtAFailedReadIsNotLogged(String where) {
    settings.putAll(Map.of("processing.guarantee", "at_least_once", "commit.interval.ms", 100));
    // Without transactions a read fails only after this long.
    settings.put("max.poll.interval.ms", OUTAGE_MS);
    fillStores();
    var isDue = new AtomicBoolean(true);
    Consumer<KeyValueStore<String, byte[]>> guess =
        store -> {
          if (isDue.getAndSet(false)) {
            assertThrows(TaskMigratedException.class, () -> failRead(store));
            store.put("guess", new byte[1]);
          }
        };
    if (where.equals("init")) {
      hooks.init = guess;
    } else {
      hooks.process = (store, record) -> guess.accept(store);
    }
    send(0, 1);
    try (var instance = start()) {
      awaitOutput(instance);
    }
    assertFalse(isDue.get());
    for (int task = 0; task < 2; task++) {
      var logged = Broker.committed(job + "-s-changelog", task);
      assertTrue(logged.stream().noneMatch(record -> record.key().equals("guess")));
    }
  }

  @Test
  void noPunctuatorRunsOnceInitHasCaughtAFailedRead() {
    var unloaded = new AtomicReference<KeyValueStore<String, byte[]>>();
    var hasRun = new AtomicBoolean();
    hooks.punctuate = store -> hasRun.compareAndSet(false, store == unloaded.get());
    runWithOneRead(
        "init",
        store -> {
          unloaded.set(store);
          assertThrows(TaskMigratedException.class, () -> failRead(store));
        });
    assertFalse(hasRun.get());
  }

  @Test
  void anOpenOutlastsTheTaskTimeout() throws Exception {
    createTopics(1);
    settings.put("task.timeout.ms", 0);
    dev.signalNode("STOP", node);
    send(0, 1);
    try (var instance = start()) {
      instance.await("the open", () -> stores(instance) == 1);
      // Streams asks again within 3 s.
      Thread.sleep(OPEN_WAIT.toMillis() + 4000);
      dev.signalNode("CONT", node);
      awaitOutput(instance);
    }
  }

  private static long stores(Instance instance) {
    return instance.streams.metrics().keySet().stream()
        .filter(metric -> metric.name().equals("tail-bytes"))
        .count();
  }

  private List<String> members() throws Exception {
    var group = Broker.ADMIN.describeConsumerGroups(List.of(job)).all().get().get(job);
    return group.members().stream().map(member -> member.consumerId()).toList();
  }

  /** One after the other, the waits for their opens would take twice the poll interval. */
  @Test
  void aThreadStaysInItsGroupWhileManyTasksOpen() throws Exception {
    int tasks = 16;
    createTopics(tasks);
    settings.put("max.poll.interval.ms", (int) OPEN_WAIT.toMillis() * tasks / 2);
    settings.put(TidemarkConfig.REQUEST_TIMEOUT_MS, (int) DevCluster.LIMIT.toMillis());
    dev.signalNode("STOP", node);
    send(0, 1);
    try (var instance = start()) {
      instance.await("the first open", () -> stores(instance) > 0);
      var members = members();
      instance.await("all opens", () -> stores(instance) == tasks);
      dev.signalNode("CONT", node);
      awaitOutput(instance);
      assertEquals(members, members());
    }
  }

  /** Of the instance that starts next. */
  private CompletableFuture<MemoryBudget> memory() {
    var memory = new CompletableFuture<MemoryBudget>();
    hooks.init = store -> memory.complete(ThreadContext.current().worker.client.memory());
    return memory;
  }

  /** One poll's records write eight times the memory, and a punctuator goes on without any. */
  @ParameterizedTest
  @CsvSource({
    "exactly_once_v2,full",
    "at_least_once,full",
    "exactly_once_v2,exhausted",
    "at_least_once,exhausted"
  })
  void whileStorageIsAwayAJobStopsWritingAndKeepsItsTasks(String guarantee, String level) {
    int memoryBytes = 1 << 20;
    int valueBytes = 16 << 10;
    // Full tails stop a thread's input and punctuators. Only another's record can then exhaust
    // them.
    int threads = level.equals("exhausted") ? 2 : 1;
    createTopics(threads);
    settings.put("num.stream.threads", threads);
    settings.put("processing.guarantee", guarantee);
    settings.put(TidemarkConfig.MEMORY_BYTES, memoryBytes);
    settings.put(TidemarkConfig.TAIL_FILE_BYTES, 0);
    var memory = memory();
    var isWriting = new AtomicBoolean();
    var punctuations = new AtomicInteger();
    var otherThread = new AtomicReference<Thread>();
    var areFull = new CompletableFuture<Void>();
    var write = hooks.process;
    hooks.process =
        (store, record) -> {
          if (Integer.parseInt(record.value()) > valueBytes) {
            otherThread.set(Thread.currentThread());
            areFull.orTimeout(DevCluster.LIMIT.toSeconds(), TimeUnit.SECONDS).join();
            ThreadContext.current().stores.all().forEach(it -> it.context.commit());
          }
          write.accept(store, record);
        };
    hooks.punctuate =
        store -> {
          if (isWriting.get() && Thread.currentThread() != otherThread.get()) {
            store.put("p" + punctuations.incrementAndGet(), new byte[valueBytes]);
          }
        };
    send(0, 1);
    try (var instance = start()) {
      awaitATaskOnEachThread(instance);
      awaitOutput(instance);
      // A task may have moved to the second thread.
      int starts = threads == 1 ? 1 : hooks.starts.get();
      dev.signalStorage("STOP");
      if (threads > 1) {
        send(1, memoryBytes / 4);
        instance.await("the other thread's record", () -> otherThread.get() != null);
      }
      while (sent < 8 * memoryBytes / valueBytes) {
        send(0, valueBytes);
      }
      isWriting.set(true);
      instance.await("full tails", memory.join()::isFull);
      // A punctuator that is under way would meet the other's record, and wait in its write.
      instance.await("a poll with full tails", () -> instance.total("blocked-ms-total") > 0);
      areFull.complete(null);
      instance.await("exhaustion", () -> threads == 1 || memory.join().isExhausted());
      var blockedMs = blockedMs(instance);
      assertEquals(threads, blockedMs.size());
      blockedMs.forEach(
          (metric, ms) ->
              instance.await(
                  "more polls",
                  () -> hooks.starts.get() > starts || value(metric) > ms + OUTAGE_MS));
      long tailBytes = instance.total("tail-bytes");
      assertTrue(tailBytes < memoryBytes, tailBytes + " bytes");
      assertEquals(State.RUNNING, instance.streams.state());

      isWriting.set(false);
      dev.signalStorage("CONT");
      awaitOutput(instance);
      assertEquals(starts, hooks.starts.get());
    }
  }

  /** Expected to fail: see docs/known-issues.md. It waits within its write. */
  @Test
  void aThreadPollsOnIfAnotherExhaustsTheMemoryWhileItsPunctuatorRuns() {
    int memoryBytes = 1 << 19;
    createTopics(2);
    settings.put("num.stream.threads", 2);
    settings.put(TidemarkConfig.MEMORY_BYTES, memoryBytes);
    settings.put(TidemarkConfig.TAIL_FILE_BYTES, 0);
    var memory = memory();
    var firstWriter = new CompletableFuture<Thread>();
    var isDue = new AtomicBoolean();
    var isExhausted = new CompletableFuture<Void>();
    hooks.process =
        hooks.process.andThen((store, record) -> firstWriter.complete(Thread.currentThread()));
    hooks.punctuate =
        store -> {
          if (Thread.currentThread() == firstWriter.getNow(null) && isDue.getAndSet(false)) {
            isExhausted.orTimeout(DevCluster.LIMIT.toSeconds(), TimeUnit.SECONDS).join();
            store.put("p", new byte[1]);
          }
        };
    try (var instance = start()) {
      awaitATaskOnEachThread(instance);
      send(0, memoryBytes / 16);
      awaitOutput(instance);
      dev.signalStorage("STOP");
      isDue.set(true);
      instance.await("the punctuator", () -> !isDue.get());
      send(1, memoryBytes * 7 / 8);
      instance.await("exhaustion", memory.join()::isExhausted);
      isExhausted.complete(null);
      instance.await("the outage", () -> instance.total("blocked-ms-total") > 2 * OUTAGE_MS);
      long polling = blockedMs(instance).values().stream().filter(ms -> ms > 0).count();
      dev.signalStorage("CONT");
      awaitOutput(instance);
      var failure = assertThrows(AssertionError.class, () -> assertEquals(2, polling));
      UnsupportedSettingsTest.assertSays("but was: <1>", failure);
    }
  }

  private static void awaitATaskOnEachThread(Instance instance) {
    instance.await(
        "a task on each thread",
        () ->
            instance.streams.state() == State.RUNNING
                && instance.streams.metadataForLocalThreads().stream()
                    .allMatch(it -> it.activeTasks().size() == 1));
  }

  /** Of each thread. These rise only in a poll. */
  private static Map<Metric, Long> blockedMs(Instance instance) {
    return instance.streams.metrics().values().stream()
        .filter(it -> it.metricName().name().equals("blocked-ms-total"))
        .collect(Collectors.toMap(it -> it, OutageTest::value));
  }

  /** A commit releases a held task. If each record had one, the thread would never poll. */
  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void afterTheCommitThatFillsTheTailsAThreadPolls(String guarantee) {
    int memoryBytes = 1 << 20;
    int valueBytes = 16 << 10;
    createTopics(1);
    settings.put("processing.guarantee", guarantee);
    settings.put(TidemarkConfig.MEMORY_BYTES, memoryBytes);
    settings.put(TidemarkConfig.TAIL_FILE_BYTES, 0);
    var memory = memory();
    var takenWhileFull = new AtomicInteger();
    var write = hooks.process;
    hooks.process =
        (store, record) -> {
          takenWhileFull.addAndGet(memory.join().isFull() ? 1 : 0);
          write.accept(store, record);
          ThreadContext.current().stores.all().forEach(it -> it.context.commit());
        };
    send(0, 1);
    try (var instance = start()) {
      awaitOutput(instance);
      instance.streams.pause();
      dev.signalStorage("STOP");
      while (sent < memoryBytes / valueBytes) {
        send(0, valueBytes);
      }
      Broker.PRODUCER.flush();
      instance.streams.resume();
      instance.await(
          "polls",
          () -> takenWhileFull.get() > 0 || instance.total("blocked-ms-total") > OUTAGE_MS);
      assertEquals(0, takenWhileFull.get());
      dev.signalStorage("CONT");
      awaitOutput(instance);
    }
  }

  private static long value(Metric metric) {
    return ((Number) metric.metricValue()).longValue();
  }

  /** The caches are full, and one poll's records write three times the memory. */
  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void whileStorageIsAwayCachesAndTailsKeepToTheMemory(String guarantee) {
    int memoryBytes = 12_000_000;
    int valueBytes = 100_000;
    int records = 3 * memoryBytes / valueBytes / 2;
    createTopics(1);
    settings.put("processing.guarantee", guarantee);
    settings.put(TidemarkConfig.MEMORY_BYTES, memoryBytes);
    settings.put(TidemarkConfig.TAIL_FILE_BYTES, memoryBytes / 4);
    settings.put("commit.interval.ms", 1000);
    IntStream.range(0, records).forEach(at -> send(0, valueBytes));
    try (var instance = start()) {
      awaitOutput(instance);
      instance.streams.pause();
      dev.signalStorage("STOP");
      IntStream.range(0, records).forEach(at -> send(0, valueBytes));
      Broker.PRODUCER.flush();
      long earlierMs = instance.total("blocked-ms-total");
      instance.streams.resume();
      instance.await(
          "full tails", () -> instance.total("blocked-ms-total") > earlierMs + OUTAGE_MS);
      long usedBytes = instance.total("worker-memory-bytes");
      // A commit lets the task take one more record, whose write is on the heap twice.
      assertTrue(usedBytes < memoryBytes + 8 * valueBytes, usedBytes + " bytes");
      dev.signalStorage("CONT");
      awaitOutput(instance);
    }
  }

  /** Holding a task stops neither of these writers. */
  @ParameterizedTest
  @CsvSource({
    "exactly_once_v2,punctuator",
    "at_least_once,punctuator",
    "exactly_once_v2,commits",
    "at_least_once,commits"
  })
  void soTheyDoWithPunctuatorsOrACommitAfterEachRecord(String guarantee, String writer) {
    int memoryBytes = 12_000_000;
    int valueBytes = 100_000;
    int records = 3 * memoryBytes / valueBytes / 2;
    int threads = 2;
    createTopics(threads);
    settings.put("processing.guarantee", guarantee);
    settings.put(TidemarkConfig.MEMORY_BYTES, memoryBytes);
    settings.put(TidemarkConfig.TAIL_FILE_BYTES, memoryBytes / 4);
    settings.put("num.stream.threads", threads);
    settings.put("commit.interval.ms", writer.equals("commits") ? 0 : 1000);
    var isWriting = new AtomicBoolean();
    var punctuations = new AtomicInteger();
    var peakBytes = new AtomicLong();
    var memory = memory();
    hooks.punctuate =
        store -> {
          if (isWriting.get()) {
            store.put("p" + punctuations.incrementAndGet(), new byte[valueBytes]);
          }
        };
    if (writer.equals("commits")) {
      // Even an interval of 0 skips those that would come within a millisecond.
      hooks.process =
          hooks.process.andThen(
              (store, record) ->
                  ThreadContext.current().stores.all().forEach(it -> it.context.commit()));
    }
    IntStream.range(0, records).forEach(at -> send(at % threads, valueBytes));
    try (var instance = start()) {
      awaitOutput(instance);
      instance.streams.pause();
      dev.signalStorage("STOP");
      IntStream.range(0, records).forEach(at -> send(at % threads, valueBytes));
      Broker.PRODUCER.flush();
      isWriting.set(writer.equals("punctuator"));
      instance.streams.resume();
      instance.await("full tails", memory.join()::isFull);
      var outage = CompletableFuture.runAsync(() -> {}, AFTER_OUTAGE);
      instance.await(
          "the outage",
          () -> {
            peakBytes.accumulateAndGet(memory.join().usedBytes(), Math::max);
            return outage.isDone();
          });
      isWriting.set(false);
      dev.signalStorage("CONT");
      awaitOutput(instance);
    }
    assertTrue(peakBytes.get() <= memoryBytes, peakBytes + " bytes");
    assertEquals(sent, Broker.committed(out).size());
  }

  /** A transaction cannot end within a record, so the rest goes to a file. */
  @Test
  void soTheyDoIfOneRecordWritesMoreThanTheMemory() {
    int memoryBytes = 2_000_000;
    int valueBytes = 100_000;
    createTopics(1);
    settings.put(TidemarkConfig.MEMORY_BYTES, memoryBytes);
    var peakBytes = new AtomicLong();
    hooks.process =
        (store, record) -> {
          for (int row = 0; row < 3 * memoryBytes / valueBytes; row++) {
            store.put("row" + row, new byte[valueBytes]);
            var memory = ThreadContext.current().worker.client.memory();
            peakBytes.accumulateAndGet(
                Math.max(memory.addOpenBytes(0), memory.usedBytes()), Math::max);
          }
        };
    send(0, 1);
    try (var instance = start()) {
      awaitOutput(instance);
    }
    assertTrue(peakBytes.get() <= memoryBytes, peakBytes + " bytes");
  }

  @Test
  void aReplayWaitsForStorage() {
    var log = new MemoryChangelog();
    var writer = log.new Writer();
    for (int at = 0; at < 1000; at++) {
      writer.send(new ProducerRecord<>("t", 0, 1L, ("k" + at).getBytes(), new byte[1000]));
    }
    writer.commitTransaction();
    settings.putAll(Map.of(TidemarkConfig.NODES, node, TidemarkConfig.MEMORY_BYTES, 1 << 18));
    settings.put(TidemarkConfig.TAIL_FILE_BYTES, 0);
    try (var thread = new FakeStreamThread(job, log, settings)) {
      var supplier = TidemarkStores.persistentKeyValueStore("s");
      var store = Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()).build();
      thread.init(store, FakeStreamThread.mockContext());
      dev.signalStorage("STOP");
      AFTER_OUTAGE.execute(() -> dev.signalStorage("CONT"));
      thread.restore(Long.MAX_VALUE);
      assertNull(thread.partition().failure());
      assertEquals(1000, store.approximateNumEntries());
    }
  }
}

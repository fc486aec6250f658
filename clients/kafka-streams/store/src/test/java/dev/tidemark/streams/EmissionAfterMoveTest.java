package dev.tidemark.streams;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.prefetch.ThreadPrefetch;
import dev.tidemark.streams.thread.InputGate;
import dev.tidemark.streams.thread.ThreadContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyProcessorContext;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.processor.api.InternalFixedKeyRecordFactory;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.internals.RocksDbTimeOrderedSessionBytesStoreSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A task that emits on close reads little of its store after a move. If the store has no index by
 * time, it is scanned between polls: within a transaction, a large store's scan would time out and
 * start over for ever. These count the requests, not their time.
 */
class EmissionAfterMoveTest {
  /** A scan needs about one request for each five of them. */
  private static final int LARGE_ROWS = 200;

  private static final String LARGE_VALUE = "v".repeat(200_000);
  private static final int FEW_REQUESTS = 15;
  private static final long HOUR_MS = ofHours(1).toMillis();
  private static final long CLOSING_TIME = 3 * HOUR_MS + 90_000;

  private final String job = DevCluster.newJob();
  private final CompletableFuture<Instance> moved = new CompletableFuture<>();
  private final AtomicBoolean losesTransaction = new AtomicBoolean();

  /** How many requests each attempt at the record "closer" has waited for. */
  private final List<Long> requests = new CopyOnWriteArrayList<>();

  private final AtomicBoolean isHeartbeatDue = new AtomicBoolean();
  private boolean closesByHeartbeat;
  private String closingValue = "v";
  private long requestsBefore;

  /** The move includes a rebuild, which leaves the store without its index. */
  private boolean isRebuilt = true;

  private long requestsSinceMove;

  /** Passes records on. If it is told to, it makes the record "closer" itself, in a punctuator. */
  private final class Heartbeat extends ContextualFixedKeyProcessor<String, String, String> {
    @Override
    public void init(FixedKeyProcessorContext<String, String> context) {
      super.init(context);
      context.schedule(
          ofHours(1),
          PunctuationType.STREAM_TIME,
          now -> {
            if (isHeartbeatDue.getAndSet(false)) {
              var closer = new Record<>("closer", "v", CLOSING_TIME);
              context.forward(InternalFixedKeyRecordFactory.create(closer));
            }
          });
    }

    @Override
    public void process(FixedKeyRecord<String, String> record) {
      context().forward(record);
    }
  }

  private Topology topology(String kind) {
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job + "-in").processValues(Heartbeat::new);
    input.filter((key, value) -> key.equals("closer")).foreach((key, value) -> begin());
    var keys = input.groupByKey();
    var onClose = EmitStrategy.onWindowClose();
    var minutes = keys.windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ofHours(1)));
    var named =
        TidemarkStores.persistentTimestampedWindowStore("s", ofHours(2), ofMinutes(1), false);
    KTable<Windowed<String>, String> windows =
        switch (kind) {
          case "sessions" ->
              keys.windowedBy(SessionWindows.ofInactivityGapAndGrace(ofMinutes(1), ofHours(1)))
                  .emitStrategy(onClose)
                  .reduce((old, value) -> value, Materialized.as("s"));
          case "sliding" ->
              keys.windowedBy(SlidingWindows.ofTimeDifferenceAndGrace(ofMinutes(1), ofHours(1)))
                  .emitStrategy(onClose)
                  .reduce((old, value) -> value, Materialized.as("s"));
          case "named" ->
              minutes.emitStrategy(onClose).reduce((old, value) -> value, Materialized.as(named));
          default ->
              minutes
                  .emitStrategy(onClose)
                  .reduce(
                      (old, value) -> value,
                      Materialized.<String, String, WindowStore<Bytes, byte[]>>as("s")
                          .withRetention(ofHours(2)));
        };
    windows.toStream().map((window, value) -> KeyValue.pair(window.key(), "")).to(job + "-out");
    input.filter((key, value) -> key.equals("closer")).foreach((key, value) -> end());
    input.mapValues(value -> "").to(job + "-seen");
    return builder.build();
  }

  private void begin() {
    requestsBefore = moved.join().total("cache-miss-total");
  }

  private void end() {
    requests.add(moved.join().total("cache-miss-total") - requestsBefore);
    if (losesTransaction.getAndSet(false)) {
      throw new TaskMigratedException("as if its scan had outlasted the transaction");
    }
  }

  private Instance start(String kind) {
    Map<String, Object> settings =
        Map.of(
            TidemarkConfig.MEMORY_BYTES,
            4 << 20,
            "__emit.interval.ms.kstreams.windowed.aggregation__",
            0L);
    return new Instance(topology(kind), Instance.onTidemark(job, settings));
  }

  private void send(long time, String key, String value) {
    Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", 0, time, key, value));
  }

  /** One record after the move closes the windows of {@code closing}, and of no large row. */
  private void moveAndEmit(String kind, List<String> closing) {
    Broker.create(1, job + "-in", job + "-seen", job + "-out");
    closing.forEach(key -> send(2 * HOUR_MS, key, closingValue));
    for (int at = 0; at < LARGE_ROWS; at++) {
      send(2 * HOUR_MS + HOUR_MS / 2, "k" + at, LARGE_VALUE);
    }
    int sent = closing.size() + LARGE_ROWS;
    try (var instance = start(kind)) {
      instance.await("the input", () -> Broker.committed(job + "-seen").size() == sent);
    }
    if (isRebuilt) {
      Commands.run(
          "rebuild " + job + "/s." + (kind.equals("sessions") ? "session" : "window") + "/0",
          0,
          "is rebuilt");
    }
    isHeartbeatDue.set(closesByHeartbeat);
    if (!closesByHeartbeat) {
      send(CLOSING_TIME, "closer", "v");
    }
    try (var instance = start(kind)) {
      moved.complete(instance);
      instance.await("the emission", () -> Broker.committed(job + "-seen").size() > sent);
      requestsSinceMove = instance.total("cache-miss-total");
    }
    assertEquals(
        closing, Broker.committed(job + "-out").stream().map(ConsumerRecord::key).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"sessions", "tumbling", "sliding"})
  void aStoreWithAnIndexIsNotScannedAtAllAndAgreesWithItsChangelog(String kind) {
    isRebuilt = false;
    moveAndEmit(kind, List.of("first"));
    assertTrue(requestsSinceMove < FEW_REQUESTS, "it made " + requestsSinceMove + " requests");
    Commands.run("verify " + job, 0, "1 agree with the log");
  }

  @Test
  void withAnIndexTheSecondAttemptLooksNoRowUpEither() {
    isRebuilt = false;
    theSecondAttemptAtLargeRowsLooksNoneUp("sessions");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sessions", "tumbling", "sliding"})
  void theFirstEmissionAfterAMoveDoesNotScanTheStore(String kind) {
    moveAndEmit(kind, List.of("first"));
    assertTrue(requests.get(0) < FEW_REQUESTS, "it waited for " + requests + " requests");
  }

  /** Streams runs the punctuator as soon as the task has started, before the next poll. */
  @Test
  void norDoesOneThatAPunctuatorCauses() {
    closesByHeartbeat = true;
    moveAndEmit("sessions", List.of("first"));
    assertTrue(requests.get(0) < FEW_REQUESTS, "it waited for " + requests + " requests");
  }

  /** Nothing tells its store beforehand that it emits on close. */
  @Test
  void withASupplierOfTheJobsOwnTheSecondAttemptDoesNot() {
    losesTransaction.set(true);
    moveAndEmit("named", List.of("first"));
    assertTrue(requests.get(1) < FEW_REQUESTS, "it waited for " + requests + " requests");
  }

  /** Their keys take 3/8 of the memory. */
  @Test
  void norDoesTheSecondAttemptAtMoreWindowsThanFitTheIndex() {
    losesTransaction.set(true);
    var keys = IntStream.range(1000, 1150).mapToObj(at -> at + "k".repeat(10_000)).toList();
    moveAndEmit("tumbling", keys);
    assertTrue(requests.get(0) > FEW_REQUESTS && requests.get(1) < FEW_REQUESTS, "" + requests);
  }

  /** Their keys alone would take 3/4 of the memory. */
  @Test
  void norDoesThatAtMoreWindowsThanFitTheMemory() {
    losesTransaction.set(true);
    moveAndEmit(
        "tumbling", IntStream.range(1000, 1300).mapToObj(at -> at + "k".repeat(10_000)).toList());
    assertTrue(requests.get(1) < FEW_REQUESTS, "it waited for " + requests + " requests");
  }

  /** Their keys fit the index, but their lookups alone could outlast a transaction. */
  @ParameterizedTest
  @ValueSource(strings = {"sessions", "tumbling", "sliding"})
  void theSecondAttemptAtLargeRowsLooksNoneUp(String kind) {
    losesTransaction.set(true);
    closingValue = LARGE_VALUE;
    moveAndEmit(kind, IntStream.range(1000, 1150).mapToObj(at -> "c" + at).toList());
    assertTrue(requests.get(0) > FEW_REQUESTS && requests.get(1) < FEW_REQUESTS, "" + requests);
  }

  /**
   * Two tasks have buffered records when a fill begins, and the one with the store has a commit
   * due. The other has no store.
   */
  @Test
  void aCommitDoesNotReleaseATaskWhileItsIndexIsFilled() {
    int records = 100;
    var stepsLeft = new AtomicInteger(10);
    var processedMeanwhile = new AtomicInteger();
    var thread = new CompletableFuture<ThreadContext>();
    class Work extends ContextualProcessor<String, String, String, String> {
      @Override
      public void init(ProcessorContext<String, String> context) {
        super.init(context);
        thread.complete(ThreadContext.current());
      }

      @Override
      public void process(Record<String, String> record) {
        processedMeanwhile.addAndGet(
            thread.join().listener(InputGate.class).isFillingIndex() ? 1 : 0);
        context().forward(record);
        if (record.key().equals("k0")) {
          moved.join().streams.pause();
          thread.join().stores.all().get(0).prepare = deadline -> step();
        }
      }

      private boolean step() {
        moved.join().streams.resume();
        context().commit();
        return stepsLeft.decrementAndGet() < 0;
      }
    }
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    var topology =
        new Topology()
            .addSource("in", job + "-in")
            .addProcessor("work", Work::new, "in")
            .addSink("out", job + "-out", "work")
            .addStateStore(
                Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()), "work")
            .addSource("other", job + "-other")
            .addSink("seen", job + "-seen", "other");
    Broker.create(1, job + "-in", job + "-out", job + "-other", job + "-seen");
    var props = Instance.onTidemark(job, Map.of("commit.interval.ms", 170_000));
    try (var instance = new Instance(topology, props)) {
      moved.complete(instance);
      instance.await(
          "the start", () -> thread.isDone() && instance.streams.state() == State.RUNNING);
      instance.streams.pause();
      for (int at = 0; at < records; at++) {
        send(0, "k" + at, "v");
        Broker.PRODUCER.send(new ProducerRecord<>(job + "-other", "k", "v"));
      }
      instance.await(
          "the polls",
          () -> thread.join().listener(ThreadPrefetch.class).polledRecords >= 2 * records);
      instance.streams.resume();
      instance.await("the output", () -> Broker.committed(job + "-out").size() == records);
    }
    assertEquals(0, processedMeanwhile.get());
  }

  @Test
  void keysThatRunOutAreScannedForAgainInStepsWhileTheInputWaits() {
    var stock = new RocksDbTimeOrderedSessionBytesStoreSupplier("s", HOUR_MS, true);
    var builder =
        Stores.sessionStoreBuilder(
            TidemarkStores.sessions(stock), Serdes.String(), Serdes.String());
    Map<String, Object> settings = Map.of(TidemarkConfig.MEMORY_BYTES, 1 << 20);
    try (var thread = new FakeStreamThread(job, new MemoryChangelog(), settings)) {
      var store = thread.start(builder.build());
      var tooLongForTheIndex = "k".repeat(RecordPacker.MAX_KEY_BYTES - 20);
      store.put(new Windowed<>(tooLongForTheIndex, new SessionWindow(0, 0)), "v");
      store.remove(new Windowed<>(tooLongForTheIndex, new SessionWindow(0, 0)));
      // Their keys would fill the scan's memory four times.
      int seconds = 1000;
      for (long time = 0; time < 1000L * seconds; time += 1000) {
        var key = time + "k".repeat(1000);
        store.put(new Windowed<>(key, new SessionWindow(time, time)), "v".repeat(30_000));
      }
      thread.commit();
      DevCluster.flushAndEvict(thread.partition());
      assertFalse(thread.admitsInput(), "the first step is not the whole scan");
      var waits = thread.ownership().counters.misses;
      for (long from = 0; from < 1000L * seconds; from += 10_000) {
        DevCluster.await("the index", thread::admitsInput);
        long before = waits.sum();
        int closed = 0;
        try (var sessions = store.findSessions(from, from + 9999)) {
          for (; sessions.hasNext(); sessions.next()) {
            closed++;
          }
        }
        assertEquals(10, closed);
        assertTrue(waits.sum() - before < FEW_REQUESTS, "the emission from " + from + " scanned");
      }
    }
  }
}

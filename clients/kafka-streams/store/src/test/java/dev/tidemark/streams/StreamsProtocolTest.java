package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.StreamsVersion;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.StreamThread;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** A job with {@code group.protocol=streams}, on a real broker. */
class StreamsProtocolTest {
  /** Most of them meet the race. */
  private static final int REJOINS = 12;

  private final String job = DevCluster.newJob();
  private final String out = job + "-out";
  private final AtomicInteger rejoins = new AtomicInteger();

  /** The consumer's set of topics at each start of the task. It has a new one after it has left. */
  private final List<Object> subscriptions = new CopyOnWriteArrayList<>();

  /** The broker refuses a member whose topology differs, as by a setting of an internal topic. */
  @Test
  void aRunningGroupMovesToTidemarkAndBack() {
    assumeTrue(StreamsVersion.hasStableStreamsProtocol());
    Broker.create(1, job, out);
    Map<String, Object> settings = Map.of("group.protocol", "streams");
    try (var rocksDb = new Instance(withAllKindsOfTopics(), Instance.onRocksDb(job, settings))) {
      countTo(1, rocksDb);
      try (var ours = new Instance(withAllKindsOfTopics(), Instance.onTidemark(job, settings))) {
        ours.await("its join", () -> ours.streams.state() == State.RUNNING);
        rocksDb.close();
        countTo(2, ours);
        try (var back = new Instance(withAllKindsOfTopics(), Instance.onRocksDb(job, settings))) {
          back.await("its join", () -> back.streams.state() == State.RUNNING);
          ours.close();
          countTo(3, back);
        }
      }
    }
  }

  private Topology withAllKindsOfTopics() {
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job).repartition();
    var minute = Duration.ofMinutes(1);
    input.groupByKey().count().toStream().mapValues(String::valueOf).to(out);
    input.groupByKey().windowedBy(TimeWindows.ofSizeWithNoGrace(minute)).count();
    input.groupByKey().windowedBy(SessionWindows.ofInactivityGapWithNoGrace(minute)).count();
    input.outerJoin(
        input.filter((key, value) -> true),
        (left, right) -> left,
        JoinWindows.ofTimeDifferenceWithNoGrace(minute));
    return builder.build();
  }

  private void countTo(int count, Instance owner) {
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "v"));
    owner.await("the count", () -> Broker.committed(out).size() == count);
    assertEquals(Integer.toString(count), Broker.committed(out).get(count - 1).value());
  }

  @Test
  void aThreadThatIsFencedWhileItGivesItsTasksUpJoinsAgain() {
    assumeTrue(StreamsVersion.hasStableStreamsProtocol());
    Broker.create(1, job, out);
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "v"));
    var builder = new StreamsBuilder();
    builder.<String, String>stream(job).process(Quitter::new).to(out);
    var props = Instance.onTidemark(job, Map.of("group.protocol", "streams"));
    try (var instance = new Instance(builder.build(), props)) {
      instance.await("the output", () -> Broker.committed(out).size() == 1);
    }
  }

  /** Gives its task up, and spoils the member's epoch just before Streams unsubscribes. */
  private final class Quitter extends ContextualProcessor<String, String, String, String> {
    private boolean quits;

    @Override
    public void process(Record<String, String> record) {
      quits = rejoins.getAndIncrement() < REJOINS;
      if (quits) {
        throw new TaskMigratedException("on purpose");
      }
      context().forward(record);
    }

    @Override
    public void close() {
      if (quits) {
        spoilEpoch();
      }
    }
  }

  /** Kafka's consumer can die if it is told to leave while it joins. */
  @Test
  void aThreadThatHasLostItsTasksDoesNotLeaveWhileItJoinsAgain() {
    assumeTrue(StreamsVersion.hasStableStreamsProtocol());
    Broker.create(1, job);
    var store =
        Stores.keyValueStoreBuilder(
            TidemarkStores.persistentKeyValueStore("s"), Serdes.String(), Serdes.String());
    var topology =
        new Topology()
            .addSource("in", job)
            .addProcessor("lose", Loser::new, "in")
            .addStateStore(store, "lose");
    Map<String, Object> settings =
        Map.of("group.protocol", "streams", "processing.guarantee", "at_least_once", "poll.ms", 0);
    try (var instance = new Instance(topology, Instance.onTidemark(job, settings))) {
      instance.await("the last start", () -> subscriptions.size() > REJOINS);
    }
    subscriptions.forEach(each -> assertSame(subscriptions.get(0), each));
  }

  /** Has its member fenced, and fails to use its store as the task is closed for that. */
  private final class Loser extends ContextualProcessor<String, String, Void, Void> {
    @Override
    public void init(ProcessorContext<Void, Void> context) {
      subscriptions.add(follow("mainConsumer delegate subscriptions subscription"));
      if (subscriptions.size() <= REJOINS) {
        context.schedule(
            Duration.ofMillis(1), PunctuationType.WALL_CLOCK_TIME, now -> spoilEpoch());
      }
    }

    @Override
    public void process(Record<String, String> record) {}

    @Override
    public void close() {
      throw new TaskMigratedException("on purpose");
    }
  }

  /**
   * Expected to fail: see docs/known-issues.md. No class of ours runs in this job. As its task
   * starts, it asks for its offsets under an id that the group does not have.
   */
  @Test
  void onRocksDbAThreadThatIsFencedAsItsTaskStartsJoinsAgain() {
    assumeTrue(StreamsVersion.hasStableStreamsProtocol());
    Broker.create(1, job, out);
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "v"));
    var builder = new StreamsBuilder();
    builder.<String, String>stream(job)
        .process(
            () -> {
              if (Thread.currentThread() instanceof StreamThread) {
                spoilIdForOffsets();
              }
              return new Quitter();
            })
        .to(out);
    var props = Instance.onRocksDb(job, Map.of("group.protocol", "streams"));
    try (var instance = new Instance(builder.build(), props)) {
      Executable runs = () -> instance.await("the record", () -> rejoins.get() > 0);
      UnsupportedSettingsTest.assertSays(
          "The coordinator is not aware of this member", assertThrows(AssertionError.class, runs));
    }
  }

  private static void spoilIdForOffsets() {
    var path =
        "mainConsumer applicationEventHandler networkThread requestManagers commitRequestManager";
    var requests = ((Optional<?>) follow(path)).orElseThrow();
    var member = assertDoesNotThrow(() -> field(requests, "memberInfo").get(requests));
    assertDoesNotThrow(() -> field(member, "memberId").set(member, "fenced"));
  }

  /** The broker would take its record, since the successor is on RocksDB. */
  @Test
  void aZombieLogsNothingThoughOnlyTheBrokerKnowsItsSessionTimeout() throws Exception {
    assumeTrue(StreamsVersion.hasStableStreamsProtocol());
    Broker.create(1, job, out);
    Broker.set(ConfigResource.Type.GROUP, job, "streams.session.timeout.ms", "6000");
    Map<String, Object> settings =
        Map.of(
            "group.protocol",
            "streams",
            "processing.guarantee",
            "at_least_once",
            "session.timeout.ms",
            300_000,
            "statestore.cache.max.bytes",
            0);
    var frozen = new CompletableFuture<Void>();
    var woken = new CompletableFuture<Void>();
    Runnable freeze =
        () -> {
          // The consumer's own thread needs this lock, so its heartbeats end too.
          synchronized (follow("mainConsumer delegate metadata")) {
            frozen.complete(null);
            woken.join();
          }
        };
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "first"));
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "second"));
    var changelog = job + "-last-changelog";
    try (var zombie = new Instance(keepingLast(freeze), Instance.onTidemark(job, settings))) {
      zombie.await("the freeze", frozen::isDone);
      Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "third"));
      try (var owner = new Instance(keepingLast(() -> {}), Instance.onRocksDb(job, settings))) {
        owner.await("its row", () -> lastValue(changelog).equals("third"));
      } finally {
        zombie.streams.close(Duration.ZERO);
        woken.complete(null);
      }
      DevCluster.await("its end", () -> zombie.streams.state().hasCompletedShutdown());
    }
    assertEquals("third", lastValue(changelog));
  }

  private Topology keepingLast(Runnable beforeSecond) {
    var builder = new StreamsBuilder();
    builder.<String, String>stream(job)
        .peek(
            (key, value) -> {
              if (value.equals("second")) {
                beforeSecond.run();
              }
            })
        .toTable(Materialized.as("last"));
    return builder.build();
  }

  private static String lastValue(String topic) {
    return Broker.committed(topic).stream().map(ConsumerRecord::value).reduce("", (a, b) -> b);
  }

  private static void spoilEpoch() {
    var path =
        "mainConsumer delegate applicationEventHandler networkThread requestManagers"
            + " streamsMembershipManager";
    var membership = ((Optional<?>) follow(path)).orElseThrow();
    try {
      field(membership, "memberEpoch").setInt(membership, Integer.MAX_VALUE);
    } catch (IllegalAccessException e) {
      throw new AssertionError(e);
    }
  }

  /** The object at the end of a path of fields from the stream thread. */
  private static Object follow(String path) {
    Object at = Thread.currentThread();
    for (var name : path.split(" ")) {
      at =
          ReflectionSupport.tryToReadFieldValue(field(at, name), at)
              .getOrThrow(IllegalStateException::new);
    }
    return at;
  }

  private static Field field(Object of, String name) {
    var fields =
        ReflectionSupport.findFields(
            of.getClass(), it -> it.getName().equals(name), HierarchyTraversalMode.BOTTOM_UP);
    return ReflectionSupport.makeAccessible(fields.get(0));
  }
}

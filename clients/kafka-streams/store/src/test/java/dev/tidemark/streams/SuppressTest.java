package dev.tidemark.streams;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.apache.kafka.streams.kstream.Suppressed.BufferConfig.maxBytes;
import static org.apache.kafka.streams.kstream.Suppressed.BufferConfig.maxRecords;
import static org.apache.kafka.streams.kstream.Suppressed.BufferConfig.unbounded;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Suppressed;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The buffers of {@code suppress()} against those of a job on RocksDB that never stops. Each holds
 * far more than the client's memory, and each instance starts with empty caches.
 */
class SuppressTest {
  private static final int RECORDS_PER_LEG = 2500;
  private static final int KEYS = 3000;
  private static final int RECORD_EVERY_MS = 10;
  private static final List<String> BUFFERS = List.of("timed", "few", "small", "closed");

  /** A job, and its twin that gets the same input. */
  private static final class Twins {
    final String job = DevCluster.newJob();
    final String twin = DevCluster.newJob();
    final SplittableRandom random = new SplittableRandom(1);
    final Map<String, Object> settings = new HashMap<>();

    /** The job's thread dies at the record that takes this to 0. */
    final AtomicInteger untilCrash = new AtomicInteger();

    int sent;

    /** The job's, or that of its last clone, which has the same topics. */
    String id = job;

    Twins() {
      Broker.create(1, job, job + "-out", twin, twin + "-out");
      settings.putAll(Map.of("statestore.cache.max.bytes", 0, "commit.interval.ms", 50));
      settings.put(TidemarkConfig.MEMORY_BYTES, 4 << 20);
    }

    Topology topology(String name) {
      var builder = new StreamsBuilder();
      var input = builder.<String, String>stream(name);
      var table = input.toTable(Materialized.as("table"));
      var timed = table.suppress(limit(30_000, unbounded(), "timed"));
      send(timed, "timed", name);
      send(table.suppress(limit(40_000, maxRecords(900), "few")), "few", name);
      send(table.suppress(limit(40_000, maxBytes(150_000), "small")), "small", name);
      send(
          input
              .groupByKey()
              .windowedBy(TimeWindows.ofSizeAndGrace(ofSeconds(10), ofSeconds(50)))
              .count(Materialized.with(Serdes.String(), Serdes.Long()))
              .suppress(Suppressed.untilWindowCloses(unbounded()).withName("closed")),
          "closed",
          name);
      // It reads the prior values.
      input
          .leftJoin(timed, (value, prior) -> "prior " + prior)
          .peek((key, value) -> crashIfDue(name))
          .to(name + "-out");
      return builder.build();
    }

    private static Suppressed<String> limit(
        long ms, Suppressed.BufferConfig<?> bound, String name) {
      return Suppressed.<String>untilTimeLimit(ofMillis(ms), bound).withName(name);
    }

    private static <K, V> void send(KTable<K, V> table, String kind, String name) {
      table
          .toStream()
          .map((key, value) -> KeyValue.pair(kind + " " + key, "" + value))
          .to(name + "-out");
    }

    private void crashIfDue(String name) {
      if (name.equals(job) && untilCrash.decrementAndGet() == 0) {
        throw new IllegalStateException("a crash");
      }
    }

    /** A fifth are up to 45 s late, and a tenth are deletes. */
    void sendLeg(boolean startsLate) {
      for (int at = 0; at < RECORDS_PER_LEG; at++, sent++) {
        boolean isLate = at < 20 ? startsLate : random.nextInt(5) == 0;
        long time = 100_000L + sent * RECORD_EVERY_MS - (isLate ? random.nextInt(45_000) : 0);
        var key = "k\0" + (int) (KEYS * Math.pow(random.nextDouble(), 2));
        var value = random.nextInt(10) == 0 ? null : sent + "v".repeat(random.nextInt(60));
        for (var topic : List.of(job, twin)) {
          var record = new ProducerRecord<>(topic, 0, time, key, value);
          record.headers().add("sent", ("" + sent).getBytes());
          Broker.PRODUCER.send(record);
        }
      }
      Broker.PRODUCER.flush();
    }

    Properties on(boolean tidemark) {
      return tidemark ? Instance.onTidemark(id, settings) : Instance.onRocksDb(id, settings);
    }

    /** On a new instance, until all input is committed. Returns how many records it restored. */
    long run(String name, Properties props) {
      var onDeath = StreamThreadExceptionResponse.REPLACE_THREAD;
      try (var instance = new Instance(topology(name), props, onDeath)) {
        instance.await(
            "the input", () -> committed(props.getProperty("application.id"), name) == sent);
        return instance.restored.sum();
      }
    }

    private static long committed(String group, String topic) throws Exception {
      var offsets = Broker.ADMIN.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
      var offset = offsets.get().get(new TopicPartition(topic, 0));
      return offset == null ? 0 : offset.offset();
    }

    void compare() {
      run(twin, Instance.onRocksDb(twin, settings));
      var expected = output(twin);
      var got = output(job);
      for (int at = 0; at < Math.min(expected.size(), got.size()); at++) {
        assertEquals(expected.get(at), got.get(at), "result " + at);
      }
      assertEquals(expected.size(), got.size());
      for (var kind : BUFFERS) {
        assertTrue(got.stream().filter(it -> it.startsWith(kind)).count() > 500, kind);
      }
    }

    private static List<String> output(String name) {
      return Broker.committed(name + "-out").stream()
          .map(
              it ->
                  "%s=%s at %d of %s"
                      .formatted(
                          it.key(),
                          it.value(),
                          it.timestamp(),
                          new String(it.headers().lastHeader("sent").value())))
          .toList();
    }

    void forBuffers(String command, String saying) {
      var stores = BUFFERS.stream().map(it -> " --store " + it + "-store");
      Commands.run(command + " " + id + String.join("", stores.toList()), 0, saying);
    }

    void goOnAsAClone() {
      var clone = DevCluster.newJob();
      Commands.run("snapshot create " + id + " now", 0, "");
      Commands.run("clone " + id + " now " + clone, 0, "is ready to start");
      id = clone;
    }
  }

  public record Moves(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var twins = new Twins();
      var restored = new ArrayList<Long>();
      for (int leg = 0; leg < 4; leg++) {
        twins.sendLeg(true);
        twins.untilCrash.set(leg == 2 ? RECORDS_PER_LEG / 2 : 0);
        restored.add(twins.run(twins.job, twins.on(true)));
      }
      twins.compare();
      twins.forBuffers("verify", "4 agree with the log");
      return restored.get(1) + " " + restored.get(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.9.0", "4.2.2", OlderStreams.BUILT})
  void movesAndACrashChangeNoResultAndAMoveRestoresNothing(String version) throws Exception {
    assertEquals("0 0", OlderStreams.run(version, Moves.class));
  }

  /** The heap's buffer forgets stream time at a restart, so each leg starts with a new record. */
  public record ThereAndBack(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var twins = new Twins();
      twins.settings.put("processing.guarantee", args.get(0));
      for (var leg : args.subList(1, args.size())) {
        switch (leg) {
          case "import" -> twins.forBuffers(leg, "timed-store.suppress-buffer");
          case "rebuild" ->
              Commands.run("rebuild " + twins.id + "/timed-store.suppress-buffer/0", 0, "");
          case "clone" -> twins.goOnAsAClone();
          default -> {
            twins.sendLeg(false);
            twins.run(twins.job, twins.on(leg.equals("tidemark")));
          }
        }
      }
      twins.compare();
      return "";
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3.9.2 exactly_once_v2 heap tidemark tidemark heap tidemark",
        "built at_least_once heap tidemark tidemark heap tidemark",
        "built exactly_once_v2 heap import tidemark tidemark rebuild tidemark",
        "built exactly_once_v2 tidemark clone tidemark tidemark clone heap"
      })
  void theHeapAndTidemarkTakeOverEachOthersRecords(String words) throws Exception {
    var all = words.split(" ", 2);
    OlderStreams.run(all[0], ThereAndBack.class, all[1].split(" "));
  }

  @Test
  void aBufferThatIsFullAfterAMoveStopsTheJobAtTheSameRecordAsOnTheHeap() {
    var said = Stream.of(false, true).map(SuppressTest::overflow).toList();
    assertTrue(said.get(0).contains("[1001/1000] records"), said.get(0));
    assertEquals(said.get(0), said.get(1));
  }

  /** On the heap such a job dies. Each joined value has a number of its own. */
  @Test
  void anEmissionThatFlushesARecordCacheBeforeTheBufferRepeatsAndLosesNothing() {
    var twins = new Twins();
    var job = twins.job;
    var joined = new ConcurrentHashMap<String, String>();
    var numbers = new AtomicInteger();
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job);
    var cards = input.filter((key, side) -> side.equals("a")).toTable(Materialized.as("cards"));
    var limits = input.filter((key, side) -> side.equals("b")).toTable(Materialized.as("limits"));
    var both = cards.outerJoin(limits, (card, limit) -> "" + numbers.incrementAndGet());
    both.toStream().foreach(joined::put);
    both.suppress(Twins.limit(5000, unbounded(), "held"))
        .toStream()
        .leftJoin(limits, (number, limit) -> number)
        .to(job + "-out");
    twins.settings.putAll(Map.of("statestore.cache.max.bytes", 20_000, "commit.interval.ms", 1000));
    try (var instance = new Instance(builder.build(), twins.on(true))) {
      for (; twins.sent < 10_000; twins.sent++) {
        var side = twins.random.nextBoolean() ? "a" : "b";
        var key = "k" + twins.random.nextInt(800);
        Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 10L * twins.sent, key, side));
      }
      instance.await("the input", () -> Twins.committed(job, job) == twins.sent);
      Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 1_000_000L, "end", "a"));
      instance.await("the end", () -> Twins.committed(job, job) > twins.sent);
    }
    var last = new HashMap<String, String>();
    var seen = new HashSet<String>();
    for (var result : Broker.committed(job + "-out")) {
      assertTrue(seen.add(result.value()), result.value() + " is repeated");
      last.put(result.key(), result.value());
    }
    joined.remove("end");
    assertEquals(joined, last);
  }

  @Test
  void withoutTransactionsARecordWhoseEmissionFailsStaysBuffered() {
    var twins = new Twins();
    var job = twins.job;
    var builder = new StreamsBuilder();
    builder
        .<String, String>table(job, Materialized.as("table"))
        .suppress(Twins.limit(5000, unbounded(), "held"))
        .toStream()
        .peek((key, value) -> twins.crashIfDue(job))
        .to(job + "-out");
    twins.settings.put("processing.guarantee", "at_least_once");
    twins.untilCrash.set(1);
    var onDeath = StreamThreadExceptionResponse.REPLACE_THREAD;
    try (var instance = new Instance(builder.build(), twins.on(true), onDeath)) {
      Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 0L, "first", "v"));
      instance.await("the first", () -> Twins.committed(job, job) == 1);
      Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 9000L, "second", "v"));
      instance.await("the second", () -> Twins.committed(job, job) == 2);
    }
    assertEquals(
        List.of("first"), Broker.committed(job + "-out").stream().map(it -> it.key()).toList());
  }

  private static String overflow(boolean onTidemark) {
    var twins = new Twins();
    var builder = new StreamsBuilder();
    builder
        .<String, String>table(twins.job, Materialized.as("table"))
        .suppress(Twins.limit(1_000_000, maxRecords(1000).shutDownWhenFull(), "full"));
    var topology = builder.build();
    for (int key = 0; key < 900; key++, twins.sent++) {
      Broker.PRODUCER.send(new ProducerRecord<>(twins.job, 0, 5L, "k" + key, "v"));
    }
    try (var instance = new Instance(topology, twins.on(onTidemark))) {
      instance.await("the input", () -> Twins.committed(twins.job, twins.job) == twins.sent);
    }
    for (int key = 0; key < 1100; key++) {
      Broker.PRODUCER.send(new ProducerRecord<>(twins.job, 0, 6L, "k" + key, "longer"));
    }
    try (var instance = new Instance(topology, twins.on(onTidemark))) {
      DevCluster.await("the end", () -> instance.death != null);
      return Stream.iterate(instance.death, it -> it != null, Throwable::getCause)
          .reduce((outer, inner) -> inner)
          .orElseThrow()
          .getMessage();
    }
  }
}

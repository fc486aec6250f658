package dev.tidemark.streams;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.fencing.WriterHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.TopologyConfig;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.TimestampedWindowStore;
import org.apache.kafka.streams.state.WindowStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The DSL's results with Streams' defaults, which {@link DslTest} turns off: the record cache, and
 * at most one emission a second. Each instance restarts in place, as RocksDB's files allow.
 */
class DslDefaultsTest {
  private static final String WRAPPER_CLASS = "processor.wrapper.class";

  private record Input(long time, String key, String value) {
    Input(long time, String key) {
      this(time, key, "v");
    }
  }

  /** What comes before a burst. After a pause, its first record may emit. */
  private enum Before {
    NOTHING,
    PAUSE,
    RESTART
  }

  /** Records that are sent together, once all earlier ones are committed. */
  private record Burst(Before before, List<Input> records) {}

  /** Adds operators to the input, and names the results that are to be compared. */
  private interface Operators {
    Map<String, KStream<?, ?>> results(KStream<String, String> input);
  }

  private static Topology topology(String job, Operators operators, Properties props) {
    // Only such a builder wraps its processors.
    var builder =
        props.containsKey(WRAPPER_CLASS)
            ? new StreamsBuilder(new TopologyConfig(new StreamsConfig(props)))
            : new StreamsBuilder();
    KStream<String, String> input = builder.stream(job + "-in");
    input.to(job + "-seen");
    new TreeMap<>(operators.results(input))
        .forEach(
            (name, result) ->
                result
                    .map((key, value) -> KeyValue.pair(name + " " + key, "" + value))
                    .to(job + "-out"));
    return builder.build();
  }

  /** The last value of each key of each result. How many came before depends on the commits. */
  private static Map<String, String> run(
      boolean isRemote, Map<String, Object> settings, Operators operators, List<Burst> bursts) {
    return run(DevCluster.newJob(), isRemote, settings, operators, bursts, () -> {});
  }

  private static Map<String, String> run(
      String job,
      boolean isRemote,
      Map<String, Object> settings,
      Operators operators,
      List<Burst> bursts,
      Runnable whileStopped) {
    Broker.create(1, job + "-in", job + "-seen", job + "-out");
    var props = isRemote ? Instance.onTidemark(job, settings) : Instance.onRocksDb(job, settings);
    var instance = new Instance(topology(job, operators, props), props);
    try {
      int sent = 0;
      for (var burst : bursts) {
        if (burst.before == Before.RESTART) {
          instance.close();
          whileStopped.run();
          instance = new Instance(topology(job, operators, props), props);
        } else if (burst.before == Before.PAUSE) {
          Utils.sleep(1100);
        }
        for (var input : burst.records) {
          Broker.PRODUCER.send(
              new ProducerRecord<>(job + "-in", 0, input.time, input.key, input.value));
        }
        int all = sent += burst.records.size();
        instance.await("the input", () -> Broker.committed(job + "-seen").size() == all);
        instance.await("the next operators", () -> hasConsumedItsOwnTopics(job));
      }
    } finally {
      instance.close();
    }
    var last = new TreeMap<String, String>();
    Broker.committed(job + "-out").forEach(record -> last.put(record.key(), record.value()));
    // So does whether a session that was merged into another was ever sent.
    last.values().removeIf("null"::equals);
    return last;
  }

  /** Whether the job has committed all that it has written to its repartition topics. */
  private static boolean hasConsumedItsOwnTopics(String job) throws Exception {
    var offsets = Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata().get();
    for (var topic : Broker.ADMIN.listTopics().names().get()) {
      if (topic.startsWith(job + "-") && topic.endsWith("-repartition")) {
        var consumed = offsets.get(new TopicPartition(topic, 0));
        long next = consumed == null ? 0 : consumed.offset();
        if (Broker.committed(topic).stream().anyMatch(record -> record.offset() >= next)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the results. */
  private static Map<String, String> compare(
      Map<String, Object> settings, Operators operators, List<Burst> bursts) {
    var local = new CompletableFuture<Map<String, String>>();
    local.completeAsync(
        () -> run(false, settings, operators, bursts), task -> new Thread(task).start());
    var actual = run(true, settings, operators, bursts);
    var names = new TreeSet<>(local.join().keySet());
    names.addAll(actual.keySet());
    var differences =
        names.stream()
            .filter(name -> !Objects.equals(local.join().get(name), actual.get(name)))
            .map(name -> name + " is " + actual.get(name) + ", not " + local.join().get(name));
    assertEquals(List.of(), differences.toList());
    return actual;
  }

  private static Burst burst(Before before, long... times) {
    return new Burst(before, Arrays.stream(times).mapToObj(time -> new Input(time, "k")).toList());
  }

  /** Counts each second's results, and drops those that come late. */
  private static KStream<?, ?> rolledUp(KTable<Windowed<String>, Long> windows) {
    return windows
        .toStream()
        .groupBy((window, count) -> "all", Grouped.with(Serdes.String(), Serdes.Long()))
        .windowedBy(TimeWindows.ofSizeWithNoGrace(ofSeconds(1)))
        .count()
        .toStream();
  }

  @Test
  void theNextOperatorTakesAllTheWindowsThatCloseTogether() {
    var records = new ArrayList<Input>();
    for (long time = 1000; time <= 4000; time += 1000) {
      for (var key : List.of("a", "b", "c")) {
        records.add(new Input(time, key));
      }
    }
    Operators operators =
        input -> {
          var windows =
              input
                  .groupByKey()
                  .windowedBy(TimeWindows.ofSizeAndGrace(ofSeconds(1), ofSeconds(10)))
                  .emitStrategy(EmitStrategy.onWindowClose())
                  .count();
          return Map.of("keys", rolledUp(windows));
        };
    var bursts = List.of(new Burst(Before.NOTHING, records), burst(Before.PAUSE, 20_000));
    assertEquals(
        List.of("3", "3", "3", "3"), List.copyOf(compare(Map.of(), operators, bursts).values()));
  }

  private static Map<String, KStream<?, ?>> minutes(KStream<String, String> input) {
    var windows = input.groupByKey().windowedBy(TimeWindows.ofSizeWithNoGrace(ofMinutes(2)));
    return Map.of("count", windows.count().toStream());
  }

  /** The operator has forgotten that the window had closed. RocksDB has not dropped it yet. */
  @Test
  void aLateRecordAfterARestartIsAddedToItsWindow() {
    var bursts =
        List.of(
            burst(Before.NOTHING, 10_000, 20_000, 30_000, 121_000), burst(Before.RESTART, 59_000));
    assertEquals(
        "4", compare(Map.of(), DslDefaultsTest::minutes, bursts).get("count [k@0/120000]"));
  }

  @Test
  void soItIsIfTheWindowHadExpiredButRocksDbStillHasItsSegment() {
    Operators seconds =
        input -> {
          var windows = input.groupByKey().windowedBy(TimeWindows.ofSizeWithNoGrace(ofSeconds(1)));
          return Map.of("count", windows.count().toStream());
        };
    var bursts =
        List.of(
            burst(Before.NOTHING, 100, 200, 300),
            burst(Before.NOTHING, 30_000),
            burst(Before.RESTART, 400));
    assertEquals("4", compare(Map.of(), seconds, bursts).get("count [k@0/1000]"));
  }

  private static Map<String, KStream<?, ?>> shortWindows(KStream<String, String> input) {
    var keys = input.groupByKey();
    var tumbling = TimeWindows.ofSizeWithNoGrace(ofSeconds(1));
    var sliding = SlidingWindows.ofTimeDifferenceWithNoGrace(ofSeconds(1));
    var sessions = SessionWindows.ofInactivityGapWithNoGrace(ofSeconds(1));
    var near = JoinWindows.ofTimeDifferenceWithNoGrace(ofSeconds(1));
    var numbered = input.processValues(Timer::new);
    var pairs = numbered.join(numbered.filter((key, time) -> true), (a, b) -> a + "+" + b, near);
    return Map.of(
        "count", keys.windowedBy(tumbling).count().toStream(),
        "sliding", keys.windowedBy(sliding).count().toStream(),
        "sessions", keys.windowedBy(sessions).count().toStream(),
        "pairs", pairs.selectKey((key, pair) -> pair));
  }

  /** Makes each record's time its value. */
  private static final class Timer extends ContextualFixedKeyProcessor<String, String, String> {
    @Override
    public void process(FixedKeyRecord<String, String> record) {
      context().forward(record.withValue("" + record.timestamp()));
    }
  }

  /** RocksDB drops the first minute at 70 s, and makes it anew for the late records. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void aWindowWhoseSegmentRocksDbHasDroppedStartsOverAndThenGoesOn(int cacheBytes) {
    var bursts =
        List.of(
            burst(Before.NOTHING, 55_100, 55_200, 55_300, 55_400),
            burst(Before.NOTHING, 70_000),
            burst(Before.RESTART, 55_500, 55_600),
            burst(Before.RESTART, 55_700));
    Map<String, Object> settings = Map.of("statestore.cache.max.bytes", cacheBytes);
    var results = compare(settings, DslDefaultsTest::shortWindows, bursts);
    assertEquals("3", results.get("count [k@55000/56000]"));
    assertEquals("3", results.get("sessions [k@55500/55700]"));
  }

  private static List<Burst> lateAfterTwoRestarts(long between) {
    return List.of(
        burst(Before.NOTHING, 55_100, 70_000),
        burst(Before.RESTART, 55_500),
        burst(Before.NOTHING, between),
        burst(Before.RESTART, 55_700));
  }

  @Test
  void itStartsOverAgainOnceStreamTimeHasMovedOn() {
    var results = compare(Map.of(), DslDefaultsTest::shortWindows, lateAfterTwoRestarts(71_000));
    assertEquals("1", results.get("count [k@55000/56000]"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void soItDoesAfterARecordInTheNewestWindow(String guarantee) {
    Map<String, Object> settings = Map.of("processing.guarantee", guarantee);
    var results = compare(settings, DslDefaultsTest::shortWindows, lateAfterTwoRestarts(70_500));
    assertEquals("1", results.get("count [k@55000/56000]"));
  }

  /** The third run makes the segment anew, and the second's row is not in it. */
  @Test
  void andAfterOtherLateRecordsThatAreStillThere() {
    var others = LongStream.range(0, 20).map(at -> 57_000 + 10 * at).toArray();
    var bursts =
        List.of(
            burst(Before.NOTHING, 70_000),
            burst(Before.RESTART, 55_500),
            burst(Before.NOTHING, 70_000),
            burst(Before.RESTART, others),
            burst(Before.RESTART, 55_700, 55_800, 57_500));
    Map<String, Object> uncached = Map.of("statestore.cache.max.bytes", 0);
    var results = compare(uncached, DslDefaultsTest::shortWindows, bursts);
    assertEquals("2", results.get("count [k@55000/56000]"));
    assertEquals("21", results.get("count [k@57000/58000]"));
  }

  /** A join writes a late record even while it knows its stream time. RocksDB refuses that. */
  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void aJoinFindsNoRecordThatWasLateForTheTaskThatWroteIt(String guarantee) {
    var bursts = List.of(burst(Before.NOTHING, 70_000, 55_500), burst(Before.RESTART, 55_700));
    Map<String, Object> settings = Map.of("processing.guarantee", guarantee);
    assertNull(compare(settings, DslDefaultsTest::shortWindows, bursts).get("pairs 55700+55500"));
  }

  /** Gives the late window's count. The changelog is emptied before the last restart. */
  private static String countAfterTrim(Map<String, Object> settings, List<Burst> bursts) {
    var job = DevCluster.newJob();
    var stops = new AtomicLong(bursts.stream().filter(it -> it.before == Before.RESTART).count());
    Runnable trim =
        () -> {
          if (stops.decrementAndGet() == 0) {
            trimCounts(job);
          }
        };
    return run(job, true, settings, DslDefaultsTest::seconds, bursts, trim)
        .get("count [k@55000/56000]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void aWindowStartsOverTooIfKafkaHasDeletedTheChangelogsLastRecords(String guarantee) {
    assertEquals(
        "1",
        countAfterTrim(Map.of("processing.guarantee", guarantee), lateAfterTwoRestarts(70_500)));
  }

  /** The last task but one has only these late records. */
  private static String countAfterLateTask(long... times) {
    var bursts = new ArrayList<>(lateAfterTwoRestarts(70_500));
    bursts.add(3, burst(Before.RESTART, times));
    return countAfterTrim(Map.of(), bursts);
  }

  @Test
  void aDroppedWindowStartsOverAfterATaskThatHadOnlyLateRecords() {
    assertEquals("1", countAfterLateTask(57_000));
  }

  @Test
  void butGoesOnIfThatTaskHasStartedItOver() {
    assertEquals("2", countAfterLateTask(55_600));
  }

  /** Expected to fail: see docs/known-issues.md. The offsets name only 32 late rows. */
  @Test
  void aDroppedWindowStartsOverAfterATaskWithManyLateWindows() {
    var late = countAfterLateTask(LongStream.rangeClosed(1, 40).map(at -> 1000 * at).toArray());
    var failure = assertThrows(AssertionError.class, () -> assertEquals("1", late));
    UnsupportedSettingsTest.assertSays("expected: <1> but was: <2>", failure);
  }

  /** After a record that was ahead, that store looks the same, and RocksDB keeps the window. */
  @Test
  void anOpenWindowDoesNotStartOverThen() {
    var job = DevCluster.newJob();
    var bursts =
        List.of(
            burst(Before.NOTHING, 70_000),
            burst(Before.RESTART, 55_100, 55_200, 55_300),
            burst(Before.RESTART, 55_400));
    var counts = run(job, true, Map.of(), DslDefaultsTest::seconds, bursts, () -> trimCounts(job));
    assertEquals("4", counts.get("count [k@55000/56000]"));
  }

  /** {@link LongStopTest} has what that is for. */
  @Test
  void eachTransactionOfAWindowStoreBeginsWithItsWritersHeader() {
    var job = DevCluster.newJob();
    var bursts = List.of(burst(Before.NOTHING, 100), burst(Before.NOTHING, 200));
    run(job, true, Map.of(), DslDefaultsTest::seconds, bursts, () -> {});
    var named =
        Broker.committed(job + "-counts-changelog").stream()
            .filter(record -> record.headers().lastHeader(WriterHeader.FENCED) != null);
    assertEquals(2, named.count());
  }

  private static Map<String, KStream<?, ?>> seconds(KStream<String, String> input) {
    var windows = input.groupByKey().windowedBy(TimeWindows.ofSizeWithNoGrace(ofSeconds(1)));
    return Map.of("count", windows.count(Materialized.as("counts")).toStream());
  }

  private static void trimCounts(String job) {
    var changelog = new TopicPartition(job + "-counts-changelog", 0);
    var all = Map.of(changelog, RecordsToDelete.beforeOffset(-1));
    DevCluster.await("the trim", () -> Broker.ADMIN.deleteRecords(all).all().get() == null);
  }

  /**
   * Earlier builds made window stores that keep 1 ms more than the retention. Here a first start
   * with a shorter retention makes one.
   */
  private static Operators inStoreOfAnEarlierBuild() {
    var retentionMs = new AtomicLong(120_000);
    return input -> {
      var store =
          Materialized.<String, Long, WindowStore<Bytes, byte[]>>as("counts")
              .withRetention(ofMillis(retentionMs.getAndSet(179_999)));
      var windows = input.groupByKey().windowedBy(TimeWindows.ofSizeWithNoGrace(ofMinutes(2)));
      return Map.of("count", windows.count(store).toStream());
    };
  }

  @Test
  void soItIsInAStoreOfAnEarlierBuild() {
    var operators = inStoreOfAnEarlierBuild();
    var bursts =
        List.of(
            burst(Before.NOTHING, 10_000, 20_000, 30_000),
            burst(Before.RESTART, 245_000),
            burst(Before.RESTART, 59_000));
    var remote = run(true, Map.of(), operators, bursts).get("count [k@0/120000]");
    var local = run(false, Map.of(), operators, bursts).get("count [k@0/120000]");
    assertEquals("4", local);
    assertEquals(local, remote);
  }

  /** The window expires before the upgrade, whose own restart the late record follows. */
  @Test
  void soItIsAtTheUpgradeItself() {
    var bursts =
        List.of(
            burst(Before.NOTHING, 10_000, 20_000, 30_000, 245_000),
            burst(Before.RESTART, 59_000, 246_000));
    assertEquals(
        Map.of("count [k@0/120000]", "4", "count [k@240000/360000]", "2"),
        run(true, Map.of(), inStoreOfAnEarlierBuild(), bursts));
  }

  private static long keptMs(String job) {
    var id = Wire.Partition.newBuilder().setJob(job).setStore("counts.window").build();
    try (var thread = new FakeStreamThread()) {
      return thread.threadContext.worker.client.describe(id).getSettings().getRetentionMs();
    }
  }

  @Test
  void suchAStoreIsNotReplayedForRecordsThatAreOnTime() {
    var job = DevCluster.newJob();
    var bursts =
        List.of(burst(Before.NOTHING, 10_000, 245_000), burst(Before.RESTART, 241_000, 400_000));
    run(job, true, Map.of(), inStoreOfAnEarlierBuild(), bursts, () -> {});
    assertEquals(180_000, keptMs(job));
  }

  /** A replay would lose the open window. The late record is dropped, as with no restart. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateRecordResetsNoExpiredWindowOfAStoreThatCannotBeReplayed(boolean isWrapped) {
    Map<String, Object> settings =
        isWrapped ? Map.of(WRAPPER_CLASS, EmissionInBacklogTest.Wrapper.class) : Map.of();
    var job = DevCluster.newJob();
    Runnable trim = () -> trimCounts(job);
    var bursts =
        List.of(
            burst(Before.NOTHING, 10_000, 20_000, 245_000), burst(Before.RESTART, 59_000, 246_000));
    var counts = run(job, true, settings, inStoreOfAnEarlierBuild(), bursts, trim);
    assertEquals("2", counts.get("count [k@240000/360000]"));
    assertEquals(180_000, keptMs(job));
    assertEquals("2", counts.get("count [k@0/120000]"));
  }

  @Test
  void aRestartCuresAnOperatorOfARecordThatWasAhead() {
    var bursts =
        List.of(burst(Before.NOTHING, 1_800_000), burst(Before.RESTART, 61_000, 62_000, 63_000));
    var counts = compare(Map.of("statestore.cache.max.bytes", 0), DslDefaultsTest::minutes, bursts);
    assertEquals("3", counts.get("count [k@0/120000]"));
  }

  /** Lists the starts of all the windows in the store "counts". */
  private static final class Lister extends ContextualProcessor<String, String, String, String> {
    @Override
    public void process(Record<String, String> record) {
      TimestampedWindowStore<String, Long> counts = context().getStateStore("counts");
      var starts = new ArrayList<Long>();
      try (var all = counts.all()) {
        all.forEachRemaining(row -> starts.add(row.key.window().start()));
      }
      context().forward(record.withValue(starts.toString()));
    }
  }

  /** As on a RocksDB that has been restored. */
  @Test
  void forAProcessorOfTheJobsOwnAnExpiredWindowStaysHidden() {
    Operators operators =
        input -> {
          input
              .groupByKey()
              .windowedBy(TimeWindows.ofSizeWithNoGrace(ofSeconds(1)))
              .count(Materialized.as("counts"));
          return Map.of("starts", input.process(Lister::new, "counts"));
        };
    var bursts = List.of(burst(Before.NOTHING, 100, 30_000), burst(Before.RESTART, 400));
    var results = run(true, Map.of("statestore.cache.max.bytes", 0), operators, bursts);
    assertEquals(Map.of("starts k", "[30000]"), results);
  }

  /** Both rely on Streams' internals. */
  public record Story(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      new DslDefaultsTest().theNextOperatorTakesAllTheWindowsThatCloseTogether();
      new DslDefaultsTest().aLateRecordAfterARestartIsAddedToItsWindow();
      return "the same";
    }
  }

  @Test
  void theOrderAndTheLateRecordAreRightOnTheOldestVersionToo() throws Exception {
    assertEquals("the same", OlderStreams.run("3.9.2", Story.class));
  }

  private static Map<String, KStream<?, ?>> everyOperator(KStream<String, String> input) {
    var keys = input.groupByKey();
    var onClose = EmitStrategy.onWindowClose();
    var grace = ofSeconds(6);
    var tumbling = TimeWindows.ofSizeAndGrace(ofSeconds(1), grace);
    var hopping = TimeWindows.ofSizeAndGrace(ofSeconds(2), grace).advanceBy(ofSeconds(1));
    var sliding = SlidingWindows.ofTimeDifferenceAndGrace(ofSeconds(1), grace);
    var sessions = SessionWindows.ofInactivityGapAndGrace(ofMillis(300), grace);
    var results = new HashMap<String, KStream<?, ?>>();
    for (var emit : List.of(EmitStrategy.onWindowUpdate(), onClose)) {
      // By default, RocksDB expires some sliding windows in a step of 4 s, and never emits them.
      var kept =
          Materialized.<String, Long, WindowStore<Bytes, byte[]>>with(null, null)
              .withRetention(ofSeconds(emit == onClose ? 13 : 8));
      var tables =
          new TreeMap<>(
              Map.of(
                  "tumbling", keys.windowedBy(tumbling).emitStrategy(emit).count(),
                  "hopping", keys.windowedBy(hopping).emitStrategy(emit).count(),
                  "sliding", keys.windowedBy(sliding).emitStrategy(emit).count(kept),
                  "sessions", keys.windowedBy(sessions).emitStrategy(emit).count()));
      tables.forEach((name, table) -> results.put(name + "-" + emit.type(), table.toStream()));
      if (emit == onClose) {
        tables.forEach((name, table) -> results.put(name + "-rolled-up", rolledUp(table)));
      }
    }
    // It is given each window's old count too, which the record cache reads from the store.
    var totals =
        keys.windowedBy(tumbling)
            .count()
            .groupBy(
                (window, count) -> KeyValue.pair(window.key(), count),
                Grouped.with(Serdes.String(), Serdes.Long()))
            .reduce(Long::sum, (total, old) -> total - old);
    results.put("totals", totals.toStream());
    var left = input.filter((key, value) -> value.startsWith("l"));
    var right = input.filter((key, value) -> value.startsWith("r"));
    var near = JoinWindows.ofTimeDifferenceAndGrace(ofMillis(300), grace);
    var pairs = left.outerJoin(right, (one, other) -> one + "+" + other, near);
    results.put("outer", pairs.selectKey((key, pair) -> pair));
    return results;
  }

  /**
   * Stream time moves only by a record that is sent alone, so that neither the pacing nor the
   * commits change a result. Each restart is followed by a record for a window that has closed.
   */
  @Test
  void everyOperatorAndTheOneBehindItGiveRocksDbsResultsAcrossRestarts() {
    var random = new Random(Long.getLong("tidemark.seed", 1));
    var keys = List.of("a", "a\0", "a\0\1", "ab", "b");
    var bursts = new ArrayList<Burst>();
    for (long now = 10_000; now <= 34_000; now += 4000) {
      if (now == 22_000 || now == 30_000) {
        bursts.add(new Burst(Before.RESTART, List.of(new Input(now - 14_500, "b", "l" + now))));
      }
      bursts.add(new Burst(Before.PAUSE, List.of(new Input(now, "time", "l" + now))));
      var records = new ArrayList<Input>();
      for (int at = 0; at < 60; at++) {
        var value = (random.nextBoolean() ? "l" : "r") + now + "." + at;
        records.add(new Input(now - random.nextInt(5000), keys.get(random.nextInt(5)), value));
      }
      bursts.add(new Burst(Before.NOTHING, records));
    }
    var results = compare(Map.of(), DslDefaultsTest::everyOperator, bursts);
    assertEquals(14, results.keySet().stream().map(key -> key.split(" ")[0]).distinct().count());
  }
}

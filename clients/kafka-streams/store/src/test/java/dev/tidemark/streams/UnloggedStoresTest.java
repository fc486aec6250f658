package dev.tidemark.streams;

import static dev.tidemark.streams.UnsupportedSettingsTest.assertSays;
import static java.time.Duration.ofHours;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A store with logging off has no other copy than its files. A job must accept that it can lose
 * those, and still keeps them where RocksDB would.
 */
class UnloggedStoresTest {
  private static final String ACCEPTS = TidemarkConfig.ALLOW_UNLOGGED_LOSS;
  private static final int TASKS = 16;
  private static final long TIME_MS = 1_000_000_000_000L;

  @ParameterizedTest
  @ValueSource(strings = {"3.9.2", OlderStreams.BUILT})
  void aRollingRestartToTidemarkPutsEachTaskBackWithItsFiles(String version) throws Exception {
    var rows = OlderStreams.run(version, RollingRestart.class);
    assertEquals(Collections.nCopies(TASKS, "vv").toString(), rows);
  }

  /** The leader's assignor is Kafka's then, which goes by the offsets that an instance reports. */
  @ParameterizedTest
  @CsvSource({"3.9.2, exactly_once_v2", "built, exactly_once_v2", "built, at_least_once"})
  void aTaskReturnsToItsFilesWhileTheLeaderIsStillOnRocksDb(String version, String guarantee)
      throws Exception {
    var rows = OlderStreams.run(version, FirstRestart.class, guarantee);
    assertEquals(Collections.nCopies(TASKS, "vvvvvvvv").toString(), rows);
  }

  /** The answers are "local row/moved row". */
  @ParameterizedTest
  @ValueSource(strings = {"3.9.2", OlderStreams.BUILT})
  void anOutageErasesNoStoreWithLoggingOff(String version) throws Exception {
    assertEquals("v/v vv/vv vvv/vvv", OlderStreams.run(version, Outage.class));
  }

  @Test
  void withTransactionalStoresAnOutageErasesNothing() throws Exception {
    assertEquals("v/v vv/vv vvv/vvv", new Outage(List.of("transactional stores")).call());
  }

  @Test
  void aCrashWipesTheFolderAsOnRocksDb() throws Exception {
    assertEquals("v vv v", OlderStreams.run("4.2.2", Crash.class));
  }

  /** Expected to fail: see docs/known-issues.md. The store has the rows of its last clean close. */
  @Test
  void aCrashLeavesNoStaleRows() throws Exception {
    var answers = new Crash(List.of()).call();
    var failure = assertThrows(AssertionError.class, () -> assertEquals("v vv v", answers));
    UnsupportedSettingsTest.assertSays("but was: <v vv vv>", failure);
  }

  /** Since 4.3 Streams wipes a task's folder if one of its stores has no RocksDB there. */
  @ParameterizedTest
  @CsvSource({
    "3.9.2, RocksDB, deleted, vvv/vvv",
    "4.2.2, Tidemark, left, vvv/vvv",
    "built, Tidemark, left, v/vvv",
    "built, RocksDB, deleted, v/vvv"
  })
  void goingBackToRocksDbKeepsTheRowsOfEveryStoreThatHasAChangelog(
      String version, String first, String folder, String last) throws Exception {
    assertEquals("v/v vv/vv " + last, OlderStreams.run(version, GoingBack.class, first, folder));
  }

  /**
   * Has "local" from the DSL, "rocks" from Kafka's supplier, and "memory", all with logging off.
   */
  private static void start(String job, Map<String, Object> settings) {
    var builder = new StreamsBuilder();
    builder.table(job + "-a", local());
    var rocks = Materialized.<String, String>as(Stores.persistentKeyValueStore("rocks"));
    builder.table(job + "-b", rocks.withLoggingDisabled());
    var memory = Materialized.<String, String>as(Stores.inMemoryKeyValueStore("memory"));
    builder.table(job + "-c", memory.withLoggingDisabled());
    builder.table(job + "-d", Materialized.as("moved"));
    new KafkaStreams(builder.build(), Instance.onTidemark(job, settings)).close();
  }

  private static void assertRefused(String advice, String job, Map<String, Object> settings) {
    assertSays(advice, assertThrows(KafkaException.class, () -> start(job, settings)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "streams"})
  void eachStoreOnDiskWithLoggingOffStopsTheJobAtItsStart(String protocol) {
    Map<String, Object> settings = Map.of("group.protocol", protocol);
    assertRefused("The stores [local, rocks] have logging off", DevCluster.newJob(), settings);
  }

  @Test
  void onlyItsNameAcceptsTheLossOfAStore() {
    for (var all : List.of(true, "true", "*")) {
      assertRefused(ACCEPTS + "=local,rocks", DevCluster.newJob(), Map.of(ACCEPTS, all));
    }
    assertRefused("The stores [local] have", DevCluster.newJob(), Map.of(ACCEPTS, "rocks"));
    start(DevCluster.newJob(), Map.of(ACCEPTS, "rocks, local"));
  }

  @Test
  void transactionalStoresAreNoWayRoundThat() {
    Map<String, Object> settings = Map.of("enable.transactional.statestores", true);
    assertRefused("The stores [local, rocks] have logging off", DevCluster.newJob(), settings);
  }

  @Test
  void aJobWithoutTransactionsHasNothingToAccept() {
    start(DevCluster.newJob(), Map.of("processing.guarantee", "at_least_once"));
  }

  @ParameterizedTest
  @CsvSource({
    "global/tidemark-kept/0_0-local, CURRENT",
    "0_0/rocksdb/local, tidemark-undo/offsets.properties"
  })
  void rowsThatTheFirstReleaseHasKeptStopTheInstanceUntilTheyAreDeleted(
      String folder, String file, @TempDir Path stateDir) throws IOException {
    var job = DevCluster.newJob();
    var kept = stateDir.resolve(job).resolve(folder);
    Files.createDirectories(kept.resolve(file).getParent());
    Files.createFile(kept.resolve(file));
    Map<String, Object> settings = Map.of(ACCEPTS, "local,rocks", "state.dir", "" + stateDir);
    assertRefused("[" + kept + "], and this version cannot put them back", job, settings);
    assertTrue(Files.exists(kept.resolve(file)));
    Utils.delete(kept.toFile());
    start(job, settings);
  }

  private static Materialized<String, String, KeyValueStore<Bytes, byte[]>> local() {
    return Materialized.<String, String, KeyValueStore<Bytes, byte[]>>as("local")
        .withLoggingDisabled();
  }

  /** Joins each key's values in a store with logging off, and answers with that row. */
  abstract static class Job implements Callable<String> {
    final String job = DevCluster.newJob();

    Properties settings(Map<String, Object> more) {
      var settings = new HashMap<>(more);
      settings.put("commit.interval.ms", 100);
      settings.putIfAbsent(ACCEPTS, "local");
      return Instance.onRocksDb(job, settings);
    }

    Topology topology() {
      var builder = new StreamsBuilder();
      var keys = builder.<String, String>stream(job + "-in").groupByKey();
      keys.reduce(String::concat, local()).toStream().to(job + "-out");
      keys.reduce(String::concat, Materialized.as("moved"));
      return builder.build();
    }

    String ask(Instance instance) {
      int earlier = Broker.committed(job + "-out").size();
      Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", 0, TIME_MS, "k", "v"));
      return answer(instance, earlier);
    }

    String answer(Instance instance, int number) {
      instance.await("the answer", () -> Broker.committed(job + "-out").size() > number);
      return Broker.committed(job + "-out").get(number).value();
    }
  }

  public static class RollingRestart extends Job {
    final List<Instance> running = new ArrayList<>();

    public RollingRestart(List<String> args) {}

    @Override
    public String call() {
      Broker.create(TASKS, job + "-in");
      Broker.create(1, job + "-out");
      try (var dev = new DevCluster("--nodes=3", "--", "--threads=1")) {
        var settings = List.of(settings(Map.of()), settings(Map.of()));
        settings.forEach(props -> running.add(new Instance(topology(), props)));
        askAll();
        for (int at = 0; at < 2; at++) {
          running.get(at).close();
          var other = running.get(1 - at);
          other.await("all tasks", () -> tasks(other) == TASKS);
          var props = Tidemark.configure(settings.get(at), String.join(",", dev.nodes()));
          // As in a job of real size, a whole changelog is too much lag for Kafka's assignor.
          props.put("acceptable.recovery.lag", 0);
          running.set(at, new Instance(topology(), props));
          awaitBalance();
        }
        return askAll();
      } finally {
        running.forEach(Instance::close);
      }
    }

    void awaitBalance() {
      DevCluster.await(
          "half of the tasks on each",
          () -> running.stream().allMatch(it -> tasks(it) == TASKS / 2));
    }

    static int tasks(Instance instance) {
      var threads = instance.streams.metadataForLocalThreads().stream();
      boolean runs = instance.streams.state() == KafkaStreams.State.RUNNING;
      return runs ? threads.mapToInt(thread -> thread.activeTasks().size()).sum() : 0;
    }

    String askAll() {
      awaitBalance();
      int wanted = Broker.committed(job + "-out").size() + TASKS;
      for (int task = 0; task < TASKS; task++) {
        Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", task, "k" + task, "v"));
      }
      DevCluster.await("the answers", () -> Broker.committed(job + "-out").size() == wanted);
      var rows = new TreeMap<String, String>();
      Broker.committed(job + "-out").forEach(record -> rows.put(record.key(), record.value()));
      return rows.values().toString();
    }
  }

  /** Only one of the two instances moves to Tidemark. */
  public static final class FirstRestart extends RollingRestart {
    private final String guarantee;

    public FirstRestart(List<String> args) {
      super(args);
      guarantee = args.get(0);
    }

    @Override
    public String call() {
      Broker.create(TASKS, job + "-in");
      Broker.create(1, job + "-out");
      // As in a job of real size, a whole changelog is too much lag for Kafka's assignor.
      Map<String, Object> more =
          Map.of("acceptable.recovery.lag", 4, "processing.guarantee", guarantee);
      var first = settings(more);
      try {
        running.add(new Instance(topology(), first));
        running.add(new Instance(topology(), settings(more)));
        for (int round = 0; round < 7; round++) {
          askAll();
        }
        running.get(0).close();
        running.get(1).await("all tasks", () -> tasks(running.get(1)) == TASKS);
        Tidemark.configure(first, String.join(",", DevCluster.shared().nodes()));
        running.set(0, new Instance(topology(), first));
        return askAll();
      } finally {
        running.forEach(Instance::close);
      }
    }
  }

  /** A record is written to the local store, and then waits for a node until Kafka aborts it. */
  public static final class Outage extends Job {
    private final AtomicInteger records = new AtomicInteger();

    private final Map<String, Object> more =
        new HashMap<>(Map.of("statestore.cache.max.bytes", 0, "tidemark.prefetch", false));

    public Outage(List<String> args) {
      if (args.contains("transactional stores")) {
        more.put("enable.transactional.statestores", true);
      }
    }

    @Override
    Topology topology() {
      var builder = new StreamsBuilder();
      var keys = builder.<String, String>stream(job + "-in").groupByKey();
      var rows = keys.reduce(String::concat, local()).toStream();
      rows.to(job + "-seen");
      rows.peek((key, row) -> records.incrementAndGet())
          .groupByKey()
          .aggregate(
              () -> "/",
              (key, row, all) -> row + all.substring(all.indexOf('/')) + "v",
              Materialized.as("moved"))
          .toStream()
          .to(job + "-out");
      return builder.build();
    }

    @Override
    public String call() throws Exception {
      Broker.create(1, job + "-in", job + "-out", job + "-seen");
      try (var dev = new DevCluster("--nodes=1", "--", "--threads=2")) {
        var node = dev.nodes().get(0);
        var props = Tidemark.configure(settings(more), node);
        String answers;
        try (var instance = new Instance(topology(), props)) {
          answers = ask(instance);
        }
        // After a restart the remote store's cache is empty.
        try (var instance = new Instance(topology(), props)) {
          instance.await("the start", () -> instance.streams.state() == KafkaStreams.State.RUNNING);
          dev.signalNode("STOP", node);
          Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", 0, TIME_MS, "k", "v"));
          instance.await("the write", () -> records.get() == 2);
          instance.await("the abort", this::abortsTransaction);
          dev.signalNode("CONT", node);
          return answers + " " + answer(instance, 1) + " " + ask(instance);
        }
      }
    }

    /** As the broker does after {@code transaction.timeout.ms}. */
    private boolean abortsTransaction() throws Exception {
      for (var each : Broker.ADMIN.listTransactions().all().get()) {
        if (each.transactionalId().startsWith(job) && each.state() == TransactionState.ONGOING) {
          var id = Map.<String, Object>of("transactional.id", each.transactionalId());
          try (var fencing = Broker.producer(id)) {
            fencing.initTransactions();
          }
          return true;
        }
      }
      return false;
    }
  }

  /** An instance starts on a copy of the folder of one that was running. */
  public static final class Crash extends Job {
    public Crash(List<String> args) {}

    @Override
    public String call() throws IOException {
      Broker.create(1, job + "-in", job + "-out");
      var nodes = String.join(",", DevCluster.shared().nodes());
      var props = Tidemark.configure(settings(Map.of()), nodes);
      var crashed = Tidemark.configure(settings(Map.of()), nodes);
      var answers = new ArrayList<String>();
      try (var instance = new Instance(topology(), props)) {
        answers.add(ask(instance));
      }
      try (var instance = new Instance(topology(), props)) {
        answers.add(ask(instance));
        copy(Path.of(props.getProperty("state.dir")), Path.of(crashed.getProperty("state.dir")));
      }
      try (var instance = new Instance(topology(), crashed)) {
        answers.add(ask(instance));
      }
      return String.join(" ", answers);
    }

    private static void copy(Path from, Path to) throws IOException {
      try (var files = Files.walk(from)) {
        for (var file : files.toList()) {
          Files.copy(file, to.resolve(from.relativize(file)));
        }
      }
    }
  }

  /** The task also has a remote store of each kind. Its answers are "local row/moved row". */
  public static final class GoingBack extends Job {
    /** Otherwise the task's folder is new, as where it has moved to since the switch. */
    private final boolean startsOnRocksDb;

    /** In the task's folder. Null if all are left. */
    private final String deletedFolder;

    public GoingBack(List<String> args) {
      startsOnRocksDb = args.get(0).equals("RocksDB");
      deletedFolder = args.get(1).equals("deleted") ? "rocksdb/moved" : null;
    }

    @Override
    Topology topology() {
      var builder = new StreamsBuilder();
      var input = builder.<String, String>stream(job + "-in");
      var keys = input.groupByKey();
      var local = keys.reduce(String::concat, local());
      var moved = keys.reduce(String::concat, Materialized.as("moved"));
      input
          .join(local, (value, row) -> row)
          .join(moved, (first, row) -> first + "/" + row)
          .to(job + "-out");
      var hours = TimeWindows.ofSizeWithNoGrace(ofHours(1));
      keys.windowedBy(hours).count(Materialized.as("hours"));
      keys.windowedBy(hours).emitStrategy(EmitStrategy.onWindowClose()).count();
      var sessions = SessionWindows.ofInactivityGapWithNoGrace(ofHours(1));
      keys.windowedBy(sessions).count();
      keys.windowedBy(sessions).emitStrategy(EmitStrategy.onWindowClose()).count();
      input.outerJoin(
          input.mapValues(value -> value),
          (left, right) -> "",
          JoinWindows.ofTimeDifferenceWithNoGrace(ofHours(1)));
      return builder.build();
    }

    @Override
    public String call() throws IOException {
      Broker.create(1, job + "-in", job + "-out");
      var onRocksDb = settings(Map.of());
      var onTidemark =
          Instance.onTidemark(
              job, Map.of("state.dir", onRocksDb.get("state.dir"), ACCEPTS, "local"));
      var answers = ask(startsOnRocksDb ? onRocksDb : onTidemark) + " " + ask(onTidemark);
      if (deletedFolder != null) {
        Utils.delete(new File(onRocksDb.getProperty("state.dir"), job + "/0_0/" + deletedFolder));
      }
      return answers + " " + ask(onRocksDb);
    }

    private String ask(Properties props) {
      try (var instance = new Instance(topology(), props)) {
        return ask(instance);
      }
    }
  }
}

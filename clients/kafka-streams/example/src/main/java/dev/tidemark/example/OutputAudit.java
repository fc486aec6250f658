package dev.tidemark.example;

import dev.tidemark.client.Wire;
import dev.tidemark.example.AuditResult.Promise;
import dev.tidemark.example.Nemesis.Chore;
import dev.tidemark.example.Nemesis.Fault;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Runs {@link BasketTopology} under faults, and then on RocksDB without any, and compares the
 * committed output. Unlike {@link FaultAudit} it needs no changelog to judge by. So those are
 * compacted and trimmed, and Streams' record cache is on.
 */
final class OutputAudit implements AutoCloseable {
  private static final String[] OPTIONS =
      "seed seconds rate on faults fail-one-commit-in brokers dir".split(" ");

  private static final String JOB = "shop";
  private static final String REFERENCE = "reference";
  private static final int TASKS = 4;
  private static final int INSTANCES = 3;
  private static final EventGenerator.Shape SHAPE = new EventGenerator.Shape(20_000, false, 30);

  /** Kafka detects dead instances sooner, and is always looking for a log to compact. */
  private static final String BROKER =
      "transaction.abort.timed.out.transaction.cleanup.interval.ms=500"
          + " group.min.session.timeout.ms=1000 group.streams.session.timeout.ms=3000"
          + " log.cleaner.backoff.ms=500 log.segment.delete.delay.ms=1000";

  /** Log compaction comes every few seconds. */
  private static final String CHANGELOGS =
      "topic.segment.ms=3000 topic.min.cleanable.dirty.ratio=0.01";

  private static final int DELETE_RETENTION_MS = 30_000;

  /** A broker that is away for longer misses deletes, and Kafka's replicas then differ. */
  private static final int REPLICATED_DELETE_RETENTION_MS = 90_000;

  /**
   * A new instance gets tasks at once. It deletes the files of those that it has lost, since
   * RocksDB would keep the rows whose deletes are forgotten until they return.
   */
  private static final String ON_ROCKSDB =
      "acceptable.recovery.lag=1000000000 state.cleanup.delay.ms=3000";

  /** On RocksDB, Streams 3.9.0 purges repartition records whose commit a rebalance has put off. */
  private static final String NO_PURGE = " repartition.purge.interval.ms=" + Long.MAX_VALUE;

  /** By then a row has expired, and so has the window that starts at its time. */
  private static final Duration TRIMMED_AFTER = BasketTopology.RETENTION.plusMinutes(1);

  /** What the client logs before it replays a whole changelog. */
  private static final String DROPPED = "It is dropped";

  private final AuditResult result = new AuditResult();
  private final Options options;
  private final SplittableRandom random;
  private final LocalCluster cluster;
  private final ExternalReader reader;
  private final List<ChildProcess> instances = new ArrayList<>();
  private final int[] deathsSeen = new int[INSTANCES];
  private final StoreEngine[] engines = new StoreEngine[INSTANCES];

  /** For each changelog that is trimmed, its store's durable offsets by stream time. */
  private final Map<TopicPartition, TreeMap<Long, Long>> durableAt = new HashMap<>();

  private OutputAudit(Options options) throws Exception {
    this.options = options;
    random = new SplittableRandom(options.number("seed", 1));
    String java = LocalCluster.SMALL_JVM;
    String s3 = "--latency " + FaultAudit.LATENCY;
    var plan =
        new LocalCluster.Plan(
            java, java, options.number("brokers", 1), BROKER, s3, 3, FaultAudit.NODE);
    cluster = new LocalCluster(LocalCluster.folder(options), plan);
    cluster.isKept = true;
    System.out.println("the logs are in " + cluster.dir.toAbsolutePath());
    cluster.create(JobInstance.INPUT, TASKS, Map.of());
    cluster.create(FraudTopology.output(JOB), 1, Map.of());
    cluster.create(FraudTopology.output(REFERENCE), 1, Map.of());
    reader = new ExternalReader(cluster.nodeAddresses());
  }

  static void run(List<String> words) throws Exception {
    var options = new Options(words, OPTIONS);
    if (!JobInstance.isTransactional(options.propertyWords())) {
      throw new IllegalArgumentException("without transactions, a fault changes the output");
    }
    try (var audit = new OutputAudit(options)) {
      audit.play();
      audit.compare();
      System.out.println(audit.result);
      if (!audit.result.broken().isEmpty()) {
        throw new IllegalStateException("a promise is broken: see " + audit.cluster.dir);
      }
      audit.cluster.isKept = false;
    }
  }

  private void play() throws Exception {
    var route =
        Stream.of(options.find("on").orElse("tidemark").toUpperCase(Locale.ROOT).split(","))
            .map(StoreEngine::valueOf)
            .toList();
    var kinds = Fault.chosen(options, cluster);
    try (var input =
        new EventGenerator(cluster.kafka, JobInstance.INPUT, SHAPE, random.nextLong())) {
      for (int i = 0; i < INSTANCES; i++) {
        instances.add(start(i, route.get(0)));
      }
      input.flow(options.number("rate", 600));
      for (StoreEngine engine : route) {
        if (engine != engines[0]) {
          moveTo(engine, kinds.stream().filter(kind -> !kind.isOfInstances()).toList());
        }
        catchUp(JOB);
        strike(kinds, options.number("seconds", 120), this::trim);
      }
    }
  }

  private void strike(List<Fault> kinds, int seconds, Chore chore) throws Exception {
    Nemesis.strike(cluster, instances, kinds, seconds, random, result, List.of(chore));
  }

  private ChildProcess start(int index, StoreEngine engine) throws Exception {
    engines[index] = engine;
    String name = "instance-" + index;
    boolean inTidemark = engine == StoreEngine.TIDEMARK;
    // On RocksDB, Streams itself skips input after a commit that times out.
    String own =
        inTidemark
            ? "--fail-one-commit-in " + options.number("fail-one-commit-in", 150)
            : ON_ROCKSDB + (kafkaVersion().equals("3.9.0") ? NO_PURGE : "");
    String words =
        "--topology %s %s %s %s topic.delete.retention.ms=%d num.stream.threads=%d %s %s"
            .formatted(
                BasketTopology.NAME,
                own,
                FaultAudit.INSTANCE,
                CHANGELOGS,
                cluster.brokers.size() > 1 ? REPLICATED_DELETE_RETENTION_MS : DELETE_RETENTION_MS,
                1 + index % 2,
                OriginHeader.words(JOB, engine, name),
                options.propertyWords());
    var instance = cluster.instance(name, JOB, inTidemark, words);
    if (!inTidemark && kafkaVersion().matches("(3\\.\\d+|4\\.[01])\\..*")) {
      instance.afterKill = () -> deleteRocksDbTasks(Path.of(name, JOB));
    }
    return instance;
  }

  /**
   * Up to 4.1, RocksDB goes on after a kill from where its last restore ended (KAFKA-20685), and
   * keeps the rows whose deletes are forgotten since. A task that has not run on RocksDB here has
   * no store's folder, so it keeps the {@code .checkpoint} file that Tidemark has left.
   */
  private void deleteRocksDbTasks(Path job) {
    for (File task : folders(cluster.dir.resolve(job).toFile())) {
      if (folders(task).length > 0) {
        cluster.wipe(job.resolve(task.getName()).toString());
      }
    }
  }

  private static String kafkaVersion() throws IOException {
    var properties = new Properties();
    try (var file = OutputAudit.class.getResourceAsStream("/kafka/kafka-version.properties")) {
      properties.load(file);
    }
    return properties.getProperty("version");
  }

  private static File[] folders(File parent) {
    return Objects.requireNonNullElse(parent.listFiles(File::isDirectory), new File[0]);
  }

  /** A rolling restart as docs/kafka-streams.md tells, with faults beside each step. */
  private void moveTo(StoreEngine engine, List<Fault> kinds) throws Exception {
    for (int index = 0; index < INSTANCES; index++) {
      System.out.printf(
          "%tT.%<tL instance %d goes to %s%n", System.currentTimeMillis(), index, engine);
      instances.get(index).stop();
      countDeaths(index);
      if (engine == StoreEngine.ROCKSDB) {
        deleteStoreFolders(Path.of("instance-" + index, JOB));
      }
      instances.set(index, start(index, engine));
      strike(kinds, 10, this::trim);
    }
    result.count("moves to " + engine, 1);
  }

  /** Leaves each task's {@code .checkpoint} file. */
  private void deleteStoreFolders(Path job) {
    for (File task : folders(cluster.dir.resolve(job).toFile())) {
      for (File store : folders(task)) {
        cluster.wipe(job.resolve(task.getName()).resolve(store.getName()).toString());
      }
    }
  }

  /**
   * Deletes the records of windows that have expired, as Kafka's retention would if event time were
   * the clock's. It passes nothing that is not durable.
   */
  private void trim() throws Exception {
    for (var store : BasketTopology.EXPIRING.entrySet()) {
      for (int task = 0; task < TASKS; task++) {
        var state = reader.describe(JOB, store.getValue(), task);
        if (state.isPresent()) {
          trim(changelog(store.getKey(), task), state.get());
        }
      }
    }
    Wait.pause(Duration.ofSeconds(2));
  }

  private void trim(TopicPartition changelog, Wire.Description store) throws Exception {
    var earlier = durableAt.computeIfAbsent(changelog, none -> new TreeMap<>());
    earlier.put(store.getStreamTimeMs(), store.getDurable());
    var expired = earlier.floorEntry(store.getStreamTimeMs() - TRIMMED_AFTER.toMillis());
    if (expired != null) {
      var records = RecordsToDelete.beforeOffset(Math.min(expired.getValue(), store.getDurable()));
      try {
        cluster.admin.deleteRecords(Map.of(changelog, records)).all().get();
      } catch (ExecutionException brokerIsAway) {
        result.count("trims that failed", 1);
      }
    }
  }

  private long offset(TopicPartition partition, OffsetSpec which) throws Exception {
    var found = cluster.admin.listOffsets(Map.of(partition, which));
    return found.partitionResult(partition).get().offset();
  }

  private static TopicPartition changelog(String store, int task) {
    return new TopicPartition(JOB + "-" + store + "-changelog", task);
  }

  /** Waits until the job has committed all that has been sent so far. */
  private void catchUp(String job) throws Exception {
    var ends = cluster.ends(JobInstance.INPUT);
    Wait.until(
        job + " to catch up; see " + cluster.dir,
        () -> {
          var done =
              cluster.admin.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata().get();
          return ends.keySet().stream()
              .allMatch(
                  task -> {
                    var committed = done.get(new TopicPartition(JobInstance.INPUT, task));
                    return committed != null && committed.offset() >= ends.get(task);
                  });
        });
  }

  private void compare() throws Exception {
    String words = "--topology %s num.stream.threads=%d".formatted(BasketTopology.NAME, TASKS);
    cluster.instance(REFERENCE, REFERENCE, false, words);
    catchUp(JOB);
    Nemesis.wipeNodes(cluster);
    closeWindows();
    try (var ours = output(JOB);
        var theirs = output(REFERENCE)) {
      ours.compareOnceSettled(theirs, result);
    }
    result.count(
        "events", cluster.ends(JobInstance.INPUT).values().stream().mapToLong(it -> it).sum());
    for (int index = 0; index < INSTANCES; index++) {
      countDeaths(index);
      var lines = instances.get(index).output().lines();
      result.count(
          "stores that were dropped and replayed",
          lines.filter(it -> it.contains(DROPPED)).count());
    }
    countWhatKafkaHasRemoved();
    if (engines[0] == StoreEngine.TIDEMARK) {
      // With 8 it found no fault, but Kafka has removed records that some rows came from.
      System.out.print(cluster.operate("verify " + JOB).resultAllowing(8));
    }
  }

  private CommittedRecords output(String job) {
    return new CommittedRecords(cluster.kafka, new TopicPartition(FraudTopology.output(job), 0));
  }

  /** Streams emits at most once a second, and only when a record comes. So a few come. */
  private void closeWindows() throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", cluster.kafka);
    String event = new Event(true, "closing", 1).toString();
    long now = System.currentTimeMillis();
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int round = 0; round < 3; round++) {
        catchUp(JOB);
        catchUp(REFERENCE);
        Wait.pause(Duration.ofSeconds(2));
        for (int task = 0; task < TASKS; task++) {
          producer
              .send(
                  new ProducerRecord<>(
                      JobInstance.INPUT, task, now + round, "closing-" + task, event))
              .get();
        }
      }
    }
    catchUp(JOB);
    catchUp(REFERENCE);
  }

  /** An instance keeps its log from one engine to the next. */
  private void countDeaths(int index) throws Exception {
    var deaths = instances.get(index).said(JobInstance.DIED);
    for (String why : deaths.subList(deathsSeen[index], deaths.size())) {
      result.count("threads that died on " + engines[index], 1);
      if (engines[index] == StoreEngine.TIDEMARK) {
        result.violate(Promise.RECOVERS, "a thread has died of " + why);
      }
    }
    deathsSeen[index] = deaths.size();
  }

  private void countWhatKafkaHasRemoved() throws Exception {
    for (int task = 0; task < TASKS; task++) {
      for (String store : BasketTopology.EXPIRING.keySet()) {
        result.count(
            "offsets that were trimmed", offset(changelog(store, task), OffsetSpec.earliest()));
      }
      var baskets = changelog(BasketTopology.NAME, task);
      result.count("offsets of the baskets' changelog", offset(baskets, OffsetSpec.latest()));
      try (var left = new CommittedRecords(cluster.kafka, baskets)) {
        result.count("records of it that log compaction has left", left.readOn());
      }
    }
  }

  @Override
  public void close() {
    try (cluster) {
      reader.close();
    }
  }
}

package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Runs the job under test on continuous input, and then a RocksDB job on the same input without
 * faults, for comparison.
 */
final class ComparedRun implements AutoCloseable {
  static final String JOB = "fraud";
  static final int TASKS = 4;

  private static final String REFERENCE = "reference";

  /** Overrides, as in {@code -Dtidemark.properties=num.standby.replicas=1}. */
  private static final String PROPERTIES = System.getProperty("tidemark.properties", "");

  /** Otherwise a failure repeats input, and a count may be too high. */
  static final boolean IS_TRANSACTIONAL = JobInstance.isTransactional(PROPERTIES);

  /** Without transactions, a job that drops repeats drops input that it must process again. */
  private static final String REPEATS = IS_TRANSACTIONAL ? " " : " --repeats kept ";

  private static final int EVENTS_PER_SECOND = 300;

  /** Kafka notices dead instances sooner. */
  private static final String BROKER =
      "transaction.abort.timed.out.transaction.cleanup.interval.ms=1000";

  /** The nodes flush and compact all the time. */
  private static final String NODE =
      "--tree-memory 32MiB --flush-size 64KiB --flush-age 5s --lease 2s --threads 1";

  final LocalCluster cluster;
  private final List<ChildProcess> instances = new ArrayList<>();
  private final EventGenerator generator;

  ComparedRun() throws Exception {
    this(1);
  }

  ComparedRun(int brokerCount) throws Exception {
    cluster =
        new LocalCluster(
            Path.of("target", "trials"), LocalCluster.Plan.small(brokerCount, BROKER, NODE));
    cluster.isKept = true;
    cluster.create(JobInstance.INPUT, TASKS, Map.of());
    cluster.create(FraudTopology.output(JOB), 1, Map.of());
    cluster.create(FraudTopology.output(REFERENCE), 1, Map.of());
    long seed = Long.getLong("tidemark.seed", System.nanoTime());
    System.out.println("seed " + seed + "; the logs are in " + cluster.dir.toAbsolutePath());
    generator =
        new EventGenerator(
                cluster.kafka, JobInstance.INPUT, new EventGenerator.Shape(5000, false, 10), seed)
            .flow(EVENTS_PER_SECOND);
  }

  /** Starts an instance, and waits until it has a task running. */
  ChildProcess join(String name, boolean inTidemark, String more) throws Exception {
    ChildProcess instance = start(name, inTidemark, more);
    instance.await(Deduplicator.READY);
    return instance;
  }

  ChildProcess start(String name, boolean inTidemark, String more) throws Exception {
    instances.add(cluster.instance(name, JOB, inTidemark, more + REPEATS + PROPERTIES));
    return instances.get(instances.size() - 1);
  }

  /** Waits until every task has committed all that has been sent so far. */
  void catchUp(String after) throws Exception {
    var ends = cluster.ends(JobInstance.INPUT);
    Wait.until(
        "every task to catch up after " + after,
        () -> {
          var offsets = cluster.offsets(JOB);
          return ends.keySet().stream()
              .allMatch(task -> offsets.getOrDefault(task, 0L) >= ends.get(task));
        });
    System.out.printf("%tT caught up after %s%n", System.currentTimeMillis(), after);
  }

  /** The rest of each line of any instance that starts so. */
  List<String> said(String start) throws Exception {
    var lines = new ArrayList<String>();
    for (ChildProcess instance : instances) {
      lines.addAll(instance.said(start));
    }
    return lines;
  }

  /** Ends the input. Gives what RocksDB has committed, and what the job under test has. */
  List<JobOutput> finish() throws Exception {
    generator.close();
    long events = cluster.ends(JobInstance.INPUT).values().stream().mapToLong(end -> end).sum();
    ChildProcess reference =
        cluster.instance(REFERENCE, REFERENCE, false, REPEATS + "statestore.cache.max.bytes=0");
    // RocksDB gets the whole run's input at once, of which a slow machine has made more.
    for (int quarter = 1; quarter < 4; quarter++) {
      cluster.await(REFERENCE, events * quarter / 4);
    }
    var scores =
        List.of(JobOutput.of(cluster, REFERENCE, events), JobOutput.of(cluster, JOB, events));
    reference.kill();
    assertEquals(events, cluster.committed(JOB));
    System.out.printf(
        "%d events have given %d scores%n",
        events, scores.get(0).byKey().values().stream().mapToInt(List::size).sum());
    return scores;
  }

  void assertVerified() throws Exception {
    String said = cluster.operate("verify " + JOB).result();
    assertTrue(
        said.contains(FraudTopology.STORES * TASKS + " agree with the log, 0 not compared"), said);
  }

  @Override
  public void close() throws Exception {
    try (cluster) {
      generator.close();
    }
  }
}

package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The job under test, with input that keeps coming. In the end RocksDB gets the same, undisturbed.
 */
final class Trial implements AutoCloseable {
  static final String JOB = "fraud";
  static final int TASKS = 4;

  private static final String REFERENCE = "reference";

  /** For trying others, as in {@code -Dtidemark.properties=num.standby.replicas=1}. */
  private static final String PROPERTIES = System.getProperty("tidemark.properties", "");

  private static final int EVENTS_PER_SECOND = 300;

  /** Kafka notices dead instances sooner. */
  private static final String BROKER =
      "transaction.abort.timed.out.transaction.cleanup.interval.ms=1000";

  /** The nodes flush and merge all the time. */
  private static final String NODE =
      "--memory 32MiB --flush-size 64KiB --flush-age 5s --lease 2s --threads 1";

  final Site site;
  private final List<Child> instances = new ArrayList<>();
  private final Feed feed;

  Trial() throws Exception {
    this(1);
  }

  Trial(int brokerCount) throws Exception {
    site = new Site(Path.of("target", "trials"), Site.Plan.small(brokerCount, BROKER, NODE));
    site.isKept = true;
    site.create(Instance.INPUT, TASKS, Map.of());
    site.create(Fraud.output(JOB), 1, Map.of());
    site.create(Fraud.output(REFERENCE), 1, Map.of());
    long seed = Long.getLong("tidemark.seed", System.nanoTime());
    System.out.println("seed " + seed + "; the logs are in " + site.dir.toAbsolutePath());
    feed =
        new Feed(site.kafka, Instance.INPUT, new Feed.Shape(5000, false, 10), seed)
            .flow(EVENTS_PER_SECOND);
  }

  /** Starts an instance, and waits until it has a task running. */
  Child join(String name, boolean inTidemark, String more) throws Exception {
    Child instance = start(name, inTidemark, more);
    instance.await(Deduplicator.READY);
    return instance;
  }

  Child start(String name, boolean inTidemark, String more) throws Exception {
    instances.add(site.instance(name, JOB, inTidemark, more + " " + PROPERTIES));
    return instances.get(instances.size() - 1);
  }

  /** Waits until every task has committed all that has been sent so far. */
  void catchUp(String after) throws Exception {
    var ends = site.ends(Instance.INPUT);
    Wait.until(
        "every task to catch up after " + after,
        () -> {
          var offsets = site.offsets(JOB);
          return ends.keySet().stream()
              .allMatch(task -> offsets.getOrDefault(task, 0L) >= ends.get(task));
        });
    System.out.printf("%tT caught up after %s%n", System.currentTimeMillis(), after);
  }

  /** The rest of each line of any instance that starts so. */
  List<String> said(String start) throws Exception {
    var lines = new ArrayList<String>();
    for (Child instance : instances) {
      lines.addAll(instance.said(start));
    }
    return lines;
  }

  /** Ends the input. Gives what RocksDB has committed, and what the job under test has. */
  List<Scores> finish() throws Exception {
    feed.close();
    long events = site.ends(Instance.INPUT).values().stream().mapToLong(end -> end).sum();
    Child reference = site.instance(REFERENCE, REFERENCE, false, "statestore.cache.max.bytes=0");
    var scores = List.of(Scores.of(site, REFERENCE, events), Scores.of(site, JOB, events));
    reference.kill();
    assertEquals(events, site.committed(JOB));
    System.out.printf(
        "%d events have given %d scores%n",
        events, scores.get(0).byKey().values().stream().mapToInt(List::size).sum());
    return scores;
  }

  void assertVerified() throws Exception {
    String said = site.operate("verify " + JOB).result();
    assertTrue(said.contains(Fraud.STORES * TASKS + " agree with the log, 0 not compared"), said);
  }

  @Override
  public void close() throws Exception {
    try (site) {
      feed.close();
    }
  }
}

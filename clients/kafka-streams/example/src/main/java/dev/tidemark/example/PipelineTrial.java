package dev.tidemark.example;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidemark.example.pipeline.Pipeline;
import dev.tidemark.example.pipeline.PipelineInput;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Runs the {@link Pipeline} on two instances with Kafka's default timeouts, strikes one of them,
 * and times the stall. Then it compares the output with that of a job on RocksDB that never
 * stopped.
 */
final class PipelineTrial implements AutoCloseable {
  private static final String[] OPTIONS =
      "cards backlog spacing-ms rate events pause-seconds seed broker java node dir storage-latency"
          .split(" ");

  private static final String JOB = "fraud";
  private static final String REFERENCE = "reference";
  private static final int PARTITIONS = 4;
  private static final List<String> STREAMS = List.of(Pipeline.PAYMENTS, Pipeline.APPROVALS);

  private enum Strike {
    KILL,
    PAUSE,
    STOP
  }

  private final Options options;
  private final LocalCluster cluster;
  private final PipelineInput input;
  private final List<ChildProcess> instances = new ArrayList<>();

  private PipelineTrial(Options options) throws Exception {
    this.options = options;
    var plan = LocalCluster.Plan.timed(options, "--cache-dir {dir} --cache-size 4GiB");
    plan = plan.withBroker(options.find("broker").orElse(""));
    cluster = new LocalCluster(LocalCluster.folder(options), plan, Duration.ofMillis(1));
    var kept = Map.of("retention.ms", "-1");
    for (String topic : Pipeline.TOPICS) {
      cluster.create(topic, PARTITIONS, kept);
    }
    cluster.create(FraudTopology.output(JOB), 1, kept);
    cluster.create(FraudTopology.output(REFERENCE), 1, kept);
    input =
        new PipelineInput(
            cluster.kafka,
            List.of(""),
            options.number("cards", 100_000),
            options.number("spacing-ms", 20),
            options.number("seed", 1));
  }

  /** Throws if the outputs differ. */
  static AuditResult run(List<String> words) throws Exception {
    var options = new Options(words, OPTIONS);
    var strikes =
        Stream.of(
                options
                    .find("events")
                    .orElse("pause,kill,stop")
                    .toUpperCase(Locale.ROOT)
                    .split(","))
            .map(Strike::valueOf)
            .toList();
    try (var trial = new PipelineTrial(options)) {
      trial.cluster.isKept = true;
      trial.play(strikes);
      var result = trial.compare();
      System.out.println(result);
      if (!result.broken().isEmpty()) {
        throw new IllegalStateException("the outputs differ: see " + trial.cluster.dir);
      }
      trial.cluster.isKept = false;
      return result;
    }
  }

  private ChildProcess start(String job) throws Exception {
    String words =
        "--topology %s topic.retention.ms=-1 %s".formatted(Pipeline.NAME, options.propertyWords());
    var instance = cluster.instance("instance-" + instances.size(), job, job.equals(JOB), words);
    instances.add(instance);
    instance.await(FaultyClientSupplier.ASSIGNED);
    return instance;
  }

  private void play(List<Strike> strikes) throws Exception {
    input.send(options.number("backlog", 100_000));
    start(JOB);
    timeBacklog(JOB, "Tidemark");
    var flow = new PipelineFlow(input, options.number("rate", 300));
    ChildProcess struck = null;
    for (var strike : strikes) {
      if (struck == null || !struck.isAlive()) {
        struck = start(JOB);
      }
      // The first may be the last owner's progress, before it gives its tasks up.
      awaitInput(JOB);
      awaitInput(JOB);
      strike(strike, struck);
    }
    flow.stop();
    awaitInput(JOB);
    input.finish();
    awaitInput(JOB);
  }

  private void strike(Strike strike, ChildProcess instance) throws Exception {
    String transactions = JOB + "-" + processId(instance);
    var watch = new StallWatch(cluster, JOB, STREAMS);
    switch (strike) {
      case KILL -> instance.kill();
      case STOP -> instance.stop();
      case PAUSE -> {
        instance.signal("STOP");
        Wait.pause(Duration.ofSeconds(options.number("pause-seconds", 5)));
        instance.signal("CONT");
      }
    }
    var stall = watch.await(transactions);
    long endMs = System.currentTimeMillis();
    var gains = instances.get(0).said(FaultyClientSupplier.GAINED);
    long gainedMs = Long.parseLong(gains.get(gains.size() - 1));
    System.out.printf(
        "%s: every task commits again after %.1f s, and %.1f s after their assignment. It left the group after %.1f s, and its open transaction ended after %.1f s%n",
        strike,
        stall.allCommit(),
        strike == Strike.PAUSE ? Double.NaN : (endMs - gainedMs) / 1e3,
        stall.memberGone(),
        stall.transactionEnded());
  }

  /** Streams keeps it in a file of JSON. */
  private String processId(ChildProcess instance) throws Exception {
    Path folder = cluster.dir.resolve("instance-" + instances.indexOf(instance)).resolve(JOB);
    var file = folder.resolve("kafka-streams-process-metadata").toFile();
    return new ObjectMapper().readTree(file).get("processId").asText();
  }

  /** From the job's first assignment. */
  private void timeBacklog(String job, String store) throws Exception {
    long start = System.nanoTime();
    awaitInput(job);
    double seconds = (System.nanoTime() - start) / 1e9;
    System.out.printf(
        "%s took %.1f s for the tables and %d payments%n", store, seconds, input.payments());
  }

  /** Waits until the job has committed all the input that there is now. */
  private void awaitInput(String job) throws Exception {
    cluster.awaitAllOf(job, Pipeline.TOPICS);
  }

  private AuditResult compare() throws Exception {
    var result = new AuditResult();
    start(REFERENCE);
    timeBacklog(REFERENCE, "RocksDB");
    try (var expected = output(REFERENCE);
        var got = output(JOB)) {
      got.compareOnceSettled(expected, result);
    }
    for (var instance : instances) {
      instance
          .said(JobInstance.DIED)
          .forEach(why -> result.violate(AuditResult.Promise.RECOVERS, why));
    }
    return result;
  }

  private CommittedRecords output(String job) {
    return new CommittedRecords(cluster.kafka, new TopicPartition(FraudTopology.output(job), 0));
  }

  @Override
  public void close() {
    input.close();
    cluster.close();
  }
}

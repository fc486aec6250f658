package dev.tidemark.example;

import dev.tidemark.example.pipeline.Pipeline;
import dev.tidemark.example.pipeline.PipelineInput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.common.TopicPartition;

/**
 * Rolls the running {@link Pipeline} back to a snapshot, and then splits it into twice its
 * partitions. Both commands are killed and repeated. The three jobs' output together is compared
 * with that of a job on RocksDB, which reads the same records from a few partitions and never
 * stops.
 */
final class GrowthTrial implements AutoCloseable {
  private static final String[] OPTIONS =
      ("partitions cards backlog spacing-ms rate kills seed java node dir storage-latency brokers"
              + " rollback")
          .split(" ");

  static final String IN_FLIGHT = "cloned snapshots with records in flight";

  private static final String BROKEN = "fraud";
  private static final String MENDED = "mended";
  private static final String GROWN = "grown";
  private static final String REFERENCE = "reference";
  private static final String REFERENCE_INPUT = "same.";

  private static final int MAX_REFERENCE_PARTITIONS = 4;

  /** Enough to give each task a recent payment. */
  private static final int SOME_PAYMENTS = 1000;

  private final Options options;
  private final int partitions;
  private final LocalCluster cluster;
  private final PipelineInput input;
  private final Random random;
  private final AuditResult result = new AuditResult();
  private final List<ChildProcess> instances = new ArrayList<>();
  private int starts;

  private GrowthTrial(Options options) throws Exception {
    this.options = options;
    partitions = options.number("partitions", 4);
    var plan = LocalCluster.Plan.timed(options, "--cache-dir {dir} --cache-size 4GiB");
    plan = plan.withBroker("group.initial.rebalance.delay.ms=0");
    plan = plan.withUnreplicatedBrokers(options.number("brokers", 1));
    cluster = new LocalCluster(LocalCluster.folder(options), plan);
    var kept = Map.of("retention.ms", "-1");
    for (String topic : Pipeline.TOPICS) {
      cluster.create(topic, partitions, kept);
      cluster.create(REFERENCE_INPUT + topic, Math.min(partitions, MAX_REFERENCE_PARTITIONS), kept);
    }
    for (String job : List.of(BROKEN, MENDED, GROWN, REFERENCE)) {
      cluster.create(FraudTopology.output(job), 1, kept);
    }
    random = new Random(options.number("seed", 1));
    input =
        new PipelineInput(
            cluster.kafka,
            List.of("", REFERENCE_INPUT),
            options.number("cards", 10_000),
            options.number("spacing-ms", 20),
            options.number("seed", 1));
  }

  /** Throws if the outputs differ. */
  static AuditResult run(List<String> words) throws Exception {
    try (var trial = new GrowthTrial(new Options(words, OPTIONS))) {
      trial.cluster.isKept = true;
      trial.input.send(trial.options.number("backlog", 20_000));
      long brokenEnd =
          trial.options.find("rollback").equals(Optional.of("no")) ? 0 : trial.rollBack();
      trial.split();
      trial.compare(brokenEnd);
      System.out.println(trial.result);
      if (!trial.result.broken().isEmpty()) {
        throw new IllegalStateException("the outputs differ: see " + trial.cluster.dir);
      }
      trial.cluster.isKept = false;
      return trial.result;
    }
  }

  /** Returns where the first job's output ended at the snapshot. */
  private long rollBack() throws Exception {
    input.sendLate();
    var running = List.of(start(BROKEN), start(BROKEN));
    cluster.awaitAllOf(BROKEN, Pipeline.TOPICS);
    var flow = flow();
    cluster.awaitAllOf(BROKEN, Pipeline.TOPICS);
    var watch = snapshotWithRecordsInFlight();
    cluster.awaitAllOf(BROKEN, Pipeline.TOPICS);
    stop(running);

    String clone = "clone %s good %s".formatted(BROKEN, MENDED);
    interrupt(clone);
    long start = System.nanoTime();
    System.out.print(cluster.operate(clone).result());
    System.out.printf("clone: %.1f s%n", secondsSince(start));
    cluster.operate(clone).result();
    var offsets = cluster.committedOffsets(MENDED);
    offsets.keySet().removeIf(it -> !Pipeline.TOPICS.contains(it.topic()));
    var cut = watch.at(offsets);
    System.out.printf("the snapshot paused the job for %.1f s%n", cut.pauseSeconds());
    flow.stop();
    return cut.outputEnd();
  }

  /** Tasks may happen to have read all that was written for them. */
  private CutWatch snapshotWithRecordsInFlight() throws Exception {
    while (true) {
      var command = cluster.operate("snapshot create " + BROKEN + " good --timeout 2m");
      var watch = new CutWatch(cluster, BROKEN, command);
      System.out.print(command.result());
      result.count(IN_FLIGHT, command.output().contains("with the records in flight") ? 1 : 0);
      if (result.counted(IN_FLIGHT) > 0 || command.output().contains("cannot be cloned")) {
        return watch;
      }
      cluster.operateOnNodes("snapshot delete " + BROKEN + " good --yes").result();
    }
  }

  private void split() throws Exception {
    var running = List.of(start(MENDED));
    input.send(SOME_PAYMENTS);
    input.sendLate();
    var flow = flow();
    cluster.awaitAllOf(MENDED, Pipeline.TOPICS);
    long start = System.nanoTime();
    snapshotWithoutPause();
    System.out.printf("split: its snapshot took %.1f s%n", secondsSince(start));
    String split = "split %s base %s".formatted(MENDED, GROWN);
    interrupt(split);
    start = System.nanoTime();
    var before = List.of(cpuSeconds(cluster.brokers), cpuSeconds(cluster.nodes));
    var command = cluster.operate(split);
    command.await(GROWN + " follows");
    System.out.printf(
        "split: it follows after %.1f s. That took %.1f core-seconds in the command, %.1f in the brokers and %.1f in the nodes%n",
        secondsSince(start),
        cpuSeconds(List.of(command)),
        cpuSeconds(cluster.brokers) - before.get(0),
        cpuSeconds(cluster.nodes) - before.get(1));

    flow.stop();
    long stopped = System.nanoTime();
    command.await(MENDED + " has read all");
    tell("it has seen the job drain", stopped);
    stop(running);
    tell("the job has closed", stopped);
    command.await(MENDED + " has stopped");
    tell("it has seen that", stopped);
    boolean isInterrupted = options.number("kills", 3) > 0;
    if (isInterrupted) {
      command.kill();
    }
    growInputs();
    input.restart();
    input.sendStale();
    tell("the inputs have grown", stopped);
    if (isInterrupted) {
      startTooEarly();
      command = cluster.operate(split);
    }
    System.out.print(command.result());
    tell("it is ready", stopped);
    input.send(SOME_PAYMENTS);
    start(GROWN).await(FaultyClientSupplier.ASSIGNED);
    tell("the new job has its tasks", stopped);
    cluster.awaitAllOf(GROWN, Pipeline.TOPICS);
    tell("all tasks have committed", stopped);
    input.sendLate();
    cluster.operate(split).result();
    input.send(SOME_PAYMENTS);
    input.finish();
    cluster.awaitAllOf(GROWN, Pipeline.TOPICS);
  }

  /** A task may be reading a repartition topic for the first time. */
  private void snapshotWithoutPause() throws Exception {
    Wait.until(
        "a snapshot that can be split",
        () -> {
          var command =
              cluster.operate("snapshot create " + MENDED + " base --no-pause --timeout 2m");
          String said = command.result();
          if (said.contains("on their way") || !said.contains("cannot be cloned")) {
            return true;
          }
          System.out.print(said);
          cluster.operateOnNodes("snapshot delete " + MENDED + " base --yes").result();
          return false;
        });
  }

  private static void tell(String step, long stoppedNanos) {
    System.out.printf(
        "split: %.1f s after the input stopped, %s%n", secondsSince(stoppedNanos), step);
  }

  private void growInputs() throws Exception {
    var more = NewPartitions.increaseTo(2 * partitions);
    var topics = Pipeline.TOPICS.stream().collect(Collectors.toMap(it -> it, it -> more));
    cluster.admin.createPartitions(topics).all().get();
    for (String topic : Pipeline.TOPICS) {
      Wait.until(topic + " to grow", () -> cluster.ends(topic).size() == 2 * partitions);
    }
  }

  private void startTooEarly() throws Exception {
    var early = start(GROWN);
    instances.remove(early);
    Wait.until("a refusal", () -> early.output().contains("`tidemark split` has not ended"));
    early.stop();
  }

  /** Kills the command at random times, which grow, so that each run gets further. */
  private void interrupt(String command) throws Exception {
    for (int kill = 0; kill < options.number("kills", 3); kill++) {
      var after = Duration.ofMillis((1000L + random.nextInt(1000)) << kill);
      var process = cluster.operate(command);
      long start = System.nanoTime();
      Wait.until(
          "its time", () -> !process.isAlive() || System.nanoTime() - start > after.toNanos());
      result.count("commands killed", process.isAlive() ? 1 : 0);
      process.kill();
    }
  }

  private void compare(long brokenEnd) throws Exception {
    var inputs = Pipeline.TOPICS.stream().map(it -> REFERENCE_INPUT + it).toList();
    start(REFERENCE);
    cluster.awaitAllOf(REFERENCE, inputs);
    try (var expected = new CommittedRecords(cluster.kafka, output(REFERENCE));
        var got = new CommittedRecords(cluster.kafka, output(BROKEN))) {
      got.goOnWith(brokenEnd, output(MENDED));
      got.goOnWith(cluster.ends(FraudTopology.output(MENDED)).get(0), output(GROWN));
      got.compareOnceSettled(expected, result);
    }
    for (var instance : instances) {
      instance
          .said(JobInstance.DIED)
          .forEach(why -> result.violate(AuditResult.Promise.RECOVERS, why));
    }
    cluster.operate("verify " + GROWN).result();
  }

  private ChildProcess start(String job) throws Exception {
    boolean isReference = job.equals(REFERENCE);
    String words =
        "--topology %s %s topic.retention.ms=-1 %s"
            .formatted(
                Pipeline.NAME,
                isReference ? "--input " + REFERENCE_INPUT : "",
                options.propertyWords());
    var instance = cluster.instance(job + "-" + starts++, job, !isReference, words);
    instances.add(instance);
    return instance;
  }

  private static void stop(List<ChildProcess> running) throws Exception {
    for (var instance : running) {
      instance.stop();
    }
  }

  private PipelineFlow flow() {
    return new PipelineFlow(input, options.number("rate", 300));
  }

  private static TopicPartition output(String job) {
    return new TopicPartition(FraudTopology.output(job), 0);
  }

  private static double cpuSeconds(List<ChildProcess> processes) {
    return processes.stream().mapToLong(it -> it.cpu().toMillis()).sum() / 1e3;
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  @Override
  public void close() {
    input.close();
    cluster.close();
  }
}

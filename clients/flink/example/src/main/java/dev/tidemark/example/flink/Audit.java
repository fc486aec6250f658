package dev.tidemark.example.flink;

import dev.tidemark.example.ChildProcess;
import dev.tidemark.example.Options;
import dev.tidemark.example.ProcessGroup;
import dev.tidemark.example.Wait;
import dev.tidemark.example.flink.payments.PaymentSource;
import dev.tidemark.example.flink.payments.PaymentsJob;
import dev.tidemark.example.flink.payments.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.PipelineOptions;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.util.function.ThrowingRunnable;

/**
 * Runs the payments job under faults. Every read is checked as it happens, every card's count at
 * the end, and then that the bucket has no snapshot left but those of savepoints.
 */
final class Audit {
  /** In each round they come alone, in a random order, and then each with a kill right after it. */
  enum Fault {
    KILL_TASK_MANAGER,
    /** Until the job has gone on without it, so that it wakes as a zombie. */
    FREEZE_TASK_MANAGER,
    KILL_JOB_MANAGER,
    FREEZE_JOB_MANAGER,
    /** It comes back with an empty disk. */
    KILL_NODE,
    /** Until another has taken its partitions. */
    FREEZE_NODE,
    /** A TaskManager dies while a checkpoint waits for frozen storage. */
    KILL_IN_CHECKPOINT,
    /** The TaskManagers die, and then any process while the restore opens the partitions. */
    KILL_IN_RESTORE,
    /**
     * Another job starts with the same {@code tidemark.job}. It must be refused, and this one must
     * go on.
     */
    SECOND_JOB,
    /** All nodes and TaskManagers, and the JobManager. */
    KILL_ALL,
    RESCALE,
    /** Stops with a native savepoint, and goes on from it with the other state API. */
    SAVEPOINT,
    /** Moves to RocksDB by a canonical savepoint, and back. */
    ROCKSDB
  }

  private static final String NATIVE_SAVEPOINTS = "tidemark.native-savepoints";
  private static final Pattern SNAPSHOT =
      Pattern.compile("tidemark://[\\w.-]+/[\\w.-]+/\\d+/(\\p{XDigit}{16})");
  private static final int MAX_PAUSE_MS = 2000;
  private static final Duration NAME_LOCK_TIME = Duration.ofSeconds(10);

  private static final List<Fault> KILLS =
      List.of(Fault.KILL_TASK_MANAGER, Fault.KILL_JOB_MANAGER, Fault.KILL_NODE);

  /** About as long as the opens of a restore take. */
  private static final int MAX_OPEN_MS = 50;

  private final FlinkCluster cluster;
  private final Options options;
  private final Random random;
  private final Workload workload;

  /** The ids that savepoints name. They must stay, since a savepoint may have copies. */
  private final Set<String> ofSavepoints = new HashSet<>();

  private Backend backend = Backend.preferred();
  private int parallelism = 4;
  private FlinkJob job;

  private Audit(FlinkCluster cluster, Options options) {
    this.cluster = cluster;
    this.options = options;
    int seed = options.number("seed", 1);
    random = new Random(seed);
    workload = Workload.ofSize(seed, (long) options.number("state-mib", 100) << 20);
  }

  static void run(List<String> words) throws Exception {
    var options =
        new Options(words, "seed", "rounds", "rate", "state-mib", "faults", "back-to-back", "dir");
    var faults =
        new ArrayList<>(Names.list(options, "faults", Fault.class, List.of(Fault.values())));
    var backToBack = Names.list(options, "back-to-back", Fault.class, List.copyOf(faults));
    try (var cluster = new FlinkCluster(ProcessGroup.folder(options), FlinkCluster.Plan.small())) {
      cluster.isKept = true;
      System.out.println("If this fails, the logs stay in " + cluster.dir);
      new Audit(cluster, options).run(faults, backToBack, options.number("rounds", 1));
      cluster.isKept = false;
    }
  }

  private void run(List<Fault> faults, List<Fault> backToBack, int rounds) throws Exception {
    submit(new Configuration(), false);
    check(job.awaitLoaded(Duration.ofHours(1)), "the job has not loaded its state");
    job.awaitHealthy();
    for (int round = 0; round < rounds; round++) {
      Collections.shuffle(faults, random);
      for (var fault : faults) {
        recoverFrom(List.of(fault));
      }
      for (var fault : backToBack) {
        recoverFrom(List.of(fault, anyKill()));
      }
    }
    check(!cluster.snapshots().isEmpty(), "a running job has no snapshots");
    submit(from(job.stop(SavepointFormatType.NATIVE)), true);
    var result = job.result();
    job.checkAnswers();
    long cards = result.getAccumulatorResult(PaymentsJob.CLOSED_CARDS);
    check(
        cards == workload.cards(),
        "it has checked " + cards + " of " + workload.cards() + " cards");
    System.out.printf(
        "All %,d cards have their exact counts, of %,d payments.%n",
        cards, result.<Long>getAccumulatorResult(PaymentsJob.COUNTED_PAYMENTS));
    cancelAfterCrash();

    // Its exit waits for all releases.
    cluster.jobManager.stop();
    var left = cluster.snapshots();
    check(
        left.stream()
            .map(line -> line.split(" ")[0])
            .collect(Collectors.toSet())
            .equals(ofSavepoints),
        "the savepoints' snapshots are "
            + ofSavepoints
            + ", but these are left:\n"
            + String.join("\n", left));
    System.out.println("Only the savepoints' snapshots are left in the bucket.");
  }

  /** A new job loses its TaskManagers in a checkpoint, and is cancelled before it recovers. */
  private void cancelAfterCrash() throws Exception {
    long startMs = System.currentTimeMillis();
    submit(new Configuration(), false);
    job.await("three checkpoints", () -> job.checkpointsMsSince(startMs).size() >= 3);
    disposeOfForgottenCheckpoints();
    freeze(
        cluster.storage,
        () -> {
          Wait.pause(Duration.ofMillis(MAX_PAUSE_MS));
          cluster.taskManagers.forEach(ChildProcess::kill);
        });
    cluster.rest.cancel(job.id()).get();
    Wait.until("the job's end", job::hasEnded);
  }

  /**
   * On any backend, a JobManager that is killed at the wrong moment never discards a checkpoint.
   * That can still be restored, so its snapshots must stay until a user disposes of it.
   */
  private void disposeOfForgottenCheckpoints() throws Exception {
    for (var checkpoint : cluster.checkpoints()) {
      if (!checkpoint.contains(job.id().toString())) {
        System.out.println("Flink has not discarded " + checkpoint + ". Disposing of it.");
        cluster.rest.disposeSavepoint(checkpoint).get();
      }
    }
  }

  /** Inflicts them back to back. */
  private void recoverFrom(List<Fault> faults) throws Exception {
    Wait.pause(Duration.ofMillis(random.nextInt(MAX_PAUSE_MS)));
    long start = System.nanoTime();
    for (var fault : faults) {
      inflict(fault);
    }
    job.awaitHealthy();
    System.out.printf(
        "%-40s a checkpoint completed after %.1f s%n",
        faults.stream().map(Names::of).collect(Collectors.joining(", ")),
        (System.nanoTime() - start) / 1e9);
  }

  private Fault anyKill() {
    return KILLS.get(random.nextInt(KILLS.size()));
  }

  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }

  /** The job claims the savepoint, so Flink discards it in time. */
  private Configuration from(String savepoint) throws IOException {
    var metadata = Path.of(new org.apache.flink.core.fs.Path(savepoint).getPath(), "_metadata");
    SNAPSHOT
        .matcher(Files.readString(metadata, StandardCharsets.ISO_8859_1))
        .results()
        .forEach(it -> ofSavepoints.add(it.group(1)));
    var config = new Configuration().set(StateRecoveryOptions.SAVEPOINT_PATH, savepoint);
    // By name, since the enum has another name in Flink 1.20.
    config.setString(StateRecoveryOptions.RESTORE_MODE.key(), "CLAIM");
    return config;
  }

  private void submit(Configuration config, boolean closes) throws Exception {
    job = start(config, parallelism, closes);
  }

  private FlinkJob start(Configuration config, int parallelism, boolean closes) throws Exception {
    config.set(CheckpointingOptions.TOLERABLE_FAILURE_NUMBER, Integer.MAX_VALUE);
    // These are the ones that can be lost or left. The way to RocksDB takes the other kind.
    config.setString(NATIVE_SAVEPOINTS, config.getString(NATIVE_SAVEPOINTS, "snapshot"));
    // Flink runs unaligned checkpoints only one at a time.
    boolean isUnaligned = random.nextBoolean();
    config
        .set(CheckpointingOptions.ENABLE_UNALIGNED, isUnaligned)
        .set(CheckpointingOptions.MAX_CONCURRENT_CHECKPOINTS, isUnaligned ? 1 : 3);
    config.set(PipelineOptions.MAX_PARALLELISM, 2 * cluster.plan.slots());
    var source = new PaymentSource(workload, options.number("rate", 10_000), closes);
    return FlinkJob.submit(
        cluster,
        backend,
        FlinkJob.settings(config, options, parallelism, Duration.ofSeconds(1)),
        env -> PaymentsJob.define(env, source, backend.isAsync, true));
  }

  private ChildProcess any(List<ChildProcess> processes) {
    return processes.get(random.nextInt(processes.size()));
  }

  private void inflict(Fault fault) throws Exception {
    switch (fault) {
      case KILL_TASK_MANAGER -> cluster.restart(List.of(any(cluster.taskManagers)));
      case FREEZE_TASK_MANAGER -> freeze(any(cluster.taskManagers), job::awaitHealthy);
      case KILL_JOB_MANAGER -> cluster.restart(List.of(cluster.jobManager));
      case FREEZE_JOB_MANAGER ->
          freeze(cluster.jobManager, () -> Wait.pause(Duration.ofSeconds(random.nextInt(2, 20))));
      case KILL_NODE -> cluster.restart(List.of(any(cluster.nodes)));
      case FREEZE_NODE -> freeze(any(cluster.nodes), job::awaitHealthy);
      case KILL_IN_CHECKPOINT ->
          freeze(
              cluster.storage,
              () -> {
                Wait.pause(Duration.ofMillis(MAX_PAUSE_MS));
                cluster.restart(List.of(any(cluster.taskManagers)));
              });
      case KILL_IN_RESTORE -> killInRestore();
      case SECOND_JOB -> startSecondJob();
      case KILL_ALL ->
          cluster.restart(
              Stream.of(cluster.nodes, cluster.taskManagers, List.of(cluster.jobManager))
                  .flatMap(List::stream)
                  .toList());
      case RESCALE -> {
        parallelism =
            (parallelism + random.nextInt(cluster.plan.slots() - 1)) % cluster.plan.slots() + 1;
        job.rescale(parallelism);
      }
      case SAVEPOINT ->
          move(
              backend.isAsync ? Backend.TIDEMARK_SYNC : Backend.preferred(),
              from(job.stop(SavepointFormatType.NATIVE)));
      case ROCKSDB -> visitRocksDb();
    }
  }

  /** Frozen nodes hold the restore up until it is seen. */
  private void killInRestore() throws Exception {
    cluster.restart(cluster.taskManagers);
    for (var node : cluster.nodes) {
      node.signal("STOP");
    }
    job.await("a restore", () -> job.hasTask(ExecutionState.INITIALIZING));
    for (var node : cluster.nodes) {
      node.signal("CONT");
    }
    Wait.pause(Duration.ofMillis(random.nextInt(MAX_OPEN_MS)));
    inflict(anyKill());
  }

  private void startSecondJob() throws Exception {
    if (parallelism == cluster.plan.slots()) {
      job.rescale(--parallelism);
    }
    var second = start(new Configuration(), 1, false);
    job.await(
        "the second job's refusal",
        () -> second.hasFailedWith("is in use by the Flink job " + job.id()));
    job.awaitHealthy();
    // It must stay out even once the name is free, and all TaskManagers are new.
    cluster.taskManagers.forEach(ChildProcess::kill);
    Wait.pause(NAME_LOCK_TIME);
    cluster.restart(cluster.taskManagers);
    long restartMs = System.currentTimeMillis();
    job.await(
        "a checkpoint",
        () -> {
          check(second.checkpointsMsSince(0).isEmpty(), "the second job has run");
          return !job.checkpointsMsSince(restartMs).isEmpty();
        });
    cluster.rest.cancel(second.id()).get();
    job.await("the second job's end", second::hasEnded);
  }

  private void visitRocksDb() throws Exception {
    var home = backend;
    if (home.isAsync) {
      var config = from(job.stop(SavepointFormatType.NATIVE));
      config.setString(NATIVE_SAVEPOINTS, "canonical");
      move(home, config);
      job.awaitHealthy();
    }
    move(
        Backend.ROCKSDB,
        from(job.stop(home.isAsync ? SavepointFormatType.NATIVE : SavepointFormatType.CANONICAL)));
    job.awaitHealthy();
    move(home, from(job.stop(SavepointFormatType.CANONICAL)));
  }

  private void move(Backend next, Configuration config) throws Exception {
    backend = next;
    submit(config, false);
    job.await(
        "a restore",
        () -> job.hasTask(ExecutionState.INITIALIZING) || job.hasTask(ExecutionState.RUNNING));
  }

  private static void freeze(ChildProcess process, ThrowingRunnable<Exception> meanwhile)
      throws Exception {
    process.signal("STOP");
    meanwhile.run();
    process.signal("CONT");
  }
}

package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.JobLock;
import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import dev.tidemark.flink.internals.CallStack;
import java.io.InvalidClassException;
import java.io.ObjectInputFilter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.HighAvailabilityOptions;
import org.apache.flink.configuration.JobManagerOptions;
import org.apache.flink.configuration.RestartStrategyOptions;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.plugin.PluginManager;
import org.apache.flink.runtime.checkpoint.CheckpointProperties;
import org.apache.flink.runtime.checkpoint.CheckpointRetentionPolicy;
import org.apache.flink.runtime.checkpoint.CheckpointsCleaner;
import org.apache.flink.runtime.checkpoint.CompletedCheckpoint;
import org.apache.flink.runtime.checkpoint.CompletedCheckpointStore;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.checkpoint.OperatorSubtaskState;
import org.apache.flink.runtime.checkpoint.PerJobCheckpointRecoveryFactory;
import org.apache.flink.runtime.checkpoint.StandaloneCompletedCheckpointStore;
import org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint;
import org.apache.flink.runtime.highavailability.HighAvailabilityServices;
import org.apache.flink.runtime.highavailability.HighAvailabilityServicesFactory;
import org.apache.flink.runtime.highavailability.nonha.embedded.EmbeddedHaServicesWithLeadershipControl;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.state.IncrementalKeyedStateHandle.HandleAndLocalPath;
import org.apache.flink.runtime.state.IncrementalRemoteKeyedStateHandle;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.RetrievableStreamStateHandle;
import org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess;
import org.apache.flink.runtime.state.memory.ByteStreamStateHandle;
import org.apache.flink.runtime.testutils.CommonTestUtils;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.InstantiationUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A real job that does not retain its checkpoints, and may restart only once. */
class FailedJobTest {
  private static final BlockingQueue<Long> COUNTS = new LinkedBlockingQueue<>();

  @TempDir private Path folder;
  private final DevCluster dev = new DevCluster("--nodes=1", "--", "--threads=2");
  private Configuration config;
  private MiniCluster flink;

  /** Sends one record in each run. */
  @SuppressWarnings("deprecation")
  record Runs() implements TestSource<Long> {
    @Override
    public void run(SourceContext<Long> out) throws InterruptedException {
      synchronized (out.getCheckpointLock()) {
        out.collect(1L);
      }
      Thread.sleep(Long.MAX_VALUE);
    }

    @Override
    public void cancel() {}
  }

  @BeforeEach
  void start() throws Exception {
    flink = TestFlink.start(new Configuration(), 1);
    config =
        new Configuration()
            .set(StateBackendOptions.STATE_BACKEND, TidemarkStateBackendFactory.class.getName())
            .set(TidemarkOptions.NODES, dev.nodes())
            .set(TidemarkOptions.JOB, DevCluster.newJob())
            .set(TidemarkOptions.SHARDS, 1)
            .set(TidemarkOptions.REQUEST_TIMEOUT, Duration.ofSeconds(5))
            .set(RestartStrategyOptions.RESTART_STRATEGY, "fixed-delay")
            .set(RestartStrategyOptions.RESTART_STRATEGY_FIXED_DELAY_ATTEMPTS, 1)
            .set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, folder.toUri().toString())
            .set(CheckpointingOptions.CHECKPOINTING_INTERVAL, Duration.ofDays(1000));
  }

  @AfterEach
  void stop() throws Exception {
    try (dev) {
      flink.close();
      Releases.flush();
    }
  }

  @SuppressWarnings("deprecation")
  private JobID submit(Configuration settings) throws Exception {
    COUNTS.clear();
    var env = new StreamExecutionEnvironment(settings).setParallelism(1);
    env.addSource(new Runs(), Types.LONG)
        .keyBy(one -> 0, Types.INT)
        .reduce(Long::sum)
        .filter(count -> COUNTS.add(count))
        .sinkTo(new DiscardingSink<>());
    return flink.submitJob(env.getStreamGraph().getJobGraph()).get().getJobID();
  }

  private JobID run(long expectedCount) throws Exception {
    var job = submit(config);
    assertEquals(expectedCount, COUNTS.poll(DevCluster.LIMIT.toSeconds(), TimeUnit.SECONDS));
    CommonTestUtils.waitForAllTaskRunning(flink, job, false);
    return job;
  }

  /** Also waits for Flink's discards, and for their releases. */
  private void assertHasEnded(JobID job, JobStatus status) throws Exception {
    flink.requestJobResult(job).get();
    assertEquals(status, flink.getJobStatus(job).get());
    flink.close();
    Releases.flush();
    flink = TestFlink.start(new Configuration(), 1);
  }

  private static boolean exists(String checkpoint) {
    return Files.exists(Path.of(URI.create(checkpoint)).resolve("_metadata"));
  }

  private String stopWithASavepoint(JobID job) throws Exception {
    var target = folder.toUri().toString();
    var savepoint = flink.triggerSavepoint(job, target, true, SavepointFormatType.CANONICAL).get();
    flink.requestJobResult(job).get();
    return savepoint;
  }

  private void claim(String checkpoint) {
    config.set(StateRecoveryOptions.SAVEPOINT_PATH, checkpoint);
    config.setString(StateRecoveryOptions.RESTORE_MODE.key(), "CLAIM");
  }

  @Test
  void aJobWhoseRestartsRunOutInAnOutageKeepsItsCheckpoint() throws Exception {
    var job = run(1);
    var checkpoint = flink.triggerCheckpoint(job).get();
    dev.signalNode("STOP", dev.nodes().get(0));
    flink.terminateTaskManager(0).get();
    flink.startTaskManager();
    flink.requestJobResult(job).get();
    dev.signalNode("CONT", dev.nodes().get(0));
    assertHasEnded(job, JobStatus.FAILED);
    assertTrue(exists(checkpoint));

    claim(checkpoint);
    var next = run(2);
    flink.cancelJob(next).get();
    assertHasEnded(next, JobStatus.CANCELED);
    assertFalse(exists(checkpoint));
  }

  @Test
  void aJobWhoseRestartsRunOutOnARefusalKeepsTheSavepointThatItClaims() throws Exception {
    var savepoint = stopWithASavepoint(run(1));
    claim(savepoint);
    assertHasEnded(
        submit(new Configuration(config).set(TidemarkOptions.SHARDS, 7)), JobStatus.FAILED);
    assertTrue(exists(savepoint));
    run(2);
  }

  /** It has no jar, and no checkpoint yet. */
  @ParameterizedTest
  @EnumSource(names = {"Default", "Adaptive"})
  void aJobWithoutTaskManagersKeepsItsNameUntilItEnds(JobManagerOptions.SchedulerType scheduler)
      throws Exception {
    flink.close();
    flink = TestFlink.start(new Configuration().set(JobManagerOptions.SCHEDULER, scheduler), 1);
    var job = run(1);
    try (var client = new Client(dev.config(Settings.MIN_MEMORY_BYTES))) {
      var onlooker = new JobLock(client, config.get(TidemarkOptions.JOB), "an onlooker");
      var holder = onlooker.unlock().join();
      assertTrue(holder.toString().contains(job.toString()));
      flink.terminateTaskManager(0).get();
      Thread.sleep(JobLock.LIFETIME.plusSeconds(1).toMillis());
      assertEquals(holder, onlooker.unlock().join());
      flink.cancelJob(job).get();
      DevCluster.await("a free name", () -> onlooker.unlock().join().equals(""));
    }
  }

  /** Fails a job whose checkpoints are only in its JobManager's memory. */
  private long snapshotsLeftWithoutAFolder(long expectedCount) throws Exception {
    config.removeConfig(CheckpointingOptions.CHECKPOINTS_DIRECTORY);
    config.set(RestartStrategyOptions.RESTART_STRATEGY, "none");
    var job = run(expectedCount);
    flink.triggerCheckpoint(job).get();
    flink.terminateTaskManager(0).get();
    assertHasEnded(job, JobStatus.FAILED);
    try (var client = new Client(dev.config(Settings.MIN_MEMORY_BYTES))) {
      var partitions = client.snapshots().partitions(config.get(TidemarkOptions.JOB)).join();
      return partitions.stream().mapToLong(it -> client.snapshots().list(it).join().size()).sum();
    }
  }

  @Test
  void aCheckpointThatNothingCouldRestoreIsNotKept() throws Exception {
    assertEquals(0, snapshotsLeftWithoutAFolder(1));
  }

  @Test
  void norIsItBesideAJobWithAFolder() throws Exception {
    var first = run(1);
    flink.cancelJob(first).get();
    flink.requestJobResult(first).get();
    assertEquals(0, snapshotsLeftWithoutAFolder(1));
  }

  @Test
  void norIsItAfterAStartFromASavepoint() throws Exception {
    claim(stopWithASavepoint(run(1)));
    assertEquals(0, snapshotsLeftWithoutAFolder(2));
  }

  @Test
  void aJobWithoutAFolderKeepsTheSavepointThatItClaims() throws Exception {
    var savepoint = stopWithASavepoint(run(1));
    claim(savepoint);
    config.removeConfig(CheckpointingOptions.CHECKPOINTS_DIRECTORY);
    assertHasEnded(submit(config.set(TidemarkOptions.SHARDS, 7)), JobStatus.FAILED);
    assertTrue(exists(savepoint));
  }

  @Test
  void anotherBackendsJobKeepsItsOwnRetention() throws Exception {
    stopWithASavepoint(run(1));
    config.set(StateBackendOptions.STATE_BACKEND, "hashmap");
    config.set(RestartStrategyOptions.RESTART_STRATEGY, "none");
    var job = run(1);
    var checkpoint = flink.triggerCheckpoint(job).get();
    flink.terminateTaskManager(0).get();
    assertHasEnded(job, JobStatus.FAILED);
    assertFalse(exists(checkpoint));
  }

  /** Recovers one checkpoint for any job. */
  public static final class Recovery implements HighAvailabilityServicesFactory {
    private static volatile RetrievableStreamStateHandle<CompletedCheckpoint> stored;

    @Override
    public HighAvailabilityServices createHAServices(Configuration config, Executor executor) {
      return new EmbeddedHaServicesWithLeadershipControl(
          executor, PerJobCheckpointRecoveryFactory.withoutCheckpointStoreRecovery(max -> store()));
    }

    private static CompletedCheckpointStore store() {
      var store = new StandaloneCompletedCheckpointStore(1);
      assertDoesNotThrow(
          () ->
              store.addCheckpointAndSubsumeOldestOne(
                  stored.retrieveState(), new CheckpointsCleaner(), () -> {}));
      return store;
    }
  }

  /** Stores one with the usual retention, and returns its path. */
  private String storeAnEarlierJarsCheckpoint(Map<OperatorID, OperatorState> state)
      throws Exception {
    var metadata = Files.createFile(Files.createTempDirectory(folder, "chk-").resolve("_metadata"));
    var pointer = metadata.getParent().toUri().toString();
    var checkpoint =
        new CompletedCheckpoint(
            new JobID(),
            1,
            0,
            0,
            state,
            null,
            CheckpointProperties.forCheckpoint(
                CheckpointRetentionPolicy.NEVER_RETAIN_AFTER_TERMINATION),
            AbstractFsCheckpointStorageAccess.resolveCheckpointPointer(pointer),
            null);
    Recovery.stored =
        new RetrievableStreamStateHandle<>(
            new ByteStreamStateHandle("stored", InstantiationUtil.serializeObject(checkpoint)));
    return pointer;
  }

  /** Also starts a JobManager that recovers it. */
  private String recoverAnEarlierJarsCheckpoint(Configuration cluster) throws Exception {
    var pointer = storeAnEarlierJarsCheckpoint(Map.of());
    flink.close();
    flink =
        TestFlink.start(
            cluster
                .set(HighAvailabilityOptions.HA_MODE, Recovery.class.getName())
                .set(HighAvailabilityOptions.HA_STORAGE_PATH, folder.toUri().toString()),
            1);
    return pointer;
  }

  @Test
  void aFailedJobKeepsTheCheckpointThatAnEarlierJarTook() throws Exception {
    var checkpoint = recoverAnEarlierJarsCheckpoint(new Configuration());
    assertHasEnded(submit(config.set(TidemarkOptions.SHARDS, 7)), JobStatus.FAILED);
    assertTrue(exists(checkpoint));
  }

  /** Flink has not loaded the backend by then. Returns whether the checkpoint is still there. */
  private boolean failARecoveredJobThatGetsNoSlot() throws Exception {
    var cluster =
        new Configuration()
            .set(JobManagerOptions.SCHEDULER, JobManagerOptions.SchedulerType.Adaptive);
    // Flink 1.20 knows the setting only by this, its older name.
    cluster.setString("jobmanager.adaptive-scheduler.resource-wait-timeout", "1s");
    var checkpoint = recoverAnEarlierJarsCheckpoint(cluster);
    flink.terminateTaskManager(0).get();
    assertHasEnded(submit(config), JobStatus.FAILED);
    return exists(checkpoint);
  }

  @Test
  void soDoesOneThatTheAdaptiveSchedulerFailsBeforeItHasASlot() throws Exception {
    runInANewProcess("no-slot", "java.util", "java.lang");
  }

  /** Expected to fail: see docs/known-issues.md. This process has no filter factory of ours. */
  @Test
  void butNotIfItsJobManagerCannotWatchTheRecovery() throws Exception {
    assertFalse(failARecoveredJobThatGetsNoSlot());
  }

  @Test
  void aFailedJobKeepsItsCheckpointThoughJavaLangIsNotOpen() throws Exception {
    runInANewProcess("closed", "java.util");
  }

  /** For what a process can do only at its start, or can never undo. */
  private void runInANewProcess(String scenario, String... openPackages) throws Exception {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    Stream.of(openPackages)
        .forEach(it -> command.add("--add-opens=java.base/" + it + "=ALL-UNNAMED"));
    command.add("-Dtidemark.binary=" + DevCluster.binary());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    command.addAll(List.of(scenario, Files.createDirectory(folder.resolve(scenario)).toString()));
    var output = folder.resolve("output");
    var process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      process.waitFor(DevCluster.LIMIT.toSeconds(), TimeUnit.SECONDS);
      assertTrue(!process.isAlive() && process.exitValue() == 0, Files.readString(output));
    } finally {
      process.destroy();
    }
  }

  /** Takes the first steps of a JobManager with high availability, which a MiniCluster does not. */
  private static void beginAsAJobManager() {
    var process =
        new Configuration().set(HighAvailabilityOptions.HA_MODE, Recovery.class.getName());
    // The command `flink` does only this, and its job's code may want to set a factory.
    var factory = ObjectInputFilter.Config.getSerialFilterFactory();
    FileSystem.initialize(process, null);
    assertSame(factory, ObjectInputFilter.Config.getSerialFilterFactory());

    var entrypoint =
        new StandaloneSessionClusterEntrypoint(process) {
          @Override
          protected void initializeServices(Configuration config, PluginManager plugins) {
            throw new IllegalStateException("far enough");
          }
        };
    TestJob.assertFails("far enough", entrypoint::startCluster);
  }

  public static void main(String[] args) {
    try {
      beginAsAJobManager();
      var test = new FailedJobTest();
      test.folder = Path.of(args[1]);
      test.start();
      test.runScenario(args[0]);
      test.stop();
      System.exit(0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  /** As the cleanup does that follows a JobManager's crash at its job's failure. */
  private void recoverWithoutAJob() throws Exception {
    var file = new ByteStreamStateHandle("file", new byte[0]);
    var snapshot = HandleAndLocalPath.of(file, "tidemark://job/store/0/0123456789abcdef");
    var handle =
        new IncrementalRemoteKeyedStateHandle(
            UUID.randomUUID(), KeyGroupRange.of(0, 0), 1, List.of(), List.of(snapshot), file);
    var operator = TestJob.operatorState(1);
    operator.putState(0, OperatorSubtaskState.builder().setManagedKeyedState(handle).build());
    storeAnEarlierJarsCheckpoint(Map.of(operator.getOperatorID(), operator));
    assertFalse(Recovery.stored.retrieveState().shouldBeDiscardedOnShutdown(JobStatus.FAILED));

    // The process's own filter stays in force.
    ObjectInputFilter.Config.setSerialFilter(
        ObjectInputFilter.Config.createFilter("!" + CompletedCheckpoint.class.getName()));
    assertThrows(InvalidClassException.class, Recovery.stored::retrieveState);
  }

  private void runScenario(String name) throws Exception {
    if (name.equals("no-slot")) {
      assertTrue(failARecoveredJobThatGetsNoSlot(), "the checkpoint is gone");
      config.set(StateBackendOptions.STATE_BACKEND, "hashmap");
      assertFalse(failARecoveredJobThatGetsNoSlot(), "another backend's checkpoint is kept");
      recoverWithoutAJob();
    } else {
      assertEquals(Optional.empty(), CallStack.find(Object.class));
      config.set(RestartStrategyOptions.RESTART_STRATEGY, "none");
      var job = run(1);
      var checkpoint = flink.triggerCheckpoint(job).get();
      flink.terminateTaskManager(0).get();
      assertHasEnded(job, JobStatus.FAILED);
      assertTrue(exists(checkpoint), "the checkpoint is gone");
      claim(checkpoint);
      run(2);
    }
  }
}

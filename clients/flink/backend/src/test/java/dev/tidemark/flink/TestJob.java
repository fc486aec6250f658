package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Range;
import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.cluster.SnapshotPath;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import dev.tidemark.flink.store.StoreNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RunnableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.TaskInfoImpl;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.metrics.Gauge;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.CheckpointType;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.checkpoint.SnapshotType;
import org.apache.flink.runtime.executiongraph.failover.ExecutionFailureHandler;
import org.apache.flink.runtime.operators.testutils.MockEnvironment;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.CheckpointStorageLocationReference;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.CheckpointableKeyedStateBackend;
import org.apache.flink.runtime.state.IncrementalRemoteKeyedStateHandle;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.KeyedStateBackendParametersImpl;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SharedStateRegistry;
import org.apache.flink.runtime.state.SharedStateRegistryImpl;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.Snapshotable;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.memory.MemCheckpointStreamFactory;
import org.apache.flink.runtime.taskexecutor.GlobalAggregateManager;
import org.apache.flink.runtime.util.TestingUserCodeClassLoader;
import org.apache.flink.streaming.api.operators.StreamOperatorStateHandler;
import org.apache.flink.util.Disposable;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.concurrent.FutureUtils;
import org.junit.jupiter.api.function.Executable;
import org.mockito.Mockito;

/** Opens one operator's subtasks, with keys of type Integer, and plays the JobManager for them. */
public final class TestJob extends VersionedTestJob implements AutoCloseable {
  static final int KEY_GROUPS = 12;

  final Configuration config = SuiteBackend.newJob();
  final AtomicLong clock = new AtomicLong(1_000_000);
  private final SharedStateRegistry sharedState = new SharedStateRegistryImpl();
  JobID id = new JobID();
  int attempt;
  String subtaskDescription = SuiteBackend.SUBTASK;
  private final MockEnvironment environment = Mockito.spy(MockEnvironment.builder().build());
  final Configuration taskManagerConfig = environment.getTaskManagerInfo().getConfiguration();

  /** What the JobManager sends to each subtask. */
  final Configuration submitted = environment.getJobConfiguration();

  /** Why the backend has failed tasks from outside their own code. */
  final List<Throwable> taskFailures = new CopyOnWriteArrayList<>();

  private final List<Disposable> backends = new ArrayList<>();

  private final Map<JobID, Object> aggregates = new ConcurrentHashMap<>();
  private final Map<String, Gauge<?>> gauges = new HashMap<>();

  /** What a TaskManager runs once the job has no slot there. */
  private final Map<String, Runnable> releaseHooks = new HashMap<>();

  public TestJob() {
    var userCode =
        TestingUserCodeClassLoader.newBuilder()
            .setClassLoader(getClass().getClassLoader())
            .setRegisterReleaseHookConsumer(releaseHooks::putIfAbsent)
            .build();
    Mockito.doReturn(userCode).when(environment).getUserCodeClassLoader();
    Mockito.doAnswer(call -> taskFailures.add(call.getArgument(0)))
        .when(environment)
        .failExternally(Mockito.any());
  }

  private final class Gauges extends UnregisteredMetricsGroup {
    @Override
    public MetricGroup addGroup(String name) {
      return this;
    }

    @Override
    public <T, G extends Gauge<T>> G gauge(String name, G gauge) {
      gauges.put(name, gauge);
      return gauge;
    }
  }

  /** Of the subtask that was opened last. */
  long gauge(String name) {
    return (Long) gauges.get(name).getValue();
  }

  TidemarkStateBackend backend() {
    return new TidemarkStateBackend(config, getClass().getClassLoader());
  }

  StateBackend.KeyedStateBackendParameters<Integer> parameters(
      int subtask, int parallelism, KeyedStateHandle... handles) {
    var keyGroups =
        KeyGroupRangeAssignment.computeKeyGroupRangeForOperatorIndex(
            KEY_GROUPS, parallelism, subtask);
    Mockito.doReturn(new TaskInfoImpl("task", KEY_GROUPS, subtask, parallelism, attempt))
        .when(environment)
        .getTaskInfo();
    Mockito.doReturn(jobManager(id)).when(environment).getGlobalAggregateManager();
    var own =
        Stream.of(handles)
            .map(it -> it.getIntersection(keyGroups))
            .filter(Objects::nonNull)
            .toList();
    return new KeyedStateBackendParametersImpl<>(
        environment,
        id,
        subtaskDescription,
        IntSerializer.INSTANCE,
        KEY_GROUPS,
        keyGroups,
        null,
        clock::get,
        new Gauges(),
        own,
        new CloseableRegistry());
  }

  /** Keeps one global aggregate for the Flink job. */
  GlobalAggregateManager jobManager(JobID flinkJob) {
    return new GlobalAggregateManager() {
      @Override
      @SuppressWarnings("unchecked")
      public <I, A, O> O updateGlobalAggregate(
          String name, Object value, AggregateFunction<I, A, O> function) {
        var sum =
            function.add(
                (I) value, (A) aggregates.getOrDefault(flinkJob, function.createAccumulator()));
        aggregates.put(flinkJob, sum);
        return function.getResult(sum);
      }
    };
  }

  /** The only subtask. */
  public AbstractKeyedStateBackend<Integer> sync(KeyedStateHandle... handles) {
    return sync(0, 1, handles);
  }

  AbstractKeyedStateBackend<Integer> sync(
      int subtask, int parallelism, KeyedStateHandle... handles) {
    try {
      return disposedAtEnd(
          backend().createKeyedStateBackend(parameters(subtask, parallelism, handles)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends all subtasks so far. Later ones are of the Flink job {@code next}, which it returns. */
  JobID replaceWith(JobID next) throws Exception {
    end();
    id = next;
    return next;
  }

  /** Ends all subtasks, and frees their slots. */
  void end() throws Exception {
    for (var backend : backends) {
      backend.dispose();
    }
    backends.clear();
    releaseHooks.values().forEach(Runnable::run);
    releaseHooks.clear();
  }

  <T extends Disposable> T disposedAtEnd(T backend) {
    backends.add(backend);
    return backend;
  }

  static CheckpointStreamFactory streams() {
    return new MemCheckpointStreamFactory(64 << 20);
  }

  static CheckpointOptions options(SnapshotType type) {
    return new CheckpointOptions(type, CheckpointStorageLocationReference.getDefault());
  }

  static KeyedStateHandle finish(RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot)
      throws Exception {
    return FutureUtils.runIfNotDoneAndGet(snapshot).getJobManagerOwnedSnapshot();
  }

  /** Takes one, and tells nobody. */
  static KeyedStateHandle snapshot(
      Snapshotable<SnapshotResult<KeyedStateHandle>> subtask, long number, SnapshotType type)
      throws Exception {
    return finish(subtask.snapshot(number, 0, streams(), options(type)));
  }

  /** Takes a checkpoint and completes it. */
  <B extends Snapshotable<SnapshotResult<KeyedStateHandle>> & CheckpointListener>
      KeyedStateHandle checkpoint(B subtask, long number) throws Exception {
    var handle = snapshot(subtask, number, CheckpointType.CHECKPOINT);
    complete(subtask, number, handle);
    return handle;
  }

  void complete(CheckpointListener subtask, long number, KeyedStateHandle handle) throws Exception {
    handle.registerSharedStates(sharedState, number);
    subtask.notifyCheckpointComplete(number);
  }

  static KeyedStateHandle canonicalSavepoint(CheckpointableKeyedStateBackend<?> subtask)
      throws Exception {
    var options = options(SavepointType.savepoint(SavepointFormatType.CANONICAL));
    return finish(
        StreamOperatorStateHandler.prepareCanonicalSavepoint(subtask, new CloseableRegistry())
            .snapshot(0, 0, streams(), options));
  }

  /** The paths of the snapshots that these handles name. */
  static Set<String> snapshotsOf(KeyedStateHandle... handles) {
    return Stream.of(handles)
        .map(IncrementalRemoteKeyedStateHandle.class::cast)
        .flatMap(it -> Stream.concat(it.getSharedState().stream(), it.getPrivateState().stream()))
        .map(it -> it.getLocalPath())
        .collect(Collectors.toSet());
  }

  /** Those that the bucket has of the operator's store, once all releases are durable. */
  Set<String> storedSnapshots() {
    Releases.flush();
    var names = StoreNames.of(config.get(TidemarkOptions.JOB), SuiteBackend.SUBTASK);
    var paths = new HashSet<String>();
    try (var client = new Client(new Settings(config).client(Settings.MIN_MEMORY_BYTES))) {
      for (int shard = 0; shard < KEY_GROUPS; shard++) {
        var partition = names.partition(shard);
        client
            .snapshots()
            .list(partition)
            .join()
            .forEach(it -> paths.add(new SnapshotPath(partition, it.getId()).toString()));
      }
    }
    return paths;
  }

  /** How many rows the nodes show in the snapshots of a checkpoint. */
  long storedRows(KeyedStateHandle checkpoint) throws IOException {
    try (var client = new Client(new Settings(config).client(Settings.MIN_MEMORY_BYTES))) {
      long rows = 0;
      for (var path : snapshotsOf(checkpoint)) {
        var it = SnapshotPath.parse(path);
        rows += client.snapshots().scan(it.partition(), it.id(), Range.ALL).toList().size();
      }
      return rows;
    }
  }

  /** On the job's wall clock, and at least as long on the monotonic one. */
  void pass(long ms) throws InterruptedException {
    Thread.sleep(ms);
    clock.addAndGet(ms);
  }

  /** Whether an external reader gets any row of the subtask's first shard within {@code wait}. */
  boolean showsRowsToAReader(Duration wait) {
    Releases.flush();
    var names = StoreNames.of(config.get(TidemarkOptions.JOB), SuiteBackend.SUBTASK);
    var settings = new Settings(config.clone().set(TidemarkOptions.REQUEST_TIMEOUT, wait));
    try (var client = new Client(settings.client(Settings.MIN_MEMORY_BYTES))) {
      var reader = client.reader(names.partition(0), 0);
      return reader.scan(new Range(new byte[0], null), false).value().hasNext();
    } catch (Failure refusal) {
      assertEquals(Failure.Kind.RETRY, refusal.kind(), refusal::toString);
      return false;
    }
  }

  /** Also checks that Flink would restart the job, and so keep its checkpoints. */
  static void assertFails(String words, Executable call) {
    var thrown = assertThrows(Throwable.class, call);
    assertTrue(
        ExceptionUtils.findThrowableWithMessage(thrown, words).isPresent(),
        () -> ExceptionUtils.stringifyException(thrown));
    assertFalse(ExecutionFailureHandler.isUnrecoverableError(thrown), "it ends the job for good");
  }

  @Override
  public void close() throws Exception {
    end();
    environment.close();
    FlushesReleases.flushReleases();
  }
}

package dev.tidemark.flink;

import dev.tidemark.flink.checkpoint.CheckpointRestore;
import dev.tidemark.flink.checkpoint.Checkpointer;
import dev.tidemark.flink.cluster.ChosenId;
import dev.tidemark.flink.cluster.JobManagersLock;
import dev.tidemark.flink.cluster.LastRefusal;
import dev.tidemark.flink.cluster.NameLock;
import dev.tidemark.flink.cluster.SharedClient;
import dev.tidemark.flink.cluster.SnapshotIds;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.Shards;
import dev.tidemark.flink.config.TidemarkOptions;
import dev.tidemark.flink.internals.StateProcessor;
import dev.tidemark.flink.prefetch.Prefetcher;
import dev.tidemark.flink.savepoint.CanonicalRestore;
import dev.tidemark.flink.savepoint.CanonicalSavepoint;
import dev.tidemark.flink.store.Shard;
import dev.tidemark.flink.store.Store;
import dev.tidemark.flink.store.StoreNames;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.timers.TimerQueues;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.RunnableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.configuration.ConfigurationUtils;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.configuration.MemorySize;
import org.apache.flink.configuration.TaskManagerOptions;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.state.AbstractStateBackend;
import org.apache.flink.runtime.state.BackendBuildingException;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupedInternalPriorityQueue;
import org.apache.flink.runtime.state.Keyed;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.PriorityComparable;
import org.apache.flink.runtime.state.SavepointKeyedStateHandle;
import org.apache.flink.runtime.state.SavepointSnapshotStrategy;
import org.apache.flink.runtime.state.SnapshotExecutionType;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.SnapshotStrategyRunner;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.StreamCompressionDecorator;
import org.apache.flink.util.FlinkRuntimeException;
import org.apache.flink.util.IOUtils;
import org.apache.flink.util.StateMigrationException;

/** What a subtask has under either state API: its store, states, timers and checkpoints. */
final class SubtaskState<K> {
  final TypeSerializer<K> keys;
  final Catalog catalog;
  final Checkpointer<K> checkpointer;
  final KeyGroupRange keyGroups;

  /** Closing it cancels running checkpoints, and ends the ownership of all partitions. */
  final CloseableRegistry resources;

  final Store store;
  private final int maxParallelism;
  private final StreamCompressionDecorator compression;
  private final boolean savepointsAreCanonical;

  /** Opens the subtask's partitions, with the state that Flink's handles name. */
  static <K> SubtaskState<K> open(
      Settings settings, StateBackend.KeyedStateBackendParameters<K> parameters)
      throws IOException {
    var resources = new CloseableRegistry();
    var cancellation = parameters.getCancelStreamRegistry();
    try {
      cancellation.registerCloseable(resources);
      var names =
          StoreNames.of(settings.get(TidemarkOptions.JOB), parameters.getOperatorIdentifier());
      var layout =
          Shards.of(
              settings.get(TidemarkOptions.SHARDS),
              parameters.getNumberOfKeyGroups(),
              parameters.getEnv().getTaskInfo().getIndexOfThisSubtask(),
              parameters.getKeyGroupRange());
      // A job's own settings are the same on all TaskManagers.
      var zone = new Settings(parameters.getEnv().getTaskManagerInfo().getConfiguration()).zone();
      if (zone == null && settings.zone() != null) {
        throw new IllegalConfigurationException(
            "set tidemark.zone for each TaskManager, and not for the job");
      }
      var client = client(settings, zone, parameters.getEnv());
      resources.registerCloseable(client::close);
      var config = client.client.config();
      var store = new Store(config, names, layout, parameters.getEnv()::failExternally);
      resources.registerCloseable(store);
      return new SubtaskState<>(settings, parameters, store, resources);
    } catch (IOException | StateMigrationException | RuntimeException e) {
      IOUtils.closeQuietly(resources);
      // Restarts are never suppressed, even for a bad setting. Flink would discard the checkpoints
      // of a job that has failed for good, and a subtask cannot tell whether its job has any.
      throw new BackendBuildingException(e.getMessage(), e);
    } finally {
      cancellation.unregisterCloseable(resources);
    }
  }

  private static SharedClient client(Settings settings, String zone, Environment environment) {
    var wanted = settings.get(TidemarkOptions.MEMORY);
    // The State Processor API's environment has this configuration, but no getTmpDirectories().
    var taskManager = environment.getTaskManagerInfo().getConfiguration();
    var offHeap = taskManager.getOptional(TaskManagerOptions.TASK_OFF_HEAP_MEMORY);
    if (offHeap.isPresent() && offHeap.get().compareTo(wanted) < 0) {
      throw new IllegalConfigurationException(
          "tidemark.memory is %s, so %s must be at least that, but is %s. Tidemark uses no managed memory, so you can take it from there",
          wanted, TaskManagerOptions.TASK_OFF_HEAP_MEMORY.key(), offHeap.get());
    }
    return SharedClient.forState(
        settings.client(wanted.getBytes()).withReadZone(zone),
        settings.spill(Path.of(ConfigurationUtils.parseTempDirectories(taskManager)[0])),
        offHeap.orElse(MemorySize.MAX_VALUE).getBytes());
  }

  private SubtaskState(
      Settings settings,
      StateBackend.KeyedStateBackendParameters<K> parameters,
      Store store,
      CloseableRegistry resources)
      throws IOException, StateMigrationException {
    var environment = parameters.getEnv();
    this.store = store;
    this.resources = resources;
    keyGroups = parameters.getKeyGroupRange();
    maxParallelism = parameters.getNumberOfKeyGroups();
    compression = AbstractStateBackend.getCompressionDecorator(environment.getExecutionConfig());
    savepointsAreCanonical = settings.savepointsAreCanonical();
    var userCode = environment.getUserCodeClassLoader().asClassLoader();
    catalog = new Catalog(store, parameters.getTtlTimeProvider());

    var handles = parameters.getStateHandles().stream().filter(Objects::nonNull).toList();
    boolean isCanonical = handles.stream().anyMatch(SavepointKeyedStateHandle.class::isInstance);
    var checkpoint = new CheckpointRestore<K>(isCanonical ? List.of() : handles, userCode);
    // Only what the JobManager sends is the same on all TaskManagers.
    var submitted = environment.getJobConfiguration();
    var job = StateProcessor.jobId(parameters);
    var ids = SnapshotIds.ofSubmission(job, new Settings(submitted));
    var lock = new NameLock(store.config(), store.names.job(), job, ids, submitted);
    boolean ownsState = settings.claimsSavepoint || checkpoint.wasTakenBy(ids);
    lock.acquire(
        environment.getTaskInfo().getAttemptNumber() > 0,
        ownsState,
        new LastRefusal(environment::getGlobalAggregateManager));
    lock.keep(environment.getUserCodeClassLoader());
    JobManagersLock.request(environment, lock);
    if (isCanonical) {
      store.open(Map.of());
    }
    keys =
        isCanonical
            ? new CanonicalRestore<>(catalog, parameters.getKeySerializer(), maxParallelism)
                .restore(handles, keyGroups, userCode)
            : checkpoint.restore(parameters.getKeySerializer(), store, catalog);
    checkpointer = new Checkpointer<>(store, catalog, keys, ids, resources);
    addMetrics(parameters.getMetricGroup().addGroup(TidemarkStateBackend.NAME));
  }

  private void addMetrics(MetricGroup group) {
    var counters = store.counters;
    group.gauge("crossZoneBytes", store::crossZoneBytes);
    group.gauge("cacheHits", counters.hits::sum);
    group.gauge("nodeRequests", counters.misses::sum);
    group.gauge("readWaitMs", () -> TimeUnit.NANOSECONDS.toMillis(counters.waitNanos.sum()));
    group.gauge("tailBytes", () -> store.shards().stream().mapToLong(Shard::tailBytes).sum());
    group.gauge("heapBytes", store.cache::reservedBytes);
    group.gauge("dirtyRows", store.cache::dirtyRows);
  }

  <T extends PriorityComparable<? super T> & Keyed<?>> KeyGroupedInternalPriorityQueue<T> timers(
      String name,
      TypeSerializer<T> serializer,
      Prefetcher<K> prefetcher,
      TimerQueues.BeforePeek beforePeek) {
    try {
      return TimerQueues.open(
          catalog.registerQueue(name, serializer),
          keyGroups,
          maxParallelism,
          prefetcher,
          beforePeek);
    } catch (StateMigrationException e) {
      throw new FlinkRuntimeException(e);
    }
  }

  RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, long timestamp, CheckpointStreamFactory streams, CheckpointOptions options)
      throws Exception {
    store.check();
    if (!options.getCheckpointType().isSavepoint() || !savepointsAreCanonical) {
      return checkpointer.snapshot(checkpoint, options, streams);
    }
    // Flink never asks an async operator for a canonical savepoint, but takes one for a native one.
    long id = ChosenId.orElse(options, SnapshotIds.temporary());
    var strategy = new SavepointSnapshotStrategy<>(canonicalSavepoint(id));
    return new SnapshotStrategyRunner<>(
            "Tidemark's canonical savepoint",
            strategy,
            resources,
            SnapshotExecutionType.ASYNCHRONOUS)
        .snapshot(checkpoint, timestamp, streams, options);
  }

  CanonicalSavepoint<K> canonicalSavepoint(long snapshotId) {
    store.check();
    return new CanonicalSavepoint<>(store, catalog, keys, maxParallelism, compression, snapshotId);
  }
}

package dev.tidemark.flink;

import dev.tidemark.flink.cluster.ReleaseTargets;
import dev.tidemark.flink.cluster.ReleasingStorage;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import dev.tidemark.flink.internals.StateProcessor;
import java.io.IOException;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.AbstractStateBackend;
import org.apache.flink.runtime.state.CheckpointStorage;
import org.apache.flink.runtime.state.CheckpointStorageAccess;
import org.apache.flink.runtime.state.CheckpointStorageLoader;
import org.apache.flink.runtime.state.CompletedCheckpointStorageLocation;
import org.apache.flink.runtime.state.OperatorStateBackend;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.StateBackendLoader;
import org.apache.flink.runtime.state.hashmap.HashMapStateBackend;
import org.apache.flink.util.DynamicCodeLoadingException;

/**
 * Keeps a job's keyed state and timers in Tidemark. Operator state stays with Flink.
 *
 * <p>Flink uses a backend that is also a checkpoint storage in place of the configured one. This
 * one wraps that, in a {@link ReleasingStorage}.
 */
public final class TidemarkStateBackend extends VersionedStateBackend implements CheckpointStorage {
  private static final long serialVersionUID = 1;

  static final String NAME = "tidemark";

  private final Settings settings;
  private final StartCheck startCheck;
  private final CheckpointStorage storage;

  /** For operators of the synchronous API, unless they use Tidemark too. Then it is null. */
  private final StateBackend rocksDb;

  /** Bad settings give an {@link IllegalConfigurationException}, here or in each task. */
  public TidemarkStateBackend(ReadableConfig config, ClassLoader classLoader) {
    settings = new Settings(config);
    startCheck = StartCheck.run(config, settings);
    // On another release of Flink, this would fail with an error that explains nothing.
    if (startCheck.hasPassed()) {
      configureTracking(config);
    }
    boolean usesRocksDb =
        startCheck.hasPassed()
            && settings.get(TidemarkOptions.SYNC) == TidemarkOptions.SyncState.ROCKSDB;
    rocksDb = usesRocksDb ? loadRocksDb(config, classLoader) : null;
    storage = loadStorage(config, classLoader);
    ReleaseTargets.addSubmitted(settings);
  }

  private static CheckpointStorage loadStorage(ReadableConfig config, ClassLoader classLoader) {
    var own = Configuration.fromMap(config.toMap());
    try {
      return CheckpointStorageLoader.load(
          null, new HashMapStateBackend(), own, new Configuration(), classLoader, null);
    } catch (DynamicCodeLoadingException e) {
      throw new IllegalConfigurationException(e.getMessage(), e);
    }
  }

  private static StateBackend loadRocksDb(ReadableConfig config, ClassLoader classLoader) {
    var own = Configuration.fromMap(config.toMap());
    own.set(StateBackendOptions.STATE_BACKEND, StateBackendLoader.ROCKSDB_STATE_BACKEND_NAME);
    try {
      return StateBackendLoader.loadStateBackendFromConfig(own, classLoader, null);
    } catch (DynamicCodeLoadingException | IOException e) {
      throw new IllegalConfigurationException(
          "tidemark.sync is rocksdb, but that backend did not load", e);
    }
  }

  @Override
  public <K> AbstractKeyedStateBackend<K> createKeyedStateBackend(
      StateBackend.KeyedStateBackendParameters<K> parameters) throws IOException {
    if (rocksDb != null) {
      return besideAsyncState(
          ((AbstractStateBackend) rocksDb).createKeyedStateBackend(parameters), settings);
    }
    if (StateProcessor.mayWrite(parameters)) {
      return new HashMapStateBackend().createKeyedStateBackend(parameters);
    }
    return new SyncKeyedBackend<>(open(parameters), parameters, tracking(parameters));
  }

  @Override
  <K> SubtaskState<K> open(StateBackend.KeyedStateBackendParameters<K> parameters)
      throws IOException {
    startCheck.admitTask();
    return SubtaskState.open(settings, parameters);
  }

  @Override
  public OperatorStateBackend createOperatorStateBackend(
      StateBackend.OperatorStateBackendParameters parameters) throws Exception {
    startCheck.admitTask();
    return new HashMapStateBackend().createOperatorStateBackend(parameters);
  }

  @Override
  public CheckpointStorageAccess createCheckpointStorage(JobID job) throws IOException {
    return new ReleasingStorage(storage.createCheckpointStorage(job), settings, job);
  }

  @Override
  public CompletedCheckpointStorageLocation resolveCheckpoint(String pointer) throws IOException {
    return storage.resolveCheckpoint(pointer);
  }

  @Override
  public boolean supportsNoClaimRestoreMode() {
    return true;
  }

  @Override
  public boolean supportsSavepointFormat(SavepointFormatType format) {
    return true;
  }

  @Override
  public boolean useManagedMemory() {
    return rocksDb != null;
  }
}

package dev.tidemark.flink;

import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.IOException;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.configuration.StateChangelogOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.AbstractStateBackend;
import org.apache.flink.runtime.state.AsyncKeyedStateBackend;
import org.apache.flink.runtime.state.OperatorStateBackend;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.StateBackendLoader;
import org.apache.flink.runtime.state.hashmap.HashMapStateBackend;
import org.apache.flink.util.DynamicCodeLoadingException;

/** Keeps a job's keyed state and timers in Tidemark. Operator state stays with Flink. */
public final class TidemarkStateBackend extends AbstractStateBackend {
  private static final long serialVersionUID = 1;

  static final String NAME = "tidemark";

  private final Settings settings;

  /** For operators of the synchronous API, unless they use Tidemark too. Then it is null. */
  private final StateBackend rocksDb;

  /** Throws {@link IllegalConfigurationException} if the job cannot run with these settings. */
  public TidemarkStateBackend(ReadableConfig config, ClassLoader classLoader) {
    settings = new Settings(config);
    settings.check();
    if (config.get(StateChangelogOptions.ENABLE_STATE_CHANGE_LOG)) {
      throw new IllegalConfigurationException(
          "Tidemark does not work with %s: turn it off",
          StateChangelogOptions.ENABLE_STATE_CHANGE_LOG.key());
    }
    if (getClass().getClassLoader() != StateBackend.class.getClassLoader()) {
      throw new IllegalConfigurationException(
          "the tidemark-flink jar must be in Flink's lib/ and not in the job's jar, or no snapshot would ever be released");
    }

    latencyTrackingConfigBuilder = latencyTrackingConfigBuilder.configure(config);
    sizeTrackingConfigBuilder = sizeTrackingConfigBuilder.configure(config);
    boolean usesRocksDb = settings.get(TidemarkOptions.SYNC) == TidemarkOptions.SyncState.ROCKSDB;
    rocksDb = usesRocksDb ? loadRocksDb(config, classLoader) : null;
    Releases.configureJob(settings);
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
      return ((AbstractStateBackend) rocksDb).createKeyedStateBackend(parameters);
    }
    var metrics = parameters.getMetricGroup();
    var latencies = latencyTrackingConfigBuilder.setMetricGroup(metrics).build();
    var sizes = sizeTrackingConfigBuilder.setMetricGroup(metrics).build();
    return new SyncKeyedBackend<>(
        SubtaskState.open(settings, parameters), parameters, latencies, sizes);
  }

  @Override
  public <K> AsyncKeyedStateBackend<K> createAsyncKeyedStateBackend(
      StateBackend.KeyedStateBackendParameters<K> parameters) throws IOException {
    return new AsyncKeyedBackend<>(
        SubtaskState.open(settings, parameters), parameters.getEnv().getExecutionConfig());
  }

  @Override
  public OperatorStateBackend createOperatorStateBackend(
      StateBackend.OperatorStateBackendParameters parameters) throws Exception {
    return new HashMapStateBackend().createOperatorStateBackend(parameters);
  }

  @Override
  public boolean supportsAsyncKeyedStateBackend() {
    return true;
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

package dev.tidemark.flink;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.IOException;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.MemorySize;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.AbstractStateBackend;
import org.apache.flink.runtime.state.AsyncKeyedStateBackend;
import org.apache.flink.runtime.state.ConfigurableStateBackend;
import org.apache.flink.runtime.state.KeyedStateBackendParametersImpl;
import org.apache.flink.runtime.state.OperatorStateBackend;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.util.OperatorSubtaskDescriptionText;

/**
 * The backend as Flink's suites need it. They describe a subtask as "test_op", so it adds an
 * operator's id. Each instance is a job of its own on the shared node.
 */
public final class SuiteBackend extends AbstractStateBackend implements ConfigurableStateBackend {
  private static final long serialVersionUID = 1;

  static final String SUBTASK =
      new OperatorSubtaskDescriptionText(new OperatorID(1, 2), "AsyncKeyedProcessOperator", 0, 1)
          .toString();

  private final TidemarkStateBackend backend;

  /** The suites draw a new one for each subtask. */
  private final JobID job = new JobID();

  public SuiteBackend() {
    this(new Configuration());
  }

  private SuiteBackend(ReadableConfig more) {
    var config = newJob();
    config.addAll(Configuration.fromMap(more.toMap()));
    backend = new TidemarkStateBackend(config, getClass().getClassLoader());
  }

  /** The settings of a new job on the shared node. */
  public static Configuration newJob() {
    return new Configuration()
        .set(TidemarkOptions.NODES, DevCluster.shared().nodes())
        .set(TidemarkOptions.JOB, DevCluster.newJob())
        .set(TidemarkOptions.MEMORY, MemorySize.ofMebiBytes(64))
        .set(TidemarkOptions.REQUEST_TIMEOUT, DevCluster.LIMIT);
  }

  @Override
  public StateBackend configure(ReadableConfig config, ClassLoader classLoader) {
    return new SuiteBackend(config);
  }

  private <K> StateBackend.KeyedStateBackendParameters<K> named(
      StateBackend.KeyedStateBackendParameters<K> given) {
    return new KeyedStateBackendParametersImpl<>(
        given.getEnv(),
        job,
        SUBTASK,
        given.getKeySerializer(),
        given.getNumberOfKeyGroups(),
        given.getKeyGroupRange(),
        given.getKvStateRegistry(),
        given.getTtlTimeProvider(),
        given.getMetricGroup(),
        given.getStateHandles(),
        given.getCancelStreamRegistry());
  }

  @Override
  public <K> AbstractKeyedStateBackend<K> createKeyedStateBackend(
      StateBackend.KeyedStateBackendParameters<K> parameters) throws IOException {
    return backend.createKeyedStateBackend(named(parameters));
  }

  /** The type has no parameter in Flink 1.20. */
  @Override
  @SuppressWarnings({"rawtypes", "unchecked"})
  public <K> AsyncKeyedStateBackend createAsyncKeyedStateBackend(
      StateBackend.KeyedStateBackendParameters<K> parameters) throws Exception {
    return backend.createAsyncKeyedStateBackend(named(parameters));
  }

  @Override
  public OperatorStateBackend createOperatorStateBackend(
      StateBackend.OperatorStateBackendParameters parameters) throws Exception {
    return backend.createOperatorStateBackend(parameters);
  }
}

package dev.tidemark.flink.internals;

import org.apache.flink.api.common.JobID;
import org.apache.flink.runtime.state.StateBackend;

/** Tells which Flink job runs a subtask. */
public final class SubmittedJob {
  private static final String OF_STATE_PROCESSOR =
      "org.apache.flink.state.api.runtime.SavepointEnvironment";

  private SubmittedJob() {}

  /** The State Processor API makes up an id for each subtask, though all must share one lock. */
  public static JobID id(StateBackend.KeyedStateBackendParameters<?> subtask) {
    var environment = subtask.getEnv();
    return environment.getClass().getName().equals(OF_STATE_PROCESSOR)
        ? environment.getJobInfo().getJobId()
        : subtask.getJobID();
  }
}

package dev.tidemark.flink.internals;

import org.apache.flink.api.common.JobID;
import org.apache.flink.runtime.state.StateBackend.KeyedStateBackendParameters;

/** How the subtasks of Flink's State Processor API differ from a job's. */
public final class StateProcessor {
  private static final String ENVIRONMENT =
      "org.apache.flink.state.api.runtime.SavepointEnvironment";

  private StateProcessor() {}

  private static boolean runs(KeyedStateBackendParameters<?> subtask) {
    return subtask.getEnv().getClass().getName().equals(ENVIRONMENT);
  }

  /**
   * Whether the subtask may write a new savepoint. The API then makes two backends for it, of which
   * one would fence the other, and it hides that failure behind an empty savepoint.
   */
  public static boolean mayWrite(KeyedStateBackendParameters<?> subtask) {
    return runs(subtask) && subtask.getStateHandles().isEmpty();
  }

  /** Of any subtask. The API makes up an id for each of its own, which must share one lock. */
  public static JobID jobId(KeyedStateBackendParameters<?> subtask) {
    return runs(subtask) ? subtask.getEnv().getJobInfo().getJobId() : subtask.getJobID();
  }
}

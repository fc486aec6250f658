package dev.tidemark.flink;

import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.jobgraph.OperatorID;

/** The part of a {@link TestJob} that is written for Flink 1.20. */
abstract class VersionedTestJob {
  static final boolean HAS_ASYNC_STATE = false;

  /** Whether a restore may add or remove a TTL. */
  public static final boolean MIGRATES_TTL = false;

  /** Of an operator with one subtask. */
  static OperatorState operatorState(int keyGroups) {
    return new OperatorState(new OperatorID(), 1, keyGroups);
  }
}

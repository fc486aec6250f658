package dev.tidemark.flink.async;

import java.util.List;
import org.apache.flink.runtime.asyncprocessing.RecordContext;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.taskmanager.RuntimeEnvironment;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.api.operators.InternalTimer;

/**
 * Decides whether an operator goes on while a read is under way, or waits in the call.
 *
 * <p>Much of Flink's own code is right only if each callback runs before its call returns, as it
 * does on RocksDB. Its windows, SQL joins and DataStream V2 operators share fields among the calls
 * in flight. So only operators that are known to be safe overlap their reads. The audit of each is
 * in journal/flink-overlap.md.
 */
public final class Overlap {
  private static final List<String> SAFE_OPERATORS =
      List.of(
          "AsyncKeyedProcessOperator",
          "AsyncKeyedCoProcessOperator",
          "AsyncStreamFlatMap",
          "StreamGroupedReduceAsyncStateOperator",
          "AsyncIntervalJoinOperator");

  /**
   * SQL's top-1 runs in a safe operator, but has a write-back cache. The write of an evicted row
   * would queue behind a record in flight, which then reads the row from before it.
   */
  private static final String TOP_1_STATE = "Top1-Rank-State";

  private boolean isSafe;

  public Overlap(StateBackend.KeyedStateBackendParameters<?> subtask) {
    // As CLASS_ID_(1/4).
    var description = subtask.getOperatorIdentifier();
    var environment = subtask.getEnv();
    isSafe = SAFE_OPERATORS.stream().anyMatch(name -> description.startsWith(name + "_"));
    if (environment instanceof RuntimeEnvironment
        && environment.getExecutionConfig().isObjectReuseEnabled()) {
      // Within a chain, the operator before may overwrite a record that is still in flight.
      var head = new StreamConfig(environment.getTaskConfiguration()).getOperatorID();
      isSafe &= description.contains(head.toHexString());
    }
  }

  void noteState(String name) {
    isSafe &= !name.equals(TOP_1_STATE);
  }

  /**
   * A timer always waits. Flink takes the next one from the queue as soon as this one returns, so a
   * later callback would be too late to delete that, or to add one that is due.
   */
  boolean allows(RecordContext<?> context) {
    return isSafe && !(context.getRecord() instanceof InternalTimer);
  }
}

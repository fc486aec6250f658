package dev.tidemark.flink.internals;

import org.apache.flink.runtime.checkpoint.CheckpointProperties;
import org.apache.flink.runtime.checkpoint.CheckpointRetentionPolicy;

/**
 * Makes a job that fails for good keep its checkpoints and the savepoint that it claims, as with
 * {@code DELETE_ON_CANCELLATION}. An outage of Tidemark can use up any limit on restarts.
 *
 * <p>Flink has read a job's retention before it loads the backend. But all jobs without one share
 * one object for it, so this holds for the JobManager's other jobs too. See
 * journal/flink-failures.md.
 */
public final class RetentionOnFailure {
  private RetentionOnFailure() {}

  public static void turnOn() {
    new PrivateField(CheckpointProperties.class, "discardFailed")
        .set(
            CheckpointProperties.forCheckpoint(
                CheckpointRetentionPolicy.NEVER_RETAIN_AFTER_TERMINATION),
            false);
  }
}

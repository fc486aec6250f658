package dev.tidemark.flink.internals;

import static org.apache.flink.runtime.state.memory.NonPersistentMetadataCheckpointStorageLocation.EXTERNAL_POINTER;

import java.io.IOException;
import java.util.List;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.checkpoint.CheckpointProperties;
import org.apache.flink.runtime.checkpoint.CheckpointRetentionPolicy;
import org.apache.flink.runtime.checkpoint.CompletedCheckpoint;
import org.apache.flink.runtime.checkpoint.PendingCheckpoint;
import org.apache.flink.util.InstantiationUtil;

/**
 * Makes a job that fails for good keep its checkpoints and the savepoint that it claims, as with
 * {@code DELETE_ON_CANCELLATION}. An outage of Tidemark can use up any limit on restarts.
 *
 * <p>Flink has read a job's retention before it loads the backend. See journal/flink-failures.md.
 */
public final class RetentionOnFailure {
  private static final PrivateField DISCARDS_FAILED =
      new PrivateField(CheckpointProperties.class, "discardFailed");
  private static final PrivateField OF_JOB =
      new PrivateField(CheckpointCoordinator.class, "checkpointProperties");
  private static final PrivateField OF_PENDING = new PrivateField(PendingCheckpoint.class, "props");
  private static final PrivateField OF_COMPLETED =
      new PrivateField(CompletedCheckpoint.class, "props");

  private RetentionOnFailure() {}

  public static void turnOn(CheckpointCoordinator job) throws IOException {
    set(OF_JOB, job, false);
    for (var recovered : recovered(job)) {
      turnOn(recovered);
    }
  }

  /** One that high availability has recovered has the retention of the jar that took it. */
  public static void turnOn(CompletedCheckpoint recovered) throws IOException {
    if (!recovered.getExternalPointer().equals(EXTERNAL_POINTER)) {
      set(OF_COMPLETED, recovered, false);
    }
  }

  private static List<CompletedCheckpoint> recovered(CheckpointCoordinator job) throws IOException {
    try {
      return job.getCheckpointStore().getAllCheckpoints();
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  /** For one pending checkpoint. */
  public static void turnOff(CheckpointCoordinator job, long checkpoint) throws IOException {
    var pending = job.getPendingCheckpoints().get(checkpoint);
    if (pending != null) {
      set(OF_PENDING, pending, true);
    }
  }

  /** In a copy, since all jobs with one retention share the object. */
  private static void set(PrivateField properties, Object owner, boolean discardsFailed)
      throws IOException {
    try {
      var copy = InstantiationUtil.clone((CheckpointProperties) properties.get(owner));
      DISCARDS_FAILED.set(copy, discardsFailed);
      properties.set(owner, copy);
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }

  /** For a job whose coordinator is out of reach. */
  public static void turnOnForAllJobs() {
    DISCARDS_FAILED.set(
        CheckpointProperties.forCheckpoint(
            CheckpointRetentionPolicy.NEVER_RETAIN_AFTER_TERMINATION),
        false);
  }
}

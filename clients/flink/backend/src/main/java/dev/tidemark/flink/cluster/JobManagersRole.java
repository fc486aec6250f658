package dev.tidemark.flink.cluster;

import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.internals.RetentionOnFailure;
import dev.tidemark.flink.internals.StartingJob;
import java.io.IOException;
import org.apache.flink.api.common.JobID;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.state.CheckpointStorageLocation;
import org.apache.flink.runtime.state.memory.NonPersistentMetadataCheckpointStorageLocation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a JobManager keeps for a job: its name while it runs, and its state if it fails. */
final class JobManagersRole {
  private static final Logger LOG = LoggerFactory.getLogger(JobManagersRole.class);

  /** Null on a TaskManager, and where it is out of reach. */
  private final CheckpointCoordinator coordinator;

  private JobManagersRole(CheckpointCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  /** Call it while Flink makes the job's checkpoint storage. It does nothing on a TaskManager. */
  static JobManagersRole take(JobID id, Settings settings) throws IOException {
    if (!StartingJob.isOnStack()) {
      return new JobManagersRole(null);
    }
    var job = StartingJob.find().orElse(null);
    if (job == null) {
      LOG.warn(
          "Start the JobManager with --add-opens=java.base/java.lang=ALL-UNNAMED, as Flink's default env.java.opts.all does. Without it, only TaskManagers keep a job's name, and all failed jobs may keep their checkpoints.");
      if (settings.hasStateThatOutlivesTheJob()) {
        RetentionOnFailure.turnOnForAllJobs();
      }
      return new JobManagersRole(null);
    }
    RetentionOnFailure.turnOn(job.coordinator());
    JobManagersLock.add(id, settings, job.cleaner());
    return new JobManagersRole(job.coordinator());
  }

  /** Nothing could restore a failed job's checkpoint from the JobManager's memory. */
  void onCheckpoint(long checkpoint, CheckpointStorageLocation location) throws IOException {
    if (coordinator != null && location instanceof NonPersistentMetadataCheckpointStorageLocation) {
      RetentionOnFailure.turnOff(coordinator, checkpoint);
    }
  }
}

package dev.tidemark.flink.cluster;

import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.internals.CallStack;
import dev.tidemark.flink.internals.CheckpointRecovery;
import dev.tidemark.flink.internals.RetentionOnFailure;
import dev.tidemark.flink.internals.StartingJob;
import java.io.IOException;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.checkpoint.CompletedCheckpoint;
import org.apache.flink.runtime.entrypoint.ClusterEntrypoint;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobmanager.HighAvailabilityMode;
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

  /**
   * Call it when any process starts. It acts only in a JobManager's. Flink may fail a recovered job
   * without ever loading its backend, as the adaptive scheduler does if it gets no slot.
   */
  static void prepare(Configuration process) {
    if (HighAvailabilityMode.isHighAvailabilityModeActivated(process)
        && CallStack.has(ClusterEntrypoint.class)) {
      CheckpointRecovery.watch(
          checkpoint -> {
            if (isOurs(checkpoint, process)) {
              RetentionOnFailure.turnOn(checkpoint);
            }
          });
    }
  }

  /** A claimed savepoint has no snapshots, and the cleanup after a failed job has no graph. */
  private static boolean isOurs(CompletedCheckpoint recovered, Configuration process)
      throws IOException {
    var backend =
        CallStack.find(JobGraph.class)
            .flatMap(it -> it.getJobConfiguration().getOptional(StateBackendOptions.STATE_BACKEND))
            .orElse(process.get(StateBackendOptions.STATE_BACKEND));
    return backend.startsWith("dev.tidemark.")
        || !SnapshotPath.allIn(recovered.getOperatorStates().values()).isEmpty();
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

package dev.tidemark.flink.cluster;

import dev.tidemark.client.Snapshots;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.flink.api.common.JobID;
import org.apache.flink.core.fs.Path;
import org.apache.flink.util.function.RunnableWithException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases what an earlier JobManager of the job had not completed or released when it crashed.
 *
 * <p>A snapshot is released only if that one has left its mark, the mark has been vetoed, and there
 * is no metadata. So whatever can be restored stays.
 */
final class SnapshotSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSweeper.class);
  private static final long NO_CHECKPOINT = -1;

  private record Marks(List<ReleaseMark> checkpoints, List<SavepointMark> savepoints) {
    static final Marks NONE = new Marks(List.of(), List.of());
  }

  private final Settings settings;
  private final JobID job;
  private final SnapshotIds ids;

  /** Null until the first mark, and none once a checkpoint has completed. */
  private Marks earlier;

  /** The ids in the checkpoint that the job was started from, which may have been moved. */
  private volatile Set<Long> restored = Set.of();

  SnapshotSweeper(Settings settings, JobID job, SnapshotIds ids) {
    this.job = job;
    this.settings = settings;
    this.ids = ids;
  }

  /** Sweeps even if no checkpoint ever completes: in a minute, or when the process exits. */
  synchronized void onStart(CheckpointFolder folder) {
    if (earlier != null) {
      // Without periodic checkpoints, a savepoint of this JobManager's may have come first.
      return;
    }
    try {
      sweep(list(folder, Snapshots.EMPTY), NO_CHECKPOINT, Releases::repeatLater);
    } catch (IOException e) {
      // A failure here would end the job. Its first checkpoint lists them again.
      LOG.warn("Could not look for the marks of lost checkpoints: {}", e.toString());
    }
  }

  void onRestore(Set<Long> snapshots) {
    restored = snapshots;
  }

  /** Marks a checkpoint that begins. */
  synchronized ReleaseMark onBegin(CheckpointFolder folder, long id) throws IOException {
    var mark = new ReleaseMark(folder.path(), id);
    mark.write();
    listEarlier(folder, id);
    return mark;
  }

  /** The same for a savepoint of snapshots. */
  synchronized SavepointMark onBegin(CheckpointFolder folder, long id, Path metadata)
      throws IOException {
    var mark = new SavepointMark(folder, ids, id);
    mark.write(metadata);
    listEarlier(folder, id);
    return mark;
  }

  /** Only at the first mark, since a later listing might have a successor's pending checkpoint. */
  private void listEarlier(CheckpointFolder folder, long id) throws IOException {
    if (earlier == null) {
      earlier = list(folder, id);
    }
  }

  private Marks list(CheckpointFolder folder, long own) throws IOException {
    return new Marks(
        // Jobs may share a folder.
        ReleaseMark.list(folder.path()).stream()
            .filter(it -> it.id() != own && ids.equals(SnapshotIds.containing(it.id())))
            .toList(),
        SavepointMark.list(folder, ids).stream().filter(it -> it.id() != own).toList());
  }

  /** Does not wait. */
  synchronized void onComplete(long id) {
    sweep(earlier, SnapshotIds.number(id), Releases::repeat);
    earlier = Marks.NONE;
  }

  private void sweep(Marks marks, long completed, BiConsumer<String, RunnableWithException> run) {
    for (var mark : marks.checkpoints) {
      run.accept("the lost snapshots %016x".formatted(mark.id()), () -> sweep(mark, completed));
    }
    for (var mark : marks.savepoints) {
      run.accept("the lost savepoint %016x".formatted(mark.id()), () -> sweep(mark, completed));
    }
  }

  /**
   * A second submission with a running job's id and folder finds that one's marks. Its sweep must
   * not fail that one's checkpoints, so it is repeated until the mark is gone or the name is free.
   */
  private void checkNoOtherRuns() throws IOException {
    if (!JobManagersLock.isKept(job)) {
      try (var shared = new SharedClient(settings.client(Settings.MIN_MEMORY_BYTES))) {
        var holder = NameLock.holder(shared.client, settings.get(TidemarkOptions.JOB));
        if (!holder.isEmpty()) {
          throw new IOException(holder + " is running, and may still complete them");
        }
      }
    }
  }

  private void sweep(SavepointMark mark, long completed) throws IOException {
    if (completed == NO_CHECKPOINT && mark.exists()) {
      checkNoOtherRuns();
    }
    if (mark.tryVeto()) {
      Releases.releaseEverywhere(settings, mark.id());
    }
    mark.deleteAfterReleases();
  }

  private void sweep(ReleaseMark mark, long completed) throws IOException {
    if (completed == NO_CHECKPOINT && mark.exists()) {
      checkNoOtherRuns();
    }
    if (!mark.tryVeto()) {
      return;
    }
    long number = SnapshotIds.number(mark.id());
    // Numbers repeat after a restore by hand. That metadata is then the new checkpoint's.
    boolean lacksMetadata =
        number == completed || new CheckpointFolder(mark.folder()).lacks(number);
    // In this order: one that has completed and was moved since the listing has no mark any more.
    if (lacksMetadata && mark.exists() && !restored.contains(mark.id())) {
      Releases.releaseEverywhere(settings, mark.id());
    }
    mark.deleteWithVetoAfterReleases();
  }
}

package dev.tidemark.flink.cluster;

import dev.tidemark.flink.config.Settings;
import java.io.IOException;
import java.util.List;
import org.apache.flink.core.fs.Path;

/**
 * Releases what an earlier JobManager of the job had not completed or released when it crashed.
 *
 * <p>A snapshot is released only if that one has left its {@link ReleaseMark}, a later checkpoint
 * has completed, and its own has no metadata. So whatever can be restored stays.
 */
final class SnapshotSweeper {
  private final Settings settings;
  private final SnapshotIds ids;

  /** Null until the first mark, and empty once a checkpoint has completed. */
  private List<ReleaseMark> earlier;

  private List<SavepointMark> earlierSavepoints;

  SnapshotSweeper(Settings settings, SnapshotIds ids) {
    this.settings = settings;
    this.ids = ids;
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
      earlierSavepoints =
          SavepointMark.list(folder, ids).stream().filter(it -> it.id() != id).toList();
      // Jobs may share a folder.
      earlier =
          ReleaseMark.list(folder.path()).stream()
              .filter(it -> it.id() != id && ids.equals(SnapshotIds.containing(it.id())))
              .toList();
    }
  }

  /** Does not wait. */
  synchronized void onComplete(long id) {
    earlier.forEach(
        mark ->
            Releases.repeat(
                "the lost snapshots %016x".formatted(mark.id()),
                () -> sweep(mark, SnapshotIds.number(id))));
    earlierSavepoints.forEach(
        mark ->
            Releases.repeat("the lost savepoint %016x".formatted(mark.id()), () -> sweep(mark)));
    earlier = List.of();
    earlierSavepoints = List.of();
  }

  private void sweep(SavepointMark mark) throws IOException {
    if (mark.tryVeto()) {
      Releases.releaseEverywhere(settings, mark.id());
    }
    mark.deleteAfterReleases();
  }

  private void sweep(ReleaseMark mark, long completed) throws IOException {
    long number = SnapshotIds.number(mark.id());
    // Numbers repeat after a restore by hand. That metadata is then the new checkpoint's.
    boolean lacksMetadata =
        number == completed || new CheckpointFolder(mark.folder()).lacks(number);
    // In this order: one that has completed and was moved since the listing has no mark any more.
    if (lacksMetadata && mark.exists()) {
      Releases.releaseEverywhere(settings, mark.id());
    }
    mark.deleteAfterReleases();
  }
}

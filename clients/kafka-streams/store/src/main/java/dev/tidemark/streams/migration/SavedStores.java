package dev.tidemark.streams.migration;

import static dev.tidemark.streams.migration.CheckpointFiles.list;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.state.internals.OffsetCheckpoint;

/**
 * Where a task's rolled-back databases wait while Streams deletes the task's folder. Each commit
 * has a folder, which is whole once it has a file with that commit's input offsets and {@link
 * ChangelogEnds}.
 */
final class SavedStores {
  /** Under {@code global}, so that {@code KafkaStreams.cleanUp} deletes it. */
  private static final String ALL_TASKS = "global/tidemark-rolled-back";

  private static final String OFFSETS = "offsets";

  /** For an input with no committed offset. Streams' files take no other number below 0. */
  static final long NO_OFFSET = OffsetCheckpoint.OFFSET_UNKNOWN;

  private final Path folder;

  SavedStores(Path stateFolder, TaskId task) {
    folder = stateFolder.resolve(ALL_TASKS).resolve(task.toString());
  }

  /** Deletes those of tasks that have not come back for so long. */
  static void deleteOld(Path stateFolder, Duration age) throws IOException {
    for (var task : list(stateFolder.resolve(ALL_TASKS).toFile(), ".*")) {
      for (var commit : list(task, ".*")) {
        long savedMs = commit.lastModified();
        if (savedMs > 0 && System.currentTimeMillis() - savedMs > age.toMillis()) {
          delete(commit);
        }
      }
    }
  }

  private Path of(long commit) {
    return folder.resolve(Long.toString(commit));
  }

  /** Where the database in {@code path} goes. Each is two levels below its task's folder. */
  Path placeOf(long commit, Path path) {
    return of(commit).resolve(path.getParent().getFileName()).resolve(path.getFileName());
  }

  private static OffsetCheckpoint offsetsFile(File commit) {
    return new OffsetCheckpoint(new File(commit, OFFSETS));
  }

  void seal(long commit, Map<TopicPartition, Long> offsets) throws IOException {
    offsetsFile(Files.createDirectories(of(commit)).toFile()).write(offsets);
  }

  /** The offsets of each commit that is whole. */
  List<Map<TopicPartition, Long>> sealed() throws IOException {
    var sealed = new ArrayList<Map<TopicPartition, Long>>();
    for (var commit : list(folder.toFile(), ".*")) {
      sealed.add(offsetsFile(commit).read());
    }
    sealed.removeIf(Map::isEmpty);
    return sealed;
  }

  boolean isEmpty() {
    return list(folder.toFile(), ".*").length == 0;
  }

  /**
   * Replaces the closed databases of a {@code task}, if just one commit had these offsets. Returns
   * whether it has.
   */
  boolean moveTo(Path task, Map<TopicPartition, Long> offsets) throws IOException {
    var matching = new ArrayList<File>();
    for (var commit : list(folder.toFile(), ".*")) {
      if (offsetsFile(commit).read().equals(offsets)) {
        matching.add(commit);
      }
    }
    if (matching.size() != 1) {
      return false;
    }
    offsetsFile(matching.get(0)).delete();
    for (var parent : list(matching.get(0), ".*")) {
      var target = Files.createDirectories(task.resolve(parent.getName()));
      for (var database : list(parent, ".*")) {
        Utils.delete(target.resolve(database.getName()).toFile());
        Files.move(database.toPath(), target.resolve(database.getName()));
      }
    }
    return true;
  }

  void delete() throws IOException {
    for (var commit : list(folder.toFile(), ".*")) {
      delete(commit);
    }
    Files.deleteIfExists(folder);
  }

  private static void delete(File commit) throws IOException {
    offsetsFile(commit).delete();
    Utils.delete(commit);
  }
}

package dev.tidemark.streams.migration;

import static dev.tidemark.streams.migration.CheckpointFiles.list;

import dev.tidemark.streams.config.JobSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.errors.ProcessorStateException;

/** The files that RocksDB has, or has had, for one store in one {@code task}'s folder. */
public record StoreFolders(File task, String store) {
  /** In each task's folder of the instance. */
  static Stream<StoreFolders> of(JobSettings settings, String store) {
    return Stream.of(list(settings.stateFolder().toFile(), "\\d+_\\d+"))
        .map(task -> new StoreFolders(task, store));
  }

  /** That of a key-value store, or that of a window or session store's segments. */
  List<File> folders() {
    var name = Pattern.quote(store);
    var found = new ArrayList<>(List.of(list(new File(task, "rocksdb"), name)));
    var parent = new File(task, store);
    var segments = list(parent, name + ".\\d+");
    boolean isWhole = segments.length > 0 && segments.length == parent.list().length;
    found.addAll(isWhole ? List.of(parent) : List.of(segments));
    return found;
  }

  private File localMark() {
    return new File(task, ".tidemark-local-" + store);
  }

  /** The store is about to get rows that no changelog of its own will have. */
  public void markLocal() {
    try {
      localMark().createNewFile();
    } catch (IOException e) {
      throw new ProcessorStateException("Cannot create " + localMark(), e);
    }
  }

  boolean wasLocal() {
    return localMark().exists();
  }

  /**
   * For a store that now lives in Tidemark. After a switch back, RocksDB would restore on top of
   * these files, and keep each row whose delete log compaction has removed. They are renamed and
   * not deleted, so that an operator can first verify the move, and a kill leaves RocksDB all or
   * none.
   */
  public void setAside() {
    var aside = new File(task, "tidemark-moved-" + store);
    try {
      for (var folder : folders()) {
        var target = Files.createDirectories(aside.toPath()).resolve(folder.getName());
        Utils.delete(target.toFile());
        Files.move(folder.toPath(), target);
      }
      Files.deleteIfExists(localMark().toPath());
    } catch (IOException e) {
      throw new ProcessorStateException("Cannot move the store's old files to " + aside, e);
    }
  }
}

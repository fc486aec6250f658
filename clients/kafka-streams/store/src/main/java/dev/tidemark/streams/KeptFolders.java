package dev.tidemark.streams;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.errors.ProcessorStateException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the files of an {@link UndoableStore} wait while Streams deletes its task's folder. They
 * are under the job's folder {@code global}, so that {@code KafkaStreams.cleanUp} deletes them too.
 */
final class KeptFolders {
  private static final Logger LOG = LoggerFactory.getLogger(KeptFolders.class);
  private static final String FOLDER = "global/tidemark-kept";

  private KeptFolders() {}

  private static Path own(Path task, String store) {
    return task.resolve("rocksdb").resolve(store);
  }

  private static Path kept(Path task, String store) {
    return task.resolveSibling(FOLDER).resolve(task.getFileName() + "-" + store);
  }

  static synchronized void keep(Path task, String store) {
    var kept = kept(task, store);
    try {
      Files.createDirectories(kept.getParent());
      Files.move(own(task, store), kept);
      Files.setLastModifiedTime(kept, FileTime.fromMillis(System.currentTimeMillis()));
    } catch (IOException e) {
      throw new ProcessorStateException("Cannot keep the store " + store + " in " + kept, e);
    }
  }

  /** Before the store opens. If it has files, the job has run without Tidemark since. */
  static synchronized void putBack(Path task, String store) {
    var kept = kept(task, store);
    var own = own(task, store);
    try {
      if (Files.exists(kept) && !Files.exists(own)) {
        Files.createDirectories(own.getParent());
        Files.move(kept, own);
      }
      Utils.delete(kept.toFile());
    } catch (IOException e) {
      throw new ProcessorStateException("Cannot put the store " + store + " back from " + kept, e);
    }
  }

  /** As Streams does with the folder of a task that has left: its rows are stale by now. */
  static synchronized void deleteStale(TidemarkConfig config) {
    var folders = config.stateFolder().resolve(FOLDER).toFile().listFiles();
    for (var kept : folders == null ? new File[0] : folders) {
      if (System.currentTimeMillis() - kept.lastModified() > config.cleanupDelayMs()) {
        LOG.error("{} has logging off, and loses its rows: its task has not come back", kept);
        try {
          Utils.delete(kept);
        } catch (IOException e) {
          LOG.warn("Cannot delete {}", kept, e);
        }
      }
    }
  }
}

package dev.tidemark.streams.migration;

import static org.apache.kafka.streams.state.internals.OffsetCheckpoint.OFFSET_UNKNOWN;

import dev.tidemark.streams.config.JobSettings;
import dev.tidemark.streams.internals.StoreLayers;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.thread.ThreadContext;
import java.io.File;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.errors.ProcessorStateException;
import org.apache.kafka.streams.processor.CommitCallback;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorContextImpl;
import org.apache.kafka.streams.state.internals.OffsetCheckpoint;

/**
 * Keeps a remote store's offset "unknown" in Streams' {@code .checkpoint} files. After a switch
 * back, RocksDB would take any other offset for its own, and skip the changelog up to it. With no
 * line at all, {@code exactly_once_v2} would wipe the task's folder, with its local stores.
 *
 * <p>Before 4.3 a task has one such file. Since then a store has one of its own if it does not say
 * that it manages its offsets, as behind a job's wrapper. The task's file is then only read.
 */
public final class CheckpointFiles {
  private static final String NAME = ".checkpoint";

  private CheckpointFiles() {}

  /**
   * At an instance's start, resets the offsets that RocksDB has left, also for tasks that will not
   * run here again. They would outlive the stores' folders, which {@link StoreMoves} sets aside.
   */
  public static void resetAll(JobSettings settings, Set<String> stores) {
    var topics = stores.stream().map(settings::changelog).collect(Collectors.toSet());
    for (var task : list(settings.stateFolder().toFile(), "\\d+_\\d+")) {
      for (var file : list(task, "\\.checkpoint(_.*)?")) {
        var checkpoint = new OffsetCheckpoint(file);
        try {
          var offsets = new HashMap<>(read(checkpoint));
          var before = Map.copyOf(offsets);
          offsets.replaceAll((log, at) -> topics.contains(log.topic()) ? OFFSET_UNKNOWN : at);
          if (!offsets.equals(before)) {
            checkpoint.write(offsets);
          }
        } catch (IOException e) {
          throw new ProcessorStateException("Cannot reset the offsets in " + file, e);
        }
      }
    }
  }

  static File[] list(File folder, String pattern) {
    var files = folder.listFiles((in, name) -> name.matches(pattern));
    return files == null ? new File[0] : files;
  }

  /** A file that a crash has left half written gives Streams no offsets either. */
  private static Map<TopicPartition, Long> read(OffsetCheckpoint checkpoint) {
    try {
      return checkpoint.read();
    } catch (IOException | IllegalArgumentException e) {
      return Map.of();
    }
  }

  /** For a remote store's {@code init}. Returns what Streams must call before it writes a file. */
  public static CommitCallback keepOffsetsOut(
      InternalProcessorContext<?, ?> context, StateStore root, StoreSpec spec) {
    var store = spec.name();
    boolean hasOwnFile = StoreLayers.hasOwnCheckpointFile(root);
    if (!hasOwnFile && StreamsVersion.asksForOffsets()) {
      return () -> {};
    }
    var changelog = new TopicPartition(context.changelogFor(store), context.taskId().partition());
    var file = new File(context.stateDir(), hasOwnFile ? NAME + "_" + store : NAME);
    try {
      // After a crash, Streams is to wipe the folder as it would on RocksDB.
      if (!marksOpen(context) || openMark(context, spec).createNewFile()) {
        reset(file, changelog, spec);
      }
      if (hasOwnFile) {
        return silence(root, file, changelog);
      }
    } catch (IOException e) {
      throw new ProcessorStateException("Cannot keep Tidemark's offsets out of " + file, e);
    }
    var unknown = Collections.singletonMap(changelog, (Long) null);
    return () -> ((ProcessorContextImpl) context).stateManager().updateChangelogOffsets(unknown);
  }

  /** Since 4.3 each RocksDB has such a mark inside it. */
  private static boolean marksOpen(InternalProcessorContext<?, ?> context) {
    var threadContext = ThreadContext.current();
    return !StreamsVersion.asksForOffsets()
        && threadContext != null
        && threadContext.worker.unloggedSubtopologies.contains(context.taskId().subtopology());
  }

  /** In a task with stores that have logging off, whose rows a crash leaves uncommitted. */
  private static File openMark(InternalProcessorContext<?, ?> context, StoreSpec spec) {
    return new File(context.stateDir(), ".tidemark-open-" + spec.name());
  }

  /** For a remote store's {@code close}. */
  public static void noteClose(InternalProcessorContext<?, ?> context, StoreSpec spec) {
    if (marksOpen(context)) {
      openMark(context, spec).delete();
    }
  }

  private static void reset(File file, TopicPartition changelog, StoreSpec spec)
      throws IOException {
    var checkpoint = new OffsetCheckpoint(file);
    var offsets = new HashMap<>(checkpoint.read());
    var before = offsets.put(changelog, OFFSET_UNKNOWN);
    if (before == null) {
      // RocksDB did not close cleanly. The new line must not vouch for its uncommitted rows.
      new StoreFolders(file.getParentFile(), spec.name()).setAside();
    }
    if (before == null || before != OFFSET_UNKNOWN) {
      checkpoint.write(offsets);
    }
  }

  /** Keeps the layer that writes a store's own file from putting an offset there. */
  private static CommitCallback silence(StateStore layer, File file, TopicPartition changelog) {
    StoreLayers.freezeCheckpoint(layer, changelog, OFFSET_UNKNOWN);
    // With transactions, it deletes the file after the store's init.
    return () -> {
      if (!file.exists()) {
        new OffsetCheckpoint(file).write(Map.of(changelog, OFFSET_UNKNOWN));
      }
    };
  }
}

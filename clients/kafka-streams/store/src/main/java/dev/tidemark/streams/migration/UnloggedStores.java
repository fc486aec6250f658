package dev.tidemark.streams.migration;

import static dev.tidemark.streams.migration.CheckpointFiles.list;

import dev.tidemark.streams.config.JobSettings;
import dev.tidemark.streams.internals.TopologyInternals;
import java.io.File;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.processor.internals.StoreFactory;

/**
 * Finds, at a job's start, the stores on disk that have logging off and that Streams would erase
 * with {@code exactly_once_v2}. It deletes a task's folder after a crash, and when a store has no
 * offset, as after a switch back. {@link UnloggedRollbacks} keeps them through an abort.
 */
public final class UnloggedStores {
  private static final String KEPT_FOLDER = "global/tidemark-kept";
  private static final String UNDECIDED_NOTE = "tidemark-undo/offsets.properties";

  private UnloggedStores() {}

  /**
   * Returns the subtopologies that have such a store. Throws if a crash can cost one its rows, and
   * the job has not accepted that.
   *
   * @param ours the stores from Tidemark's suppliers
   */
  public static Set<Integer> find(
      JobSettings settings, Map<String, Object> consumerConfig, Set<String> ours) {
    var builder = TopologyInternals.ofConsumer(consumerConfig);
    if (builder == null
        || builder.stateStores().values().stream().allMatch(StoreFactory::loggingEnabled)) {
      return Set.of();
    }
    var subtopologies = new HashSet<Integer>();
    var unlogged = new TreeSet<String>();
    boolean usesTidemark = false;
    for (var subtopology : builder.describe().subtopologies()) {
      var built = builder.buildSubtopology(subtopology.id());
      for (var store : built.stateStores()) {
        var changelog = built.storeToChangelogTopic().get(store.name());
        if (changelog != null) {
          usesTidemark |=
              ours.contains(store.name()) && changelog.equals(settings.changelog(store.name()));
        } else if (store.persistent()) {
          subtopologies.add(subtopology.id());
          unlogged.add(store.name());
        }
      }
    }
    BuiltStores.take();
    if (!usesTidemark) {
      return Set.of();
    }
    // With enable.transactional.statestores it erases none, but a crash leaves them stale.
    if (settings.transactional()) {
      checkAccepted(unlogged, settings.acceptedLoss());
    }
    return subtopologies;
  }

  private static void checkAccepted(Set<String> unlogged, List<String> accepted) {
    var refused = unlogged.stream().filter(store -> !accepted.contains(store)).toList();
    if (!refused.isEmpty()) {
      throw new ConfigException(
          "The stores %s have logging off. With exactly_once_v2, they are empty or stale after a crash, and since 4.3 Streams erases them when the job goes back to RocksDB. Copy their rows to stores that have a changelog, or accept their loss by name: %s=%s"
              .formatted(refused, JobSettings.ALLOW_UNLOGGED_LOSS, String.join(",", unlogged)));
    }
  }

  /**
   * Tidemark 0.1.0 moved such stores out of Streams' way after an abort. It also left a note in
   * them, of a commit that may be in doubt, until their next clean close. A job that started now
   * would lack those rows, or count that commit's input twice.
   */
  public static void refuseKeptRows(Path stateFolder) {
    var kept =
        new TreeSet<>(List.of(list(stateFolder.resolve(KEPT_FOLDER).toFile(), "\\d+_\\d+-.*")));
    for (var task : list(stateFolder.toFile(), "\\d+_\\d+")) {
      for (var store : list(new File(task, "rocksdb"), ".*")) {
        if (new File(store, UNDECIDED_NOTE).exists()) {
          kept.add(store);
        }
      }
    }
    if (!kept.isEmpty()) {
      throw new StreamsException(
          "Tidemark 0.1.0 has kept rows of stores with logging off in %s, and this version cannot put them back. To keep them, run this instance on 0.1.0 until those tasks are running, and stop it cleanly. To give them up, delete those folders"
              .formatted(kept));
    }
  }
}

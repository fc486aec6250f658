package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.Changelogs.Extent;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Stops a job that comes up on an empty cluster before its restore. Its log may have been trimmed
 * up to the offset of the store that it had, and a replay would begin without that store's rows.
 */
record LostStore(Changelogs log, TopicPartition changelog, Extent extent) {
  /** So many of a changelog's last offsets are read to learn its stream time. */
  private static final int LAST_OFFSETS = 1000;

  /** An operator's drop or import lets a store begin with what is left. */
  void check(Wire.Partition id, Wire.Description found, long retentionMs) {
    if (found.getIncarnation() == 0
        && extent.start() > 0
        && (found.getSnapshotCount() > 0 || !log.checkpoints(changelog).isEmpty())
        && mayLackRows(retentionMs)) {
      throw new Failure(
          Kind.CORRUPT,
          "its job has used Tidemark before, but this cluster never had the store, and %s has lost the records below offset %d. Check the nodes' addresses, or restore a backup. To begin with what is left, run `tidemark import %s`"
              .formatted(changelog, extent.start(), id.getJob()));
    }
  }

  private boolean mayLackRows(long retentionMs) {
    var first = recordsFrom(extent.start());
    if (first.isEmpty()) {
      return true;
    }
    if (CloneMark.isFirstRow(first.get(0))) {
      return false;
    }
    return retentionMs == 0 || streamTime() - first.get(0).timestamp() <= retentionMs;
  }

  private long streamTime() {
    long time = 0;
    for (long from = Math.max(extent.start(), extent.end() - LAST_OFFSETS); from < extent.end(); ) {
      var batch = log.read(changelog, from, extent.end());
      time = batch.records().stream().mapToLong(ConsumerRecord::timestamp).reduce(time, Math::max);
      from = batch.end();
    }
    return time;
  }

  /** The first committed ones from there on. */
  private List<ConsumerRecord<byte[], byte[]>> recordsFrom(long from) {
    while (from < extent.end()) {
      var batch = log.read(changelog, from, extent.end());
      if (!batch.records().isEmpty()) {
        return batch.records();
      }
      from = batch.end();
    }
    return List.of();
  }
}

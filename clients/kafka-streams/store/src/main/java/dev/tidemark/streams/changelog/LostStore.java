package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.Changelogs.Extent;
import dev.tidemark.streams.fencing.WriterHeader;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Stops a job that comes up on an empty cluster before its restore. Its log may have been trimmed
 * up to the offset of the store that it had, and a replay would begin without that store's rows.
 */
record LostStore(
    ChangelogAccess access,
    StoreSpec spec,
    TopicPartition changelog,
    Set<TopicPartition> inputs,
    Extent extent) {
  /** For an earlier release's offsets. A restore raises an incarnation by 2^38. */
  private static final int INCARNATION_BITS = 48;

  /**
   * An operator's drop or import lets a store begin with what is left. Timestamps cannot show that
   * only expired rows were trimmed, since the first record that is left may be a late one.
   */
  void check(Wire.Partition id, Wire.Description found) {
    if (found.getIncarnation() > 0 || extent.start() == 0) {
      return;
    }
    var first = recordsFrom(extent.start());
    boolean isWholeClone = !first.isEmpty() && CloneMark.isFirstRow(first.get(0));
    // Only an operator trims a topic that has no retention, and counts on a store for those rows.
    if (!isWholeClone
        && (!access.log.hasRetention(changelog.topic()) || hasUsedTidemark(found, first))
        && !hasAnotherKind(id)) {
      // Another owner's first open, or an import, would explain what Kafka has.
      if (access.client.describeFromMemory(id).getIncarnation() > 0) {
        throw new Failure(Kind.FENCED, "another owner has made it during this open");
      }
      throw new Failure(
          Kind.CORRUPT,
          "this cluster never had the store, and %s has lost the records below offset %d. Check the nodes' addresses, or restore a backup. To begin with what is left, run `tidemark import %s --store %s`"
              .formatted(
                  changelog, extent.start(), id.getJob(), spec.layout().nameToImport(spec.name())));
    }
  }

  /** An import that has guessed the wrong kind has saved checkpoints too. */
  private boolean hasAnotherKind(Wire.Partition id) {
    return Stream.of(RowLayout.values())
        .filter(kind -> kind != spec.layout())
        .map(kind -> id.toBuilder().setStore(kind.storeName(spec.name())).build())
        .anyMatch(other -> access.client.describeFromMemory(other).getIncarnation() > 0);
  }

  private boolean hasUsedTidemark(
      Wire.Description found, List<ConsumerRecord<byte[], byte[]>> records) {
    return found.getSnapshotCount() > 0
        || records.stream().anyMatch(it -> WriterHeader.ofAny(it, extent.id().hashCode()) != null)
        || !access.log.checkpoints(changelog).isEmpty()
        || isNamedByAnOffset();
  }

  /** Another task's offset must agree in more bits, or one store in 16,384 would pass for this. */
  private boolean isNamedByAnOffset() {
    var own = inputs.stream().map(access.log.inputOffsets()::get).filter(Objects::nonNull).toList();
    return CommittedEnds.namesAnyStore(own, extent.id(), INCARNATION_BITS)
        || CommittedEnds.namesAnyStore(
            access.log.inputOffsets(changelog), extent.id(), Integer.SIZE);
  }

  /** The first committed ones from there on. */
  private List<ConsumerRecord<byte[], byte[]>> recordsFrom(long from) {
    while (from < extent.end()) {
      var batch = access.log.read(changelog, from, extent.end());
      if (!batch.records().isEmpty()) {
        return batch.records();
      }
      from = batch.end();
    }
    return List.of();
  }
}

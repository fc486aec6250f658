package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Releases the snapshots of a job that a crash has hidden from Flink: a TaskManager's before it
 * reported them, or a JobManager's before their release was durable.
 *
 * <p>There is one rule. A snapshot is released if its checkpoint can no longer complete, and
 * Flink's folder does not have it. So whatever can be restored stays. The calls wait for their I/O.
 */
public record SnapshotSweeper(
    CheckpointFolder folder, SnapshotIds ids, String job, Collection<Wire.Partition> partitions) {
  /**
   * Once a checkpoint has completed, no earlier one can. Returns false, and releases nothing, if
   * the folder lacks that one too: this process may not see what the JobManager sees.
   */
  public boolean sweepBefore(Client client, long completed, Set<Long> inUse) throws IOException {
    if (!folder.has(completed)) {
      return false;
    }
    for (var checkpoint : list(client).headMap(completed).entrySet()) {
      if (!folder.has(checkpoint.getKey())) {
        checkpoint.getValue().stream()
            .filter(snapshot -> !inUse.contains(snapshot.id()))
            .forEach(Releases::release);
      }
    }
    return true;
  }

  /**
   * For a job that has had a checkpoint in the folder. Flink keeps its latest until it ends, so if
   * none is left, none can complete.
   */
  void sweepIfEnded(Client client) throws IOException {
    if (folder.hasAny()) {
      return;
    }
    var left = list(client);
    // The job may have been submitted again, and be taking its first checkpoint.
    if (left.isEmpty() || NameLock.staysWith(client, job, ids)) {
      return;
    }
    // A listing is not atomic. But a checkpoint goes only after a later one has come, so in rising
    // order we either meet one, or all of these are gone for good.
    for (long checkpoint : left.keySet()) {
      if (folder.has(checkpoint)) {
        return;
      }
    }
    left.values().forEach(snapshots -> snapshots.forEach(Releases::release));
  }

  /** The job's snapshots, by the number of their checkpoint. */
  private NavigableMap<Long, List<SnapshotPath>> list(Client client) {
    var listings =
        partitions.stream().collect(Collectors.toMap(it -> it, client.snapshots()::list));
    var byCheckpoint = new TreeMap<Long, List<SnapshotPath>>();
    listings.forEach(
        (partition, listing) -> {
          for (var snapshot : listing.join()) {
            byCheckpoint
                .computeIfAbsent(ids.checkpoint(snapshot.getId()), number -> new ArrayList<>())
                .add(new SnapshotPath(partition, snapshot.getId()));
          }
        });
    return byCheckpoint.tailMap(0L, false);
  }
}

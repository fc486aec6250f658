package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Releases the snapshots that Flink has forgotten: those that a JobManager had not completed or
 * released when it crashed, and a dead subtask's temporary ones.
 *
 * <p>A snapshot is released if an earlier owner took it, a later checkpoint has completed, and
 * Flink's folder does not have its own. So whatever can be restored stays. A temporary one needs
 * only the first.
 *
 * @param restored the checkpoint that this attempt began from. It may be in another folder.
 */
public record SnapshotSweeper(CheckpointFolder folder, SnapshotIds ids, long restored) {
  /**
   * Waits for its I/O. Returns false if it has stopped because the completed checkpoint is missing
   * too: it was discarded, or this process does not see what the JobManager sees.
   */
  public boolean sweepBefore(Client client, long completed, List<SnapshotPath> itsSnapshots)
      throws IOException {
    if (!folder.has(completed)) {
      return false;
    }
    var listings =
        itsSnapshots.stream()
            .collect(Collectors.toMap(it -> it, it -> client.snapshots().list(it.partition())));
    var earlier = new TreeMap<Long, List<SnapshotPath>>();
    for (var own : itsSnapshots) {
      var all = listings.get(own).join();
      var listed = all.stream().filter(it -> it.getId() == own.id()).findAny();
      if (listed.isEmpty()) {
        return false;
      }
      for (var snapshot : all) {
        // A later submission of the job counts from 1 again, so numbers alone give no order.
        if (snapshot.getEpoch() >= listed.get().getEpoch()) {
          continue;
        }
        var path = new SnapshotPath(own.partition(), snapshot.getId());
        long number = ids.checkpoint(path.id());
        if (SnapshotIds.isTemporary(path.id())) {
          Releases.release(client.config(), path);
        } else if (number != 0 && number != restored && number < completed) {
          earlier.computeIfAbsent(number, unused -> new ArrayList<>()).add(path);
        }
      }
    }
    for (var checkpoint : earlier.entrySet()) {
      if (folder.lacks(checkpoint.getKey())) {
        // The folder's mount may have gone since the first look.
        if (!folder.has(completed)) {
          return false;
        }
        checkpoint.getValue().forEach(path -> Releases.release(client.config(), path));
      }
    }
    return true;
  }
}

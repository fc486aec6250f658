package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.Changelogs.Extent;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * A changelog's extent for an open. A leader that is cut off from Kafka's controller gives an old
 * end. Unless the {@link StartCheck} will show that, each replica is asked for its leader's.
 */
record ConfirmedExtent(
    ChangelogAccess access, Wire.Partition id, TopicPartition changelog, TaskInputs inputs) {
  /** One of them may be the deposed leader. */
  private static final int LEAST_ANSWERS = 2;

  /** Throws {@link Failure}. */
  Extent find() {
    var replicas = access.log.replicas(changelog);
    if (replicas.isEmpty() || isEndCommitted()) {
      return access.log.extent(changelog);
    }
    long written = highestEnd(replicas, IsolationLevel.READ_UNCOMMITTED);
    var extent = access.log.extent(changelog);
    if (extent.end() >= written) {
      return extent;
    }
    // An open transaction may explain that. Each of the admin client's answers may be another
    // leader's.
    long decided = highestEnd(replicas, IsolationLevel.READ_COMMITTED);
    extent = access.log.extent(changelog);
    if (extent.end() < decided || access.log.writtenEnd(changelog) < written) {
      throw retry("a broker gave an old end of " + changelog);
    }
    return extent;
  }

  /** An input's offset that does not name the store may be RocksDB's, and later than the others. */
  private boolean isEndCommitted() {
    var ofTask = inputs.committed(access.log, changelog);
    var store = access.client.describeFromMemory(id);
    return !ofTask.isEmpty()
        && ofTask.stream().allMatch(it -> CommittedEnds.names(List.of(it), store));
  }

  /** It waits longer each time, until the controller has dropped a silent broker from the list. */
  private long highestEnd(List<String> replicas, IsolationLevel isolation) {
    for (var wait = Constants.REPLICA_TIMEOUT; ; wait = wait.multipliedBy(2)) {
      var limit = wait;
      var ends =
          replicas.stream()
              .flatMapToLong(it -> access.log.endThrough(it, changelog, isolation, limit).stream())
              .summaryStatistics();
      if (ends.getCount() >= Math.min(LEAST_ANSWERS, replicas.size())) {
        return ends.getMax();
      }
      if (wait.compareTo(access.client.config().timeout()) >= 0) {
        throw retry("too few of %s say where %s ends".formatted(replicas, changelog));
      }
      replicas = access.log.replicas(changelog);
    }
  }

  private Failure retry(String why) {
    access.log.forgetLeaders();
    return new Failure(Kind.RETRY, why);
  }
}

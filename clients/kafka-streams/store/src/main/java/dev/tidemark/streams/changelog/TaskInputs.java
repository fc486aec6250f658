package dev.tidemark.streams.changelog;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** The input partitions of a task, for those of its stores that open together. */
public final class TaskInputs {
  final Set<TopicPartition> partitions;

  private List<OffsetAndMetadata> committed;

  /** The changelogs whose opens have had that answer. */
  private final Set<TopicPartition> served = new HashSet<>();

  public TaskInputs(Set<TopicPartition> partitions) {
    this.partitions = Set.copyOf(partitions);
  }

  /** The stores share one request. An open that starts over gets a new answer. */
  synchronized List<OffsetAndMetadata> committed(Changelogs log, TopicPartition changelog) {
    if (committed == null || served.contains(changelog)) {
      committed = log.offsetsOf(partitions);
      served.clear();
    }
    served.add(changelog);
    return committed;
  }
}

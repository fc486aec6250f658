package dev.tidemark.example;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;

/**
 * Times what a job does after one of its instances has been struck, from this object's creation.
 * Its input must keep flowing.
 */
final class StallWatch {
  /** A commit that was under way at the strike has ended by then. */
  private static final Duration SETTLING = Duration.ofSeconds(1);

  private final LocalCluster cluster;
  private final String job;
  private final List<String> inputs;
  private final Set<String> members;
  private final long start;

  /** Times are in seconds, and NaN for what has not happened. */
  record Stall(double memberGone, double transactionEnded, double allCommit) {}

  StallWatch(LocalCluster cluster, String job, List<String> inputs) throws Exception {
    this.cluster = cluster;
    this.job = job;
    this.inputs = inputs;
    members = members();
    start = System.nanoTime();
  }

  /**
   * Waits until each partition of the inputs has been committed again.
   *
   * @param transactions starts the transactional ids of the instance that was struck
   */
  Stall await(String transactions) throws Exception {
    Wait.pause(SETTLING.minusNanos(Math.min(SETTLING.toNanos(), System.nanoTime() - start)));
    var stood = offsets();
    boolean wasOpen = hasOpen(transactions);
    double[] times = {Double.NaN, Double.NaN};
    Wait.until(
        job + " to commit again; see " + cluster.dir,
        () -> {
          var now = offsets();
          if (Double.isNaN(times[0]) && !members().containsAll(members)) {
            times[0] = seconds();
          }
          if (Double.isNaN(times[1]) && wasOpen && !hasOpen(transactions)) {
            times[1] = seconds();
          }
          return stood.keySet().stream().allMatch(it -> now.get(it) > stood.get(it));
        });
    return new Stall(times[0], times[1], seconds());
  }

  private double seconds() {
    return (System.nanoTime() - start) / 1e9;
  }

  private Set<String> members() throws Exception {
    var group = cluster.admin.describeConsumerGroups(List.of(job)).all().get().get(job);
    return group.members().stream().map(MemberDescription::consumerId).collect(Collectors.toSet());
  }

  private boolean hasOpen(String transactions) throws Exception {
    return cluster.admin.listTransactions().all().get().stream()
        .filter(it -> it.state() == TransactionState.ONGOING)
        .map(TransactionListing::transactionalId)
        .anyMatch(id -> id.startsWith(transactions));
  }

  private Map<TopicPartition, Long> offsets() throws Exception {
    var offsets = cluster.committedOffsets(job);
    offsets.keySet().removeIf(it -> !inputs.contains(it.topic()));
    return offsets;
  }
}

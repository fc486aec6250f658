package dev.tidemark.streams.commit;

import static dev.tidemark.streams.commit.Constants.SNAPSHOT_OFFSETS_TIMEOUT;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Snapshots;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.thread.StoreOwnership;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.ThreadListener;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers {@code tidemark snapshot create}: all remote stores of a task take a snapshot at its last
 * commit, with the input offsets of that commit.
 *
 * <p>With transactions the two go together at any time. Without them the stores run ahead of the
 * offsets, so the task first commits.
 */
public final class WantedSnapshots implements ThreadListener {
  private static final Logger LOG = LoggerFactory.getLogger(WantedSnapshots.class);

  private final ThreadContext thread;

  /** The last request that each store has answered. */
  private final Map<SegmentFeeder, Long> answered = new WeakHashMap<>();

  public WantedSnapshots(ThreadContext thread) {
    this.thread = thread;
  }

  @Override
  public void beforePoll() {
    inputCommitted(Set.of());
  }

  @Override
  public void inputCommitted(Set<?> inputs) {
    for (var store : thread.stores.all()) {
      var feeder = store.openFeeder();
      long request = feeder == null ? 0 : feeder.partition.wantedSnapshot();
      if (request != 0 && request != answered.getOrDefault(feeder, 0L) && !thread.mustRejoin) {
        var task = TaskInternals.of(store.context).filter(TaskInternals::isRunning);
        task.ifPresent(it -> answerOrCommit(it, request, inputs));
      }
    }
  }

  private void answerOrCommit(TaskInternals task, long request, Set<?> justCommitted) {
    var context = task.task().processorContext();
    if (!thread.worker.settings.transactional()
        && task.hasUncommittedWork()
        && Collections.disjoint(task.task().inputPartitions(), justCommitted)) {
      context.commit();
      return;
    }
    var stores = thread.stores.ofTask(context);
    if (stores.stream().anyMatch(store -> store.openFeeder() == null || store.isTaskLost())) {
      return;
    }
    try {
      var feeders = stores.stream().map(StoreOwnership::feeder).toList();
      if (feeders.stream().allMatch(SegmentFeeder::hasAllCommits)) {
        answer(task, feeders, request);
      }
    } catch (Failure | TimeoutException | UnknownMemberIdException e) {
      LOG.debug("Task {} takes no snapshot now. The command asks again", task.task().id(), e);
    }
  }

  private void answer(TaskInternals task, List<SegmentFeeder> feeders, long request) {
    feeders.forEach(feeder -> answered.put(feeder, request));
    var cut = Wire.Cut.newBuilder().setRequest(request);
    feeders.forEach(feeder -> cut.addStores(feeder.partition.id().getStore()));
    var offsets =
        thread.consumer.committed(task.task().inputPartitions(), SNAPSHOT_OFFSETS_TIMEOUT);
    // Otherwise those may be a newer owner's. One that runs on RocksDB has fenced no store.
    if (!thread.worker.changelogs.log.hasMember(thread.member)) {
      return;
    }
    offsets.forEach(
        (input, at) -> {
          if (at != null) {
            var added =
                cut.addInputsBuilder().setTopic(input.topic()).setPartition(input.partition());
            added.setOffset(at.offset()).setMetadata(at.metadata());
          }
        });
    long id = Snapshots.newId();
    feeders.forEach(feeder -> feeder.partition.answerWithSnapshot(id, cut.build()));
  }
}

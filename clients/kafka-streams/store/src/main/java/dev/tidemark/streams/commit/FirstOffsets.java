package dev.tidemark.streams.commit;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.thread.StoreOwnership;
import dev.tidemark.streams.thread.TaskHolds;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.ThreadListener;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;

/**
 * With transactions, a task takes an input's first record only once that input's committed offset
 * names its stores.
 *
 * <p>An offset that does not name them is an operator's or RocksDB's, and the next owner obeys it.
 * If Kafka lost the offsets of the first transaction and kept its records, that input would count
 * twice. So the offset is first committed as it is, and the task is held until then.
 */
public final class FirstOffsets implements ThreadListener {
  private final ThreadContext thread;
  private final TaskHolds holds;

  /** The inputs that have had a record since their task started. */
  private final Set<TopicPartition> seen = new HashSet<>();

  /** Those among them that wait for the commit, each with a store of its task. */
  private final Map<TopicPartition, StoreOwnership> waiting = new HashMap<>();

  /** The inputs that the present commit has. */
  private Set<TopicPartition> committing = Set.of();

  public FirstOffsets(ThreadContext thread, TaskHolds holds) {
    this.thread = thread;
    this.holds = holds;
  }

  @Override
  public void taskStarting(Set<TopicPartition> inputs) {
    seen.removeAll(inputs);
    waiting.keySet().removeAll(inputs);
  }

  @Override
  public void afterPoll(Set<TopicPartition> inputs) {
    for (var input : inputs) {
      if (seen.add(input)) {
        thread.stores.all().stream()
            .filter(store -> store.startedUnnamedIn(input))
            .forEach(store -> waiting.put(input, store));
      }
    }
    waiting.entrySet().removeIf(it -> !holds(it.getKey(), it.getValue(), inputs));
  }

  /** Holds the task for a commit. Not if it has stopped, or has dropped the input's records. */
  private boolean holds(TopicPartition input, StoreOwnership store, Set<TopicPartition> arriving) {
    var task = runningTask(store);
    if (task == null || (!arriving.contains(input) && task.firstBufferedOffset(input) == null)) {
      seen.remove(input);
      return false;
    }
    holds.hold(task);
    task.requestTransaction();
    return true;
  }

  private static TaskInternals runningTask(StoreOwnership store) {
    return TaskInternals.of(store.context).filter(TaskInternals::isRunning).orElse(null);
  }

  @Override
  public void addingOffsets(
      Map<TopicPartition, OffsetAndMetadata> offsets, Producer<byte[], byte[]> producer) {
    waiting.forEach(
        (input, store) -> {
          var task = runningTask(store);
          var first = task == null ? null : task.firstBufferedOffset(input);
          if (first != null && thread.consumer.assignment().contains(input)) {
            completeStores(store);
            var start = store.startOffset(input);
            offsets.putIfAbsent(
                input, new OffsetAndMetadata(first, start == null ? "" : start.metadata()));
          }
        });
    committing = offsets.keySet();
  }

  /**
   * The offset says how far each changelog goes, which Streams' restore may have fallen short of.
   */
  private void completeStores(StoreOwnership ofTask) {
    try {
      thread.stores.ofTask(ofTask.context).stream()
          .filter(store -> store.openFeeder() != null)
          .forEach(store -> store.openFeeder().complete());
    } catch (Failure failure) {
      // As after a failed read, which also fails this commit.
      ofTask.readFailed(failure);
    }
  }

  @Override
  public void committed() {
    waiting.keySet().removeAll(committing);
  }
}

package dev.tidemark.streams.migration;

import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.StoreStarts;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.ThreadListener;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.internals.Task;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a {@link TaskRollback} to each of a thread's tasks that has {@link UnloggedStores}, and
 * tells it of commits. It must come before any listener that adds offsets.
 */
public final class UnloggedRollbacks implements ThreadListener {
  private static final Logger LOG = LoggerFactory.getLogger(UnloggedRollbacks.class);

  /** How long saved stores wait for their task, while the instance runs. */
  private static final Duration SAVED_FOR = Duration.ofHours(1);

  private final ThreadContext thread;
  private final Map<TaskId, TaskRollback> tasks = new HashMap<>();

  /** Those of the open transaction. */
  private Map<TopicPartition, OffsetAndMetadata> offsets = Map.of();

  /** The inputs of the tasks that Streams itself has put in it. */
  private Set<TopicPartition> committedByStreams = Set.of();

  private long sweptAt = System.nanoTime();

  public UnloggedRollbacks(ThreadContext thread) {
    this.thread = thread;
  }

  @Override
  public void polled(ConsumerRecords<byte[], byte[]> records) {
    StoreStarts.newTasks()
        .filter(
            task -> thread.worker.unloggedSubtopologies.contains(task.task().id().subtopology()))
        .forEach(this::hook);
  }

  private void hook(TaskInternals first) {
    var unlogged = StoreStarts.unlogged(first);
    StoreStarts.hook(
        first,
        context -> {
          var earlier = tasks.remove(context.taskId());
          if (earlier != null) {
            earlier.release();
          }
          boolean areOpen = unlogged.stream().anyMatch(StateStore::isOpen);
          TaskInternals.of(context)
              .ifPresent(
                  task -> tasks.put(context.taskId(), new TaskRollback(task, thread, areOpen)));
        },
        context -> {
          if (tasks.containsKey(context.taskId())) {
            tasks.get(context.taskId()).watch(unlogged);
          }
        });
  }

  @Override
  public void beforePoll() {
    for (var each = tasks.values().iterator(); each.hasNext(); ) {
      var rollback = each.next();
      if (rollback.task.task().state() == Task.State.CLOSED) {
        rollback.release();
        each.remove();
      } else {
        rollback.review(!thread.isInTransaction && !thread.mustRejoin);
      }
    }
    if (System.nanoTime() - sweptAt > SAVED_FOR.toNanos()) {
      sweptAt = System.nanoTime();
      try {
        SavedStores.deleteOld(thread.worker.settings.stateFolder(), SAVED_FOR);
      } catch (IOException e) {
        LOG.warn("Cannot delete the saved stores of tasks that have moved", e);
      }
    }
  }

  @Override
  public void addingOffsets(
      Map<TopicPartition, OffsetAndMetadata> added, Producer<byte[], byte[]> producer) {
    // The later listeners add to this map.
    offsets = added;
    committedByStreams = Set.copyOf(added.keySet());
  }

  @Override
  public void committing() {
    if (tasks.isEmpty()) {
      return;
    }
    boolean hasFailedTasks = CallStack.isCommittingSurvivors();
    boolean isStopping = hasFailedTasks && CallStack.isStoppingCleanly();
    for (var rollback : tasks.values()) {
      var inputs = rollback.task.task().inputPartitions();
      if (isStopping) {
        // One that has stopped is still here if its close has thrown, and that was aborted.
        if (rollback.task.isRunning()) {
          rollback.committing(offsets);
        }
      } else if (hasFailedTasks && Collections.disjoint(inputs, committedByStreams)) {
        rollback.committingUnlessFailed(offsets);
      } else {
        rollback.committing(offsets);
      }
    }
  }

  @Override
  public void committed() {
    tasks.values().forEach(TaskRollback::committed);
    forgetOffsets();
  }

  @Override
  public void aborted(String why) {
    forgetOffsets();
  }

  private void forgetOffsets() {
    offsets = Map.of();
    committedByStreams = Set.of();
  }
}

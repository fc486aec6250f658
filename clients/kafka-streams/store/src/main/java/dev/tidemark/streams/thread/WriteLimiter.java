package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.EXCESS_WRITES_SHARE;
import static dev.tidemark.streams.thread.Constants.OPEN_WRITES_SHARE;
import static dev.tidemark.streams.thread.Constants.OPEN_WRITES_STEPS;

import dev.tidemark.client.Failure;
import dev.tidemark.client.MemoryBudget;
import dev.tidemark.client.Partition;
import dev.tidemark.streams.config.JobSettings;
import dev.tidemark.streams.internals.TaskInternals;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Bounds what one stream thread writes between two polls, which pausing its input cannot.
 *
 * <p>Writes that outgrow the thread's share, or fill the tails, are committed early: at once
 * without transactions, and with them after the record in hand. While the tails are full, tasks
 * take no further record, so that the thread comes to its poll and waits there, in its group and
 * outside any transaction. What cannot be split, as one call of a punctuator, waits in the write if
 * it has nothing uncommitted, and otherwise spills to a file. If that has no room, it fails before
 * the heap is gone.
 */
public final class WriteLimiter implements ThreadListener {
  /** What the overlay and the packer take for a write, beside two copies of its bytes. */
  private static final int WRITE_BYTES = 96;

  private final ThreadContext threadContext;
  private final WorkerContext worker;
  private final MemoryBudget memory;
  private final TaskHolds holds;

  private long openBytes;

  /** The part of that which {@link #memory} has been told. */
  private long reportedBytes;

  /** What has been written since a write last found room for the tails. */
  private long excessBytes;

  /** The stores whose writes go to a file, until the transaction ends. */
  private final Set<StoreOwnership> spilling = new HashSet<>();

  public WriteLimiter(ThreadContext threadContext, TaskHolds holds) {
    this.holds = holds;
    this.threadContext = threadContext;
    worker = threadContext.worker;
    memory = worker.client.memory();
  }

  private long shareBytes() {
    return worker.writeMemoryBytes / OPEN_WRITES_SHARE / worker.threads;
  }

  @Override
  public Callback sending(
      ProducerRecord<byte[], byte[]> record, StoreOwnership store, Callback callback) {
    if (store != null && !spilling.contains(store)) {
      var value = record.value();
      long bytes = WRITE_BYTES + 2L * (record.key().length + (value == null ? 0 : value.length));
      var feeder = store.openFeeder();
      if (feeder != null && feeder.index.isKept()) {
        bytes += WRITE_BYTES + 2L * record.key().length;
      }
      openBytes += bytes;
      excessBytes += bytes;
    }
    return callback;
  }

  @Override
  public void committed() {
    noteEnd();
    // The commit releases held tasks. Their next write could wait for room, and miss the polls.
    if (memory.isFull()) {
      TaskInternals.markPollOverdue();
    }
  }

  @Override
  public void aborted(String why) {
    noteEnd();
  }

  @Override
  public void threadEnded() {
    noteEnd();
  }

  /** What was sent has been committed, or is lost. */
  private void noteEnd() {
    spilling.clear();
    openBytes = 0;
    report();
  }

  /** Returns the uncommitted bytes of all threads. */
  private long report() {
    long moreBytes = openBytes - reportedBytes;
    reportedBytes = openBytes;
    return memory.addOpenBytes(moreBytes);
  }

  @Override
  public void writing(StoreOwnership store, Partition partition) {
    long shareBytes = shareBytes();
    if (openBytes - reportedBytes >= shareBytes / OPEN_WRITES_STEPS) {
      report();
    }
    boolean mustStop = excessBytes >= shareBytes / EXCESS_WRITES_SHARE && memory.isExhausted();
    if (openBytes >= shareBytes
        || (!memory.isFull() && memory.isFullWith(openBytes))
        || (mustStop && openBytes > 0)) {
      commitEarly(store);
    }
    boolean isOvergrown =
        openBytes >= shareBytes + shareBytes / EXCESS_WRITES_SHARE || (mustStop && openBytes > 0);
    if (worker.settings.transactional() && (isOvergrown || spilling.contains(store))) {
      spill(store, partition);
    }
    if (partition.preservedBytes() > worker.maxOpenBytes) {
      throw tooLarge("an open iterator keeps the old rows of all that was written ahead of it");
    }
    if (memory.isFull()) {
      holds.hold(store);
    }
    if (!memory.isExhausted()) {
      excessBytes = 0;
      return;
    }
    if (mustStop && openBytes == 0) {
      threadContext.deadline.await(
          limit -> memory.awaitNotExhausted(limit) || partition.failure() != null,
          "the tails have filled " + JobSettings.MEMORY_BYTES);
    }
  }

  private void commitEarly(StoreOwnership store) {
    if (!worker.settings.transactional()) {
      threadContext.emit(ThreadListener::flushWanted);
      return;
    }
    holds.hold(store);
    if (!memory.isExhausted() || store.input() == null) {
      // After a record the next poll asks, since a commit would release the task. A punctuator
      // would be called once more before that commit.
      store.context.commit();
    }
    report();
  }

  private void spill(StoreOwnership store, Partition partition) {
    if (store.feeder().commits.spill()) {
      spilling.add(store);
    } else {
      spilling.remove(store);
    }
    if (report() > worker.maxOpenBytes && openBytes > worker.maxOpenBytes / worker.threads) {
      throw tooLarge(
          "one record, one call of a punctuator or one flush of the record cache writes more than"
              + " a transaction can hold without room in "
              + worker.settings.stateFolder());
    }
    if (partition.unspillableBytes() > worker.maxOpenBytes) {
      throw tooLarge("one transaction has too many writes to index or to sort");
    }
  }

  private Failure tooLarge(String what) {
    return new Failure(
        Failure.Kind.INVALID,
        "%s, over %d MiB of heap. No committed write is lost. Split that work, or raise -Xmx"
            .formatted(what, worker.maxOpenBytes >> 20));
  }

  /**
   * After each poll: holds all tasks while there is no memory or an index is being filled, and
   * releases those that may run.
   */
  void review(boolean isFillingIndex) {
    // Streams does not commit during a rebalance, nor ever for a task that has done nothing.
    boolean isCommitDue = worker.settings.transactional() && openBytes >= shareBytes();
    holds.releaseUnless(task -> isCommitDue && task.hasUncommittedWork());
    boolean isExhausted = memory.isExhausted();
    // A record that Streams has buffered could emit, and finish an index's scan in a transaction.
    if (memory.isFull() || isFillingIndex) {
      threadContext.stores.all().forEach(holds::hold);
      // While any task has records, Streams runs on after a commit, which releases the others.
      TaskInternals.running().forEach(holds::hold);
    }
    for (var store : threadContext.stores.all()) {
      if ((isCommitDue || (isExhausted && threadContext.isInTransaction)) && store.isActive()) {
        store.context.commit();
      }
    }
  }

  /** Whether the thread is to poll on, and run nothing: punctuators write without any input. */
  boolean staysInPoll() {
    return memory.isExhausted() && !threadContext.isInTransaction;
  }
}

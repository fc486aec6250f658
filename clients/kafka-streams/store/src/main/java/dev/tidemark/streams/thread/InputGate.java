package dev.tidemark.streams.thread;

import static dev.tidemark.streams.changelog.Constants.WARN_EVERY_NANOS;

import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides at each poll whether a stream thread may take input. */
public final class InputGate implements ThreadListener {
  private static final Logger LOG = LoggerFactory.getLogger(InputGate.class);

  private final ThreadContext thread;
  private final IndexFiller indexes;

  private long blockedSince;
  private boolean blocked;
  private boolean stopsClock;
  private boolean isPaused;
  private long quietUntil = System.nanoTime();
  private volatile long blockedNanos;

  public InputGate(ThreadContext thread) {
    this.thread = thread;
    indexes = new IndexFiller(thread.stores.all());
  }

  /** Throws if the thread's tasks must be opened again. */
  public boolean admitsInput() {
    thread.emit(ThreadListener::beforePoll);
    thread.checkRejoin();
    var stores = thread.stores;
    // After a failed read a row may be the job's guess, and the tasks are about to be given up.
    if (!thread.isInTransaction && stores.all().stream().noneMatch(StoreOwnership::isTaskLost)) {
      stores.feeders().forEach(feeder -> feeder.repair.relog(feeder.producer(thread.producer)));
    }
    // With steady input, a transaction would be open at every poll.
    boolean awaitsCommit =
        thread.isInTransaction
            && stores.feeders().anyMatch(feeder -> feeder.repair.hasRowsToRelog());
    boolean opening = false;
    for (var store : stores.all()) {
      opening |= store.review();
    }
    boolean full = thread.worker.client.memory().isFull();
    noteBlocked(full);
    indexes.step();
    isPaused = thread.worker.pauses.pauses();
    stopsClock = isPaused || full || opening || awaitsCommit || indexes.isUnfinished();
    return !stopsClock && !indexes.holdsInput();
  }

  /**
   * Whether wall-clock punctuators wait with the input, as of the last {@link #admitsInput}. Once
   * an index is complete, they go first.
   */
  boolean stopsClock() {
    return stopsClock;
  }

  /** Whether the job stands still for a snapshot, as of the last {@link #admitsInput}. */
  boolean isPaused() {
    return isPaused;
  }

  /** Whether input waits for an index by time, as of the last {@link #admitsInput}. */
  public boolean isFillingIndex() {
    return indexes.holdsInput();
  }

  @Override
  public void processorStarted(InternalProcessorContext<?, ?> task) {
    indexes.noteInit(task);
  }

  private void noteBlocked(boolean full) {
    long now = System.nanoTime();
    if (blocked) {
      blockedNanos += now - blockedSince;
    } else if (full && now - quietUntil >= 0) {
      quietUntil = now + WARN_EVERY_NANOS;
      LOG.warn("The tails are full: this thread takes no input until Tidemark has flushed them");
    }
    blocked = full;
    blockedSince = now;
  }

  /** For how long the thread has taken no input because the tails were full. */
  public long blockedNanos() {
    return blockedNanos;
  }
}

package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.INDEX_STEP_NANOS;

import dev.tidemark.streams.internals.TaskInternals;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;

/**
 * Fills one stream thread's {@code TimeScan}s, a step at each poll. Meanwhile nothing may emit,
 * since that would finish the scan within a transaction. So the thread takes no input, and the
 * punctuators of those tasks wait.
 */
final class IndexFiller {
  private final List<StoreOwnership> ownerships;

  /** Each puts a punctuator back. */
  private final List<Runnable> parked = new ArrayList<>();

  private boolean holdsInput;
  private boolean isUnfinished;

  IndexFiller(List<StoreOwnership> ownerships) {
    this.ownerships = ownerships;
  }

  /** Whether it is so since the last step. */
  boolean holdsInput() {
    return holdsInput;
  }

  /** Whether the last step has left work for another. */
  boolean isUnfinished() {
    return isUnfinished;
  }

  void step() {
    long deadline = System.nanoTime() + INDEX_STEP_NANOS;
    isUnfinished = !ownerships.stream().allMatch(store -> store.prepare.test(deadline));
    if (!isUnfinished) {
      // Those that are due would have run before the next record.
      holdsInput = !parked.isEmpty();
      parked.forEach(Runnable::run);
      parked.clear();
    } else {
      holdsInput = true;
      ownerships.stream().filter(StoreOwnership::needsIndex).forEach(this::park);
    }
  }

  /** After a processor's {@code init}. Streams runs punctuators before its next poll. */
  void noteInit(InternalProcessorContext<?, ?> task) {
    ownerships.stream()
        .filter(store -> store.context == task && store.needsIndex())
        .forEach(this::park);
  }

  private void park(StoreOwnership store) {
    TaskInternals.of(store.context).ifPresent(task -> parked.addAll(task.parkPunctuators()));
  }
}

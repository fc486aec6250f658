package dev.tidemark.flink.internals;

import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import org.apache.flink.runtime.checkpoint.CompletedCheckpoint;
import org.apache.flink.runtime.state.RetrievableStreamStateHandle;
import org.apache.flink.util.function.RunnableWithException;
import org.apache.flink.util.function.ThrowingConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows each checkpoint that high availability recovers to a listener, before Flink can discard it.
 *
 * <p>Flink calls no backend there, so this uses the JDK's factory of deserialization filters. It
 * accepts and refuses just what the process's own filters do. See journal/flink-failures.md.
 */
public final class CheckpointRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointRecovery.class);

  private static boolean hasBegun;

  private final ThrowingConsumer<CompletedCheckpoint, IOException> listener;

  private CheckpointRecovery(ThrowingConsumer<CompletedCheckpoint, IOException> listener) {
    this.listener = listener;
  }

  /** Only a process's first call counts. The JDK allows it until anything is deserialized. */
  public static synchronized void watch(
      ThrowingConsumer<CompletedCheckpoint, IOException> listener) {
    if (!hasBegun) {
      hasBegun = true;
      var recovery = new CheckpointRecovery(listener);
      try {
        ObjectInputFilter.Config.setSerialFilterFactory((old, wanted) -> recovery.filter(wanted));
      } catch (IllegalStateException | SecurityException e) {
        LOG.warn(
            "A job that fails before it has started may lose a checkpoint of an earlier tidemark-flink jar: {}",
            e.getMessage());
      }
    }
  }

  private ObjectInputFilter filter(ObjectInputFilter wanted) {
    if (!CallStack.has(RetrievableStreamStateHandle.class)) {
      return wanted;
    }
    return read -> {
      if (read.serialClass() == CompletedCheckpoint.class) {
        orWarn(
            () -> {
              // A stream runs its validations once the whole object is read.
              var in = CallStack.find(ObjectInputStream.class).orElseThrow();
              in.registerValidation(this::onRecovered, 0);
            });
      }
      return wanted == null ? ObjectInputFilter.Status.UNDECIDED : wanted.checkInput(read);
    };
  }

  private void onRecovered() {
    orWarn(() -> listener.accept(CallStack.find(CompletedCheckpoint.class).orElseThrow()));
  }

  /** An exception would fail the recovery, of any backend's job. */
  private static void orWarn(RunnableWithException step) {
    try {
      step.run();
    } catch (Exception e) {
      LOG.warn("Could not check the retention of a recovered checkpoint: {}", e.toString());
    }
  }
}

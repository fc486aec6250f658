package dev.tidemark.flink.internals;

import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.checkpoint.CheckpointsCleaner;

/**
 * The job whose JobManager is making its checkpoint storage. No call gives a backend its
 * coordinator, but that is its caller, so it is taken from the stack. See
 * journal/flink-failures.md.
 */
public record StartingJob(CheckpointCoordinator coordinator) {
  private static final PrivateField CLEANER =
      new PrivateField(CheckpointCoordinator.class, "checkpointsCleaner");
  private static final PrivateField CLOSING =
      new PrivateField(CheckpointsCleaner.class, "cleanUpFuture");

  /** False on a TaskManager. */
  public static boolean isOnStack() {
    var coordinator = CheckpointCoordinator.class.getName();
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(it -> it.getClassName().equals(coordinator)));
  }

  /** Empty unless {@code java.lang} is open, as Flink's default options make it. */
  public static Optional<StartingJob> find() {
    try {
      var frame = Class.forName("java.lang.LiveStackFrame");
      var walker = (StackWalker) open(frame, "getStackWalker").invoke(null);
      var locals = open(frame, "getLocals");
      for (var caller : walker.walk(Stream::toList)) {
        for (var local : (Object[]) locals.invoke(caller)) {
          if (local instanceof CheckpointCoordinator it) {
            return Optional.of(new StartingJob(it));
          }
        }
      }
      return Optional.empty();
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      return Optional.empty();
    }
  }

  private static Method open(Class<?> owner, String name) throws NoSuchMethodException {
    var method = owner.getMethod(name);
    method.setAccessible(true);
    return method;
  }

  public CheckpointsCleaner cleaner() {
    return (CheckpointsCleaner) CLEANER.get(coordinator);
  }

  /** Both schedulers close it when they end the job or give it up, and not at a restart. */
  public static boolean hasEnded(CheckpointsCleaner cleaner) {
    return CLOSING.get(cleaner) != null;
  }
}

package dev.tidemark.flink.internals;

import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds what Flink passes to no backend among its callers. See journal/flink-failures.md. */
public final class CallStack {
  private CallStack() {}

  public static boolean has(Class<?> caller) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(it -> it.getClassName().equals(caller.getName())));
  }

  /**
   * The nearest local variable of this type. Empty unless {@code java.lang} is open, as Flink's
   * default options make it.
   */
  public static <T> Optional<T> find(Class<T> type) {
    try {
      var frame = Class.forName("java.lang.LiveStackFrame");
      var walker = (StackWalker) open(frame, "getStackWalker").invoke(null);
      var locals = open(frame, "getLocals");
      for (var caller : walker.walk(Stream::toList)) {
        for (var local : (Object[]) locals.invoke(caller)) {
          if (type.isInstance(local)) {
            return Optional.of(type.cast(local));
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
}

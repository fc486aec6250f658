package dev.tidemark.flink.async;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.LinkedList;
import java.util.Queue;
import org.apache.flink.core.asyncprocessing.AsyncFutureImpl;
import org.apache.flink.core.asyncprocessing.CompletedAsyncFuture;
import org.apache.flink.core.asyncprocessing.InternalAsyncFuture;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.function.ThrowingRunnable;

/**
 * Bounds the stack of a long chain of calls, in a record that waits in each. One link becomes the
 * base, and runs in a loop those that the stack has no room for. So the chain has ended when its
 * first call returns, as on RocksDB.
 */
final class Trampoline {
  /** They leave room for the links until the next check. */
  private static final int PROBE_FRAMES = 3072;

  private final Queue<ThrowingRunnable<?>> deferred = new LinkedList<>();
  private boolean isRunning;

  /** Whether a callback of the base is on the stack. */
  boolean isRunning() {
    return isRunning;
  }

  /** The future for a call whose stack is deep. */
  <T> InternalAsyncFuture<T> answer(T result) {
    if (!isRunning) {
      return base(new CompletedAsyncFuture<>(result));
    }
    var future =
        new AsyncFutureImpl<T>(
            deferred::add,
            (message, thrown) -> deferred.add(() -> ExceptionUtils.rethrow(thrown, message)));
    deferred.add(() -> future.complete(result));
    return future;
  }

  @SuppressWarnings("unchecked")
  private <T> InternalAsyncFuture<T> base(CompletedAsyncFuture<T> future) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          boolean isOutermost = !isRunning;
          isRunning = true;
          try {
            var next = method.invoke(future, arguments);
            // The chain may go on from this one.
            return next instanceof CompletedAsyncFuture<?> completed ? base(completed) : next;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          } finally {
            if (isOutermost) {
              runDeferred();
            }
          }
        };
    Class<?>[] types = {InternalAsyncFuture.class};
    return (InternalAsyncFuture<T>)
        Proxy.newProxyInstance(types[0].getClassLoader(), types, handler);
  }

  private void runDeferred() {
    try {
      while (!deferred.isEmpty()) {
        ThrowingRunnable.unchecked(deferred.remove()).run();
      }
    } finally {
      isRunning = false;
    }
  }

  /**
   * Java tells that only by trying. To put a link off changes the order, so it is the last resort.
   */
  static boolean isStackNearlyFull() {
    try {
      probe(PROBE_FRAMES, 0, 0, 0, 0, 0, 0, 0, 0);
      return false;
    } catch (StackOverflowError e) {
      return true;
    }
  }

  /** The arguments outlive the call, so that a compiled frame is not much smaller than another. */
  private static long probe(
      int left, long a, long b, long c, long d, long e, long f, long g, long h) {
    return left == 0
        ? 0
        : (((probe(left - 1, b, c, d, e, f, g, h, a) * a + b) * c + d) * e + f) * g + h;
  }
}

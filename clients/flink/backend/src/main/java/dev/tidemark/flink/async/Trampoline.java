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
 * base, and runs the far deeper ones in a loop. So the chain has ended when its first call returns,
 * as on RocksDB.
 */
final class Trampoline {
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
}

package dev.tidemark.flink.async;

import dev.tidemark.client.DelegateThread;
import dev.tidemark.flink.internals.PrivateField;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.apache.flink.api.common.operators.MailboxExecutor;
import org.apache.flink.core.asyncprocessing.CompletedAsyncFuture;
import org.apache.flink.core.asyncprocessing.InternalAsyncFuture;
import org.apache.flink.streaming.runtime.tasks.mailbox.MailboxExecutorImpl;
import org.apache.flink.streaming.runtime.tasks.mailbox.TaskMailboxImpl;

/**
 * Gives a long chain of calls more stack, in a record that waits in each. The chain goes on in a
 * thread with a large stack, while the task's thread waits. So every callback runs before its call
 * returns, as on RocksDB, and the order does not depend on where the chain changes threads.
 */
final class DeepStack {
  /** Address space, of which a link touches less than 1 kB. It bounds an endless recursion. */
  private static final long STACK_BYTES = 512 << 20;

  /** They take 80 kB or more, which leaves room for the links until the next check. */
  private static final int PROBE_FRAMES = 1024;

  /** A link may add its callbacks this far above its call of state. */
  private static final int FRAMES_OF_A_LINK = 64;

  private static final long DEADLOCK_CHECK_MS = 500;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final PrivateField MAILBOX =
      new PrivateField(MailboxExecutorImpl.class, "mailbox");
  private static final PrivateField MAILBOX_THREAD =
      new PrivateField(TaskMailboxImpl.class, "taskMailboxThread");

  /** Null unless {@code java.lang} is open, as Flink's default options make it. */
  private static final PrivateField THREAD_LOCALS = threadLocals();

  private final Callable<Object> callback;
  private Object result;
  private Throwable thrown;
  private boolean isInterrupted = Thread.interrupted();

  private DeepStack(Callable<Object> callback) {
    this.callback = callback;
  }

  private static PrivateField threadLocals() {
    try {
      return new PrivateField(Thread.class, "threadLocals");
    } catch (InaccessibleObjectException | IllegalStateException e) {
      return null;
    }
  }

  /** A completed future whose callbacks run on the large stack. */
  static <T> InternalAsyncFuture<T> wrap(InternalAsyncFuture<T> future, MailboxExecutor mail) {
    return wrap(future, mail, frames() - FRAMES_OF_A_LINK);
  }

  private static long frames() {
    return StackWalker.getInstance().walk(Stream::count);
  }

  /** With fewer than {@code deepFrames} on the stack, the chain is on its way back. */
  @SuppressWarnings("unchecked")
  private static <T> InternalAsyncFuture<T> wrap(
      InternalAsyncFuture<T> future, MailboxExecutor mail, long deepFrames) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          Callable<Object> call = () -> method.invoke(future, arguments);
          try {
            if (!method.getName().startsWith("then") || isCurrent() || frames() < deepFrames) {
              return call.call();
            }
            var next = holdsMonitor() ? call.call() : new DeepStack(call).move(mail);
            // The chain may go on from this one.
            return next instanceof CompletedAsyncFuture<?> done
                ? wrap(done, mail, deepFrames)
                : next;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] types = {InternalAsyncFuture.class};
    return (InternalAsyncFuture<T>)
        Proxy.newProxyInstance(types[0].getClassLoader(), types, handler);
  }

  /** A later link might need it. To look for other locks would walk the whole heap. */
  private static boolean holdsMonitor() {
    long[] ids = {Thread.currentThread().getId()};
    return THREADS.getThreadInfo(ids, true, false)[0].getLockedMonitors().length > 0;
  }

  /** Throws in a delegate whose task has given it up. */
  static void checkNotAbandoned() {
    if (Thread.currentThread() instanceof DelegateThread it && it.isAbandoned) {
      throw new CancellationException("the chain's task has failed");
    }
  }

  static boolean isCurrent() {
    return Thread.currentThread() instanceof DelegateThread;
  }

  /** The delegate gets the task's mailbox, thread-locals and interrupts, and hands them back. */
  private Object move(MailboxExecutor mail) throws Throwable {
    var task = Thread.currentThread();
    var mailbox = mail instanceof MailboxExecutorImpl ? MAILBOX.get(mail) : null;
    boolean ownsMailbox = mailbox instanceof TaskMailboxImpl it && it.isMailboxThread();
    var delegate = new DelegateThread(() -> runFor(task), STACK_BYTES);
    try {
      if (ownsMailbox) {
        MAILBOX_THREAD.set(mailbox, delegate);
      }
      delegate.start();
      await(delegate);
    } finally {
      if (ownsMailbox) {
        MAILBOX_THREAD.set(mailbox, task);
      }
      if (isInterrupted) {
        task.interrupt();
      }
    }
    if (thrown != null) {
      throw thrown;
    }
    return result;
  }

  private void await(DelegateThread delegate) {
    if (isInterrupted) {
      delegate.interrupt();
    }
    while (delegate.isAlive()) {
      try {
        delegate.join(DEADLOCK_CHECK_MS);
      } catch (InterruptedException e) {
        isInterrupted = true;
        delegate.interrupt();
      }
      var waiting = delegate.isAlive() ? THREADS.getThreadInfo(delegate.getId()) : null;
      if (waiting != null && waiting.getLockOwnerId() == Thread.currentThread().getId()) {
        delegate.isAbandoned = true;
        throw new StackOverflowError(
            "a chain of async calls has filled the stack, and cannot go on with another since its links hold a lock: "
                + waiting.getLockName());
      }
    }
  }

  private void runFor(Thread task) {
    var self = Thread.currentThread();
    if (THREAD_LOCALS != null) {
      THREAD_LOCALS.set(self, THREAD_LOCALS.get(task));
    }
    try {
      result = callback.call();
    } catch (Throwable e) {
      thrown = e;
    } finally {
      if (THREAD_LOCALS != null) {
        THREAD_LOCALS.set(task, THREAD_LOCALS.get(self));
        // Or the JDK would free the task's I/O buffers when this thread ends.
        THREAD_LOCALS.set(self, null);
      }
    }
  }

  /** Java tells that only by trying. A wrong guess costs only a thread's start. */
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

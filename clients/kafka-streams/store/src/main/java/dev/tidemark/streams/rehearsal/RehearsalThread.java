package dev.tidemark.streams.rehearsal;

import static dev.tidemark.streams.thread.Constants.WAIT_STEP;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one stream thread's rehearsals, while that waits. Java cannot stop a thread, so a copy that
 * does not come back is left behind with this one. Its job then rehearses no more in this process,
 * which bounds the threads that are lost.
 */
public final class RehearsalThread {
  private static final Logger LOG = LoggerFactory.getLogger(RehearsalThread.class);
  private static final Set<String> BARRED_JOBS = ConcurrentHashMap.newKeySet();

  private final String job;
  private final Duration budget;
  private final ExecutorService executor = Executors.newSingleThreadExecutor(this::newThread);
  private volatile Thread thread;
  private volatile CompletableFuture<?> running;
  private volatile boolean isLate;
  private volatile boolean isAbandoned;

  RehearsalThread(String job, Duration budget) {
    this.job = job;
    this.budget = budget;
  }

  private Thread newThread(Runnable work) {
    thread = new Thread(work, "tidemark-rehearsal-" + Thread.currentThread().getName());
    thread.setDaemon(true);
    return thread;
  }

  /** Whether a copy of this job has been abandoned, here or on another thread. */
  boolean isBarred() {
    return BARRED_JOBS.contains(job);
  }

  /** Whether the work in hand has used up its budget, and is to begin nothing more. */
  public boolean isLate() {
    return isLate;
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Returns once {@code work} has ended, or has had twice its budget. Throws what it has. */
  void run(Runnable work) {
    if (isAbandoned) {
      return;
    }
    isLate = false;
    var done = new CompletableFuture<Void>();
    running = done;
    done.completeAsync(
        () -> {
          work.run();
          return null;
        },
        executor);
    isLate = !await(done);
    if (isLate && !await(done)) {
      abandon();
    }
    done.join();
  }

  /** It counts its steps, so that a pause of the whole process is not held against the copy. */
  private boolean await(CompletableFuture<?> done) {
    boolean wasInterrupted = false;
    for (long steps = budget.dividedBy(WAIT_STEP); steps >= 0 && !done.isDone(); steps--) {
      try {
        done.get(WAIT_STEP.toNanos(), TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        wasInterrupted = true;
      } catch (ExecutionException | TimeoutException e) {
        // The caller reads its outcome.
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
    return done.isDone();
  }

  /** It is not interrupted, since that would close any channel that it shares with the job. */
  private synchronized void abandon() {
    if (!isAbandoned) {
      isAbandoned = isLate = true;
      BARRED_JOBS.add(job);
      var where = new Throwable("the copy is here");
      where.setStackTrace(thread.getStackTrace());
      LOG.warn(
          "A rehearsal does not end, and is left behind on the thread {}. Until this process is"
              + " restarted, the job {} is not rehearsed",
          thread.getName(),
          job,
          where);
      running.complete(null);
    }
  }

  /** For a copy that ignores the errors which were to stop it. It never returns. */
  void park() {
    abandon();
    while (true) {
      Thread.interrupted();
      LockSupport.park(this);
    }
  }

  void close() {
    executor.shutdown();
  }
}

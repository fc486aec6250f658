package dev.tidemark.flink.cluster;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Clock;
import dev.tidemark.client.JobLock;
import dev.tidemark.client.route.Futures;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a second Flink job from using a {@code tidemark.job}. Every subtask takes the lock before
 * it opens a partition, and the first subtask of each operator keeps renewing it.
 */
public record NameLock(ClientConfig config, String name, String flinkJob) {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Long enough for the lock of a job that has crashed to end. */
  private static final Duration MAX_WAIT = JobLock.LIFETIME.plusSeconds(2);

  /** Another job has the name, and is running. */
  public static final class InUseException extends IOException {
    private static final long serialVersionUID = 1;

    private InUseException(String name, String holder) {
      super(
          "tidemark.job \"%s\" is in use by %s. Stop that job, or give this one another tidemark.job"
              .formatted(name, holder));
    }
  }

  /** Waits for a job that is ending or has crashed, and throws if it goes on running. */
  public void acquire() throws InUseException {
    try (var shared = new SharedClient(config)) {
      var lock = new JobLock(shared.client, name, flinkJob);
      var holder = Futures.await(lock.tryLock());
      long deadline = System.nanoTime() + MAX_WAIT.toNanos();
      while (!holder.equals(flinkJob)) {
        boolean isLast = System.nanoTime() - deadline > 0;
        Futures.await(Clock.SYSTEM.after(POLL_INTERVAL.toNanos()));
        holder = Futures.await(lock.tryLock());
        if (isLast && !holder.equals(flinkJob)) {
          throw new InUseException(name, holder);
        }
      }
    }
  }

  /** Renews the lock in the background. Closing the result unlocks it. */
  public Closeable keep() {
    var shared = new SharedClient(config);
    var closed = new CountDownLatch(1);
    Runnable renewals =
        () -> {
          try (shared) {
            var lock = new JobLock(shared.client, name, flinkJob);
            // Once another job has had the lock, this one is a zombie, and must not take it back.
            for (var holder = flinkJob;
                holder.equals(flinkJob)
                    && !closed.await(RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS); ) {
              holder = lock.tryLock().exceptionally(unanswered -> flinkJob).join();
            }
            lock.unlock().exceptionally(unanswered -> null).join();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    var thread = new Thread(renewals, "tidemark-lock-" + name);
    thread.setDaemon(true);
    thread.start();
    return closed::countDown;
  }
}

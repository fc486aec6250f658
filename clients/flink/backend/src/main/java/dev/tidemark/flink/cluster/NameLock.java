package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Clock;
import dev.tidemark.client.Failure;
import dev.tidemark.client.JobLock;
import dev.tidemark.client.route.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.util.UserCodeClassLoader;

/**
 * Keeps a second Flink job from using a {@code tidemark.job}. Every subtask takes the lock before
 * it opens a partition, and its TaskManager renews it for as long as the job has a slot there. So
 * the job keeps its name while its tasks restart. {@link JobManagersLock} keeps it while there is
 * no slot.
 */
public record NameLock(ClientConfig config, String name, String flinkJob) {
  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A slower answer may have waited for a node that was down, so no more of its time counts. */
  private static final Duration MAX_ANSWER_TIME = Duration.ofMillis(300);

  /** Long enough for the lock of a job that has crashed to end. */
  private static final Duration MAX_WAIT = JobLock.LIFETIME.plusSeconds(2);

  /** A TaskManager that leaves a running job unlocks its name, until another one's next renewal. */
  private static final Duration MIN_FREE_TIME = RENEWAL_INTERVAL.multipliedBy(2);

  /** The locks that this process renews, each with the signal to stop. */
  private static final Map<NameLock, CountDownLatch> KEPT = new ConcurrentHashMap<>();

  /** Jobs of two Flink clusters may have one id, but then not one tag. */
  public NameLock(
      ClientConfig config, String name, JobID job, SnapshotIds ids, Configuration submitted) {
    this(config, name, "the Flink job " + job + " " + ids.onCluster(submitted));
  }

  /** Another job has the name, and is running. */
  public static final class InUseException extends IOException {
    private static final long serialVersionUID = 1;

    private InUseException(String name, String holder) {
      super(
          "tidemark.job \"%s\" is in use by %s. Stop that job, or give this one another tidemark.job. If this one has no checkpoint yet, submit it again"
              .formatted(name, holder));
    }
  }

  /**
   * Waits for a job that is ending or has crashed, and throws if it goes on running.
   *
   * @param isRetry an earlier attempt may have been refused
   * @param ownsState the subtask starts from its job's own checkpoint, or from one that it claims
   */
  public void acquire(boolean isRetry, boolean ownsState, LastRefusal refusal) throws IOException {
    var rival = isRetry ? refusal.get() : "";
    // A job that was submitted by mistake keeps restarting. It must not take over, with old state
    // or none, when the running one loses its TaskManagers.
    boolean isDuplicate = !ownsState && !rival.isEmpty();
    try (var shared = new SharedClient(config)) {
      var holder = isRetry ? holder(shared.client, name) : tryLock(shared.client);
      if (!holder.equals(flinkJob)) {
        // Another subtask may have state after all. To fail too soon would end that one's wait.
        var freeTime =
            rival.isEmpty() ? MIN_FREE_TIME : JobLock.LIFETIME.multipliedBy(isDuplicate ? 2 : 1);
        holder = lastingHolder(shared.client, freeTime);
      }
      if (holder.isEmpty() && isDuplicate) {
        holder = rival;
      } else if (holder.isEmpty() || holder.equals(flinkJob)) {
        holder = tryLock(shared.client);
      }
      if (!holder.equals(flinkJob)) {
        refusal.set(holder);
        throw new InUseException(name, holder);
      } else if (!rival.isEmpty()) {
        refusal.set("");
      }
    }
  }

  /**
   * Waits until the name has stayed free, and then returns "". Otherwise returns this job if it has
   * the name, or another that still has it when the time is up.
   *
   * <p>A node that restarts forgets its locks. So only the time in which nodes answer counts, and a
   * job that knows of a running one leaves that a whole lifetime to renew its lock.
   */
  private String lastingHolder(Client client, Duration freeTime) {
    long start = System.nanoTime();
    var free = Duration.ZERO;
    while (true) {
      long asked = System.nanoTime();
      var holder = holder(client, name);
      var answerTime =
          Duration.ofNanos(Math.min(System.nanoTime() - asked, MAX_ANSWER_TIME.toNanos()));
      free = holder.isEmpty() ? free.plus(POLL_INTERVAL).plus(answerTime) : Duration.ZERO;
      if (holder.equals(flinkJob) || free.compareTo(freeTime) > 0) {
        return holder;
      }
      if (!holder.isEmpty() && asked - start > MAX_WAIT.toNanos()) {
        return holder;
      }
      Futures.await(Clock.SYSTEM.after(POLL_INTERVAL.toNanos()));
    }
  }

  private String tryLock(Client client) {
    return Futures.await(new JobLock(client, name, flinkJob).tryLock());
  }

  /** An unlock by one that is not the holder only tells who is. */
  static String holder(Client client, String name) {
    return (String) Futures.await(new JobLock(client, name, "an onlooker").unlock());
  }

  /** Renews the lock in the background, and unlocks it when Flink unloads the job's code. */
  public void keep(UserCodeClassLoader job) {
    var closed = new CountDownLatch(1);
    var earlier = KEPT.put(this, closed);
    if (earlier != null) {
      earlier.countDown();
    }
    job.registerReleaseHookIfAbsent(
        "tidemark-lock-" + name + flinkJob,
        () -> Optional.ofNullable(KEPT.remove(this)).ifPresent(CountDownLatch::countDown));
    var shared = new SharedClient(config);
    Runnable renewals =
        () -> {
          try (shared) {
            for (var holder = flinkJob;
                !closed.await(RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS); ) {
              holder = renew(shared.client, holder);
            }
            if (!KEPT.containsKey(this)) {
              unlock(shared.client);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    var thread = new Thread(renewals, "tidemark-lock-" + name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Returns who has the name. Once another job has had it, this one waits like any other. */
  String renew(Client client, String lastHolder) {
    try {
      var holder = lastHolder.equals(flinkJob) ? "" : lastingHolder(client, JobLock.LIFETIME);
      return holder.isEmpty() ? tryLock(client) : holder;
    } catch (Failure unanswered) {
      return lastHolder;
    }
  }

  void unlock(Client client) {
    new JobLock(client, name, flinkJob).unlock().exceptionally(unanswered -> null).join();
  }
}

package dev.tidemark.flink.cluster;

import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.internals.StartingJob;
import java.io.IOException;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.runtime.checkpoint.CheckpointsCleaner;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.util.ExceptionUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews a {@link NameLock} that the job's tasks have taken, so that it outlasts its TaskManagers.
 * For just as long, the job may have {@link DeferredReleases}.
 */
public final class JobManagersLock {
  private static final Logger LOG = LoggerFactory.getLogger(JobManagersLock.class);

  /** A job has one cleaner, though the adaptive scheduler makes a new backend at each restart. */
  private static final Map<CheckpointsCleaner, JobManagersLock> JOBS = new WeakHashMap<>();

  private final JobID job;
  private final Settings settings;
  private volatile boolean isRenewing;

  private JobManagersLock(JobID job, Settings settings) {
    this.job = job;
    this.settings = settings;
  }

  static synchronized void add(JobID job, Settings settings, CheckpointsCleaner cleaner) {
    // One that failed to start is never closed.
    JOBS.entrySet().removeIf(it -> it.getValue().job.equals(job) && it.getKey() != cleaner);
    JOBS.putIfAbsent(cleaner, new JobManagersLock(job, settings));
  }

  /** Tells the subtask's JobManager that its job has the lock. */
  public static void request(Environment subtask, NameLock lock) throws IOException {
    try {
      var request = new Request(subtask.getJobID(), lock.name(), lock.flinkJob());
      subtask.getGlobalAggregateManager().updateGlobalAggregate("tidemark-lock", "", request);
    } catch (IOException | UnsupportedOperationException e) {
      if (ExceptionUtils.findThrowable(e, InterruptedException.class).isPresent()) {
        throw e;
      }
      LOG.warn("Could not ask the JobManager to keep the job's name: {}", e.toString());
    }
  }

  /** Flink runs it on the JobManager. It aggregates nothing. */
  private record Request(JobID job, String name, String holder)
      implements AggregateFunction<String, String, String> {
    @Override
    public String add(String none, String old) {
      start(this);
      return old;
    }

    @Override
    public String createAccumulator() {
      return "";
    }

    @Override
    public String getResult(String value) {
      return value;
    }

    @Override
    public String merge(String earlier, String later) {
      return later;
    }
  }

  /** Whether the job's tasks have told this JobManager that they have the name. */
  static synchronized boolean isKept(JobID job) {
    return JOBS.values().stream().anyMatch(it -> it.job.equals(job) && it.isRenewing);
  }

  private static synchronized void start(Request request) {
    JOBS.forEach(
        (cleaner, it) -> {
          if (it.job.equals(request.job) && !it.isRenewing) {
            it.isRenewing = true;
            var thread = new Thread(() -> it.renew(request, cleaner), "tidemark-lock-" + it.job);
            thread.setDaemon(true);
            thread.start();
          }
        });
  }

  @SuppressWarnings("try")
  private void renew(Request request, CheckpointsCleaner cleaner) {
    try (var shared = new SharedClient(settings.client(Settings.MIN_MEMORY_BYTES));
        var releases = DeferredReleases.start(job)) {
      var lock = new NameLock(shared.client.config(), request.name, request.holder);
      for (var holder = request.holder; !StartingJob.hasEnded(cleaner); ) {
        holder = lock.renew(shared.client, holder);
        Thread.sleep(NameLock.RENEWAL_INTERVAL.toMillis());
      }
      lock.unlock(shared.client);
    } catch (RuntimeException | InterruptedException e) {
      LOG.warn("Could not renew the lock of {} until its tasks restart: {}", job, e.getMessage());
    } finally {
      isRenewing = false;
    }
  }
}

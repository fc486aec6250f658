package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.Failure;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.api.common.JobID;
import org.apache.flink.util.FlinkUserCodeClassLoaders.SafetyNetWrapperClassLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews a {@link NameLock} that the job's tasks have taken, so that it outlasts its TaskManagers.
 *
 * <p>The only sign of a job's end that a backend gets on the JobManager is that Flink closes its
 * class loader. A job without a jar has none of its own, and so gets no renewals.
 */
record JobManagersLock(Settings settings, JobID job, ClassLoader userCode) {
  private static final Logger LOG = LoggerFactory.getLogger(JobManagersLock.class);

  /** By job. The adaptive scheduler makes a new backend at each restart. */
  private static final Set<ClassLoader> RENEWING = ConcurrentHashMap.newKeySet();

  /** All tasks run then, so the job has its name if it needs one. Does not wait. */
  void onCheckpoint() {
    if (isJobAlive() && RENEWING.add(userCode)) {
      var thread = new Thread(this::run, "tidemark-lock-" + job);
      thread.setDaemon(true);
      thread.start();
    }
  }

  private boolean isJobAlive() {
    try {
      return userCode instanceof SafetyNetWrapperClassLoader own && own.getURLs() != null;
    } catch (IllegalStateException closed) {
      return false;
    }
  }

  private void run() {
    try (var shared = new SharedClient(settings.client(Settings.MIN_MEMORY_BYTES))) {
      renew(shared.client, settings.get(TidemarkOptions.JOB));
    } catch (Failure | InterruptedException e) {
      LOG.warn(
          "Could not renew the lock of {}. Its next checkpoint tries again: {}",
          job,
          e.getMessage());
    } finally {
      RENEWING.remove(userCode);
    }
  }

  private void renew(Client client, String name) throws InterruptedException {
    var holder = NameLock.holder(client, name);
    if (holder.startsWith(NameLock.describe(job))) {
      var lock = new NameLock(client.config(), name, holder);
      while (isJobAlive()) {
        holder = lock.renew(client, holder);
        Thread.sleep(NameLock.RENEWAL_INTERVAL.toMillis());
      }
      lock.unlock(client);
    }
  }
}

package dev.tidemark.flink.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.api.common.JobID;

/**
 * The releases of a running job that ride on its next snapshots. Making one durable by itself would
 * cost as many PUTs as an idle partition's snapshot does.
 *
 * <p>Only a checkpoint with a {@link ReleaseMark} is released so. If the node forgets the release,
 * the JobManager repeats it, and if both crash, the next JobManager finds the mark. None follows
 * the job's end, so that is when all are made durable.
 */
final class DeferredReleases implements AutoCloseable {
  /** The class's monitor guards it, and all their fields. */
  private static final Map<JobID, DeferredReleases> RUNNING = new HashMap<>();

  private final JobID job;

  /** Those of the checkpoints that this JobManager has completed, and not yet discarded. */
  private final Set<Long> ids = new HashSet<>();

  /** Each makes one release durable. These were deferred since the last checkpoint completed. */
  private List<Runnable> recent = new ArrayList<>();

  /** These before that, so the next checkpoint's snapshots carry them. */
  private List<Runnable> riding = new ArrayList<>();

  private DeferredReleases(JobID job) {
    this.job = job;
  }

  /** Call it on a JobManager that will close it when the job ends, or is taken from it. */
  static synchronized DeferredReleases start(JobID job) {
    var releases = new DeferredReleases(job);
    RUNNING.put(job, releases);
    return releases;
  }

  /** A checkpoint with a mark has completed. Confirming what rode on it costs no PUT. */
  static void onComplete(JobID job, long id) {
    List<Runnable> carried = List.of();
    synchronized (DeferredReleases.class) {
      var releases = RUNNING.get(job);
      if (releases != null) {
        releases.ids.add(id);
        carried = releases.advance();
      }
    }
    carried.forEach(Runnable::run);
  }

  private List<Runnable> advance() {
    var carried = riding;
    riding = recent;
    recent = new ArrayList<>();
    return carried;
  }

  /** Returns false if a release of this id must be made durable at once. */
  static synchronized boolean tryDefer(long id, Runnable confirm) {
    var owner = RUNNING.values().stream().filter(it -> it.ids.contains(id)).findAny();
    owner.ifPresent(it -> it.recent.add(confirm));
    return owner.isPresent();
  }

  /** No further release of this id is deferred. */
  static synchronized void forget(long id) {
    RUNNING.values().forEach(it -> it.ids.remove(id));
  }

  @Override
  public void close() {
    var all = new ArrayList<Runnable>();
    synchronized (DeferredReleases.class) {
      RUNNING.remove(job, this);
      all.addAll(advance());
      all.addAll(advance());
    }
    all.forEach(Runnable::run);
  }
}

package dev.tidemark.streams;

import dev.tidemark.client.Client;
import dev.tidemark.client.Failure;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all the stores of one Streams instance share. */
final class Worker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final long AUDIT_EVERY_MS = 100;

  final Client client;
  final Log log;
  final boolean prefetches;
  final TimeLimit timeLimit;

  /** Null if the user names none. */
  final PrefetchKeys prefetchKeys;

  /** Has at most one thread for each store. */
  final ExecutorService opener = Executors.newCachedThreadPool(task -> thread(task, "opener"));

  final Set<Feed> feeds = ConcurrentHashMap.newKeySet();

  /** The stores that were left local, so that each is logged once. */
  final Set<String> localStores = ConcurrentHashMap.newKeySet();

  private final ScheduledExecutorService auditor =
      Executors.newSingleThreadScheduledExecutor(task -> thread(task, "auditor"));

  Worker(TidemarkConfig config, Log log) {
    this.log = log;
    client = new Client(config.client);
    prefetches = config.getBoolean(TidemarkConfig.PREFETCH);
    timeLimit = new TimeLimit(config.getLong(TidemarkConfig.MAX_TIMESTAMP_AHEAD_MS));
    prefetchKeys = config.getConfiguredInstance(TidemarkConfig.PREFETCH_KEYS, PrefetchKeys.class);
    auditor.scheduleWithFixedDelay(this::audit, 0, AUDIT_EVERY_MS, TimeUnit.MILLISECONDS);
  }

  private static Thread thread(Runnable task, String name) {
    var thread = new Thread(task, "tidemark-" + name);
    thread.setDaemon(true);
    return thread;
  }

  private void audit() {
    feeds.removeIf(feed -> feed.partition.failure() != null);
    for (var feed : feeds) {
      try {
        feed.audit();
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.RETRY) {
          feed.partition.fail(failure);
        }
        LOG.debug("Cannot compare {} with its changelog: {}", feed.partition, failure.getMessage());
      } catch (RuntimeException e) {
        feed.partition.fail(new Failure(Failure.Kind.REOPEN, "its audit failed: " + e));
      }
    }
  }

  @Override
  public void close() {
    auditor.shutdownNow();
    opener.shutdownNow();
    client.close();
    log.close();
  }
}

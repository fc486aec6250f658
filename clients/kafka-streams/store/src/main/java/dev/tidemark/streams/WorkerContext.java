package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.CHECK_SETTINGS_MS;
import static dev.tidemark.streams.Constants.OPEN_WRITES_HEAP_BYTES;
import static dev.tidemark.streams.Constants.REHEARSALS_PER_TIMEOUT;
import static dev.tidemark.streams.Constants.VERIFY_EVERY_MS;

import dev.tidemark.client.Client;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Partition;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.Topology;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all the stores of one Streams instance share. */
final class WorkerContext implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerContext.class);

  final String job;
  final Client client;
  final Changelogs log;

  /** Exactly-once. Otherwise a record is committed once Kafka has acknowledged it. */
  final boolean transactional;

  final Duration maxPollInterval;

  /** How many stream threads share the memory. */
  volatile int threads = 1;

  /** Beyond this they fail. Tests lower it. */
  long maxOpenBytes;

  final boolean prefetches;
  final FutureTimestampLimit timeLimit;

  /** Null if the user names none. */
  final PrefetchKeys prefetchKeys;

  /** Has at most one thread for each store. */
  final ExecutorService opener = Executors.newCachedThreadPool(task -> thread(task, "opener"));

  final Set<SegmentFeeder> feeders = ConcurrentHashMap.newKeySet();

  /** Held while a {@link LogCoverage} reads a changelog. */
  final Object coverageLock = new Object();

  /** The stores that were left local, so that each is logged once. */
  final Set<String> localStores = ConcurrentHashMap.newKeySet();

  /** Those of {@link UnloggedStores}, if Streams would erase them. */
  volatile Set<Integer> unloggedSubtopologies = Set.of();

  /** Null unless the job has opted in to rehearsals. */
  final Topology rehearsed;

  /** See {@link RehearsalThread#run}. */
  final Duration rehearsalBudget;

  /** The partitions that have a {@link TimeIndex}, which share its memory. */
  final Set<Partition> indexed = ConcurrentHashMap.newKeySet();

  /**
   * For each changelog, the latest time that an emission has asked for. It outlives the task, which
   * that emission may have cost its transaction.
   */
  final Map<TopicPartition, Long> emittedUntil = new ConcurrentHashMap<>();

  /**
   * For each changelog whose store is to be replayed with a longer retention, how many more opens
   * may try that. See {@link RemoteTimedStore#checkKept}.
   */
  final Map<TopicPartition, Integer> replayAttempts = new ConcurrentHashMap<>();

  /** When the log last said of each store that it waits on most records. */
  final Map<String, Long> warnedOfWaits = new ConcurrentHashMap<>();

  private final ScheduledExecutorService verifier =
      Executors.newSingleThreadScheduledExecutor(task -> thread(task, "verifier"));

  WorkerContext(TidemarkConfig config, Changelogs log) {
    this.log = log;
    job = TidemarkConfig.job(config.originals());
    client = new Client(config.client, ThreadContext::retriesRequest);
    maxPollInterval = config.maxPollInterval();
    maxOpenBytes = Math.max(config.client.memoryBytes(), OPEN_WRITES_HEAP_BYTES);
    transactional = config.isTransactional();
    prefetches = config.getBoolean(TidemarkConfig.PREFETCH);
    timeLimit = new FutureTimestampLimit(config.getLong(TidemarkConfig.MAX_TIMESTAMP_AHEAD_MS));
    rehearsed = (Topology) config.originals().get(TidemarkConfig.REHEARSED_TOPOLOGY);
    rehearsalBudget = config.maxStall().dividedBy(REHEARSALS_PER_TIMEOUT);
    prefetchKeys = config.getConfiguredInstance(TidemarkConfig.PREFETCH_KEYS, PrefetchKeys.class);
    verifier.scheduleWithFixedDelay(this::verify, 0, VERIFY_EVERY_MS, TimeUnit.MILLISECONDS);
    verifier.scheduleWithFixedDelay(
        this::checkSettings, CHECK_SETTINGS_MS, CHECK_SETTINGS_MS, TimeUnit.MILLISECONDS);
  }

  private static Thread thread(Runnable task, String name) {
    var thread = new Thread(task, "tidemark-" + name);
    thread.setDaemon(true);
    return thread;
  }

  private void verify() {
    feeders.removeIf(feeder -> feeder.partition.failure() != null);
    for (var feeder : feeders) {
      try {
        feeder.verify();
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.RETRY) {
          feeder.partition.fail(failure);
        }
        LOG.debug(
            "Cannot compare {} with its changelog: {}", feeder.partition, failure.getMessage());
      } catch (RuntimeException e) {
        feeder.partition.fail(new Failure(Failure.Kind.REOPEN, "its audit failed: " + e));
      }
    }
  }

  /** Each open has checked them, but an operator can change them at any time. */
  private void checkSettings() {
    var byTopic = feeders.stream().collect(Collectors.groupingBy(it -> it.changelog.topic()));
    for (var topic : byTopic.keySet()) {
      try {
        log.checkSettings(topic);
      } catch (RuntimeException e) {
        if (!(e instanceof Failure failure && failure.isFatal())) {
          LOG.debug("Cannot check the settings of {}: {}", topic, e.toString());
          return;
        }
        byTopic.get(topic).forEach(feeder -> feeder.partition.fail(failure));
      }
    }
  }

  @Override
  public void close() {
    verifier.shutdownNow();

    opener.shutdownNow();
    client.close();
    log.close();
  }
}

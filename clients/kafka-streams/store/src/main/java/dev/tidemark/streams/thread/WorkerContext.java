package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.MAX_OPEN_WRITES_HEAP_BYTES;
import static dev.tidemark.streams.thread.Constants.OPEN_WRITES_HEAP_BYTES;

import dev.tidemark.client.Client;
import dev.tidemark.client.DaemonThreads;
import dev.tidemark.client.Partition;
import dev.tidemark.client.SpillConfig;
import dev.tidemark.streams.changelog.ChangelogAccess;
import dev.tidemark.streams.changelog.Changelogs;
import dev.tidemark.streams.config.JobSettings;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;

/** What all the stores of one Streams instance share. */
public final class WorkerContext implements AutoCloseable {

  public final JobSettings settings;
  public final Client client;
  public final ChangelogAccess changelogs;
  public final PauseRequests pauses;

  /** How many stream threads share the memory. */
  public volatile int threads = 1;

  /** The memory of which uncommitted writes get their share. */
  final long writeMemoryBytes;

  /** Uncommitted writes beyond this fail. Tests lower it. */
  public long maxOpenBytes;

  /** Has at most one thread for each store. */
  public final ExecutorService opener =
      Executors.newCachedThreadPool(new DaemonThreads("tidemark-opener"));

  /** The stores that were left local, so that each is logged once. */
  public final Set<String> localStores = ConcurrentHashMap.newKeySet();

  /** Those of {@code UnloggedStores}, if Streams would erase them. */
  public volatile Set<Integer> unloggedSubtopologies = Set.of();

  /** The job names no session timeout, and a task that moves by mistake costs it only time. */
  public volatile boolean mayShortenSession;

  /** The partitions that have a {@code TimeScan}, which share its memory. */
  public final Set<Partition> indexed = ConcurrentHashMap.newKeySet();

  /**
   * For each changelog, the latest time that an emission has asked for. It outlives the task, which
   * that emission may have cost its transaction.
   */
  public final Map<TopicPartition, Long> emittedUntil = new ConcurrentHashMap<>();

  /**
   * @param retries whether the calling thread is to repeat a request that has timed out
   */
  public WorkerContext(JobSettings settings, Changelogs log, BooleanSupplier retries) {
    this.settings = settings;
    client =
        new Client(
            settings.client(),
            retries,
            new SpillConfig(settings.stateFolder(), settings.tailFileBytes()));
    changelogs = new ChangelogAccess(client, log, settings, () -> new PollDeadline(settings));
    pauses = new PauseRequests(log);

    writeMemoryBytes = Math.min(settings.client().memoryBytes(), MAX_OPEN_WRITES_HEAP_BYTES);
    maxOpenBytes = Math.max(writeMemoryBytes, OPEN_WRITES_HEAP_BYTES);
  }

  @Override
  public void close() {
    changelogs.verifier.close();
    pauses.close();

    opener.shutdownNow();
    client.close();
    changelogs.log.close();
  }
}

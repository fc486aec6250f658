package dev.tidemark.client;

import java.time.Duration;
import java.util.List;

/**
 * How a worker uses the store.
 *
 * @param seeds the addresses of any nodes
 * @param memoryBytes of direct memory, for the caches and tails of all partitions
 * @param hedgeAfter a read goes to the standby too once the primary has been silent for this long
 * @param timeout a read or an open gives up after this long
 * @param segmentDelay commits are sent together this often, unless there are external readers
 * @param readZone reads go to a standby of this zone, rather than to a primary of another. May be
 *     null.
 */
public record ClientConfig(
    List<String> seeds,
    long memoryBytes,
    Duration hedgeAfter,
    Duration timeout,
    Credentials credentials,
    Duration segmentDelay,
    String readZone) {
  /** What a job's settings call the seeds. */
  public static final String NODES = "tidemark.nodes";

  /** And what they call the memory. */
  public static final String MEMORY_BYTES = "tidemark.memory.bytes";

  public static final Duration DEFAULT_SEGMENT_DELAY = Duration.ofSeconds(1);

  /** With defaults for the rest. */
  public ClientConfig(
      List<String> seeds,
      long memoryBytes,
      Duration hedgeAfter,
      Duration timeout,
      Credentials credentials) {
    this(seeds, memoryBytes, hedgeAfter, timeout, credentials, DEFAULT_SEGMENT_DELAY);
  }

  /** With no zone for its reads. */
  public ClientConfig(
      List<String> seeds,
      long memoryBytes,
      Duration hedgeAfter,
      Duration timeout,
      Credentials credentials,
      Duration segmentDelay) {
    this(seeds, memoryBytes, hedgeAfter, timeout, credentials, segmentDelay, null);
  }

  public ClientConfig withMemoryBytes(long bytes) {
    return new ClientConfig(seeds, bytes, hedgeAfter, timeout, credentials, segmentDelay, readZone);
  }

  public ClientConfig withReadZone(String zone) {
    return new ClientConfig(
        seeds, memoryBytes, hedgeAfter, timeout, credentials, segmentDelay, zone);
  }
}

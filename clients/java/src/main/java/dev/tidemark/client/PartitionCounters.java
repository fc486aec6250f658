package dev.tidemark.client;

import java.util.concurrent.atomic.LongAdder;

/** One partition's metrics, summed over all the opens that share this object. */
public final class PartitionCounters {
  /** Reads answered from the overlay or the cache. */
  public final LongAdder hits = new LongAdder();

  /** Requests that a read had to send and wait for. */
  public final LongAdder misses = new LongAdder();

  /** How long reads have waited for nodes, and for prefetches that were under way. */
  public final LongAdder waitNanos = new LongAdder();

  /** Keys and prefixes that were prefetched. */
  public final LongAdder prefetches = new LongAdder();

  /** Those of them that were then read. */
  public final LongAdder usedPrefetches = new LongAdder();

  public final LongAdder hedgedReads = new LongAdder();
  public final LongAdder standbyReads = new LongAdder();
  public final LongAdder replayedRecords = new LongAdder();
  public final LongAdder resentSegments = new LongAdder();
}

package dev.tidemark.flink.store;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Moves the stream time of a store's shards. Nodes drop a row once that has risen by the TTL since
 * its write.
 *
 * <p>The wall clock will not do, since one reading that is far ahead would empty the store. So each
 * shard goes on from where it stood, no faster than either the wall clock or a monotonic one. It
 * never catches up, not after downtime either: that would drop rows early. Reads hide expired rows
 * anyway, so a lag only frees their space later.
 */
final class StreamClock {
  /** The two clocks tick at different moments, so a step may use this much of earlier time. */
  private static final long MAX_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final long[] startsMs;
  private long lastWallMs;
  private long lastNanos = System.nanoTime();
  private long slackNanos;
  private long elapsedMs;

  StreamClock(List<Shard> shards, long wallMs) {
    startsMs = shards.stream().mapToLong(shard -> shard.partition.streamTime()).toArray();
    lastWallMs = wallMs;
  }

  /** The timestamp of a write to the shard with this index. */
  synchronized long timestamp(int shard, long wallMs) {
    long nanos = System.nanoTime();
    long passedNanos = slackNanos + (nanos - lastNanos);
    long stepMs =
        Math.min(Math.max(0, wallMs - lastWallMs), TimeUnit.NANOSECONDS.toMillis(passedNanos));
    slackNanos = Math.min(passedNanos - TimeUnit.MILLISECONDS.toNanos(stepMs), MAX_SLACK_NANOS);
    elapsedMs += stepMs;
    lastWallMs = wallMs;
    lastNanos = nanos;
    return startsMs[shard] + elapsedMs;
  }
}

package dev.tidemark.streams;

import dev.tidemark.client.Wire.Settings;

/**
 * A store as the topology asks for it.
 *
 * @param timestamped whether Streams puts and expects values that start with their timestamp
 * @param retentionMs Kafka's, for windows and sessions. A key-value store's is {@link RowExpiry}'s,
 *     or 0
 */
record StoreSpec(String name, RowLayout layout, boolean timestamped, long retentionMs) {
  private static final long SHORTEST_SEGMENT_MS = 60_000;

  /** For a store that does not exist yet. */
  Settings settings() {
    if (layout == RowLayout.KEY_VALUE) {
      return Settings.getDefaultInstance();
    }
    long keptMs = retentionMs + (layout == RowLayout.SESSION ? segmentMs() : 1);
    return Settings.newBuilder().setRetentionMs(Math.max(0, keptMs)).setEscapedPrefix(true).build();
  }

  /** Whether a store with these settings keeps its rows for long enough. */
  boolean accepts(Settings settings) {
    long keptMs = settings.getRetentionMs();
    return keptMs == 0
        || (layout != RowLayout.KEY_VALUE && Long.compareUnsigned(keptMs, retentionMs) > 0);
  }

  /** RocksDB's stores drop expired rows in segments of this length. */
  long segmentMs() {
    return Math.max(retentionMs / 2, SHORTEST_SEGMENT_MS);
  }
}

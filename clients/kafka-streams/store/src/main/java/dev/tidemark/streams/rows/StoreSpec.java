package dev.tidemark.streams.rows;

import dev.tidemark.client.Wire.Settings;

/**
 * A store as the topology asks for it.
 *
 * @param timestamped whether Streams puts and expects values that start with their timestamp
 * @param retentionMs Kafka's, for windows and sessions. A key-value store's is {@code RowExpiry}'s,
 *     or 0
 * @param emitsFinal whether the DSL has said that it emits the windows or sessions as they close
 * @param isOfDsl whether the DSL has asked for it, and so would have said that
 */
public record StoreSpec(
    String name,
    RowLayout layout,
    boolean timestamped,
    long retentionMs,
    boolean emitsFinal,
    boolean isOfDsl) {
  private static final long SHORTEST_SEGMENT_MS = 60_000;

  public StoreSpec(String name, RowLayout layout, boolean timestamped, long retentionMs) {
    this(name, layout, timestamped, retentionMs, false, false);
  }

  public StoreSpec withEmitsFinal(boolean emits) {
    return new StoreSpec(name, layout, timestamped, retentionMs, emits, isOfDsl);
  }

  public StoreSpec withIsOfDsl(boolean isOfDsl) {
    return new StoreSpec(name, layout, timestamped, retentionMs, emitsFinal, isOfDsl);
  }

  /** Whether it may emit on close: with a supplier of the job's own, only an emission tells. */
  public boolean mayEmitFinal() {
    return emitsFinal || (layout.isTimed() && !isOfDsl);
  }

  /** For a store that does not exist yet. It keeps expired rows for as long as RocksDB may. */
  public Settings settings() {
    if (!layout.isTimed()) {
      return Settings.getDefaultInstance();
    }
    long keptMs = retentionMs + segmentMs();
    return Settings.newBuilder().setRetentionMs(Math.max(0, keptMs)).setEscapedPrefix(true).build();
  }

  /** Whether a store with these settings keeps its rows for long enough. */
  public boolean accepts(Settings settings) {
    long keptMs = settings.getRetentionMs();
    if (layout == RowLayout.SESSION && emitsFinal) {
      return keepsSegment(keptMs);
    }
    return keptMs == 0 || (layout.isTimed() && Long.compareUnsigned(keptMs, retentionMs) > 0);
  }

  /** Sessions that are emitted on close need that: they are read once they have expired. */
  public boolean keepsSegment(long keptMs) {
    return keptMs == 0 || Long.compareUnsigned(keptMs, retentionMs + segmentMs()) >= 0;
  }

  /**
   * Kafka's stores hide a window or a session once stream time is this far past it. One that is
   * emitted on close stays 1 ms longer. It is 0 for a key-value store.
   */
  public long shownForMs() {
    return switch (layout) {
      case KEY_VALUE, BUFFER -> 0;
      case SESSION -> retentionMs;
      case WINDOW -> Math.max(retentionMs, retentionMs + (emitsFinal ? 1 : 0));
    };
  }

  /** The start of the oldest segment that RocksDB's store has at this stream time. */
  public long firstSegment(long streamTime) {
    return (streamTime - retentionMs) / segmentMs() * segmentMs();
  }

  /** At this stream time, an emission on close finds all rows from the result on. */
  public long emitsFrom(long streamTime) {
    return layout == RowLayout.SESSION ? firstSegment(streamTime) : streamTime - retentionMs + 1;
  }

  /** RocksDB's stores drop expired rows in segments of this length. */
  public long segmentMs() {
    return Math.max(retentionMs / 2, SHORTEST_SEGMENT_MS);
  }
}

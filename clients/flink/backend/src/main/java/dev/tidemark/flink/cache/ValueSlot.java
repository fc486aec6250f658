package dev.tidemark.flink.cache;

import dev.tidemark.flink.rows.LargeValues;
import java.util.stream.Stream;

/** The one row of a value, reducing or aggregating state. */
final class ValueSlot extends Slot {
  /** Null if there is no row, or if that is not known. */
  byte[] value;

  private boolean isKnown;
  private boolean isDirty;

  /** False if the partition is known to have no row. A delete then need not reach it. */
  private boolean mayBeStored = true;

  /** Null if the partition has not been asked. */
  private StoredPieces pieces;

  ValueSlot(CachedRows home, CacheKey key) {
    super(home, key);
  }

  void learn(byte[] stored) {
    value = stored;
    isKnown = true;
    mayBeStored = stored != null;
    pieces = StoredPieces.of(bytes, stored);
  }

  /** With a TTL all of a large value's pieces are written again, or some would expire early. */
  void write(byte[] next, boolean hasTtl) {
    if (pieces != null && pieces.count() > 0) {
      if (hasTtl || next == null) {
        pieces.current().clear();
      } else {
        LargeValues.clearChanged(pieces.current(), value, next);
      }
    }
    value = next;
    isKnown = true;
    isDirty = next != null || mayBeStored;
  }

  @Override
  long contentBytes() {
    return heapBytes(value);
  }

  @Override
  long flushCost() {
    return isDirty ? ROW_COST + bytes.length + contentBytes() : 0;
  }

  @Override
  Stream<byte[]> blindWrites() {
    return pieces == null ? Stream.of(bytes) : Stream.empty();
  }

  @Override
  void flush(RemoteRows remote) {
    remote.put(bytes, value, pieces, timestamp);
    pieces = StoredPieces.of(bytes, value);
    isDirty = false;
    mayBeStored = value != null;
  }

  @Override
  void forget() {
    value = null;
    pieces = null;
    isKnown = false;
    mayBeStored = true;
  }

  @Override
  boolean isWhole() {
    return isKnown;
  }
}

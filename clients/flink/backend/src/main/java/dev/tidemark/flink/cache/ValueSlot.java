package dev.tidemark.flink.cache;

/** The one row of a value, reducing or aggregating state. */
final class ValueSlot extends Slot {
  /** Null if there is no row, or if that is not known. */
  byte[] value;

  private boolean isKnown;
  private boolean isDirty;

  /** False if the partition is known to have no row. A delete then need not reach it. */
  private boolean mayBeStored = true;

  ValueSlot(CachedRows home, CacheKey key) {
    super(home, key);
  }

  void learn(byte[] stored) {
    value = stored;
    isKnown = true;
    mayBeStored = stored != null;
  }

  void write(byte[] next) {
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
  void flush(RemoteRows remote) {
    remote.put(bytes, value, timestamp);
    isDirty = false;
    mayBeStored = value != null;
  }

  @Override
  void forget() {
    value = null;
    isKnown = false;
    mayBeStored = true;
  }

  @Override
  boolean isWhole() {
    return isKnown;
  }
}

package dev.tidemark.flink.cache;

/** The dirty slots, in the order in which they became so. The slots themselves are its links. */
final class DirtyQueue {
  private Slot oldest;
  private Slot newest;

  /** Null if it is empty. */
  Slot oldest() {
    return oldest;
  }

  void add(Slot slot) {
    slot.older = newest;
    if (newest == null) {
      oldest = slot;
    } else {
      newest.newer = slot;
    }
    newest = slot;
  }

  void remove(Slot slot) {
    if (slot.older == null) {
      oldest = slot.newer;
    } else {
      slot.older.newer = slot.newer;
    }
    if (slot.newer == null) {
      newest = slot.older;
    } else {
      slot.newer.older = slot.older;
    }
    slot.older = slot.newer = null;
  }
}

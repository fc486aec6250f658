package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.Constants.MIN_TABLE_SLOTS;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.PagedBytes;

/**
 * A hash table of some of a log's entries, with linear probing. A slot is one long: the top 28 bits
 * of the hash, and the low 36 of the entry's address in words. It is 0 if empty.
 */
final class EntryTable {
  /** No entry has this address. */
  static final long NONE = -1;

  /** Tells apart the entries that have one hash. */
  interface Matcher {
    boolean matches(long entry, Prefix key);
  }

  private static final int ADDRESS_BITS = 36;
  private static final int HASH_BITS = Long.SIZE - ADDRESS_BITS;
  private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;

  private final PagePool pool;
  private final EntryLog log;
  private final Matcher matcher;
  private PagedBytes slots;

  /** A power of two, or 0 while it is empty. */
  private long capacity;

  private long count;

  EntryTable(PagePool pool, EntryLog log, Matcher matcher) {
    this.pool = pool;
    this.log = log;
    this.matcher = matcher;
    slots = new PagedBytes(pool);
  }

  boolean isEmpty() {
    return count == 0;
  }

  long sizeBytes() {
    return slots.sizeBytes();
  }

  private static long tag(int hash) {
    return Math.max(1, hash >>> (Integer.SIZE - HASH_BITS));
  }

  private static long pack(int hash, long entry) {
    return tag(hash) << ADDRESS_BITS | (entry / Long.BYTES & ADDRESS_MASK);
  }

  private long entry(long packed) {
    long first = log.bytes.first();
    return first + (packed - first / Long.BYTES & ADDRESS_MASK) * Long.BYTES;
  }

  private long home(long tag) {
    return tag * capacity >>> HASH_BITS;
  }

  private long next(long slot) {
    return (slot + 1) & (capacity - 1);
  }

  private long get(long slot) {
    return slots.getLong(slot * Long.BYTES);
  }

  private void set(long slot, long packed) {
    slots.putLong(slot * Long.BYTES, packed);
  }

  /** The entry of {@code key}, or {@link #NONE}. */
  long find(Prefix key) {
    if (isEmpty()) {
      return NONE;
    }
    long tag = tag(key.hashCode());
    for (long slot = home(tag), packed; (packed = get(slot)) != 0; slot = next(slot)) {
      if (packed >>> ADDRESS_BITS == tag && matcher.matches(entry(packed), key)) {
        return entry(packed);
      }
    }
    return NONE;
  }

  /** The slot that has {@code packed}, or else the empty one where it belongs. */
  private long slotOf(long packed) {
    long slot = home(packed >>> ADDRESS_BITS);
    for (long found; (found = get(slot)) != 0 && found != packed; ) {
      slot = next(slot);
    }
    return slot;
  }

  void add(long entry) {
    if (++count > capacity / 4 * 3) {
      resize(Math.max(MIN_TABLE_SLOTS, 2 * capacity));
    }
    long packed = pack(log.hash(entry), entry);
    set(slotOf(packed), packed);
  }

  /** Returns false if it has no such entry. */
  boolean move(long from, long to) {
    int hash = log.hash(to);
    long slot = existingSlot(pack(hash, from));
    if (slot != NONE) {
      set(slot, pack(hash, to));
    }
    return slot != NONE;
  }

  private long existingSlot(long packed) {
    long slot = isEmpty() ? NONE : slotOf(packed);
    return slot == NONE || get(slot) == 0 ? NONE : slot;
  }

  /** Returns false if it has no such entry. */
  boolean remove(long entry) {
    long hole = existingSlot(pack(log.hash(entry), entry));
    if (hole == NONE) {
      return false;
    }
    // Backward shift: each later entry of the run moves into the hole, unless its home is beyond.
    for (long slot = next(hole), packed; (packed = get(slot)) != 0; slot = next(slot)) {
      long mask = capacity - 1;
      if ((slot - home(packed >>> ADDRESS_BITS) & mask) >= (slot - hole & mask)) {
        set(hole, packed);
        hole = slot;
      }
    }
    set(hole, 0);
    if (--count == 0) {
      clear();
    } else if (count < capacity / 8 && capacity > MIN_TABLE_SLOTS) {
      resize(capacity / 2);
    }
    return true;
  }

  private void resize(long newCapacity) {
    var old = slots;
    capacity = newCapacity;
    slots = PagedBytes.zeros(pool, capacity * Long.BYTES);
    for (long at = old.first(); at < old.end(); at += Long.BYTES) {
      long packed = old.getLong(at);
      if (packed != 0) {
        set(slotOf(packed), packed);
      }
    }
    old.clear();
  }

  void clear() {
    slots.clear();
    capacity = count = 0;
  }
}

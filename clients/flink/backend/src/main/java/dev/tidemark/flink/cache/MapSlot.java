package dev.tidemark.flink.cache;

import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import dev.tidemark.client.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Some or all of the rows of a map, or of a key group's timers. */
final class MapSlot extends Slot {
  /** The fields, and the collections while they are empty. */
  private static final int OVERHEAD_BYTES = 208;

  /** An entry, and its node in the hash table. */
  private static final int ENTRY_BYTES = 64;

  /** An entry's places in the hash table and in the dirty list. Neither array shrinks. */
  private static final int PLACE_BYTES = 16;

  private static final int TREE_NODE_BYTES = 40;

  /** A map with more entries may be in use for ever, so it loses them one by one. */
  private static final int LARGE_ENTRIES = 128;

  private static final int CLEAN = -1;

  static final class Entry extends CacheKey {
    /** Null for a key that a lookup has not found, or for a delete until it has been flushed. */
    byte[] value;

    /** False if the partition is known to have no row. A delete then need not reach it. */
    private boolean mayBeStored;

    private boolean isUsed;
    private short usedAt;

    /** Its index in the dirty list. */
    private int dirtyAt = CLEAN;

    private Entry(CacheKey key, boolean mayBeStored) {
      super(key);
      this.mayBeStored = mayBeStored;
    }

    private long rowBytes() {
      return heapBytes(bytes) + heapBytes(value);
    }
  }

  private Map<CacheKey, Entry> entries = new HashMap<>(2);
  private List<Entry> dirty = new ArrayList<>(0);

  /** The entries that have a value. Null until the whole map is scanned. */
  private NavigableMap<byte[], Entry> sorted;

  /** A lookup has checked whether the partition has no rows of it. */
  boolean wasProbed;

  /** A scan has found more rows than its first page had. */
  boolean isLong;

  private boolean isWhole;
  private int presentEntries;
  private int mostEntries;
  private long rowBytes;
  private long flushCost;

  MapSlot(CachedRows home, CacheKey prefix) {
    super(home, prefix);
  }

  /** Null if it has none for the key. If it is whole, there is then no such row. */
  Entry find(CacheKey key) {
    var entry = entries.get(key);
    if (entry != null) {
      noteUse(entry);
    }
    return entry;
  }

  /** A large map's entries come and go one by one, so each counts for itself. */
  @Override
  void noteAccess() {
    if (!isLarge()) {
      super.noteAccess();
    }
  }

  private void noteUse(Entry entry) {
    entry.isUsed = true;
    long ownBytes = isLarge() ? ENTRY_BYTES + PLACE_BYTES + entry.rowBytes() : 0;
    entry.usedAt = home.payoff.noteUse(entry.usedAt, ownBytes);
  }

  boolean hasRows() {
    return presentEntries > 0;
  }

  /**
   * Returns whether it has an entry for the key, which then outlasts the next {@link #dropUnused}.
   */
  boolean keepForRead(CacheKey key) {
    var entry = entries.get(key);
    if (entry != null) {
      entry.isUsed = true;
    }
    return entry != null;
  }

  /** Takes in a row of the partition, or null for none, unless it has an entry for that. */
  Entry learn(CacheKey key, byte[] stored) {
    var entry = entries.get(key);
    if (entry == null) {
      entry = add(key, stored != null);
      setValue(entry, stored);
    }
    return entry;
  }

  void learnForRead(CacheKey key, byte[] stored) {
    learn(key, stored).isUsed = true;
  }

  /** Takes in all the rows that the partition has. Its dirty entries stand above them. */
  void learnAll(List<Row> stored) {
    dirty.forEach(entry -> entry.mayBeStored = false);
    for (var row : stored) {
      var key = new CacheKey(row.key);
      var entry = entries.get(key);
      if (entry == null) {
        setValue(add(key, true), row.value);
      } else {
        entry.mayBeStored = true;
      }
    }
    // Backwards, since a removal moves the last one.
    for (int at = dirty.size() - 1; at >= 0; at--) {
      var entry = dirty.get(at);
      if (entry.value == null && !entry.mayBeStored) {
        markClean(entry);
        remove(entry);
      }
    }
    isWhole = true;
  }

  /** A null value deletes. The caller may know that the key {@code isNew}, and so has no row. */
  void write(CacheKey key, byte[] value, boolean isNew) {
    var entry = find(key);
    if (entry == null) {
      entry = add(key, !isWhole && !isNew);
    }
    markClean(entry);
    setValue(entry, value);
    if (value == null && !entry.mayBeStored) {
      remove(entry);
    } else {
      entry.dirtyAt = dirty.size();
      dirty.add(entry);
      flushCost += ROW_COST + entry.rowBytes();
    }
  }

  private Entry add(CacheKey key, boolean mayBeStored) {
    var entry = new Entry(key, mayBeStored);
    entry.usedAt = home.payoff.now();
    entries.put(entry, entry);
    mostEntries = Math.max(mostEntries, entries.size());
    rowBytes += entry.rowBytes();
    return entry;
  }

  /** It must be clean, and have no value. */
  private void remove(Entry entry) {
    entries.remove(entry);
    rowBytes -= entry.rowBytes();
  }

  private void setValue(Entry entry, byte[] value) {
    if (entry.value == null && value != null) {
      presentEntries++;
      if (sorted != null) {
        sorted.put(entry.bytes, entry);
      }
    } else if (entry.value != null && value == null) {
      presentEntries--;
      if (sorted != null) {
        sorted.remove(entry.bytes);
      }
    }
    rowBytes += heapBytes(value) - heapBytes(entry.value);
    entry.value = value;
  }

  private void markClean(Entry entry) {
    if (entry.dirtyAt != CLEAN) {
      var last = dirty.remove(dirty.size() - 1);
      if (last != entry) {
        dirty.set(entry.dirtyAt, last);
        last.dirtyAt = entry.dirtyAt;
      }
      entry.dirtyAt = CLEAN;
      flushCost -= ROW_COST + entry.rowBytes();
    }
  }

  /** The first {@code limit} rows of a range that ends with the map. It must be whole. */
  ReadBatch.Page page(Range range, int limit) {
    if (presentEntries == 0) {
      return new ReadBatch.Page(List.of(), null);
    } else if (sorted == null) {
      sorted = new TreeMap<>(Range::compare);
      for (var entry : entries.values()) {
        if (entry.value != null) {
          sorted.put(entry.bytes, entry);
        }
      }
    }
    var rows = new ArrayList<Row>(Math.min(limit, presentEntries));
    var unread = range.start() == bytes ? sorted : sorted.tailMap(range.start(), true);
    for (var entry : unread.values()) {
      if (rows.size() == limit) {
        var rest = new Range(Range.after(rows.get(limit - 1).key), range.end());
        return new ReadBatch.Page(rows, rest);
      }
      noteUse(entry);
      rows.add(Row.of(entry.bytes, entry.value));
    }
    return new ReadBatch.Page(rows, null);
  }

  boolean isLarge() {
    return mostEntries > LARGE_ENTRIES;
  }

  /** Drops the entries that have not been used since the last call. It must be clean. */
  void dropUnused() {
    var used = entries.values().stream().filter(it -> it.isUsed).toList();
    boolean staysWhole = isWhole && used.size() == entries.size();
    if (used.size() < mostEntries) {
      dropEntries();
      used.forEach(it -> learn(it, it.value));
      isWhole = staysWhole;
    } else {
      used.forEach(it -> it.isUsed = false);
    }
  }

  @Override
  long contentBytes() {
    long treeBytes = sorted == null ? 0 : (long) TREE_NODE_BYTES * (presentEntries + 1);
    long entryBytes = (long) ENTRY_BYTES * entries.size() + (long) PLACE_BYTES * mostEntries;
    return OVERHEAD_BYTES + entryBytes + treeBytes + rowBytes;
  }

  @Override
  long flushCost() {
    return flushCost;
  }

  @Override
  Stream<byte[]> blindWrites() {
    return dirty.stream().filter(it -> it.mayBeStored).map(it -> it.bytes);
  }

  @Override
  void flush(RemoteRows remote) {
    dirty.sort(null);
    for (var entry : dirty) {
      remote.put(entry.bytes, entry.value, entry.mayBeStored ? null : StoredPieces.NONE, timestamp);
      entry.dirtyAt = CLEAN;
      entry.mayBeStored = true;
      if (entry.value == null) {
        remove(entry);
      }
    }
    dirty.clear();
    flushCost = 0;
  }

  @Override
  void forget() {
    dropEntries();
    wasProbed = isLong = false;
  }

  private void dropEntries() {
    entries = new HashMap<>(2);
    dirty = new ArrayList<>(0);
    sorted = null;
    isWhole = false;
    presentEntries = mostEntries = 0;
    rowBytes = 0;
  }

  @Override
  boolean isWhole() {
    return isWhole;
  }
}

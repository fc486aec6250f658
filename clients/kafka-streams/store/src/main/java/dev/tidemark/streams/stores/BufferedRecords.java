package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.BUFFERED_RECORD_BYTES;
import static dev.tidemark.streams.stores.Constants.BUFFER_BURST_BYTES;
import static dev.tidemark.streams.stores.Constants.MAX_BUFFER_PAGE_RECORDS;
import static dev.tidemark.streams.stores.Constants.MIN_BUFFER_PAGE_RECORDS;

import dev.tidemark.streams.changelog.BufferIndex;
import dev.tidemark.streams.changelog.BufferIndex.Place;
import dev.tidemark.streams.internals.BufferValues;
import dev.tidemark.streams.internals.HeapBuffer.Encoded;
import dev.tidemark.streams.rows.BufferEntries;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.state.internals.BufferValue;

/**
 * The records of a {@code suppress()} buffer, as one open of its store sees them. In memory are
 * those that have changed since the last commit, and those that will be emitted first.
 *
 * <p>An update keeps the time and the prior value of its key's row. A put does not wait for that
 * row: it is <em>unresolved</em> until the answer matters, and then all are looked up at once.
 */
final class BufferedRecords {
  /** The store. Each call may throw what Streams is to see. */
  interface Rows {
    /** See {@link BufferIndex#entries}. */
    List<byte[]> entries(byte[] start, int limit);

    /** See {@link BufferIndex#rows}. */
    Map<Bytes, byte[]> get(Collection<Bytes> keys);

    /** Puts and logs a row, or with no value deletes it. The index hears of it in between. */
    void write(Bytes key, byte[] value, Place before, Place after);

    /** How much of the records to keep after a commit. */
    long memoryBytes();
  }

  private static final class Slot {
    final Bytes key;

    /** Its place in the order. Both are null once it has been evicted. */
    byte[] entry;

    BufferValue value;
    long sizeBytes;

    /** Null if it has no row, or is unresolved. */
    Place stored;

    boolean isUnresolved;
    boolean isDirty;

    Slot(Bytes key) {
      this.key = key;
    }
  }

  private final BufferIndex index;
  private final Rows rows;
  private final Map<Bytes, Slot> byKey = new HashMap<>();
  private final TreeMap<byte[], Slot> ordered = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Slot> unresolved = new ArrayList<>();
  private final Queue<Slot> dirty = new ArrayDeque<>();

  /** Each row whose entry is below this has a slot. */
  private byte[] loadedUntil;

  /** Of the last page since a commit. */
  private long pageBytes;

  /** The size of the records in {@link #ordered}. */
  private long keptBytes;

  /** Of the rows that have a slot, which stands for them in the totals. */
  private long slottedRows;

  private long slottedRowBytes;

  BufferedRecords(BufferIndex index, Rows rows) {
    this.index = index;
    this.rows = rows;
    loadedUntil = index.floor();
  }

  private static boolean isAllLoaded(byte[] until) {
    return Arrays.equals(until, BufferEntries.END);
  }

  void put(long time, Encoded record) {
    var slot = byKey.get(record.key());
    if (slot == null) {
      slot = new Slot(Bytes.wrap(record.key().get().clone()));
      byKey.put(slot.key, slot);
      if (!isAllLoaded(loadedUntil)) {
        slot.isUnresolved = true;
        unresolved.add(slot);
      }
    }
    if (slot.value == null) {
      place(slot, time, record.value());
    } else {
      setValue(slot, BufferValues.withPriorOf(slot.value, record.value()));
    }
    markDirty(slot);
  }

  /** Null if the key is not buffered. */
  Encoded get(Bytes key) {
    var slot = byKey.get(key);
    if (slot == null) {
      var row = isAllLoaded(loadedUntil) ? null : rows.get(List.of(key)).get(key);
      return row == null ? null : new Encoded(key, BufferValues.read(row));
    }
    if (slot.isUnresolved) {
      resolve();
    }
    return slot.value == null ? null : new Encoded(key, slot.value);
  }

  /** Exact if it is above {@code limit}. Otherwise it may be too high. */
  long count(long limit) {
    if (index.records() - slottedRows + ordered.size() > limit) {
      resolve();
    }
    return index.records() - slottedRows + ordered.size();
  }

  /** The same for their size. */
  long sizeBytes(long limit) {
    if (index.sizeBytes() - slottedRowBytes + keptBytes > limit) {
      resolve();
    }
    return index.sizeBytes() - slottedRowBytes + keptBytes;
  }

  /** That of the next record to emit. */
  long firstTime() {
    var first = firstSlot();
    return first == null ? Long.MAX_VALUE : BufferEntries.time(first.entry);
  }

  /** Null if the buffer is empty. */
  Encoded first() {
    var first = firstSlot();
    return first == null ? null : new Encoded(first.key, first.value);
  }

  /** For a result of {@link #first}. */
  void evict(Bytes key) {
    var slot = byKey.get(key);
    displace(slot);
    markDirty(slot);
  }

  /** Undoes an eviction, unless its key has a newer record. It calls no node. */
  void putBack(long time, Encoded record) {
    var slot = byKey.get(record.key());
    if (slot == null || slot.value == null) {
      put(time, record);
    }
  }

  private Slot firstSlot() {
    while (true) {
      var first = ordered.isEmpty() ? null : ordered.firstEntry().getValue();
      if (first == null ? !isAllLoaded(loadedUntil) : !isLoaded(first.entry)) {
        loadPage();
      } else if (first != null && first.isUnresolved) {
        resolve();
      } else {
        return first;
      }
    }
  }

  private boolean isLoaded(byte[] entry) {
    return Arrays.compareUnsigned(entry, loadedUntil) < 0;
  }

  private void resolve() {
    if (unresolved.isEmpty()) {
      return;
    }
    var found = rows.get(unresolved.stream().map(slot -> slot.key).toList());
    for (var slot : unresolved) {
      slot.isUnresolved = false;
      var row = found.get(slot.key);
      if (row != null) {
        var update = slot.value;
        displace(slot);
        load(slot, row);
        setValue(slot, BufferValues.withPriorOf(slot.value, update));
      }
    }
    unresolved.clear();
  }

  private void loadPage() {
    resolve();
    long recordBytes = BUFFERED_RECORD_BYTES + index.sizeBytes() / Math.max(1, index.records());
    // Windows close in bursts, and their records leave as fast as they come.
    pageBytes = Math.max(rows.memoryBytes(), Math.min(2 * pageBytes, BUFFER_BURST_BYTES));
    long fitting = Math.min(pageBytes / recordBytes, MAX_BUFFER_PAGE_RECORDS);
    int limit = (int) Math.max(MIN_BUFFER_PAGE_RECORDS, fitting);
    var entries = rows.entries(loadedUntil, limit);
    var keys = entries.stream().map(entry -> Bytes.wrap(BufferEntries.key(entry))).toList();
    rows.get(keys.stream().filter(key -> !byKey.containsKey(key)).toList())
        .forEach((key, row) -> load(byKey.computeIfAbsent(key, Slot::new), row));
    for (int at = 0; at < entries.size(); at++) {
      var slot = byKey.get(keys.get(at));
      var stored = slot == null ? null : slot.stored;
      if (stored == null || stored.time() != BufferEntries.time(entries.get(at))) {
        index.noteStale(entries.get(at));
      }
    }
    var last = entries.size() < limit ? null : entries.get(limit - 1);
    loadedUntil = last == null ? BufferEntries.END : Arrays.copyOf(last, last.length + 1);
  }

  /** Logs what has changed, and then forgets the last records if they take too much memory. */
  void flush() {
    pageBytes = 0;
    resolve();
    for (; !dirty.isEmpty(); dirty.remove()) {
      write(dirty.peek());
    }
    while (!ordered.isEmpty() && heapBytes() > rows.memoryBytes()) {
      var last = ordered.lastEntry().getValue();
      loadedUntil = isLoaded(last.entry) ? last.entry : loadedUntil;
      displace(last);
      setStored(last, null);
      byKey.remove(last.key);
    }
    var first = ordered.isEmpty() ? loadedUntil : ordered.firstKey();
    index.raiseFloor(isLoaded(first) ? first : loadedUntil);
  }

  long heapBytes() {
    return keptBytes + (long) BUFFERED_RECORD_BYTES * byKey.size();
  }

  private void write(Slot slot) {
    long time = slot.value == null ? 0 : BufferEntries.time(slot.entry);
    // Without the delete, Streams' own restore would keep the time of the key's earlier record.
    if (slot.value == null || (slot.stored != null && slot.stored.time() != time)) {
      rows.write(slot.key, null, slot.stored, null);
      setStored(slot, null);
    }
    if (slot.value == null) {
      byKey.remove(slot.key);
    } else {
      // Another processor may have changed the record's headers since.
      setValue(slot, slot.value);
      var place = new Place(time, slot.sizeBytes);
      rows.write(slot.key, BufferValues.write(slot.value, time), slot.stored, place);
      setStored(slot, place);
    }
    slot.isDirty = false;
  }

  private void markDirty(Slot slot) {
    if (!slot.isDirty) {
      slot.isDirty = true;
      dirty.add(slot);
    }
  }

  private void load(Slot slot, byte[] row) {
    long time = BufferValues.time(row);
    place(slot, time, BufferValues.read(row));
    setStored(slot, new Place(time, slot.sizeBytes));
  }

  private void place(Slot slot, long time, BufferValue value) {
    slot.entry = BufferEntries.entry(time, slot.key.get());
    ordered.put(slot.entry, slot);
    setValue(slot, value);
  }

  private void displace(Slot slot) {
    ordered.remove(slot.entry);
    slot.entry = null;
    setValue(slot, null);
  }

  private void setValue(Slot slot, BufferValue value) {
    keptBytes -= slot.sizeBytes;
    slot.value = value;
    slot.sizeBytes = value == null ? 0 : BufferValues.sizeBytes(slot.key.get(), value);
    keptBytes += slot.sizeBytes;
  }

  private void setStored(Slot slot, Place stored) {
    if (slot.stored != null) {
      slottedRows--;
      slottedRowBytes -= slot.stored.sizeBytes();
    }
    slot.stored = stored;
    if (stored != null) {
      slottedRows++;
      slottedRowBytes += stored.sizeBytes();
    }
  }
}

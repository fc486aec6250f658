package dev.tidemark.client.tail;

import static dev.tidemark.client.tail.Constants.MIN_BUCKETS;

import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.PagedBytes;
import dev.tidemark.client.pages.SpillableBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Writes in the order in which they were made, each known by its number. Each has a slot of a fixed
 * size, which points at its record. Once it is committed that is the tail's own record, so it is
 * not kept twice.
 *
 * <p>Each write links to the one before it in its hash bucket. A chain ends where it leaves the
 * log, so forgetting the oldest writes needs no change to it.
 */
final class WriteLog {
  /** No write has this number. */
  static final long NONE = -1;

  /** The address of its key. The value is right behind. */
  private static final int KEY = 0;

  private static final int WRITTEN = 8;
  private static final int KEY_BYTES = 16;

  /** -1 for a delete. */
  private static final int VALUE_BYTES = 20;

  private static final int HASH = 24;

  /** How far back the bucket's previous write is, or 0. */
  private static final int LINK = 28;

  private static final int SLOT_BYTES = 32;

  /** What a write takes beside its record: its slot and a bucket. */
  static final int INDEX_BYTES = SLOT_BYTES + Long.BYTES;

  private final PagePool pool;

  /** The records of the open transaction. */
  private final SpillableBytes staged;

  /** The first batches that it has sent to the log, if it spills. */
  private final SpillableBytes held;

  private final List<Integer> heldSizes = new ArrayList<>();

  final SpillableBytes committed;
  private final SpillableBytes slots;
  private final byte[] header = new byte[RecordPacker.MAX_HEADER_BYTES];

  /** Each bucket's newest write, plus 1. */
  private PagedBytes buckets;

  /** A power of two, or 0 while there are no writes. */
  private long bucketCount;

  /** The oldest write. */
  long first;

  /** The open transaction's first. */
  long open;

  /** The next write. */
  long end;

  /** The open transaction goes to the file. */
  private boolean isSpilling;

  /** That has failed, and is not tried again with each of its writes. */
  private boolean isFileFull;

  WriteLog(PagePool pool, Supplier<SpillableBytes> newBytes) {
    this.pool = pool;
    staged = newBytes.get();
    held = newBytes.get();
    committed = newBytes.get();
    slots = newBytes.get();
    buckets = new PagedBytes(pool);
  }

  long sizeBytes() {
    return staged.sizeBytes()
        + held.sizeBytes()
        + committed.sizeBytes()
        + slots.sizeBytes()
        + buckets.sizeBytes();
  }

  /** The part of that which is in the file. */
  long spilledBytes() {
    return staged.spilledBytes()
        + held.spilledBytes()
        + committed.spilledBytes()
        + slots.spilledBytes();
  }

  /** No write goes to the file with its bucket, since each one changes a bucket at random. */
  long bucketBytes() {
    return buckets.sizeBytes();
  }

  /** Moves the open transaction to the file. Returns false if that has no room. */
  boolean spill() {
    isSpilling = true;
    isFileFull = isFileFull || !(staged.spill() && held.spill() && slots.spill());
    return !isFileFull;
  }

  private int field(long write, int field) {
    return slots.getInt(write * SLOT_BYTES + field);
  }

  private long keyAddress(long write) {
    return slots.getLong(write * SLOT_BYTES + KEY);
  }

  private SpillableBytes recordsOf(long write) {
    return write < open ? committed : staged;
  }

  private long bucket(int hash) {
    return (hash & (bucketCount - 1)) * Long.BYTES;
  }

  /** {@code hash} is the same for all writes of a key. {@code timestamp} is its record's own. */
  void add(Row row, int hash, long timestamp) {
    if (end - first == bucketCount) {
      rehash(Math.max(MIN_BUCKETS, 2 * bucketCount));
    }
    int valueBytes = row.value == null ? -1 : row.value.length;
    int headerBytes = RecordPacker.packHeader(header, 0, row.key, row.value, timestamp);
    long key = staged.append(headerBytes + row.key.length + Math.max(0, valueBytes)) + headerBytes;
    staged.write(key - headerBytes, header, 0, headerBytes);
    staged.write(key, row.key);
    if (row.value != null) {
      staged.write(key + row.key.length, row.value);
    }
    long slot = slots.append(SLOT_BYTES);
    slots.putLong(slot + KEY, key);
    slots.putLong(slot + WRITTEN, row.written);
    slots.putInt(slot + KEY_BYTES, row.key.length);
    slots.putInt(slot + VALUE_BYTES, valueBytes);
    slots.putInt(slot + HASH, hash);
    link(end++);
  }

  private void link(long write) {
    int hash = field(write, HASH);
    long previous = buckets.getLong(bucket(hash)) - 1;
    slots.putInt(write * SLOT_BYTES + LINK, previous < first ? 0 : (int) (write - previous));
    buckets.putLong(bucket(hash), write + 1);
  }

  private void rehash(long count) {
    buckets.clear();
    buckets = PagedBytes.zeros(pool, count * Long.BYTES);
    bucketCount = count;
    for (long write = first; write < end; write++) {
      link(write);
    }
  }

  /** Of the open transaction's records. */
  long stagedBytes() {
    return staged.end() - staged.first();
  }

  /** Those records. */
  byte[] readStaged() {
    return staged.read(staged.first(), (int) stagedBytes());
  }

  /** Where the committed records end. */
  long committedEnd() {
    return committed.end();
  }

  /** Keeps a batch of the open transaction's logged records until its commit. */
  void hold(byte[] batch) {
    held.write(held.append(batch.length), batch);
    heldSizes.add(batch.length);
  }

  /**
   * Commits the open transaction, and returns its records: those held, and the {@code logged}. They
   * can be read until they are forgotten. A write takes the record in its place for its own, if
   * that has its key and its length: only the log knows a write's timestamp. Any other write keeps
   * a copy.
   */
  List<Batch> commit(List<byte[]> logged) {
    var batches = new ArrayList<Batch>();
    // The held batches give their room up as they are committed.
    isFileFull &= heldSizes.isEmpty();
    for (int size : heldSizes) {
      var batch = held.read(held.first(), size);
      held.release(held.first() + size);
      batches.add(commitBatch(batch));
    }
    logged.forEach(batch -> batches.add(commitBatch(batch)));
    while (open < end) {
      commitWrite(copyStaged());
    }
    endTransaction();
    return batches;
  }

  private Batch commitBatch(byte[] batch) {
    int length = batch.length;
    long start = committed.append(length);
    committed.write(start, batch);
    spillCommitted();
    for (var record = new RecordPacker.Cursor(batch); open < end && record.next(); ) {
      boolean isOwn =
          record.keyBytes == field(open, KEY_BYTES)
              && record.valueBytes == field(open, VALUE_BYTES)
              && staged.compareStart(keyAddress(open), batch, record.start, record.keyBytes) == 0;
      commitWrite(isOwn ? start + record.start : copyStaged());
    }
    return new Batch(length, () -> committed.read(start, length));
  }

  private void spillCommitted() {
    isFileFull = isFileFull || (isSpilling && !committed.spill());
  }

  private void endTransaction() {
    staged.clear();
    held.clear();
    heldSizes.clear();
    isSpilling = false;
    isFileFull = false;
  }

  private void commitWrite(long keyAddress) {
    slots.putLong(open++ * SLOT_BYTES + KEY, keyAddress);
  }

  private long copyStaged() {
    int length = field(open, KEY_BYTES) + Math.max(0, field(open, VALUE_BYTES));
    long copy = committed.append(length);
    committed.write(copy, staged.read(keyAddress(open), length));
    spillCommitted();
    return copy;
  }

  /** Forgets all, and gives its memory back. */
  void clear() {
    endTransaction();
    open = end;
    forget(end, committed.end());
  }

  /** Forgets the writes before {@code write}, and the records before {@code address}. */
  void forget(long write, long address) {
    committed.release(Math.max(address, committed.first()));
    if (write <= first) {
      return;
    }
    slots.release(write * SLOT_BYTES);
    // By how many writes it had, since as many are likely before the next flush.
    long count = write == end ? 0 : bucketCount;
    while (count > MIN_BUCKETS && end - first < count / 8) {
      count /= 2;
    }
    first = write;
    if (count < bucketCount) {
      rehash(count);
    }
  }

  /** The newest write with this hash, or {@link #NONE}. */
  long newest(int hash) {
    return first == end ? NONE : withHash(buckets.getLong(bucket(hash)) - 1, hash);
  }

  /** The next older write with the same hash. */
  long older(long write) {
    return withHash(before(write), field(write, HASH));
  }

  private long withHash(long write, int hash) {
    while (write >= first && field(write, HASH) != hash) {
      write = before(write);
    }
    return write >= first ? write : NONE;
  }

  private long before(long write) {
    int link = field(write, LINK);
    return link == 0 ? NONE : write - link;
  }

  int compare(long write, byte[] key) {
    return recordsOf(write).compare(keyAddress(write), field(write, KEY_BYTES), key);
  }

  /** A copy. */
  byte[] key(long write) {
    return recordsOf(write).read(keyAddress(write), field(write, KEY_BYTES));
  }

  /** The row of {@code write}, whose key is {@code key}. */
  Row row(long write, byte[] key) {
    int valueBytes = field(write, VALUE_BYTES);
    var value =
        valueBytes < 0 ? null : recordsOf(write).read(keyAddress(write) + key.length, valueBytes);
    return new Row(key, value, slots.getLong(write * SLOT_BYTES + WRITTEN));
  }
}

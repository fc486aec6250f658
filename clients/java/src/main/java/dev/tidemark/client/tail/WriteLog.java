package dev.tidemark.client.tail;

import static dev.tidemark.client.tail.Constants.MIN_BUCKETS;

import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.PagedBytes;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes in the order in which they were made, each known by its number. They are packed as an
 * {@code Append} carries them, so the tail needs no copy. Each has a slot of a fixed size beside.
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
  private final PagedBytes records;
  private final PagedBytes slots;
  private final byte[] header = new byte[RecordPacker.MAX_HEADER_BYTES];

  /** Each bucket's newest write, plus 1. */
  private PagedBytes buckets;

  /** A power of two, or 0 while there are no writes. */
  private long bucketCount;

  /** The oldest write. */
  long first;

  /** The next write. */
  long end;

  WriteLog(PagePool pool) {
    this.pool = pool;
    records = new PagedBytes(pool);
    slots = new PagedBytes(pool);
    buckets = new PagedBytes(pool);
  }

  long sizeBytes() {
    return records.sizeBytes() + slots.sizeBytes() + buckets.sizeBytes();
  }

  private int field(long write, int field) {
    return slots.getInt(write * SLOT_BYTES + field);
  }

  private long keyAddress(long write) {
    return slots.getLong(write * SLOT_BYTES + KEY);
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
    long key = records.append(headerBytes + row.key.length + Math.max(0, valueBytes)) + headerBytes;
    records.write(key - headerBytes, header, 0, headerBytes);
    records.write(key, row.key);
    if (row.value != null) {
      records.write(key + row.key.length, row.value);
    }
    long slot = slots.append(SLOT_BYTES);
    slots.putLong(slot + KEY, key);
    slots.putLong(slot + WRITTEN, row.written);
    slots.putInt(slot + KEY_BYTES, row.key.length);
    slots.putInt(slot + VALUE_BYTES, valueBytes);
    slots.putInt(slot + HASH, hash);
    link(end++, row.key);
  }

  /** {@code key} is that of {@code write}, or null if it is not at hand. */
  private void link(long write, byte[] key) {
    int hash = field(write, HASH);
    long previous = buckets.getLong(bucket(hash)) - 1;
    // So that a key which is written all the time does not make a long chain.
    if (previous >= first
        && field(previous, HASH) == hash
        && compare(previous, key == null ? key(write) : key) == 0) {
      previous = before(previous);
    }
    slots.putInt(write * SLOT_BYTES + LINK, previous < first ? 0 : (int) (write - previous));
    buckets.putLong(bucket(hash), write + 1);
  }

  private void rehash(long count) {
    buckets.clear();
    buckets = PagedBytes.zeros(pool, count * Long.BYTES);
    bucketCount = count;
    for (long write = first; write < end; write++) {
      link(write, null);
    }
  }

  /** Where the record of {@code write} starts. It may be {@link #end}. */
  private long recordAddress(long write) {
    if (write == first) {
      return records.first();
    }
    long last = write - 1;
    return keyAddress(last) + field(last, KEY_BYTES) + Math.max(0, field(last, VALUE_BYTES));
  }

  /** Of the records from {@code write} on. */
  long packedBytes(long write) {
    return records.end() - recordAddress(write);
  }

  /** Whether {@code batches} have exactly the records from {@code write} on. */
  boolean matches(long write, List<byte[]> batches) {
    long at = recordAddress(write);
    for (var batch : batches) {
      if (at + batch.length > records.end() || records.compare(at, batch.length, batch) != 0) {
        return false;
      }
      at += batch.length;
    }
    return at == records.end();
  }

  /** The records from {@code write} on. They can be read until they are forgotten. */
  List<Batch> batches(long write) {
    var batches = new ArrayList<Batch>();
    while (write < end) {
      long start = recordAddress(write++);
      if (records.end() - start <= RecordPacker.BATCH_BYTES) {
        write = end;
      }
      while (write < end && recordAddress(write + 1) - start <= RecordPacker.BATCH_BYTES) {
        write++;
      }
      int length = (int) (recordAddress(write) - start);
      batches.add(new Batch(length, () -> records.read(start, length)));
    }
    return batches;
  }

  /** Forgets the writes before {@code write}. */
  void forget(long write) {
    if (write <= first) {
      return;
    }
    records.release(recordAddress(write));
    slots.release(write * SLOT_BYTES);
    first = write;
    long count = first == end ? 0 : bucketCount;
    while (count > MIN_BUCKETS && end - first < count / 8) {
      count /= 2;
    }
    if (count < bucketCount) {
      rehash(count);
    }
  }

  /** The newest write with this hash, or {@link #NONE}. */
  long newest(int hash) {
    return first == end ? NONE : withHash(buckets.getLong(bucket(hash)) - 1, hash);
  }

  /** The next older write with the same hash. Some that a newer one has replaced are left out. */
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
    return records.compare(keyAddress(write), field(write, KEY_BYTES), key);
  }

  /** A copy. */
  byte[] key(long write) {
    return records.read(keyAddress(write), field(write, KEY_BYTES));
  }

  /** The row of {@code write}, whose key is {@code key}. */
  Row row(long write, byte[] key) {
    int valueBytes = field(write, VALUE_BYTES);
    var value = valueBytes < 0 ? null : records.read(keyAddress(write) + key.length, valueBytes);
    return new Row(key, value, slots.getLong(write * SLOT_BYTES + WRITTEN));
  }
}

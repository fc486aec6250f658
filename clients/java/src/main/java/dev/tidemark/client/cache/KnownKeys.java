package dev.tidemark.client.cache;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Row;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.PagedBytes;

/** The cache's single keys, each present or absent. An entry ends with its key and its value. */
final class KnownKeys {
  private static final int WRITTEN = EntryLog.HEADER_BYTES;
  private static final int KEY_BYTES = WRITTEN + Long.BYTES;

  /** -1 if the key is absent. */
  private static final int VALUE_BYTES = KEY_BYTES + Integer.BYTES;

  private static final int KEY = VALUE_BYTES + Integer.BYTES;

  final EntryTable table;

  private final EntryLog log;
  private final PagedBytes bytes;

  KnownKeys(PagePool pool, EntryLog log) {
    this.log = log;
    bytes = log.bytes;
    table = new EntryTable(pool, log, this::matches);
  }

  private boolean matches(long entry, Prefix key) {
    return bytes.compare(entry + KEY, bytes.getInt(entry + KEY_BYTES), key.key) == 0;
  }

  /** The entry of {@code key}, or {@link EntryTable#NONE}. */
  long find(byte[] key) {
    return table.isEmpty() ? EntryTable.NONE : table.find(new Prefix(key, key.length));
  }

  /** The row in {@code entry}, which is that of {@code key}. */
  Row row(long entry, byte[] key) {
    int valueBytes = bytes.getInt(entry + VALUE_BYTES);
    var value = valueBytes < 0 ? null : bytes.read(entry + KEY + key.length, valueBytes);
    return new Row(key, value, bytes.getLong(entry + WRITTEN));
  }

  /** Returns the new entry. The key must have none yet. */
  long add(Row row) {
    long entry =
        log.add(EntryLog.Kind.KEY, new Prefix(row.key, row.key.length).hashCode(), size(row));
    write(entry, row);
    table.add(entry);
    return entry;
  }

  /** Puts a newer row of its key in {@code entry}, or in another if that fits badly. */
  void replace(long entry, Row row) {
    int size = size(row);
    if (size > log.size(entry) || size < log.size(entry) / 2) {
      // A value that has grown is likely to grow again.
      boolean hasGrown = size > log.size(entry) && bytes.getInt(entry + VALUE_BYTES) >= 0;
      long resized = log.resize(entry, hasGrown ? size + size / Constants.VALUE_SLACK_SHARE : size);
      table.move(entry, resized);
      entry = resized;
    }
    write(entry, row);
  }

  private static int size(Row row) {
    return KEY + row.key.length + (row.value == null ? 0 : row.value.length);
  }

  private void write(long entry, Row row) {
    bytes.putLong(entry + WRITTEN, row.written);
    bytes.putInt(entry + KEY_BYTES, row.key.length);
    bytes.putInt(entry + VALUE_BYTES, row.value == null ? -1 : row.value.length);
    bytes.write(entry + KEY, row.key);
    if (row.value != null) {
      bytes.write(entry + KEY + row.key.length, row.value);
    }
  }
}

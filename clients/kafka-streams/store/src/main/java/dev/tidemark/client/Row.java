package dev.tidemark.client;

/** One version of one key. Its arrays are shared, and must not be changed. */
public final class Row {
  /** The object headers of the row and its arrays, and the reference to it. */
  private static final int OVERHEAD_BYTES = 80;

  public final byte[] key;

  /** Null for a delete, which no read returns. */
  public final byte[] value;

  /** Stream time when it was written. */
  final long written;

  /** The owner's own count of the transaction that wrote it, or 0 if it came from a node. */
  final long transaction;

  Row(byte[] key, byte[] value, long written, long transaction) {
    this.key = key;
    this.value = value;
    this.written = written;
    this.transaction = transaction;
  }

  Row(Wire.Row row) {
    this(row.getKey().toByteArray(), row.getValue().toByteArray(), row.getWrittenMs(), 0);
  }

  int sizeBytes() {
    return OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
  }
}

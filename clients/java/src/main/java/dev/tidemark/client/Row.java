package dev.tidemark.client;

/** One version of one key. Its arrays are shared, and must not be changed. */
public final class Row {
  /** The object headers of the row and its arrays, the reference to it, and its abbreviated key. */
  private static final int OVERHEAD_BYTES = 80;

  /** Stands for any key that is known to have no row. */
  public static final Row ABSENT = new Row(new byte[0], null, 0);

  public final byte[] key;

  /** Null for a delete, which no read returns. */
  public final byte[] value;

  /** Stream time when it was written. */
  public final long written;

  public Row(byte[] key, byte[] value, long written) {
    this.key = key;
    this.value = value;
    this.written = written;
  }

  Row(Wire.Row row) {
    this(row.getKey().toByteArray(), row.getValue().toByteArray(), row.getWrittenMs());
  }

  /** For a caller's own copy of a row, which does not expire. */
  public static Row of(byte[] key, byte[] value) {
    return new Row(key, value, Long.MAX_VALUE);
  }

  public Row withValue(byte[] other) {
    return new Row(key, other, written);
  }

  /** Whether a read shows it, when rows written up to {@code expired} are gone. */
  public boolean isLive(long expired) {
    return value != null && written > expired;
  }

  public int sizeBytes() {
    return OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
  }
}

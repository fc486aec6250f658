package dev.tidemark.client;

/**
 * What a prefetch is to get: the row of {@code start} alone if it {@code isKey}, or else the rows
 * from there on that have its {@code prefix}.
 *
 * @param rows how many of the first to take. With 0 it is as many as recent reads have taken.
 */
public record Wanted(byte[] start, Prefix prefix, boolean isKey, int rows) {
  public static Wanted key(byte[] key) {
    return new Wanted(key, new Prefix(key, key.length), true, 0);
  }

  public static Wanted prefix(byte[] prefix) {
    return firstRows(prefix, 0);
  }

  public static Wanted firstRows(byte[] prefix, int rows) {
    return new Wanted(prefix, new Prefix(prefix, prefix.length), false, rows);
  }
}

package dev.tidemark.client;

/**
 * What a prefetch is to get: the row of {@code start} alone if it {@code isKey}, or else the rows
 * from there on that have its {@code prefix}.
 */
public record Wanted(byte[] start, Prefix prefix, boolean isKey) {
  public static Wanted key(byte[] key) {
    return new Wanted(key, new Prefix(key, key.length), true);
  }

  public static Wanted prefix(byte[] prefix) {
    return new Wanted(prefix, new Prefix(prefix, prefix.length), false);
  }
}

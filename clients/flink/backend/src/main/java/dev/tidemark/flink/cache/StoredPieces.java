package dev.tidemark.flink.cache;

import dev.tidemark.flink.rows.LargeValues;
import java.util.BitSet;

/** The pieces that the partition has of one large value, and which of them are still current. */
record StoredPieces(int count, BitSet current) {
  /** Of a row that is absent, or is stored whole. */
  static final StoredPieces NONE = new StoredPieces(0, new BitSet(0));

  /** Of a value as it has just been read or flushed. */
  static StoredPieces of(byte[] key, byte[] value) {
    int count = LargeValues.piecesFor(key, value);
    if (count == 0) {
      return NONE;
    }
    var current = new BitSet(count);
    current.set(0, count);
    return new StoredPieces(count, current);
  }
}

package dev.tidemark.client.filter;

import static dev.tidemark.client.filter.Constants.WRITTEN_KEY_BITS;
import static dev.tidemark.client.filter.Constants.WRITTEN_KEY_PROBES;

import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.PagedBytes;

/** A Bloom filter of what the owner has written. All bits of a key lie in one word. */
final class WrittenKeys {
  final PagedBytes words;

  /** How many more keys it is sized for. Beyond that it only lets more absent keys pass. */
  private long room;

  WrittenKeys(PagePool pool, long keys) {
    words = PagedBytes.zeros(pool, sizeBytes(keys));
    room = keys;
  }

  static long sizeBytes(long keys) {
    return (keys * WRITTEN_KEY_BITS / Long.SIZE + 1) * Long.BYTES;
  }

  /** The word comes from the hash's high bits, and the bits from its low ones. */
  private long address(long hash) {
    return FileFilter.scale(hash, words.end() / Long.BYTES) * Long.BYTES;
  }

  private static long bits(long hash) {
    long bits = 0;
    for (int probe = 0; probe < WRITTEN_KEY_PROBES; probe++) {
      bits |= 1L << (hash >>> 6 * probe);
    }
    return bits;
  }

  void add(long hash) {
    long before = words.getLong(address(hash));
    long after = before | bits(hash);
    room -= after == before ? 0 : 1;
    words.putLong(address(hash), after);
  }

  boolean mayHold(long hash) {
    return (~words.getLong(address(hash)) & bits(hash)) == 0;
  }

  boolean isFull() {
    return room <= 0;
  }
}

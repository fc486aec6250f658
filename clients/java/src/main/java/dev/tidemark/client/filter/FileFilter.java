package dev.tidemark.client.filter;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Wire.FilterFile;
import dev.tidemark.client.Wire.FilterPage;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.PagedBytes;

/** The owner's copy of one file's binary fuse filter. */
final class FileFilter {
  /** This object and its arrays, with bounds of the greatest length. */
  static final int HEAP_BYTES = 400;

  final ByteString id;
  final byte[] first;
  final byte[] last;
  final long newest;

  /** It stays empty if the file has no filter. */
  final PagedBytes fingerprints;

  private final int listedBytes;
  private long seed;
  private int segmentLength;

  /** -1 until its first page has come. */
  private int sizeBytes = -1;

  FileFilter(FilterFile listed, PagePool pool) {
    id = listed.getId();
    first = listed.getFirst().toByteArray();
    last = listed.getLast().toByteArray();
    newest = listed.getNewestMs();
    listedBytes = listed.getSizeBytes();
    fingerprints = new PagedBytes(pool);
  }

  boolean isLoaded() {
    return fingerprints.end() == sizeBytes;
  }

  /** Takes the page that starts where the last has ended. */
  void add(FilterPage page) {
    if (sizeBytes < 0) {
      // A filter that is larger than was listed has no room, and counts as none.
      sizeBytes =
          Integer.compareUnsigned(page.getSizeBytes(), listedBytes) > 0 ? 0 : page.getSizeBytes();
      seed = page.getSeed();
      segmentLength = page.getSegmentLength();
    }
    if (isLoaded()) {
      return;
    }
    var bytes = page.getFingerprints().toByteArray();
    boolean isValid =
        Integer.bitCount(segmentLength) == 1
            && sizeBytes % segmentLength == 0
            && sizeBytes / segmentLength >= 3;
    boolean isSame =
        page.getSeed() == seed
            && page.getSegmentLength() == segmentLength
            && page.getSizeBytes() == sizeBytes;
    if (!isValid || !isSame || bytes.length == 0 || fingerprints.end() + bytes.length > sizeBytes) {
      throw Failure.malformed("a page does not fit its filter");
    }
    fingerprints.write(fingerprints.append(bytes.length), bytes);
  }

  /** The high 64 bits of the unsigned product, which are below {@code range}. */
  static long scale(long hash, long range) {
    return Math.multiplyHigh(hash, range) + (hash < 0 ? range : 0);
  }

  /** It must be loaded. */
  boolean mayHold(long keyHash) {
    if (sizeBytes == 0) {
      return true;
    }
    long hash = keyHash + seed;
    hash = (hash ^ hash >>> 33) * 0xff51afd7ed558ccdL;
    hash = (hash ^ hash >>> 33) * 0xc4ceb9fe1a85ec53L;
    hash ^= hash >>> 33;
    long length = segmentLength;
    long slot = scale(hash, sizeBytes - 2 * length);
    int found =
        fingerprints.getByte(slot)
            ^ fingerprints.getByte((slot + length) ^ (hash >>> 18 & length - 1))
            ^ fingerprints.getByte((slot + 2 * length) ^ (hash & length - 1));
    return (byte) found == (byte) (hash ^ hash >>> 32);
  }
}

package dev.tidemark.streams.stores;

import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The keys of a short span of time in a {@link TimeScan}. Each is packed as its length, the user's
 * key, and its two numbers as differences: the more fit, the fewer scans are needed.
 */
final class TimeBucket {
  private static final int MAX_NUMBERS_BYTES = 24;

  long earliest = Long.MAX_VALUE;
  long latest = Long.MIN_VALUE;

  private final RowLayout layout;
  private final long baseTime;

  /** Null once the keys have been dropped. */
  private byte[] packed = new byte[0];

  private int length;

  /** The length when repeats were last removed. */
  private int distinctLength;

  TimeBucket(RowLayout layout, long baseTime) {
    this.layout = layout;
    this.baseTime = baseTime;
  }

  int sizeBytes() {
    return packed == null ? 0 : packed.length;
  }

  boolean hasKeys() {
    return packed != null;
  }

  /** Windows of one start can be read in order straight from a scan. */
  boolean isInKeyOrder() {
    return earliest == latest && layout == RowLayout.WINDOW;
  }

  void add(byte[] key) {
    long time = layout.time(key);
    earliest = Math.min(earliest, time);
    latest = Math.max(latest, time);
    if (packed == null) {
      return;
    }
    if (length + key.length + MAX_NUMBERS_BYTES > packed.length) {
      packed = Arrays.copyOf(packed, length + length / 8 + key.length + MAX_NUMBERS_BYTES);
    }
    int userBytes = key.length - layout.suffixBytes;
    append(userBytes);
    System.arraycopy(key, 0, packed, length, userBytes);
    length += userBytes;
    append(time - baseTime);
    append(
        layout == RowLayout.SESSION
            ? time - RowLayout.sessionStart(key)
            : ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES));
  }

  private void append(long number) {
    for (byte next : Varints.encode(number, true)) {
      packed[length++] = next;
    }
  }

  /** Each once, in the order of {@link RowLayout#timeOrder}. */
  List<byte[]> sortedKeys() {
    var all = new ArrayList<byte[]>();
    for (int at = 0; at < length; at = Varints.end(packed, at)) {
      int start = Varints.end(packed, at);
      at = Varints.endOfBytes(packed, at, true);
      var key = ByteBuffer.allocate(at - start + layout.suffixBytes).put(packed, start, at - start);
      long time = baseTime + Varints.value(packed, at, true);
      at = Varints.end(packed, at);
      long last = Varints.value(packed, at, true);
      key.putLong(time);
      all.add(
          (layout == RowLayout.SESSION ? key.putLong(time - last) : key.putInt((int) last))
              .array());
    }
    all.sort(layout.timeOrder());
    var distinct = new ArrayList<byte[]>(all.size());
    for (var key : all) {
      if (distinct.isEmpty() || !Arrays.equals(distinct.get(distinct.size() - 1), key)) {
        distinct.add(key);
      }
    }
    return distinct;
  }

  /** For rows that are written again and again, if it has doubled. Returns the bytes freed. */
  int dropRepeats() {
    if (packed == null || length <= 2 * distinctLength) {
      return 0;
    }
    int before = packed.length;
    var keys = sortedKeys();
    length = 0;
    keys.forEach(this::add);
    packed = Arrays.copyOf(packed, length);
    distinctLength = length;
    return before - length;
  }

  /** Returns the bytes freed. */
  int dropKeys() {
    int before = sizeBytes();
    packed = null;
    return before;
  }
}

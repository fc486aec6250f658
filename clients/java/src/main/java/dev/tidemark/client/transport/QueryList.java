package dev.tidemark.client.transport;

import dev.tidemark.client.Range;
import dev.tidemark.client.RecordPacker;
import java.nio.ByteBuffer;

/**
 * The gets and ranges of one read of one partition, packed. Results name them by their position.
 */
public final class QueryList {
  private static final byte GET = 0;
  private static final byte FORWARD = 1;
  private static final byte REVERSE = 2;
  private static final short NO_END = -1;

  /** A bound that is cut to this length still has the same keys on either side. */
  private static final int MAX_BOUND_BYTES = RecordPacker.MAX_KEY_BYTES + 1;

  /** Of a range, beside its bounds. */
  private static final int MAX_FIELD_BYTES = 11;

  final GrowingBuffer packed = new GrowingBuffer();

  public QueryList addKey(byte[] key) {
    begin(GET, key, 0);
    return this;
  }

  public QueryList addRange(Range range, boolean reverse, int limit) {
    var end = range.end();
    var buffer = begin(reverse ? REVERSE : FORWARD, range.start(), end == null ? 0 : end.length);
    (end == null ? buffer.putShort(NO_END) : put(buffer, end)).putInt(limit);
    return this;
  }

  private ByteBuffer begin(byte kind, byte[] key, int endBytes) {
    return put(
        packed.withRoom(MAX_FIELD_BYTES + key.length + endBytes).putShort((short) 0).put(kind),
        key);
  }

  private static ByteBuffer put(ByteBuffer buffer, byte[] bound) {
    int length = Math.min(bound.length, MAX_BOUND_BYTES);
    return buffer.putShort((short) length).put(bound, 0, length);
  }
}

package dev.tidemark.client.transport;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A little-endian buffer that grows as it is written. */
final class GrowingBuffer {
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  /** The buffer, at its end, with room for at least so many more bytes. */
  ByteBuffer withRoom(int bytes) {
    if (buffer.remaining() < bytes) {
      int capacity = 2 * (buffer.position() + bytes);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
    return buffer;
  }

  byte[] array() {
    return buffer.array();
  }

  int length() {
    return buffer.position();
  }

  void clear() {
    buffer.clear();
  }
}

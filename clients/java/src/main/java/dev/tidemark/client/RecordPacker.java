package dev.tidemark.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Packs records as an {@code Append} carries them, in batches that each fit one message. */
public final class RecordPacker {
  public static final int TARGET_MESSAGE_BYTES = 1 << 20;

  /** Small enough that Java's collectors take a batch for an ordinary object. */
  public static final int BATCH_BYTES = 256 << 10;

  public static final int MAX_KEY_BYTES = 16 << 10;
  private static final int MAX_VALUE_BYTES = 8 << 20;
  public static final int MAX_HEADER_BYTES = 20;
  private static final int SMALL_BYTES = 4096;

  private List<byte[]> batches = new ArrayList<>();
  private byte[] open = new byte[SMALL_BYTES];
  private int length;

  /** Adds a record. No value makes it a delete. An oversized one changes nothing. */
  public void add(byte[] key, byte[] value, long timestamp) {
    check(key, value);
    int most = MAX_HEADER_BYTES + key.length + (value == null ? 0 : value.length);
    if (length + most > BATCH_BYTES) {
      seal();
    }
    if (length + most > open.length) {
      open = Arrays.copyOf(open, Math.max(2 * open.length, length + most));
    }
    length = packHeader(open, length, key, value, timestamp);
    addBytes(key);
    if (value != null) {
      addBytes(value);
    }
  }

  public static void check(byte[] key, byte[] value) {
    check(key.length, value == null ? 0 : value.length);
  }

  /** The same by their lengths. */
  public static void check(int keyBytes, int valueBytes) {
    check("key", keyBytes, MAX_KEY_BYTES);
    check("value", valueBytes, MAX_VALUE_BYTES);
  }

  public static boolean fits(byte[] key) {
    return key.length <= MAX_KEY_BYTES;
  }

  private static void check(String what, int length, int limit) {
    if (length > limit) {
      throw new Failure(
          Failure.Kind.INVALID,
          "a " + what + " of " + length + " bytes is over the limit of " + limit);
    }
  }

  /** Removes and returns all that was added. */
  List<byte[]> take() {
    // The buffer is kept only while transactions fill a good part of it.
    boolean roomy = batches.isEmpty() && open.length > SMALL_BYTES && length < open.length / 8;
    seal();
    if (roomy) {
      open = new byte[SMALL_BYTES];
    }
    return takeFull();
  }

  /** The same, but for the batch that is being filled. */
  List<byte[]> takeFull() {
    if (batches.isEmpty()) {
      return List.of();
    }
    var taken = batches;
    batches = new ArrayList<>();
    return taken;
  }

  /** Steps through the records of one batch. */
  public static final class Cursor {
    private final byte[] batch;
    private int at;

    /** Where the key is. The value follows it. */
    public int start;

    public int keyBytes;

    /** -1 for a delete. */
    public int valueBytes;

    public Cursor(byte[] batch) {
      this.batch = batch;
    }

    /** Returns false at the end. */
    public boolean next() {
      if (at == batch.length) {
        return false;
      }
      keyBytes = (int) varint();
      valueBytes = (int) varint() - 1;
      varint();
      start = at;
      at += keyBytes + Math.max(0, valueBytes);
      return true;
    }

    private long varint() {
      long number = 0;
      for (int shift = 0; ; shift += 7) {
        number |= (batch[at] & 0x7fL) << shift;
        if (batch[at++] >= 0) {
          return number;
        }
      }
    }
  }

  /** The rows of a packed page, in its order. */
  public static List<Row> unpack(CodedInputStream input) {
    var rows = new ArrayList<Row>();
    try {
      while (!input.isAtEnd()) {
        int keyBytes = input.readRawVarint32();
        int valueBytes = input.readRawVarint32() - 1;
        long written = input.readRawVarint64();
        var key = input.readRawBytes(keyBytes);
        rows.add(new Row(key, valueBytes == -1 ? null : input.readRawBytes(valueBytes), written));
      }
    } catch (IOException e) {
      throw Failure.malformed("a page is torn");
    }
    return rows;
  }

  public static int checksum(ByteString packed) {
    var crc = new CRC32C();
    packed.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }

  private void seal() {
    if (length > 0) {
      batches.add(Arrays.copyOf(open, length));
      length = 0;
    }
  }

  /**
   * Writes what comes before a record's key to {@code target} at {@code at}, and returns its end.
   */
  public static int packHeader(byte[] target, int at, byte[] key, byte[] value, long timestamp) {
    at = packVarint(target, at, key.length);
    at = packVarint(target, at, value == null ? 0 : value.length + 1);
    return packVarint(target, at, timestamp);
  }

  private static int packVarint(byte[] target, int at, long number) {
    for (; (number & ~0x7fL) != 0; number >>>= 7) {
      target[at++] = (byte) (number | 0x80);
    }
    target[at] = (byte) number;
    return at + 1;
  }

  private void addBytes(byte[] bytes) {
    System.arraycopy(bytes, 0, open, length, bytes.length);
    length += bytes.length;
  }
}

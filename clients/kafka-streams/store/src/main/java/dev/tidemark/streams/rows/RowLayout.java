package dev.tidemark.streams.rows;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Range;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;

/** How each kind of store's records become rows: docs/internals/kafka-rows.md. */
public enum RowLayout {
  KEY_VALUE("", 0),
  /** The key, the window's start, and a sequence number. */
  WINDOW(".window", Long.BYTES + Integer.BYTES),
  /** The key, the session's end, and its start. */
  SESSION(".session", 2 * Long.BYTES),
  /** That of {@code suppress()}. Its keys are escaped, to leave room for {@link BufferEntries}. */
  BUFFER(".suppress-buffer", 0);

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** The suffix of the store's name in Tidemark. */
  private final String ending;

  /** How many bytes follow the user's key. They begin with a time. */
  public final int suffixBytes;

  RowLayout(String ending, int suffixBytes) {
    this.ending = ending;
    this.suffixBytes = suffixBytes;
  }

  /** The name in Tidemark of the store that has this name in the job. No two stores share one. */
  public String storeName(String name) {
    boolean looksOther =
        this == KEY_VALUE && name.matches(".*\\.(window|session|suppress-buffer)(\\.kv)*");
    return name + (looksOther ? ".kv" : ending);
  }

  /** For {@code tidemark import --store}, which then need not guess the kind. */
  public String nameToImport(String name) {
    return name + (this == KEY_VALUE ? ".kv" : ending);
  }

  /** The keys of the rows that a changelog's records stand for. {@link IndexRows} lie below. */
  public Range loggedKeys() {
    return this == KEY_VALUE ? Range.ALL : new Range(new byte[] {0, 1}, null);
  }

  /** The row's key for the key of a changelog's record. */
  public byte[] rowKey(byte[] logged) {
    if (this == KEY_VALUE) {
      return logged;
    }
    int length = logged.length - suffixBytes;
    if (length < 0) {
      throw new Failure(Failure.Kind.CORRUPT, "a changelog's key is too short for its store");
    }
    var key = escape(logged, length, suffixBytes);
    System.arraycopy(logged, length, key, key.length - suffixBytes, suffixBytes);
    return key;
  }

  /** Whether its keys end with a time, by which its rows expire. */
  public boolean isTimed() {
    return suffixBytes > 0;
  }

  public long rowTimestamp(byte[] rowKey, long recordTimestamp) {
    return Math.max(0, isTimed() ? time(rowKey) : recordTimestamp);
  }

  /** A window's start, or a session's end. */
  public long time(byte[] rowKey) {
    return (long) LONGS.get(rowKey, rowKey.length - suffixBytes);
  }

  /** The order in which windows and sessions close: by time, a session's start, and then key. */
  public Comparator<byte[]> timeOrder() {
    return (left, right) -> {
      int order = Long.compare(time(left), time(right));
      if (order == 0 && this == SESSION) {
        order = Long.compare(sessionStart(left), sessionStart(right));
      }
      return order != 0 ? order : Arrays.compareUnsigned(left, right);
    };
  }

  /** The key as the user gave it. */
  public byte[] userKey(byte[] rowKey) {
    var key = new byte[rowKey.length - suffixBytes - 2];
    int length = 0;
    for (int at = 0; at < key.length; at += rowKey[at] == 0 ? 2 : 1) {
      key[length++] = rowKey[at];
    }
    return length == key.length ? key : Arrays.copyOf(key, length);
  }

  /** The key of the row's record in the changelog, which is also its key in Streams' cache. */
  public byte[] loggedKey(byte[] rowKey) {
    var user = userKey(rowKey);
    var logged = Arrays.copyOf(user, user.length + suffixBytes);
    System.arraycopy(rowKey, rowKey.length - suffixBytes, logged, user.length, suffixBytes);
    return logged;
  }

  /** Comes before all rows of {@code key} at {@code time} or later, and after its earlier ones. */
  public static byte[] bound(byte[] key, long time) {
    var bound = escape(key, key.length, Long.BYTES);
    LONGS.set(bound, bound.length - Long.BYTES, time);
    return bound;
  }

  public static byte[] windowKey(byte[] key, long start, int sequence) {
    var row = escape(key, key.length, WINDOW.suffixBytes);
    LONGS.set(row, row.length - WINDOW.suffixBytes, start);
    INTS.set(row, row.length - Integer.BYTES, sequence);
    return row;
  }

  public static byte[] sessionKey(byte[] key, long start, long end) {
    var row = escape(key, key.length, SESSION.suffixBytes);
    LONGS.set(row, row.length - SESSION.suffixBytes, end);
    LONGS.set(row, row.length - Long.BYTES, start);
    return row;
  }

  public static long sessionStart(byte[] rowKey) {
    return (long) LONGS.get(rowKey, rowKey.length - Long.BYTES);
  }

  /** A row's value. Null stays null. */
  public static byte[] stamp(long timestamp, byte[] value) {
    if (value == null) {
      return null;
    }
    var stamped = new byte[Long.BYTES + value.length];
    LONGS.set(stamped, 0, timestamp);
    System.arraycopy(value, 0, stamped, Long.BYTES, value.length);
    return stamped;
  }

  public static long timestamp(byte[] stamped) {
    return (long) LONGS.get(stamped, 0);
  }

  public static byte[] unstamp(byte[] stamped) {
    return stamped == null ? null : Arrays.copyOfRange(stamped, Long.BYTES, stamped.length);
  }

  /** The first {@code length} bytes of {@code key}, escaped and ended, and room for more. */
  private static byte[] escape(byte[] key, int length, int roomBytes) {
    int zeros = 0;
    for (int at = 0; at < length; at++) {
      zeros += key[at] == 0 ? 1 : 0;
    }
    var escaped = new byte[length + zeros + 2 + roomBytes];
    int to = 0;
    for (int at = 0; at < length; at++) {
      escaped[to++] = key[at];
      if (key[at] == 0) {
        escaped[to++] = (byte) 0xff;
      }
    }
    escaped[to + 1] = 1;
    return escaped;
  }
}

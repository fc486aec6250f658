package dev.tidemark.client;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a partition's settings say of a key: which others it is read with, and when it expires.
 *
 * <p>In a family, the member's tag counts as part of the prefix, so that each member's rows are
 * cached and read ahead as a store's own would be. Only the filters go by the prefix alone.
 */
public final class KeyRules {
  private static final int TAG_BYTES = Integer.BYTES;
  private static final long NO_TAG = -1;

  /** In place of a stream time: no row has expired. */
  public static final long NEVER = -1;

  public final boolean isFamily;

  /** As in its settings: unsigned, and 0 for none. Of a family, the longest of its members'. */
  public final long retentionMs;

  private final boolean escaped;
  private final int tagBytes;
  private volatile List<Wire.Member> members;

  public KeyRules(Wire.Settings settings) {
    escaped = settings.getEscapedPrefix();
    isFamily = escaped && settings.hasFamily();
    tagBytes = isFamily ? TAG_BYTES : 0;
    retentionMs = settings.getRetentionMs();
    members = List.of();
  }

  /** Its declared prefix, or else the whole key. */
  public Prefix prefix(byte[] key) {
    int closed = escaped ? Prefix.closedLength(key) : 0;
    return new Prefix(key, closed == 0 ? key.length : Math.min(key.length, closed + tagBytes));
  }

  /** Whether {@code prefix} is a whole key, which no longer key shares. */
  public boolean isSingle(Prefix prefix) {
    int end = prefix.length - tagBytes;
    return !escaped || end < 2 || prefix.key[end - 2] != 0 || prefix.key[end - 1] != 1;
  }

  /** Whether a get of the key with this {@code prefix} has no use for the keys beside it. */
  public boolean standsAlone(Prefix prefix) {
    return isSingle(prefix) || (isFamily && prefix.length == prefix.key.length);
  }

  /** The declared prefix that has all of {@code range}, or null. */
  public Prefix declaredPrefix(Range range) {
    var prefix = escaped ? prefix(range.start()) : null;
    return prefix != null && !isSingle(prefix) && prefix.contains(range) ? prefix : null;
  }

  /** What the filters have of a declared prefix. */
  public Prefix withoutTag(Prefix declared) {
    return isFamily ? new Prefix(declared.key, declared.length - TAG_BYTES) : declared;
  }

  /** The members that the owner has given a retention. */
  public List<Wire.Member> members() {
    return members;
  }

  synchronized void addMember(int tag, long ms) {
    long earlierMs = retentionMsOf(Integer.toUnsignedLong(tag));
    if (earlierMs == 0 && ms != 0) {
      var member = Wire.Member.newBuilder().setTag(tag).setRetentionMs(ms).build();
      members = Stream.concat(members.stream(), Stream.of(member)).toList();
    } else if (earlierMs != ms) {
      throw new Failure(
          Failure.Kind.INVALID,
          "its retention is %d ms, and only an open can make that %d".formatted(earlierMs, ms));
    }
  }

  private long retentionMsOf(long tag) {
    for (var member : members) {
      if (Integer.toUnsignedLong(member.getTag()) == tag) {
        return member.getRetentionMs();
      }
    }
    return retentionMs;
  }

  /** That of the row of {@code key}. */
  public long retentionMsOf(byte[] key) {
    return members.isEmpty() ? retentionMs : retentionMsOf(memberOf(key));
  }

  /** The unsigned tag of {@code key}. It is the same for all keys of a store that is no family. */
  public long memberOf(byte[] key) {
    int closed = isFamily ? Prefix.closedLength(key) : 0;
    return closed == 0 || closed + TAG_BYTES > key.length
        ? NO_TAG
        : Integer.toUnsignedLong(ByteBuffer.wrap(key).getInt(closed));
  }

  /** At stream time {@code time}, all rows that were written up to the result are gone. */
  public long expired(long time) {
    return expired(retentionMs, time);
  }

  /** The same for the row of {@code key}. */
  public long expired(byte[] key, long time) {
    return expired(retentionMsOf(key), time);
  }

  /** The same for the rows in {@code range}. */
  public long expired(Range range, long time) {
    return members.isEmpty() || declaredPrefix(range) == null
        ? expired(time)
        : expired(range.start(), time);
  }

  /** A retention is unsigned, so a negative one is longer than any stream time. */
  private static long expired(long retentionMs, long time) {
    return retentionMs <= 0 ? NEVER : time - retentionMs;
  }

  /** Whether a read at stream time {@code time} shows the row. */
  public boolean isLive(Row row, long time) {
    return row.value != null && row.written > expired(row.key, time);
  }
}

package dev.tidemark.client;

import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The newest of the owner's writes above the floor, deletes included. A node may lack them, so they
 * are laid over each of its answers. No I/O.
 */
final class Overlay {
  /** The groups that one transaction wrote, and the bytes that it pinned. */
  record Sealed(long transaction, List<Group> groups, long pinnedBytes) {}

  /** The writes that share one prefix. In a store without prefixes, one key's. */
  static final class Group extends Prefix {
    /** This object, its array, and its entries in the map and in a transaction's list. */
    private static final int OVERHEAD_BYTES = 144;

    private final SortedRows rows = new SortedRows();

    /** The last transaction that wrote here. */
    private long transaction;

    /** The transactions up to this one have been removed from it. */
    private long released;

    private Group(Prefix prefix) {
      super(prefix);
    }

    private long sizeBytes() {
      return rows.count() == 0 ? 0 : OVERHEAD_BYTES + rows.sizeBytes();
    }
  }

  private final boolean escaped;
  private final long retentionMs;
  private final Map<Prefix, Group> groups = new HashMap<>();

  /** The same groups, sorted. Null until a range that crosses prefixes needs it. */
  private TreeSet<Prefix> sorted;

  private List<Group> open = new ArrayList<>();
  private long openBytes;
  private long transaction = 1;
  private long sizeBytes;
  long time;

  Overlay(Wire.Settings settings, long time) {
    escaped = settings.getEscapedPrefix();
    retentionMs = settings.getRetentionMs();
    this.time = time;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  Prefix prefix(byte[] key) {
    return escaped ? Prefix.escaped(key) : new Prefix(key, key.length);
  }

  /** Whether {@code prefix} is a whole key. */
  boolean isSingle(Prefix prefix) {
    return !escaped || !prefix.isClosed();
  }

  /** Rows written up to this stream time are gone. */
  long expired() {
    // The retention is unsigned, so a negative one is longer than any stream time.
    return retentionMs <= 0 ? -1 : time - retentionMs;
  }

  /** Null if {@code key} has not been written above the floor. */
  Row get(byte[] key) {
    var group = groups.get(prefix(key));
    return group == null ? null : group.rows.get(key);
  }

  /** Adds a write to the open transaction, and returns its row. */
  Row put(byte[] key, byte[] value, long timestamp) {
    time = Math.max(time, timestamp);
    var prefix = prefix(key);
    var group = groups.get(prefix);
    if (group == null) {
      group = new Group(prefix);
      groups.put(group, group);
      if (sorted != null) {
        sorted.add(group);
      }
    }
    long before = group.sizeBytes();
    var row = new Row(isSingle(prefix) ? group.key : key, value, time, transaction);
    group.rows.put(row);
    sizeBytes += group.sizeBytes() - before;
    openBytes += Math.max(0, group.sizeBytes() - before);
    if (group.transaction != transaction) {
      group.transaction = transaction;
      open.add(group);
    }
    return row;
  }

  /** Ends the open transaction. */
  Sealed seal() {
    var sealed = new Sealed(transaction++, open, openBytes);
    open = new ArrayList<>();
    openBytes = 0;
    return sealed;
  }

  /** The floor has passed {@code sealed}, and all transactions up to {@code last}. */
  void release(Sealed sealed, long last) {
    for (var group : sealed.groups) {
      // A hot group is in many transactions, and is visited once for all that are released
      // together.
      if (group.released < last && group.rows.count() > 0) {
        group.released = last;
        sizeBytes -= group.sizeBytes();
        group.rows.removeIf(row -> row.transaction <= last);
        sizeBytes += group.sizeBytes();
        if (group.rows.count() == 0) {
          groups.remove(group);
          if (sorted != null) {
            sorted.remove(group);
          }
        }
      }
    }
  }

  /**
   * Applies the owner's writes to what a node returned at or above the floor. The result has no
   * deletes. It ends sooner than {@code stored} if the writes alone fill a page.
   */
  Slice layOver(Slice stored) {
    var own = scan(stored.range(), stored.reverse());
    if (own.rows().isEmpty()) {
      return stored;
    }
    int sign = stored.reverse() ? -1 : 1;
    var writes = own.rows();
    var rows = new ArrayList<Row>(writes.size() + stored.rows().size());
    int next = 0;
    for (var row : stored.rows()) {
      while (next < writes.size() && sign * Range.compare(writes.get(next).key, row.key) < 0) {
        rows.add(writes.get(next++));
      }
      boolean isReplaced =
          next < writes.size() && Range.compare(writes.get(next).key, row.key) == 0;
      if (!isReplaced && own.range().contains(row.key)) {
        rows.add(row);
      }
    }
    rows.addAll(writes.subList(next, writes.size()));
    rows.removeIf(row -> row.value == null);
    return new Slice(own.range(), stored.reverse(), rows);
  }

  /** The writes in {@code range}, up to a page of puts. */
  private Slice scan(Range range, boolean reverse) {
    var writes = new Slice(range, reverse, new ArrayList<>());
    int puts = 0;
    for (var prefix : groupsOf(range, reverse)) {
      var rows = ((Group) prefix).rows;
      int from = rows.position(range.start());
      int to = rows.position(range.end());
      while (from < to) {
        var row = rows.at(reverse ? --to : from++);
        writes.rows().add(row);
        if (row.value != null && ++puts == MAX_PAGE_ROWS) {
          return writes.first(writes.rows().size());
        }
      }
    }
    return writes;
  }

  /** The groups that may have keys of {@code range}, in the order of its scan. */
  private Iterable<Prefix> groupsOf(Range range, boolean reverse) {
    var first = prefix(range.start());
    if (!isSingle(first) && first.contains(range)) {
      var group = groups.get(first);
      return group == null ? List.of() : List.of(group);
    }
    if (sorted == null) {
      sorted = new TreeSet<>(groups.keySet());
    }
    var end = range.end();
    var within =
        end == null
            ? sorted.tailSet(first, true)
            : sorted.subSet(first, true, new Prefix(end, end.length), false);
    return reverse ? within.descendingSet() : within;
  }
}

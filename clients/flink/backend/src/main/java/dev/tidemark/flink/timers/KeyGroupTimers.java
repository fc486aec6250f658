package dev.tidemark.flink.timers;

import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.rows.Codec;
import dev.tidemark.flink.rows.LongKeys;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.StateTable;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.InternalPriorityQueue;
import org.apache.flink.runtime.state.heap.AbstractHeapPriorityQueueElement;
import org.apache.flink.util.CloseableIterator;

/**
 * One key group's timers. Each is a row, and the earliest are also on the heap. Reads go on from
 * the last row that was read, so they never pass the deletes of the timers that have fired.
 */
final class KeyGroupTimers<T> extends AbstractHeapPriorityQueueElement
    implements InternalPriorityQueue<T> {
  private static final byte[] NO_VALUE = new byte[0];

  private final StateTable table;
  private final TypeSerializer<T> serializer;
  final int keyGroup;
  private final int capacity;
  private final Announcer<T> announcer;
  private final CacheKey prefix;
  private final Range all;
  private final Codec codec = new Codec();

  /** The whole keys of all rows before {@link #unread}, by their stored keys. */
  private final TreeMap<byte[], byte[]> head = new TreeMap<>(Range::compare);

  /** Null if the head has all timers. */
  private Range unread;

  /** The head's first timer, or null if it has not been deserialized. */
  private T first;

  /** About how many of the head's first timers have been announced. */
  private int announced;

  KeyGroupTimers(
      Catalog.Queue<T> queue,
      int keyGroup,
      int capacity,
      ReadBatch.Page firstPage,
      Announcer<T> announcer) {
    table = queue.table();
    serializer = queue.elements();
    this.keyGroup = keyGroup;
    this.capacity = capacity;
    this.announcer = announcer;
    prefix = new CacheKey(RowKeys.queuePrefix(keyGroup, table.id));
    all = Range.prefix(prefix.bytes);
    take(firstPage);
    announcer.add(this);
  }

  private void take(ReadBatch.Page page) {
    page.rows().forEach(row -> head.put(row.key, Shape.QUEUE.expand(row).key));
    unread = page.rest();
  }

  private T timer(byte[] key) {
    return codec.read(serializer, key, all.start().length);
  }

  private boolean isUnread(byte[] key) {
    return unread != null && unread.contains(key);
  }

  @Override
  public T peek() {
    if (first == null) {
      while (head.isEmpty() && unread != null) {
        take(table.cached(keyGroup).entries(prefix, unread, capacity / 2, true));
      }
      first = head.isEmpty() ? null : timer(head.firstEntry().getValue());
    }
    return first;
  }

  @Override
  public T poll() {
    T timer = peek();
    if (timer != null) {
      if (announced == 0) {
        announcer.announce(this);
      }
      announced = Math.max(0, announced - 1);
      table.putEntry(keyGroup, prefix, head.pollFirstEntry().getKey(), null);
      first = null;
    }
    return timer;
  }

  int prefixBytes() {
    return prefix.bytes.length;
  }

  Iterator<byte[]> unannounced() {
    var keys = head.values().iterator();
    for (int skipped = 0; skipped < announced && keys.hasNext(); skipped++) {
      keys.next();
    }
    return keys;
  }

  /** Counts these of the {@link #unannounced}, and returns what gives their timers. */
  Supplier<List<?>> announce(List<byte[]> keys) {
    announced += keys.size();
    return () -> keys.stream().map(this::timer).toList();
  }

  /** Returns whether the first timer may have changed, as {@link #remove} does. */
  @Override
  public boolean add(T timer) {
    var whole = codec.key(all.start(), serializer, timer);
    var key = LongKeys.storedKey(whole, Shape.QUEUE);
    if (isUnread(key)) {
      table.putEntry(keyGroup, prefix, whole, NO_VALUE);
      return head.isEmpty();
    }
    // Windows register the same timer for every record.
    if (head.containsKey(key)) {
      return false;
    }
    table.putNewEntry(keyGroup, prefix, whole, NO_VALUE);
    head.put(key, whole);
    if (head.size() > capacity) {
      unread = new Range(head.pollLastEntry().getKey(), all.end());
    }
    return forgetIfFirst(key);
  }

  @Override
  public boolean remove(T timer) {
    var key = LongKeys.storedKey(codec.key(all.start(), serializer, timer), Shape.QUEUE);
    boolean wasFirst = head.isEmpty() ? unread != null : forgetIfFirst(key);
    if (isUnread(key) || head.remove(key) != null) {
      table.putEntry(keyGroup, prefix, key, null);
    }
    return wasFirst;
  }

  private boolean forgetIfFirst(byte[] key) {
    boolean isFirst = Arrays.equals(key, head.firstKey());
    first = isFirst ? null : first;
    return isFirst;
  }

  @Override
  public void addAll(Collection<? extends T> timers) {
    if (timers != null) {
      timers.forEach(this::add);
    }
  }

  @Override
  public boolean isEmpty() {
    return peek() == null;
  }

  @Override
  public int size() {
    return unread == null ? head.size() : Math.toIntExact(table.rows(keyGroup).count());
  }

  @Override
  public CloseableIterator<T> iterator() {
    return CloseableIterator.adapterForIterator(
        table.rows(keyGroup).map(row -> timer(row.key)).iterator());
  }
}

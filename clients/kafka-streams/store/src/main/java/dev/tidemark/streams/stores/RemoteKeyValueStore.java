package dev.tidemark.streams.stores;

import dev.tidemark.client.Range;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.RowReader;
import dev.tidemark.streams.internals.StoreLayers;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.ReadOnlyKeyValueStore;
import org.apache.kafka.streams.state.internals.WrappedStateStore;

/** A key-value store. */
public final class RemoteKeyValueStore extends RemoteStore implements KeyValueStore<Bytes, byte[]> {
  private StateStore root;

  /** Null without a retention, and until the task has used the store. */
  private RowExpiry expiry;

  public RemoteKeyValueStore(StoreSpec spec) {
    super(spec);
  }

  @Override
  public void init(StateStoreContext context, StateStore root) {
    if (spec.retentionMs() > 0 && StoreLayers.recordCache(root) != null) {
      throw new StreamsException(
          "The store %s has a retention, but Streams' record cache would go on showing its expired rows. Build it withCachingDisabled()"
              .formatted(name()));
    }
    this.root = root;
    super.init(context, root);
  }

  /** Null unless rows expire, and a processor of the task is the caller. */
  @SuppressWarnings("unchecked")
  private RowExpiry expiry() {
    if (spec.retentionMs() == 0 || !isTask() || context.currentNode() == null) {
      return null;
    }
    var feeder = feeder();
    if (expiry == null || expiry.feeder != feeder) {
      var logged = ((WrappedStateStore<?, ?, ?>) root).wrapped();
      expiry = new RowExpiry(this, feeder, context, (KeyValueStore<Bytes, byte[]>) logged);
    }
    return expiry;
  }

  @Override
  public byte[] get(Bytes key) {
    var copy = copy(key);
    var stamped = read(copy, 0, partition -> partition.get(copy));
    if (stamped == null) {
      noteAbsent(copy);
    }
    var expiry = expiry();
    return expiry != null && expiry.expire(copy, stamped) ? null : value(stamped);
  }

  @Override
  public void put(Bytes key, byte[] value) {
    var expiry = expiry();
    if (expiry == null || value == null) {
      write(copy(key), value);
    } else {
      // As the changelog will have it. Kafka 3.9 has no record in a processor's init, and logs 0.
      long timestamp = context.recordContext() == null ? 0 : context.recordContext().timestamp();
      var stamped = spec.timestamped() ? value : RowLayout.stamp(timestamp, value);
      writeStamped(copy(key), stamped);
      expiry.noteWrite(RowLayout.timestamp(stamped));
    }
  }

  /** The cache keeps the key, and a serializer may use its array again. */
  private static byte[] copy(Bytes key) {
    return Objects.requireNonNull(key, "key cannot be null").get().clone();
  }

  @Override
  public byte[] putIfAbsent(Bytes key, byte[] value) {
    var old = get(key);
    if (old == null) {
      put(key, value);
    }
    return old;
  }

  @Override
  public void putAll(List<KeyValue<Bytes, byte[]>> entries) {
    // Streams logs none of them if this throws.
    entries.forEach(entry -> checkSize(copy(entry.key), entry.value));
    entries.forEach(entry -> put(entry.key, entry.value));
  }

  @Override
  public byte[] delete(Bytes key) {
    var old = get(key);
    put(key, null);
    return old;
  }

  @Override
  public KeyValueIterator<Bytes, byte[]> range(Bytes from, Bytes to) {
    return entries(between(from, to), false);
  }

  @Override
  public KeyValueIterator<Bytes, byte[]> reverseRange(Bytes from, Bytes to) {
    return entries(between(from, to), true);
  }

  @Override
  public KeyValueIterator<Bytes, byte[]> all() {
    return entries(Range.ALL, false);
  }

  @Override
  public KeyValueIterator<Bytes, byte[]> reverseAll() {
    return entries(Range.ALL, true);
  }

  @Override
  public <S extends Serializer<P>, P> KeyValueIterator<Bytes, byte[]> prefixScan(
      P prefix, S serializer) {
    var shared = serializer.serialize(null, prefix).clone();
    return entries(within(shared, shared, Range.prefix(shared), false));
  }

  @Override
  public long approximateNumEntries() {
    return read(RowReader::estimateRows);
  }

  @Override
  public ReadOnlyKeyValueStore<Bytes, byte[]> readOnly(IsolationLevel level) {
    checkIsolation(level);
    return this;
  }

  private Range between(Bytes from, Bytes to) {
    checkOrder(from, to);
    return new Range(
        from == null ? new byte[0] : copy(from), to == null ? null : Range.after(to.get()));
  }

  /** A range is prefetched by a prefix that its ends share. */
  private KeyValueIterator<Bytes, byte[]> entries(Range range, boolean reverse) {
    var shared = range.sharedPrefix();
    if (shared.length == 0 || !isTask()) {
      return entries(scan(range, reverse));
    }
    var prefix = prefetch().scans().prefetchedPrefix(shared);
    return entries(within(shared, prefix == null ? null : prefix.clone(), range, reverse));
  }

  /** {@code prefix} may be null. */
  private RowIterator within(byte[] shared, byte[] prefix, Range range, boolean reverse) {
    return read(
        prefetch().scans(),
        shared,
        0,
        partition ->
            prefix == null
                ? partition.range(range, reverse)
                : partition.range(range, reverse, prefix));
  }

  private KeyValueIterator<Bytes, byte[]> entries(RowIterator rows) {
    var expiry = expiry();
    var live = expiry == null ? rows : rows.filter(row -> !expiry.expire(row.key, row.value));
    return new EntryIterator<>(this, live, key -> Bytes.wrap(key.clone()));
  }
}

package dev.tidemark.streams;

import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.RowIterator;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;

/** A key-value store. */
final class RemoteKeyValueStore extends RemoteStore implements KeyValueStore<Bytes, byte[]> {
  RemoteKeyValueStore(StoreSpec spec) {
    super(spec);
  }

  @Override
  public byte[] get(Bytes key) {
    var copy = copy(key);
    return value(read(copy, 0, partition -> partition.get(copy)));
  }

  @Override
  public void put(Bytes key, byte[] value) {
    write(copy(key), value);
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
    return read(Partition::estimateRows);
  }

  private Range between(Bytes from, Bytes to) {
    checkOrder(from, to);
    return new Range(
        from == null ? new byte[0] : copy(from), to == null ? null : Range.after(to.get()));
  }

  /** A range is prefetched by a prefix that its ends share. */
  private KeyValueIterator<Bytes, byte[]> entries(Range range, boolean reverse) {
    var bound = ownership();
    var shared = range.sharedPrefix();
    if (shared.length == 0 || !bound.threadContext.isCurrent()) {
      return entries(scan(range, reverse));
    }
    var prefix = bound.scanPrefetcher.prefetchedPrefix(shared);
    return entries(within(shared, prefix == null ? null : prefix.clone(), range, reverse));
  }

  /** {@code prefix} may be null. */
  private RowIterator within(byte[] shared, byte[] prefix, Range range, boolean reverse) {
    return read(
        ownership().scanPrefetcher,
        shared,
        0,
        partition ->
            prefix == null
                ? partition.range(range, reverse)
                : partition.range(range, reverse, prefix));
  }

  private KeyValueIterator<Bytes, byte[]> entries(RowIterator rows) {
    return new EntryIterator<>(this, rows, key -> Bytes.wrap(key.clone()));
  }
}

package dev.tidemark.streams;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.query.Position;
import org.apache.kafka.streams.query.PositionBound;
import org.apache.kafka.streams.query.Query;
import org.apache.kafka.streams.query.QueryConfig;
import org.apache.kafka.streams.query.QueryResult;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.ReadOnlyKeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.TimestampedBytesStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A key-value store that lives in Tidemark, or in RocksDB if {@code topology.optimization} has made
 * its source topic its changelog. Streams tells that only at {@code init}. Such a table cannot be
 * given a changelog later: that would start empty, with the source's offsets committed already.
 */
class LocalFallbackStore implements KeyValueStore<Bytes, byte[]> {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFallbackStore.class);

  private final StoreSpec spec;
  volatile KeyValueStore<Bytes, byte[]> inner;

  LocalFallbackStore(StoreSpec spec) {
    this.spec = spec;
    inner = new RemoteKeyValueStore(spec);
  }

  @Override
  public void init(StateStoreContext context, StateStore root) {
    if (RemoteStore.logsToSource((InternalProcessorContext<?, ?>) context, name())) {
      var stock =
          spec.timestamped()
              ? Stores.persistentTimestampedKeyValueStore(name())
              : Stores.persistentKeyValueStore(name());
      inner = stock.get();
      var threadContext = ThreadContext.current();
      if (threadContext != null && threadContext.worker.localStores.add(name())) {
        LOG.warn("The store {} stays local, in RocksDB: its source topic is its changelog", name());
      }
    }
    inner.init(context, root);
  }

  @Override
  public String name() {
    return inner.name();
  }

  @Override
  public void commit(Map<TopicPartition, Long> offsets) {
    inner.commit(offsets);
  }

  @Override
  public Long committedOffset(TopicPartition changelog) {
    return inner.committedOffset(changelog);
  }

  @Override
  public void close() {
    inner.close();
  }

  @Override
  public boolean persistent() {
    return inner.persistent();
  }

  @Override
  public boolean managesOffsets() {
    return inner.managesOffsets();
  }

  @Override
  public boolean isOpen() {
    return inner.isOpen();
  }

  @Override
  public <R> QueryResult<R> query(Query<R> query, PositionBound bound, QueryConfig config) {
    return inner.query(query, bound, config);
  }

  @Override
  public long approximateNumUncommittedBytes() {
    return inner.approximateNumUncommittedBytes();
  }

  @Override
  public Position getPosition() {
    return inner.getPosition();
  }

  @Override
  public byte[] get(Bytes key) {
    return inner.get(key);
  }

  @Override
  public void put(Bytes key, byte[] value) {
    inner.put(key, value);
  }

  @Override
  public byte[] putIfAbsent(Bytes key, byte[] value) {
    return inner.putIfAbsent(key, value);
  }

  @Override
  public void putAll(List<KeyValue<Bytes, byte[]>> entries) {
    inner.putAll(entries);
  }

  @Override
  public byte[] delete(Bytes key) {
    return inner.delete(key);
  }

  @Override
  public KeyValueIterator<Bytes, byte[]> range(Bytes from, Bytes to) {
    return inner.range(from, to);
  }

  @Override
  public KeyValueIterator<Bytes, byte[]> reverseRange(Bytes from, Bytes to) {
    return inner.reverseRange(from, to);
  }

  @Override
  public KeyValueIterator<Bytes, byte[]> all() {
    return inner.all();
  }

  @Override
  public KeyValueIterator<Bytes, byte[]> reverseAll() {
    return inner.reverseAll();
  }

  @Override
  public <S extends Serializer<P>, P> KeyValueIterator<Bytes, byte[]> prefixScan(
      P prefix, S serializer) {
    return inner.prefixScan(prefix, serializer);
  }

  @Override
  public long approximateNumEntries() {
    return inner.approximateNumEntries();
  }

  @Override
  public ReadOnlyKeyValueStore<Bytes, byte[]> readOnly(IsolationLevel isolation) {
    return inner.readOnly(isolation);
  }

  /** Without this marker interface Streams strips the timestamps. */
  static final class Timestamped extends LocalFallbackStore implements TimestampedBytesStore {
    Timestamped(StoreSpec spec) {
      super(spec);
    }
  }
}

package dev.tidemark.flink.table;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Range;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.cache.CachedRows;
import dev.tidemark.flink.rows.Elements;
import dev.tidemark.flink.rows.LongKeys;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.store.Shard;
import dev.tidemark.flink.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.runtime.state.ttl.TtlTimeProvider;
import org.apache.flink.runtime.state.ttl.TtlUtils;
import org.apache.flink.util.FlinkRuntimeException;

/** One state or timer queue that the job has registered, and the writes to its rows. */
public final class StateTable {
  public final String name;
  public final int id;
  public final Shape shape;

  /** Whether each value starts with the time of its write. */
  final boolean hasTtl;

  private final Store store;
  private final StateTtlConfig ttl;
  private final TtlTimeProvider clock;

  StateTable(Schema schema, Store store, StateTtlConfig ttl, TtlTimeProvider clock) {
    name = schema.meta().getName();
    id = RowKeys.stateId(name);
    shape = Shape.of(schema.meta());
    hasTtl = schema.hasTtl();
    this.store = store;
    this.ttl = ttl;
    this.clock = clock;
    if (hasTtl) {
      store.startClock(now());
    }
  }

  public Shard shard(int keyGroup) {
    return store.shard(keyGroup);
  }

  public StateTtlConfig ttl() {
    return ttl;
  }

  /** The time that a value with a TTL carries. Without a TTL it stays 0. */
  public long now() {
    return hasTtl ? clock.currentTimestamp() : 0;
  }

  /** Whether a row's value, or one element of a list, has outlived the TTL. */
  public boolean hasExpired(byte[] value) {
    return ttl.isEnabled()
        && (shape.isNull(value)
            || TtlUtils.expired(
                ByteBuffer.wrap(value).getLong(shape.valueOffset()),
                ttl.getTimeToLive().toMillis(),
                now()));
  }

  /** The rows of a key group's shard, to read. Writes go through this table. */
  public CachedRows cached(int keyGroup) {
    return shard(keyGroup).rows;
  }

  private long timestamp(int keyGroup) {
    return hasTtl ? store.timestamp(keyGroup, now()) : 0;
  }

  /** For a state with one row for each key and namespace. A null value deletes. */
  public void putValue(int keyGroup, RowPrefix key, byte[] value) {
    var stored = key.bytes == key.whole ? value : LongKeys.withKey(value, key.whole);
    cached(keyGroup).putValue(key, stored, hasTtl, timestamp(keyGroup));
  }

  /** For a map or a queue of timers. A null value deletes. */
  public void putEntry(int keyGroup, CacheKey prefix, byte[] key, byte[] value) {
    var row = storedRow(key, value);
    cached(keyGroup).putEntry(prefix, row.key, row.value, false, timestamp(keyGroup));
  }

  /** The same for a key that is known to have no row. If it goes again soon, it costs no write. */
  public void putNewEntry(int keyGroup, CacheKey prefix, byte[] key, byte[] value) {
    var row = storedRow(key, value);
    cached(keyGroup).putEntry(prefix, row.key, row.value, true, timestamp(keyGroup));
  }

  /** Adds elements at the end of a list, without reading it. */
  public void append(int keyGroup, CacheKey prefix, Elements elements) {
    checkSize(prefix, elements);
    cached(keyGroup).append(prefix, elements, timestamp(keyGroup));
  }

  /** See {@link CachedRows#tryReplace}. */
  public boolean tryReplace(int keyGroup, CacheKey prefix, Elements elements, boolean mayWait) {
    checkSize(prefix, elements);
    return cached(keyGroup).tryReplace(prefix, elements, mayWait, timestamp(keyGroup));
  }

  /** Writes a row of any shape past the cache. A null value deletes. */
  public void writeThrough(int keyGroup, byte[] key, byte[] value) {
    var row = storedRow(key, value);
    cached(keyGroup).writeThrough(row.key, row.value, timestamp(keyGroup));
  }

  /** Throws unless a list's rows can have this prefix. A call checks that before it writes. */
  public void checkSize(CacheKey prefix, Elements elements) {
    try {
      RecordPacker.check(elements.size() == 0 ? 0 : prefix.bytes.length + Long.BYTES, 0);
    } catch (Failure e) {
      throw new FlinkRuntimeException(
          "could not write the state " + name + ": " + e.getMessage(), e);
    }
  }

  /** The row as it is stored. One that already is stays the same. */
  private Row storedRow(byte[] key, byte[] value) {
    var stored = LongKeys.storedKey(key, shape);
    return Row.of(stored, stored == key ? value : LongKeys.withKey(value, key));
  }

  /** Adds a row of another partition, whose offsets mean nothing here. Rows must come in order. */
  public void copy(int keyGroup, Row row) {
    if (shape == Shape.LIST) {
      append(keyGroup, new CacheKey(RowKeys.prefixOf(row.key)), Elements.ofChunk(row.value));
    } else {
      writeThrough(keyGroup, row.key, row.value);
    }
  }

  /** All its rows in a key group, read past the cache. The caller may write meanwhile. */
  public Stream<Row> rows(int keyGroup) {
    return storedRows(keyGroup).map(cached(keyGroup)::whole).map(shape::expand);
  }

  /** The key of each of its values, lists or maps in a key group. */
  public Stream<byte[]> prefixes(int keyGroup) {
    return storedRows(keyGroup)
        .map(row -> RowKeys.isHashed(row.key) ? cached(keyGroup).whole(row) : row)
        .filter(row -> row.value != null)
        .map(row -> RowKeys.isHashed(row.key) ? shape.expand(row) : row)
        .map(row -> new CacheKey(RowKeys.prefixOf(row.key)))
        .distinct()
        .map(prefix -> prefix.bytes);
  }

  /** A state's rows lie among those of the others, so this reads them all. */
  private Stream<Row> storedRows(int keyGroup) {
    var range =
        shape == Shape.QUEUE
            ? Range.prefix(RowKeys.queuePrefix(keyGroup, id))
            : RowKeys.states(keyGroup);
    var pages = cached(keyGroup).flushed().pages(range);
    return Stream.iterate(pages.next(), Objects::nonNull, last -> pages.next())
        .flatMap(List::stream)
        .filter(row -> RowKeys.stateId(row.key) == id);
  }
}

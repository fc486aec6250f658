package dev.tidemark.flink.table;

import dev.tidemark.client.Failure;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import dev.tidemark.flink.rows.LongMapKeys;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.store.Shard;
import dev.tidemark.flink.store.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;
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
  private final Store store;
  private final StateTtlConfig ttl;

  /** Null unless its rows are in a store that may have a retention. */
  private final TtlTimeProvider clock;

  private boolean expires;

  StateTable(Schema schema, Store store, StateTtlConfig ttl, TtlTimeProvider clock) {
    name = schema.meta().getName();
    id = RowKeys.stateId(name);
    shape = Shape.of(schema.meta());
    this.store = store;
    this.ttl = ttl;
    this.clock = schema.hasTtl() ? clock : null;
  }

  public Shard shard(int keyGroup) {
    return store.shard(keyGroup);
  }

  public StateTtlConfig ttl() {
    return ttl;
  }

  /** From now on, writes move the stream time by which nodes drop expired rows. */
  void startExpiry() {
    if (clock != null && ttl.isEnabled()) {
      store.startClock(now());
      expires = true;
    }
  }

  /** The time that a value with a TTL carries. Without a TTL it stays 0. */
  public long now() {
    return clock == null ? 0 : clock.currentTimestamp();
  }

  /** Whether the row with this value has outlived the TTL. */
  public boolean hasExpired(byte[] value) {
    return ttl.isEnabled()
        && (shape.isNull(value)
            || TtlUtils.expired(
                ByteBuffer.wrap(value).getLong(shape.valueOffset()),
                ttl.getTimeToLive().toMillis(),
                now()));
  }

  private Row stored(byte[] key, byte[] value) {
    return shape == Shape.MAP
        ? Row.of(LongMapKeys.storedKey(key), LongMapKeys.storedValue(key, value))
        : Row.of(key, value);
  }

  /** A null value deletes. */
  public void put(int keyGroup, byte[] key, byte[] value) {
    var row = stored(key, value);
    try {
      shard(keyGroup).put(row.key, row.value, expires ? store.timestamp(keyGroup, now()) : 0);
    } catch (Failure e) {
      throw notWritten(e);
    }
  }

  /** Throws unless a row can hold them. A call checks all its rows before it writes any. */
  public void checkSize(byte[] key, byte[] value) {
    var row = stored(key, value);
    try {
      RecordPacker.check(row.key, row.value);
    } catch (Failure e) {
      throw notWritten(e);
    }
  }

  private FlinkRuntimeException notWritten(Failure cause) {
    return new FlinkRuntimeException(
        "could not write the state " + name + ": " + cause.getMessage(), cause);
  }

  /** Adds an element at the end of a list, without reading it. */
  public void append(int keyGroup, byte[] prefix, byte[] value) {
    put(keyGroup, RowKeys.withOffset(prefix, shard(keyGroup).partition.nextOffset()), value);
  }

  /** Adds a row of another partition, whose offsets mean nothing here. Rows must come in order. */
  public void copy(int keyGroup, byte[] key, byte[] value) {
    if (shape == Shape.LIST) {
      append(keyGroup, Arrays.copyOf(key, RowKeys.suffixStart(key)), value);
    } else {
      put(keyGroup, key, value);
    }
  }

  /** All its rows in a key group, read past the cache. The caller may write meanwhile. */
  public Stream<Row> rows(int keyGroup) {
    var pages = shard(keyGroup).partition.pages(RowKeys.range(keyGroup, id));
    return Stream.iterate(pages.next(), Objects::nonNull, last -> pages.next())
        .flatMap(List::stream)
        .map(shape::expand);
  }
}

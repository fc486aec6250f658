package dev.tidemark.flink.sync;

import dev.tidemark.client.Row;
import dev.tidemark.flink.cache.CachedRows;
import dev.tidemark.flink.rows.LongKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.RowPrefix;
import java.io.ByteArrayOutputStream;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Function;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.MapSerializer;
import org.apache.flink.runtime.state.internal.InternalMapState;
import org.apache.flink.util.Preconditions;

final class SyncMapState<K, N, U, V> extends SyncState<K, N, Map<U, V>>
    implements InternalMapState<K, N, U, V> {
  private final TypeSerializer<U> mapKeys;
  private final TypeSerializer<V> mapValues;

  SyncMapState(SyncContext<K> context, Catalog.KeyedState<N, Map<U, V>> state) {
    super(context, state);
    mapKeys = ((MapSerializer<U, V>) state.values()).getKeySerializer();
    mapValues = Shape.MAP.rowSerializer(state.values());
  }

  private byte[] rowKey(U key) {
    return codec.key(prefix().whole, mapKeys, key);
  }

  private byte[] read(U key) {
    var rowKey = rowKey(key);
    var value = rows().entry(prefix(), LongKeys.storedKey(rowKey, Shape.MAP), true).value;
    noteLookup(rowKey, value != null);
    return value;
  }

  @Override
  public V get(U key) {
    return codec.readValue(Shape.MAP, mapValues, read(key));
  }

  @Override
  public boolean contains(U key) {
    return read(key) != null;
  }

  @Override
  public void put(U key, V value) {
    table.putEntry(keyGroup(), prefix(), rowKey(key), codec.value(Shape.MAP, mapValues, value));
  }

  @Override
  public void putAll(Map<U, V> map) {
    if (map != null) {
      var rows = new ArrayList<Row>();
      map.forEach(
          (key, value) -> rows.add(Row.of(rowKey(key), codec.value(Shape.MAP, mapValues, value))));
      rows.forEach(row -> table.putEntry(keyGroup(), prefix(), row.key, row.value));
    }
  }

  @Override
  public void remove(U key) {
    table.putEntry(keyGroup(), prefix(), rowKey(key), null);
  }

  @Override
  public void clear() {
    PagedRows.ofMap(rows(), prefixToRead())
        .forEachRemaining(row -> table.putEntry(keyGroup(), prefix(), row.key, null));
  }

  @Override
  public boolean isEmpty() {
    return rows().isEmpty(prefixToRead());
  }

  @Override
  public Iterable<Map.Entry<U, V>> entries() {
    return view(entry -> entry);
  }

  @Override
  public Iterable<U> keys() {
    return view(Map.Entry::getKey);
  }

  @Override
  public Iterable<V> values() {
    return view(Map.Entry::getValue);
  }

  @Override
  public Iterator<Map.Entry<U, V>> iterator() {
    return entries().iterator();
  }

  private <T> Iterable<T> view(Function<Map.Entry<U, V>, T> part) {
    int keyGroup = keyGroup();
    var prefix = prefixToRead();
    return () ->
        new Iterator<>() {
          private final PagedRows rows = PagedRows.ofMap(table.cached(keyGroup), prefix);
          private StoredEntry last;

          @Override
          public boolean hasNext() {
            return rows.hasNext();
          }

          @Override
          public T next() {
            last = new StoredEntry(keyGroup, prefix, Shape.MAP.expand(rows.next()));
            return part.apply(last);
          }

          @Override
          public void remove() {
            Preconditions.checkState(last != null, "remove() must follow next()");
            last.write(null);
          }
        };
  }

  /**
   * It deserializes only what is asked for, and writes changes through. It keeps its value once it
   * is removed, since Flink's SQL operators read that afterwards.
   */
  private final class StoredEntry implements Map.Entry<U, V> {
    private final int keyGroup;
    private final RowPrefix prefix;
    private final byte[] rowKey;
    private byte[] rowValue;
    private boolean isRemoved;
    private U key;
    private V value;

    StoredEntry(int keyGroup, RowPrefix prefix, Row row) {
      this.keyGroup = keyGroup;
      this.prefix = prefix;
      rowKey = row.key;
      rowValue = row.value;
    }

    @Override
    public U getKey() {
      key = key != null ? key : codec.read(mapKeys, rowKey, prefix.whole.length);
      return key;
    }

    @Override
    public V getValue() {
      value = value != null ? value : codec.readValue(Shape.MAP, mapValues, rowValue);
      return value;
    }

    @Override
    public V setValue(V next) {
      V old = getValue();
      write(codec.value(Shape.MAP, mapValues, next));
      value = next;
      return old;
    }

    void write(byte[] next) {
      Preconditions.checkState(!isRemoved, "the entry has been removed");
      table.putEntry(keyGroup, prefix, rowKey, next);
      isRemoved = next == null;
      rowValue = isRemoved ? rowValue : next;
    }

    @Override
    public boolean equals(Object other) {
      return new AbstractMap.SimpleEntry<>(this).equals(other);
    }

    @Override
    public int hashCode() {
      return new AbstractMap.SimpleEntry<>(this).hashCode();
    }
  }

  @Override
  byte[] query(CachedRows rows, RowPrefix prefix) {
    var out = new ByteArrayOutputStream();
    for (var stored : PagedRows.ofMap(rows, prefix).toList()) {
      var row = Shape.MAP.expand(stored);
      out.write(row.key, prefix.whole.length, row.key.length - prefix.whole.length);
      out.write(row.value, 0, Shape.MAP.isNull(row.value) ? 1 : row.value.length);
    }
    return out.size() == 0 ? null : out.toByteArray();
  }
}

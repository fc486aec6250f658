package dev.tidemark.flink.sync;

import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.store.Shard;
import dev.tidemark.flink.table.Catalog;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.internal.InternalListState;

final class SyncListState<K, N, E> extends SyncState<K, N, List<E>>
    implements InternalListState<K, N, E> {
  private final TypeSerializer<E> elements;

  SyncListState(SyncContext<K> context, Catalog.KeyedState<N, List<E>> state) {
    super(context, state);
    elements = Shape.LIST.rowSerializer(state.values());
  }

  @Override
  public Iterable<E> get() {
    return getInternal();
  }

  @Override
  public List<E> getInternal() {
    var list = new ArrayList<E>();
    new PagedRows(shard(), prefixToRead())
        .forEachRemaining(row -> list.add(codec.readValue(Shape.LIST, elements, row.value)));
    return list.isEmpty() ? null : list;
  }

  @Override
  public void add(E element) {
    table.append(keyGroup(), prefix(), codec.value(Shape.LIST, elements, element));
  }

  @Override
  public void addAll(List<E> list) {
    append(serialize(list));
  }

  @Override
  public void update(List<E> list) {
    var values = serialize(list);
    clear();
    append(values);
  }

  @Override
  public void updateInternal(List<E> list) {
    update(list);
  }

  /** All before any is written, so that a bad element changes nothing. */
  private List<byte[]> serialize(List<E> list) {
    var values = list.stream().map(element -> codec.value(Shape.LIST, elements, element)).toList();
    var prefix = prefix();
    values.forEach(value -> table.checkSize(prefix, value));
    return values;
  }

  private void append(List<byte[]> values) {
    var prefix = prefix();
    values.forEach(value -> table.append(keyGroup(), prefix, value));
  }

  @Override
  public void clear() {
    new PagedRows(shard(), prefixToRead())
        .forEachRemaining(row -> table.put(keyGroup(), row.key, null));
  }

  @Override
  public void mergeNamespaces(N target, Collection<N> sources) {
    var values = new ArrayList<byte[]>();
    for (N source : sources == null ? List.<N>of() : sources) {
      if (source != null) {
        setCurrentNamespace(source);
        for (var row : new PagedRows(shard(), prefixToRead()).toList()) {
          values.add(row.value);
          table.put(keyGroup(), row.key, null);
        }
      }
    }
    setCurrentNamespace(target);
    append(values);
  }

  @Override
  byte[] query(Shard shard, byte[] prefix) {
    var out = new ByteArrayOutputStream();
    for (var rows = new PagedRows(shard, prefix); rows.hasNext(); ) {
      out.writeBytes(rows.next().value);
      if (rows.hasNext()) {
        out.write(',');
      }
    }
    return out.size() == 0 ? null : out.toByteArray();
  }
}

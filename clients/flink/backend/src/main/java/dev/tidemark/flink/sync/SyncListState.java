package dev.tidemark.flink.sync;

import dev.tidemark.flink.cache.CachedRows;
import dev.tidemark.flink.rows.Elements;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.RowPrefix;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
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
    read(part -> codec.readElements(elements, part, list));
    return list.isEmpty() ? null : list;
  }

  /** Gives all elements at once, or those of a long list chunk by chunk. */
  private void read(Consumer<Elements> parts) {
    var all = rows().list(prefixToRead(), true);
    if (all != null) {
      parts.accept(all);
    } else {
      PagedRows.ofList(rows(), prefix())
          .forEachRemaining(it -> parts.accept(Elements.ofChunk(it.value)));
    }
  }

  @Override
  public void add(E element) {
    table.append(keyGroup(), prefix(), Elements.of(codec.value(Shape.LIST, elements, element)));
  }

  @Override
  public void addAll(List<E> list) {
    table.append(keyGroup(), prefix(), codec.elements(elements, list));
  }

  @Override
  public void update(List<E> list) {
    replace(codec.elements(elements, list));
  }

  @Override
  public void updateInternal(List<E> list) {
    update(list);
  }

  @Override
  public void clear() {
    replace(new Elements());
  }

  private void replace(Elements next) {
    // A long list is deleted row by row. It is then empty, and short enough for the cache.
    while (!table.tryReplace(keyGroup(), prefixToRead(), next, true)) {
      PagedRows.ofList(rows(), prefix())
          .forEachRemaining(row -> table.writeThrough(keyGroup(), row.key, null));
    }
  }

  @Override
  public void mergeNamespaces(N target, Collection<N> sources) {
    var merged = new Elements();
    for (N source : sources == null ? List.<N>of() : sources) {
      if (source != null) {
        setCurrentNamespace(source);
        read(merged::addAll);
        clear();
      }
    }
    setCurrentNamespace(target);
    table.append(keyGroup(), prefix(), merged);
  }

  @Override
  byte[] query(CachedRows cached, RowPrefix prefix) {
    var all = new Elements();
    PagedRows.ofList(cached, prefix).forEachRemaining(it -> all.addAll(Elements.ofChunk(it.value)));
    return all.size() == 0 ? null : all.toCanonical();
  }
}

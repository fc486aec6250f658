package dev.tidemark.flink.async;

import java.util.Collection;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.state.v2.StateIterator;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.runtime.state.v2.AbstractListState;

/** Flink's list state, with the merging of namespaces that it leaves to backends. */
final class MergingListState<K, N, E> extends AbstractListState<K, N, E> {
  /** The list of Flink's window operators. They skip an empty window only if they get null. */
  private static final String WINDOW_CONTENTS = "window-contents";

  private final CallHandler<K, N> handler;
  private final boolean isWindow;

  MergingListState(CallHandler<K, N> handler, String name, TypeSerializer<E> elements) {
    super(handler, elements);
    this.handler = handler;
    isWindow = name.equals(WINDOW_CONTENTS);
  }

  @Override
  public StateFuture<StateIterator<E>> asyncGet() {
    var elements = super.asyncGet();
    return isWindow ? elements.thenApply(all -> all.isEmpty() ? null : all) : elements;
  }

  /** Reads at the call, and gives null for an empty list, as RocksDB does. */
  @Override
  public Iterable<E> get() {
    Items<E> elements = handleRequestSync(StateRequestType.LIST_GET, null);
    return elements.isEmpty() ? null : elements.getCurrentCache();
  }

  @Override
  public StateFuture<Void> asyncMergeNamespaces(N target, Collection<N> sources) {
    return handleRequest(StateRequestType.CUSTOMIZED, merge(target, sources));
  }

  @Override
  public void mergeNamespaces(N target, Collection<N> sources) {
    handleRequestSync(StateRequestType.CUSTOMIZED, merge(target, sources));
  }

  private RowOperations.MergeLists merge(N target, Collection<N> sources) {
    setCurrentNamespace(target);
    var named = Stream.ofNullable(sources).flatMap(Collection::stream).filter(Objects::nonNull);
    return new RowOperations.MergeLists(named.map(handler::prefix).toList());
  }
}

package dev.tidemark.flink.async;

import java.util.Collection;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.runtime.state.v2.AbstractListState;

/** Flink's list state, with the merging of namespaces that it leaves to backends. */
final class MergingListState<K, N, E> extends AbstractListState<K, N, E> {
  private final CallHandler<K, N> handler;

  MergingListState(CallHandler<K, N> handler, TypeSerializer<E> elements) {
    super(handler, elements);
    this.handler = handler;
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

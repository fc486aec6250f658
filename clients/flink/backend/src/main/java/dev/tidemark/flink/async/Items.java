package dev.tidemark.flink.async;

import java.util.ArrayList;
import java.util.Collection;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.core.state.StateFutureUtils;
import org.apache.flink.runtime.state.v2.adaptor.CompleteStateIterator;
import org.apache.flink.util.function.FunctionWithException;
import org.apache.flink.util.function.ThrowingConsumer;

/** The items of a list or a map. {@code onNext} has seen all of them when it returns. */
final class Items<T> extends CompleteStateIterator<T> {
  Items(Iterable<T> items) {
    super(items);
  }

  /** As on ForSt, the function may return null for no result. */
  @Override
  public <U> StateFuture<Collection<U>> onNext(
      FunctionWithException<T, StateFuture<? extends U>, Exception> function) {
    var results = new ArrayList<StateFuture<? extends U>>();
    ThrowingConsumer<T, Exception> apply =
        item -> {
          var result = function.apply(item);
          if (result != null) {
            results.add(result);
          }
        };
    onNext(apply);
    return StateFutureUtils.combineAll(results);
  }
}

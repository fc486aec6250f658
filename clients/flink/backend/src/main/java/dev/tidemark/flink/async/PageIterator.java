package dev.tidemark.flink.async;

import java.util.List;
import org.apache.flink.api.common.state.v2.State;
import org.apache.flink.runtime.asyncprocessing.AbstractStateIterator;
import org.apache.flink.runtime.asyncprocessing.StateRequestHandler;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;

/** A page of a list or a map, and the step that reads the next. */
final class PageIterator extends AbstractStateIterator<Object> {
  private final Step nextPage;

  /** {@code nextPage} is null at the end. */
  PageIterator(
      State state,
      StateRequestType type,
      StateRequestHandler handler,
      List<Object> items,
      Step nextPage) {
    super(state, type, handler, items);
    this.nextPage = nextPage;
  }

  @Override
  public boolean hasNextLoading() {
    return nextPage != null;
  }

  @Override
  protected Object nextPayloadForContinuousLoading() {
    return nextPage;
  }
}

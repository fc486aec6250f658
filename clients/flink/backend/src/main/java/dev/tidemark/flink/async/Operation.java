package dev.tidemark.flink.async;

import org.apache.flink.core.asyncprocessing.InternalAsyncFuture;

/** One call of a state, from when the job makes it until it has its result. */
final class Operation {
  final Lane lane;
  final boolean writes;
  Step step;

  /** Its place in the order of submission, from 1. */
  long number;

  /** Whether its callback must come as mail, even if it is done at once. */
  boolean needsNewStack;

  /** The round trip that it waits for, if any. */
  BatchExecutor.Round round;

  /** Null until Flink hands the request to the executor, which may be after it is done. */
  InternalAsyncFuture<Object> future;

  Operation(Lane lane, boolean writes, Step step) {
    this.lane = lane;
    this.writes = writes;
    this.step = step;
  }

  boolean isSubmitted() {
    return number > 0;
  }

  boolean isDone() {
    return step instanceof Step.Done;
  }

  @SuppressWarnings("unchecked")
  <T> T result() {
    return (T) ((Step.Done) step).result();
  }
}

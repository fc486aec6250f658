package dev.tidemark.flink.async;

import dev.tidemark.client.Clock;
import dev.tidemark.client.ReadBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.core.asyncprocessing.AsyncFutureImpl;
import org.apache.flink.core.asyncprocessing.InternalAsyncFuture;
import org.apache.flink.runtime.asyncprocessing.AsyncRequestContainer;
import org.apache.flink.runtime.asyncprocessing.StateExecutionController;
import org.apache.flink.runtime.asyncprocessing.StateExecutor;
import org.apache.flink.runtime.asyncprocessing.StateRequest;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.Preconditions;
import org.apache.flink.util.function.ThrowingRunnable;

/**
 * Runs the operations of a subtask's async states, all on the task's thread.
 *
 * <p>An operation starts when the job calls the state, and most end there, in memory. The others
 * leave their reads in the open round, and wait in Flink's buffer. When Flink hands that buffer
 * over, the round is sent.
 */
public final class BatchExecutor implements StateExecutor {
  /** While fewer rounds are under way, an idle task sends even a small one. */
  private static final int MAX_ROUNDS_IN_FLIGHT = 4;

  /** Flink alone would keep a buffer that is not full for a second. */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The reads of one round trip, and the operations that wait for them. */
  static final class Round {
    private final ReadBatch reads = new ReadBatch();
    private final List<Operation> operations = new ArrayList<>();
    private CompletableFuture<Void> answered;
    private Clock.Timer linger;
    private boolean isWatched;
  }

  private record Requests(List<StateRequest<?, ?, ?, ?>> list)
      implements AsyncRequestContainer<StateRequest<?, ?, ?, ?>> {
    @Override
    public void offer(StateRequest<?, ?, ?, ?> request) {
      list.add(request);
    }

    @Override
    public boolean isEmpty() {
      return list.isEmpty();
    }
  }

  private final Deque<Round> inFlight = new ArrayDeque<>();
  private Round open = new Round();
  private CompletableFuture<Void> idle = CompletableFuture.completedFuture(null);

  /** After a round has failed, some operations are half done. So no checkpoint may follow. */
  private RuntimeException failure;

  private StateExecutionController<?> controller;

  /** Flink makes the controller only after the executor. */
  public void setController(StateExecutionController<?> controller) {
    this.controller = controller;
  }

  /** Flink drains all records before a checkpoint, but stops short if it is interrupted. */
  public void checkDrained() {
    check();
    Preconditions.checkState(
        inFlight.isEmpty() && open.operations.isEmpty(), "reads of state are still under way");
  }

  private void check() {
    if (failure != null) {
      throw failure;
    }
  }

  /** The operation's record must hold its key. */
  void submit(Operation operation) {
    check();
    operation.isSubmitted = true;
    if (operation.lane.waiting.isEmpty() && operation.lane.tryEnter(operation)) {
      try {
        advance(operation);
      } catch (RuntimeException e) {
        // The job may catch this, as for a value that is too large, and go on.
        operation.lane.leave();
        throw e;
      }
    } else {
      operation.lane.waiting.add(operation);
    }
  }

  private void advance(Operation operation) {
    operation.step = operation.step.run(open.reads);
    if (!operation.isDone()) {
      operation.round = open;
      open.operations.add(operation);
      if (open.operations.size() == 1) {
        sendAfterLinger(open);
      }
      return;
    }
    operation.round = null;
    operation.lane.leave();
    if (operation.future != null) {
      operation.future.complete(operation.result());
    }
  }

  private void sendAfterLinger(Round round) {
    // The mailbox of Flink's test harnesses runs mail on its sender's thread.
    var taskThread = Thread.currentThread();
    ThrowingRunnable<RuntimeException> handOver =
        () -> {
          if (Thread.currentThread() == taskThread && open == round) {
            controller.triggerIfNeeded(true);
          }
        };
    // The future swallows the refusal of a mailbox that has been closed.
    var due = new CompletableFuture<Void>();
    due.thenRun(() -> controller.getMailboxExecutor().execute(handOver, "Tidemark's reads"));
    round.linger = Clock.SYSTEM.schedule(LINGER_NANOS, () -> due.complete(null));
  }

  /** Blocks until a submitted operation is done. */
  void await(Operation operation) {
    while (!operation.isDone()) {
      send();
      if (!operation.isDone()) {
        finish(operation.round != null ? operation.round : inFlight.getFirst());
        send();
      }
    }
  }

  private void send() {
    while (!open.operations.isEmpty()) {
      var round = open;
      open = new Round();
      round.linger.cancel();
      round.answered = round.reads.send();
      inFlight.add(round);
      if (round.answered.isDone()) {
        finish(round);
      } else {
        round.operations.forEach(this::watch);
      }
    }
    if (inFlight.isEmpty()) {
      idle.complete(null);
    }
  }

  /**
   * Has the task's thread finish the operation's round once that is answered. The way there is a
   * sibling of the operation's future, since only its callbacks wake a task that waits for state.
   */
  private void watch(Operation operation) {
    var round = operation.round;
    if (round == null || round == open || round.isWatched || operation.future == null) {
      return;
    }
    round.isWatched = true;
    var wake = ((AsyncFutureImpl<Object>) operation.future).<Void>makeNewFuture();
    wake.thenAccept(
        none ->
            failTaskOnError(
                operation.future,
                () -> {
                  finish(round);
                  send();
                }));
    round.answered.whenComplete((none, thrown) -> wake.complete(null));
  }

  /** Waits for the round's answers, and goes on with its operations and those behind them. */
  private void finish(Round round) {
    check();
    if (!inFlight.remove(round)) {
      return;
    }
    try {
      round.answered.join();
      for (var operation : round.operations) {
        advance(operation);
        var lane = operation.lane;
        while (!lane.waiting.isEmpty() && lane.tryEnter(lane.waiting.peek())) {
          advance(lane.waiting.remove());
        }
      }
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  /** Only a test harness's mailbox needs the lock: it runs an answer on a network thread. */
  private synchronized void failTaskOnError(InternalAsyncFuture<?> any, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      failure = e;
      idle.completeExceptionally(e);
      any.completeExceptionally(
          "Tidemark could not read or write state", ExceptionUtils.stripCompletionException(e));
      // Or a task that is already cancelled would go on waiting for its records.
      throw e;
    }
  }

  @SuppressWarnings("unchecked")
  private void accept(StateRequest<?, ?, ?, ?> request) {
    var operation = (Operation) request.getPayload();
    operation.future = (InternalAsyncFuture<Object>) request.getFuture();
    if (!operation.isSubmitted) {
      submit(operation);
    } else if (operation.isDone()) {
      operation.future.complete(operation.result());
    } else {
      watch(operation);
    }
  }

  /** The result completes once no request is under way. */
  @Override
  public CompletableFuture<Void> executeBatchRequests(
      AsyncRequestContainer<StateRequest<?, ?, ?, ?>> container) {
    var requests = ((Requests) container).list;
    idle = idle.isDone() ? new CompletableFuture<>() : idle;
    failTaskOnError(
        requests.get(0).getFuture(),
        () -> {
          requests.forEach(this::accept);
          send();
        });
    return idle;
  }

  /** The operation gets no future, since this thread waits for it and needs no waking. */
  @Override
  @SuppressWarnings("unchecked")
  public void executeRequestSync(StateRequest<?, ?, ?, ?> request) {
    var operation = (Operation) request.getPayload();
    submit(operation);
    await(operation);
    ((InternalAsyncFuture<Object>) request.getFuture()).complete(operation.result());
  }

  @Override
  public AsyncRequestContainer<StateRequest<?, ?, ?, ?>> createRequestContainer() {
    return new Requests(new ArrayList<>());
  }

  @Override
  public boolean fullyLoaded() {
    return inFlight.size() >= MAX_ROUNDS_IN_FLIGHT;
  }

  @Override
  public void shutdown() {
    inFlight.forEach(round -> round.answered.cancel(false));
  }
}

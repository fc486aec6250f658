package dev.tidemark.flink.async;

import dev.tidemark.client.Clock;
import dev.tidemark.client.DelegateThread;
import dev.tidemark.client.ReadBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.flink.core.asyncprocessing.AsyncFutureImpl;
import org.apache.flink.core.asyncprocessing.InternalAsyncFuture;
import org.apache.flink.runtime.asyncprocessing.AsyncRequestContainer;
import org.apache.flink.runtime.asyncprocessing.StateExecutionController;
import org.apache.flink.runtime.asyncprocessing.StateExecutor;
import org.apache.flink.runtime.asyncprocessing.StateRequest;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.Preconditions;
import org.apache.flink.util.function.ThrowingRunnable;

/**
 * Runs the operations of a subtask's async states, all on the task's thread.
 *
 * <p>An operation starts when the job calls the state, and most end there, in memory. The others
 * wait in Flink's buffer. When Flink hands that over, their reads go to the nodes in rounds, as
 * fast as the {@link ReadWindow} allows.
 */
public final class BatchExecutor implements StateExecutor {
  /** While fewer rounds are under way, an idle task sends even a small one. */
  private static final int FULL_LOAD_ROUNDS = 4;

  /** Flink alone would keep a buffer that is not full for a second. */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The reads of one round trip, and the operations that wait for them. */
  static final class Round {
    private final ReadBatch reads;
    private final List<Operation> operations = new ArrayList<>();
    private CompletableFuture<Void> answered;

    private Round(long targetBytes) {
      reads = new ReadBatch(targetBytes);
    }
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
  private final ReadWindow window = new ReadWindow();

  /**
   * The misses that Flink has handed over. The oldest go first, so that few lists are half read at
   * any time.
   */
  private final NavigableSet<Operation> unsent =
      new TreeSet<>(Comparator.comparingLong(it -> it.number));

  private long submitted;

  /** Of those, how many are not done. */
  private long unfinished;

  /** Null while Flink's buffer is empty. */
  private Clock.Timer linger;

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
    Preconditions.checkState(unfinished == 0, "reads of state are still under way");
  }

  private void check() {
    if (failure != null) {
      throw failure;
    }
  }

  /** The operation's record must hold its key. */
  void submit(Operation operation) {
    check();
    operation.number = ++submitted;
    unfinished++;
    if (operation.lane.waiting.isEmpty() && operation.lane.tryEnter(operation)) {
      try {
        advance(operation);
      } catch (RuntimeException e) {
        // The job may catch this, as for a value that is too large, and go on.
        leave(operation);
        throw e;
      }
    } else {
      operation.lane.waiting.add(operation);
    }
  }

  private void leave(Operation operation) {
    operation.lane.leave(operation);
    unfinished--;
  }

  private void advance(Operation operation) {
    operation.round = null;
    operation.step = Step.runAll(operation.step);
    if (operation.isDone()) {
      leave(operation);
    }
    if (operation.future != null) {
      answerOrQueue(operation);
    }
  }

  /** For an operation that Flink has handed over. */
  private void answerOrQueue(Operation operation) {
    if (operation.step instanceof Step.Miss) {
      unsent.add(operation);
    } else if (operation.isDone() && operation.needsNewStack) {
      asMail(operation, () -> operation.future.complete(operation.result())).run();
    } else if (operation.isDone()) {
      operation.future.complete(operation.result());
    }
  }

  /** Puts the operation into Flink's buffer, and returns the future of its result. */
  <T> InternalAsyncFuture<T> defer(Operation operation) {
    if (linger == null) {
      linger = handOverAfterLinger();
    }
    InternalAsyncFuture<T> result =
        controller.handleRequest(operation.lane.state, StateRequestType.CUSTOMIZED, operation);
    if (operation.needsNewStack) {
      controller.triggerIfNeeded(true);
    }
    return result;
  }

  private Clock.Timer handOverAfterLinger() {
    // The mailbox of Flink's test harnesses runs mail on its sender's thread.
    var taskThread = DelegateThread.principal();
    ThrowingRunnable<RuntimeException> handOver =
        () -> {
          if (DelegateThread.principal() == taskThread) {
            linger = null;
            controller.triggerIfNeeded(true);
          }
        };
    // The future swallows the refusal of a mailbox that has been closed.
    var due = new CompletableFuture<Void>();
    due.thenRun(() -> controller.getMailboxExecutor().execute(handOver, "Tidemark's reads"));
    return Clock.SYSTEM.schedule(LINGER_NANOS, () -> due.complete(null));
  }

  /**
   * Submits the operation, and blocks until it has its result. It sends only the reads of its own
   * lane, since no callback can run meanwhile to take other answers off the heap.
   */
  <T> T call(Operation operation) {
    submit(operation);
    while (!operation.isDone()) {
      var next =
          operation.step instanceof Step.Miss ? operation : operation.lane.running.getFirst();
      if (next.round == null) {
        var misses =
            next.lane.running.stream().filter(it -> it != next && it.step instanceof Step.Miss);
        send(Stream.concat(Stream.of(next), misses));
      }
      finish(next.round);
    }
    return operation.result();
  }

  /** Sends as many of these as fit one round. */
  private Round send(Stream<Operation> misses) {
    var round = new Round(window.roundBytes());
    misses.limit(window.readsPerRound()).forEach(round.operations::add);
    for (var operation : round.operations) {
      unsent.remove(operation);
      operation.round = round;
      operation.step = ((Step.Miss) operation.step).ask().apply(round.reads);
    }
    round.answered = round.reads.send();
    inFlight.add(round);
    return round;
  }

  private void sendUnsent() {
    while (!unsent.isEmpty() && window.hasRoom(inFlight.size())) {
      var first = unsent.first();
      var round = send(unsent.stream());
      var resume =
          asMail(
              first,
              () -> {
                finish(round);
                sendUnsent();
              });
      round.answered.whenComplete((none, thrown) -> resume.run());
    }
    if (inFlight.isEmpty()) {
      idle.complete(null);
    }
  }

  /**
   * Returns what any thread can call to have the task's thread do {@code work}. The way there is a
   * sibling of the operation's future, since only its callbacks wake a task that waits for state.
   */
  private Runnable asMail(Operation operation, Runnable work) {
    var wake = ((AsyncFutureImpl<Object>) operation.future).<Void>makeNewFuture();
    wake.thenAccept(none -> failTaskOnError(operation.future, work));
    return () -> wake.complete(null);
  }

  /** Waits for the round's answers, and goes on with its operations and those behind them. */
  private void finish(Round round) {
    check();
    if (!inFlight.remove(round)) {
      return;
    }
    try {
      round.answered.join();
      window.noteAnswers(round.reads.meanAnswerBytes());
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
    if (operation.isSubmitted()) {
      answerOrQueue(operation);
    } else {
      submit(operation);
    }
  }

  /** The result completes once no request is under way. */
  @Override
  public CompletableFuture<Void> executeBatchRequests(
      AsyncRequestContainer<StateRequest<?, ?, ?, ?>> container) {
    var requests = ((Requests) container).list;
    if (linger != null) {
      linger.cancel();
      linger = null;
    }
    idle = idle.isDone() ? new CompletableFuture<>() : idle;
    failTaskOnError(
        requests.get(0).getFuture(),
        () -> {
          requests.forEach(this::accept);
          sendUnsent();
        });
    return idle;
  }

  /** The operation gets no future, since this thread waits for it and needs no waking. */
  @Override
  @SuppressWarnings("unchecked")
  public void executeRequestSync(StateRequest<?, ?, ?, ?> request) {
    ((InternalAsyncFuture<Object>) request.getFuture())
        .complete(call((Operation) request.getPayload()));
  }

  @Override
  public AsyncRequestContainer<StateRequest<?, ?, ?, ?>> createRequestContainer() {
    return new Requests(new ArrayList<>());
  }

  @Override
  public boolean fullyLoaded() {
    return inFlight.size() >= FULL_LOAD_ROUNDS;
  }

  @Override
  public void shutdown() {
    window.close();
    inFlight.forEach(round -> round.answered.cancel(false));
  }
}

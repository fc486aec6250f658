package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.WAIT_STEP;

import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.StreamsVersion;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidSessionTimeoutException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * Wraps a stream thread's consumer, to prefetch for polled records and to apply back-pressure.
 * While the tails are full it polls with every partition paused, so the thread takes no input and
 * yet stays in its group.
 */
public final class ConsumerWrapper extends ForwardingProxy<Consumer<byte[], byte[]>> {
  private final ThreadContext threadContext;
  private final InputGate gate;
  private final WriteLimiter writes;
  private final TaskHolds holds;
  private final InputProgress progress;
  private final InputTurns turns;
  private final ShortSession session;
  private Runnable onClose;

  /** Paused by this for the present poll, and not by Streams. */
  private final Set<TopicPartition> pausedByUs = new HashSet<>();

  private ConsumerWrapper(
      Consumer<byte[], byte[]> inner, ThreadContext threadContext, Runnable onClose) {
    super(inner);
    this.threadContext = threadContext;
    this.onClose = onClose;
    gate = threadContext.listener(InputGate.class);
    writes = threadContext.listener(WriteLimiter.class);
    holds = threadContext.listener(TaskHolds.class);
    progress = new InputProgress(inner, threadContext.worker.changelogs.log);
    turns = threadContext.listener(InputTurns.class);
    session = new ShortSession(inner, threadContext.worker);
    threadContext.consumer = inner;
  }

  public static Consumer<byte[], byte[]> around(
      Consumer<byte[], byte[]> consumer, ThreadContext threadContext, Runnable onClose) {
    return new ConsumerWrapper(consumer, threadContext, onClose).as(Consumer.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    switch (method.getName()) {
      case "poll" -> {
        return poll((Duration) args[0]);
      }
      case "position" -> {
        return args.length == 1
            ? progress.position((TopicPartition) args[0])
            : forward(method, args);
      }
      case "currentLag" -> {
        return progress.lag((TopicPartition) args[0]);
      }
      case "committed" -> {
        return committed(method, args);
      }
      case "commitSync" -> {
        commitInput(method, args);
        return null;
      }
      case "subscribe" -> {
        if (args.length > 1 && args[1] instanceof ConsumerRebalanceListener listener) {
          args[1] = RebalanceListenerWrapper.around(listener, ConsumerRebalanceListener.class);
        }
      }
      case "pause" -> {
        pausedByUs.removeAll((Collection<?>) args[0]);
        if (CallStack.isReviving()) {
          threadContext.emit(listener -> listener.taskReviving((Collection<?>) args[0]));
        }
      }
      case "unsubscribe" -> threadContext.emit(ThreadListener::beforeLeavingGroup);
      case "close" -> {
        try {
          threadContext.emit(ThreadListener::beforeLeavingGroup);

          return forward(method, args);
        } finally {
          threadContext.emit(ThreadListener::threadEnded);
          onClose.run();
          onClose = () -> {};
        }
      }
      default -> {}
    }
    return forward(method, args);
  }

  @SuppressWarnings("unchecked")
  private void commitInput(Method method, Object[] args) throws Throwable {
    threadContext.emit(ThreadListener::beforeInputCommit);
    if (args == null || !(args[0] instanceof Map)) {
      forward(method, args);
      return;
    }
    var offsets = new HashMap<>((Map<TopicPartition, OffsetAndMetadata>) args[0]);
    threadContext.stores.addEnds(offsets);
    args[0] = offsets;
    forward(method, args);
    threadContext.emit(listener -> listener.inputCommitted(offsets.keySet()));
  }

  /** Streams asks for a task's offsets just before it starts the task's processors. */
  @SuppressWarnings("unchecked")
  private Object committed(Method method, Object[] args) throws Throwable {
    var stores = threadContext.stores.numberedAs((Set<TopicPartition>) args[0]);
    stores.forEach(ProcessorGuard::install);
    try {
      var offsets = (Map<TopicPartition, OffsetAndMetadata>) forward(method, args);
      stores.forEach(store -> store.noteCommittedInput(offsets));
      threadContext.emit(listener -> listener.taskStarting((Set<TopicPartition>) args[0]));
      return offsets;
    } catch (UnknownMemberIdException e) {
      // As in a poll. After a timeout Streams polls, and so gives its tasks up.
      throw new TimeoutException("The group has fenced this member", e);
    }
  }

  private ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    holds.unparkPunctuators();
    if (StreamsVersion.forgetsToResume()) {
      inner.resume(inner.paused().stream().filter(progress::isDrained).toList());
    }
    var records = pollOnce(timeout);
    // A poll that admitted input may have passed transaction markers, which Streams is to hear of.
    while (records.isEmpty()
        && gate.stopsClock()
        && writes.staysInPoll()
        && !threadContext.deadline.isStopping()) {
      records = pollOnce(WAIT_STEP);
    }
    progress.notePoll(records);
    // A rebalance within the poll may have lost a task or a transaction.
    threadContext.checkRejoin();
    writes.review(gate.isFillingIndex());
    var inputs = records.partitions();
    threadContext.emit(listener -> listener.afterPoll(inputs));
    if (gate.isPaused()) {
      holds.holdAllAndCommit();
    }
    if (gate.stopsClock()) {
      holds.parkClockPunctuators();
    }
    return records;
  }

  /**
   * Repeats {@code step} if it has named a partition that was taken away meanwhile. With
   * group.protocol=streams, the consumer's own thread changes the assignment.
   */
  private void withAssignment(Runnable step) {
    for (var assigned = inner.assignment(); ; assigned = inner.assignment()) {
      try {
        step.run();
        return;
      } catch (IllegalStateException e) {
        if (assigned.equals(inner.assignment())) {
          throw e;
        }
      }
    }
  }

  private void resume() {
    pausedByUs.retainAll(inner.assignment());
    inner.resume(pausedByUs);
    pausedByUs.clear();
  }

  /** For one poll. */
  private void pause(Set<TopicPartition> partitions) {
    if (!partitions.isEmpty()) {
      // An attempt that has failed half-way has paused some, and those are still ours to resume.
      var paused = inner.paused();
      partitions.stream().filter(it -> !paused.contains(it)).forEach(pausedByUs::add);
      pausedByUs.retainAll(inner.assignment());
      inner.pause(pausedByUs);
    }
  }

  private ConsumerRecords<byte[], byte[]> pollOnce(Duration timeout) {
    threadContext.makeCurrent();
    boolean admitsInput = gate.admitsInput();
    var memory = threadContext.worker.client.memory();
    if (!admitsInput && memory.isFull()) {
      // A paused poll would take all of its time, however soon a flush made room.
      memory.awaitRoom(timeout);
      timeout = Duration.ZERO;
      admitsInput = gate.admitsInput();
    }
    try {
      boolean isForced = admitsInput && holds.hasForcedPoll();
      boolean takesInput = admitsInput && !isForced;
      withAssignment(() -> pause(takesInput ? turns.skipped(inner) : inner.assignment()));
      withAssignment(() -> pause(progress.stalled()));
      var records = inner.poll(isForced || gate.isFillingIndex() ? Duration.ZERO : timeout);
      threadContext.deadline.notePoll();
      threadContext.polled(records, inner.groupMetadata().memberId());
      return records;
    } catch (UnknownMemberIdException e) {
      // With group.protocol=streams, a fenced member has asked for its offsets. Streams would end
      // the thread, though the consumer is about to give its tasks up and join again.
      return ConsumerRecords.empty();
    } catch (InvalidSessionTimeoutException e) {
      session.noteRefused(e);
      return ConsumerRecords.empty();
    } finally {
      if (!pausedByUs.isEmpty()) {
        withAssignment(this::resume);
      }
    }
  }
}

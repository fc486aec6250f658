package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.WAIT_STEP;

import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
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
  private final EarlyPolls earlyPolls;
  private final InputTurns turns;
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
    earlyPolls = threadContext.listener(EarlyPolls.class);
    turns = threadContext.listener(InputTurns.class);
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
      case "committed" -> {
        return committed(method, args);
      }
      case "commitSync" -> {
        threadContext.emit(ThreadListener::beforeInputCommit);
        forward(method, args);
        if (args != null && args[0] instanceof Map<?, ?> offsets) {
          threadContext.emit(listener -> listener.inputCommitted(offsets.keySet()));
        }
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

  /** Streams asks for a task's offsets just before it starts the task's processors. */
  @SuppressWarnings("unchecked")
  private Object committed(Method method, Object[] args) throws Throwable {
    threadContext.stores.all().forEach(ProcessorGuard::install);
    try {
      var offsets = (Map<TopicPartition, OffsetAndMetadata>) forward(method, args);
      threadContext.stores.all().forEach(store -> store.noteCommittedInput(offsets));
      threadContext.emit(listener -> listener.taskStarting((Set<TopicPartition>) args[0]));
      return offsets;
    } catch (UnknownMemberIdException e) {
      // As in a poll. After a timeout Streams polls, and so gives its tasks up.
      throw new TimeoutException("The group has fenced this member", e);
    }
  }

  private ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    var records = pollOnce(timeout);
    while (records.isEmpty() && writes.staysInPoll() && !threadContext.deadline.isStopping()) {
      records = pollOnce(WAIT_STEP);
    }
    // A rebalance within the poll may have lost a task or a transaction.
    threadContext.checkRejoin();
    writes.review(gate.isFillingIndex());
    earlyPolls.holdIdleTasks();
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
      pausedByUs.addAll(partitions);
      pausedByUs.retainAll(inner.assignment());
      pausedByUs.removeAll(inner.paused());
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
      boolean takesInput = admitsInput && !earlyPolls.isOverdue();
      withAssignment(() -> pause(takesInput ? turns.skipped(inner) : inner.assignment()));
      var records =
          inner.poll(earlyPolls.timeout(gate.isFillingIndex() ? Duration.ZERO : timeout, inner));
      threadContext.deadline.notePoll();
      threadContext.polled(records, inner.groupMetadata().memberId());
      return records;
    } catch (UnknownMemberIdException e) {
      // With group.protocol=streams, a fenced member has asked for its offsets. Streams would end
      // the thread, though the consumer is about to give its tasks up and join again.
      return ConsumerRecords.empty();
    } finally {
      if (!pausedByUs.isEmpty()) {
        withAssignment(this::resume);
      }
    }
  }
}

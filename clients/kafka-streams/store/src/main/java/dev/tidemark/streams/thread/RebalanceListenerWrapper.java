package dev.tidemark.streams.thread;

import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.util.Set;

/** Wraps Streams' rebalance listener of either group protocol, to see when tasks have gone. */
public final class RebalanceListenerWrapper<T> extends ForwardingProxy<T> {
  private static final Set<String> REVOCATIONS = Set.of("onPartitionsRevoked", "onTasksRevoked");

  private RebalanceListenerWrapper(T inner) {
    super(inner);
  }

  public static <T> T around(T listener, Class<T> type) {
    return new RebalanceListenerWrapper<>(listener).as(type);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    var threadContext = ThreadContext.current();
    boolean revokes = threadContext != null && REVOCATIONS.contains(method.getName());
    if (revokes) {
      threadContext.emit(ThreadListener::beforeRevocation);
    }
    var result = forward(method, args);
    if (revokes) {
      threadContext.emit(ThreadListener::tasksRevoked);
    } else if (threadContext != null && method.getName().equals("onAllTasksLost")) {
      // With group.protocol=streams. No task is left to give up, and the consumer is joining again.
      // Told to leave then, Kafka 4.4.0's can send an invalid heartbeat, which ends the thread.
      threadContext.mustRejoin = false;
    }
    return result;
  }
}

package dev.tidemark.streams.rehearsal;

import static dev.tidemark.streams.rehearsal.Constants.MAX_IGNORED_OVERRUNS;
import static dev.tidemark.streams.rehearsal.Constants.MAX_REHEARSED_CALLS;
import static dev.tidemark.streams.rehearsal.Constants.MAX_UNWINDING_CALLS;

import dev.tidemark.client.Lookahead;
import dev.tidemark.streams.internals.TopologyInternals;
import dev.tidemark.streams.thread.StoreOwnership;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.streams.processor.Cancellable;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorNode;
import org.apache.kafka.streams.processor.internals.ProcessorRecordContext;
import org.apache.kafka.streams.processor.internals.metrics.StreamsMetricsImpl;
import org.apache.kafka.streams.state.internals.ThreadCache;

/**
 * The context of a {@link TaskCopy}. It passes on to the task's own only the calls that are known
 * to change nothing, and ignores the rest: logging, punctuators and commits among them.
 */
public final class CopyContext implements InvocationHandler {
  /**
   * The DSL keeps some state by task id, outside its processors. So the copy has an id of its own.
   */
  private static final int COPIED_SUBTOPOLOGIES = 1_000_000;

  /** A store of the task, and how its copy reads. */
  public record Rehearsed(StoreOwnership ownership, Lookahead rows) {}

  /** Of a kind that a loop of the job's is unlikely to catch. Even Scala's {@code Try} does not. */
  static final class Overrun extends VirtualMachineError {
    private static final long serialVersionUID = 1;

    Overrun() {
      super("the copy has made over " + MAX_REHEARSED_CALLS + " calls");
    }

    @Override
    public Throwable fillInStackTrace() {
      return this;
    }
  }

  final InternalProcessorContext<Object, Object> proxy;
  final Map<String, StateStore> stores = new HashMap<>();
  final Map<String, Rehearsed> rehearsed = new HashMap<>();
  final Set<ProcessorNode<?, ?, ?, ?>> running = new HashSet<>();
  ProcessorNode<?, ?, ?, ?> node;
  ProcessorRecordContext record;

  private final InternalProcessorContext<?, ?> real;
  private final TaskId taskId;
  private final RehearsalThread thread;
  private int callsLeft = MAX_REHEARSED_CALLS;
  private int overruns;

  /** Nothing reports these. */
  private final StreamsMetricsImpl metrics;

  /** It has no room, so each write goes on to the next processor at once. */
  private final ThreadCache cache;

  @SuppressWarnings("unchecked")
  CopyContext(InternalProcessorContext<?, ?> real, RehearsalThread thread)
      throws ReflectiveOperationException {
    this.thread = thread;
    this.real = real;
    taskId =
        new TaskId(real.taskId().subtopology() + COPIED_SUBTOPOLOGIES, real.taskId().partition());
    metrics =
        TopologyInternals.construct(StreamsMetricsImpl.class, new Metrics(), "latest", Time.SYSTEM);
    cache = TopologyInternals.construct(ThreadCache.class, metrics);
    Class<?>[] types = {InternalProcessorContext.class};
    proxy =
        (InternalProcessorContext<Object, Object>)
            Proxy.newProxyInstance(types[0].getClassLoader(), types, this);
  }

  /** Null unless {@code context} is a copy's. */
  public static Rehearsed rehearsed(StateStoreContext context, String store) {
    return Proxy.isProxyClass(context.getClass())
            && Proxy.getInvocationHandler(context) instanceof CopyContext copy
        ? copy.rehearsed.get(store)
        : null;
  }

  /** Before each record, and each processor's start and end. None begins once it is abandoned. */
  void resetCalls() {
    if (thread.isAbandoned()) {
      throw new Overrun();
    }
    overruns = 0;
    callsLeft = MAX_REHEARSED_CALLS;
  }

  /** The copy does not see its own writes, so a loop that waits for them has no end of its own. */
  void countCalls(int calls) {
    callsLeft = Math.max(-1, callsLeft - calls);
    if (callsLeft < 0 || thread.isAbandoned()) {
      // The error comes first, since it frees any lock that the copy holds.
      if (++overruns > (thread.isAbandoned() ? MAX_UNWINDING_CALLS : MAX_IGNORED_OVERRUNS)) {
        thread.park();
      }
      throw new Overrun();
    }
  }

  @Override
  public Object invoke(Object self, Method method, Object[] args) throws Throwable {
    if (thread.isAbandoned()) {
      countCalls(1);
    }
    return switch (method.getName()) {
      case "recordContext" -> record;
      case "recordMetadata" -> Optional.ofNullable(record);
      case "currentNode" -> node;
      case "timestamp" -> record.timestamp();
      case "headers" -> record.headers();
      case "topic" -> record.topic();
      case "partition" -> record.partition();
      case "offset" -> record.offset();
      case "taskId" -> taskId;
      case "metrics" -> metrics;
      case "cache" -> cache;
      case "getStateStore" -> stores.get((String) args[0]);
      case "schedule" -> (Cancellable) () -> {};
      case "hashCode", "equals", "toString" -> method.invoke(this, args);
      case "applicationId",
          "appConfigs",
          "appConfigsWithPrefix",
          "keySerde",
          "valueSerde",
          "stateDir",
          "taskType",
          "changelogFor",
          "currentSystemTimeMs",
          "currentStreamTimeMs" ->
          method.invoke(real, args);
      default -> {
        act(method.getName(), args);
        yield null;
      }
    };
  }

  private void act(String name, Object[] args) {
    switch (name) {
      case "forward" -> {
        countCalls(1);
        forward(args);
      }
      case "logChange" -> countCalls(1);
      case "setRecordContext" -> record = (ProcessorRecordContext) args[0];
      case "setCurrentNode" -> node = (ProcessorNode<?, ?, ?, ?>) args[0];
      case "registerCacheFlushListener" ->
          cache.addDirtyEntryFlushListener(
              (String) args[0], (ThreadCache.DirtyEntryFlushListener) args[1]);
      default -> {}
    }
  }

  private void forward(Object[] args) {
    Record<?, ?> next;
    Object child = args.length > 1 ? args[1] : null;
    if (args[0] instanceof Record<?, ?> whole) {
      next = whole;
    } else if (args[0] instanceof FixedKeyRecord<?, ?> fixed) {
      next = new Record<>(fixed.key(), fixed.value(), fixed.timestamp(), fixed.headers());
    } else {
      next = new Record<>(args[0], args[1], record.timestamp(), record.headers());
      child = null;
    }
    for (var receiver : node.children()) {
      if (running.contains(receiver) && (child == null || receiver.name().equals(child))) {
        process(receiver, next);
      }
    }
  }

  @SuppressWarnings("unchecked")
  void process(ProcessorNode<?, ?, ?, ?> receiver, Record<?, ?> next) {
    var sender = node;
    node = receiver;
    try {
      ((ProcessorNode<Object, Object, ?, ?>) receiver).process((Record<Object, Object>) next);
    } finally {
      node = sender;
    }
  }
}

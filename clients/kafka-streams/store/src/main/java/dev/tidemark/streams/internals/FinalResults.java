package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.Windows;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorNode;

/**
 * One of the DSL's aggregations that emits on close. It does that at most once a second, and after
 * its write. So in a backlog, or after a gap in time, windows would expire before they are emitted.
 *
 * <p>This stands between the operator and its store, since a wrapper of the job's may drop or
 * change a record. The operator moves its stream time before it uses the store.
 */
public final class FinalResults extends ForwardingProxy<Object> {
  private final Object operator;
  private final InternalProcessorContext<?, ?> context;
  private final Object pacer;
  private final Method emit;
  private final Field streamTime;
  private final Field emittedUntil;
  private final Field nextEmission;

  /** From a row's time to its window's end. */
  private final long sizeMs;

  /** From there to its close. */
  private final long delayMs;

  /** Gives the earliest time that the store shows at a stream time. */
  private final LongUnaryOperator shownFrom;

  /** The operator's stream time at its last use of the store. */
  private long seenTime;

  private FinalResults(Object operator, Object store, Function<String, LongUnaryOperator> known) {
    super(store);
    this.operator = operator;
    context = (InternalProcessorContext<?, ?>) get(operator, "internalProcessorContext");
    pacer = get(operator, "timeTracker");
    emit = method(operator.getClass(), "maybeForwardFinalResult", Record.class, long.class);
    streamTime = field(operator.getClass(), "observedStreamTime");
    emittedUntil = field(operator.getClass(), "lastEmitWindowCloseTime");
    nextEmission = field(pacer.getClass(), "nextTimeToEmit");
    seenTime = (long) get(streamTime, operator);
    var supplier = get(operator, "this$0");
    var windows = get(supplier, "windows");
    if (windows instanceof SlidingWindows sliding) {
      sizeMs = sliding.timeDifferenceMs();
      delayMs = sliding.gracePeriodMs();
    } else if (windows instanceof SessionWindows sessions) {
      sizeMs = 0;
      delayMs = sessions.inactivityGap() + sessions.gracePeriodMs();
    } else {
      sizeMs = ((Windows<?>) windows).size();
      delayMs = ((Windows<?>) windows).gracePeriodMs();
    }
    long leastRetentionMs = (windows instanceof SlidingWindows ? 2 * sizeMs : sizeMs) + delayMs;
    shownFrom =
        Objects.requireNonNullElse(
            known.apply((String) get(supplier, "storeName")), time -> time - leastRetentionMs + 1);
  }

  /**
   * For each such operator of the task that has started, unless that has been done.
   *
   * @param known gives {@link #shownFrom} for a store's name, or null if its retention is not known
   */
  public static void install(TaskInternals task, Function<String, LongUnaryOperator> known) {
    task.topology().processors().forEach(node -> install(node, known));
  }

  /** The same for one node. */
  public static void install(
      ProcessorNode<?, ?, ?, ?> node, Function<String, LongUnaryOperator> known) {
    TaskInternals.processorOf(node)
        .flatMap(DslCalls::windowAggregateIn)
        .filter(FinalResults::emitsOnClose)
        .forEach(operator -> intercept(operator, known));
  }

  private static boolean emitsOnClose(Object operator) {
    var strategy = (EmitStrategy) get(get(operator, "this$0"), "emitStrategy");
    return strategy.type() == EmitStrategy.StrategyType.ON_WINDOW_CLOSE;
  }

  private static void intercept(Object operator, Function<String, LongUnaryOperator> known) {
    boolean hasSessions = get(get(operator, "this$0"), "windows") instanceof SessionWindows;
    var field = field(operator.getClass(), hasSessions ? "store" : "windowStore");
    var store = get(field, operator);
    if (store != null && !isInstalled(store)) {
      set(field, operator, new FinalResults(operator, store, known).as(field.getType()));
    }
  }

  private static boolean isInstalled(Object store) {
    return Proxy.isProxyClass(store.getClass())
        && Proxy.getInvocationHandler(store) instanceof FinalResults;
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    long time = (long) get(streamTime, operator);
    if (time > seenTime) {
      seenTime = time;
      emitBefore(time);
    }
    return forward(method, args);
  }

  /**
   * Emits the windows that a record of this time closes, if its write will hide any of them. The
   * record can change none of those.
   */
  private void emitBefore(long time) {
    if (Math.max(0, (long) get(emittedUntil, operator) - sizeMs) < shownFrom.applyAsLong(time)) {
      var record = new Record<>(null, null, time, context.headers());
      var paced = get(nextEmission, pacer);
      set(nextEmission, pacer, 0L);
      call(emit, operator, record, time - delayMs);
      set(nextEmission, pacer, paced);
    }
  }
}

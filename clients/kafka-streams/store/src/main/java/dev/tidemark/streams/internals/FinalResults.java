package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.Windows;
import org.apache.kafka.streams.processor.api.Record;

/**
 * One of the DSL's aggregations that emits on close. It does that at most once a second, and after
 * its write. So in a backlog, or after a gap in time, windows would expire before they are emitted.
 */
public final class FinalResults {
  public final String store;

  private final Object operator;
  private final Object pacer;
  private final Method emit;
  private final Field streamTime;
  private final Field emittedUntil;
  private final Field nextEmission;

  /** From a row's time to its window's end. */
  private final long sizeMs;

  /** From there to its close. */
  private final long delayMs;

  private final boolean needsValue;

  private FinalResults(Object operator, Object supplier) {
    this.operator = operator;
    store = (String) get(supplier, "storeName");
    pacer = get(operator, "timeTracker");
    emit = method(operator.getClass(), "maybeForwardFinalResult", Record.class, long.class);
    streamTime = field(operator.getClass(), "observedStreamTime");
    emittedUntil = field(operator.getClass(), "lastEmitWindowCloseTime");
    nextEmission = field(pacer.getClass(), "nextTimeToEmit");
    var windows = get(supplier, "windows");
    needsValue = windows instanceof SlidingWindows;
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
  }

  /** Null unless the {@code processor} is one. */
  public static FinalResults of(Object processor) {
    if (!DslCalls.isWindowAggregate(processor)) {
      return null;
    }
    var supplier = get(processor, "this$0");
    var strategy = (EmitStrategy) get(supplier, "emitStrategy");
    return strategy.type() == EmitStrategy.StrategyType.ON_WINDOW_CLOSE
        ? new FinalResults(processor, supplier)
        : null;
  }

  /**
   * Emits the windows that {@code record} is about to close, if the store will then hide any of
   * them. The record can change none of those.
   *
   * @param shownFrom the earliest time that the store will show after that record
   */
  public void emitBefore(Record<?, ?> record, long shownFrom) {
    boolean movesTime =
        record.key() != null
            && (record.value() != null || !needsValue)
            && record.timestamp() > (long) get(streamTime, operator);
    if (movesTime && Math.max(0, (long) get(emittedUntil, operator) - sizeMs) < shownFrom) {
      var paced = get(nextEmission, pacer);
      set(nextEmission, pacer, 0L);
      call(emit, operator, record, record.timestamp() - delayMs);
      set(nextEmission, pacer, paced);
    }
  }
}

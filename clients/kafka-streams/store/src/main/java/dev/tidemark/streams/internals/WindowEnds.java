package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.get;

import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.Windows;
import org.apache.kafka.streams.processor.api.Record;

/** When the DSL's windowed aggregations and joins close their windows. */
public final class WindowEnds {
  private WindowEnds() {}

  /**
   * Gives how far stream time may pass a time before a record of that time is late. Null unless the
   * {@code processor} is such an operator.
   */
  public static LongUnaryOperator slackMs(Object processor) {
    boolean joins =
        DslCalls.isOfDsl(processor)
            && processor.getClass().getName().contains("KStreamKStreamJoin");
    if (!joins && !DslCalls.isWindowAggregate(processor)) {
      return null;
    }
    var supplier = get(processor, "this$0");
    if (joins) {
      // That is the retention of its stores, so they refuse the same records.
      long retentionMs =
          Stream.of("joinBeforeMs", "joinAfterMs", "joinGraceMs")
              .mapToLong(part -> (long) get(supplier, part))
              .sum();
      return time -> retentionMs;
    }
    var windows = get(supplier, "windows");
    if (windows instanceof Windows<?> fixed) {
      return time -> {
        long leftMs =
            fixed.windowsFor(time).values().stream()
                .mapToLong(window -> window.end() - time)
                .min()
                .orElse(Long.MAX_VALUE);
        return leftMs + Math.min(fixed.gracePeriodMs(), Long.MAX_VALUE - leftMs) - 1;
      };
    }
    if (windows instanceof SessionWindows sessions) {
      return time -> sessions.inactivityGap() + sessions.gracePeriodMs();
    }
    // A record's own window ends at its time.
    return time -> ((SlidingWindows) windows).gracePeriodMs();
  }

  /** For such an operator: whether it skips {@code record}, and takes no notice of its time. */
  public static boolean ignores(Object processor, Record<?, ?> record) {
    if (record.key() != null && record.value() != null) {
      return false;
    }
    if (DslCalls.isWindowAggregate(processor)) {
      var windows = get(get(processor, "this$0"), "windows");
      return record.key() == null || windows instanceof SlidingWindows;
    }
    // A left or outer join closes its windows by that time too.
    return ((Optional<?>) get(processor, "outerJoinStore")).isEmpty();
  }
}

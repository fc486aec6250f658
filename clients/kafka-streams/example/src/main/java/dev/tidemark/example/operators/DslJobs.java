package dev.tidemark.example.operators;

import static dev.tidemark.example.operators.Parts.fold;

import java.time.Duration;
import java.util.Arrays;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.kstream.Aggregator;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindowedKStream;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.Suppressed;
import org.apache.kafka.streams.kstream.TimeWindowedKStream;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.WindowStore;

/** The DSL's stateful operators. Each keeps at least one event for each card. */
final class DslJobs {
  static final long WINDOW_MS = Input.ROUND_MS / 2;

  private static final Duration WINDOW = Duration.ofMillis(WINDOW_MS);
  private static final Duration ROUND = Duration.ofMillis(Input.ROUND_MS);
  private static final Duration GRACE = Duration.ofSeconds(1);
  private static final TimeWindows TUMBLING = TimeWindows.ofSizeAndGrace(WINDOW, GRACE);
  private static final JoinWindows NEAR = JoinWindows.ofTimeDifferenceAndGrace(WINDOW, GRACE);
  private static final Aggregator<String, byte[], byte[]> ADD =
      (card, event, sum) -> fold(sum, event);

  private DslJobs() {}

  static void aggregate(Parts parts) {
    parts.emit(parts.left().groupByKey().reduce(Parts::fold));
  }

  static void repartition(Parts parts) {
    var byMerchant = parts.left().groupBy((card, event) -> Format.JSON.merchant(event));
    parts.emit(byMerchant.reduce(Parts::fold));
  }

  static void tableAggregate(Parts parts) {
    parts.emit(
        table(parts, Job.LEFT)
            .groupBy((card, event) -> KeyValue.pair(Format.text(event, "payee"), event))
            .aggregate(() -> new byte[Long.BYTES], DslJobs::toggle, DslJobs::toggle)
            // Whether a payee with no events left ever had one depends on the record cache.
            .filter((payee, sum) -> !Arrays.equals(sum, new byte[Long.BYTES])));
  }

  /** Its own inverse, whatever the order. */
  private static byte[] toggle(String payee, byte[] event, byte[] sum) {
    var toggled = sum.clone();
    for (int at = 0; at < event.length; at++) {
      toggled[at % Long.BYTES] ^= event[at];
    }
    return toggled;
  }

  static void cogroup(Parts parts) {
    var both = parts.left().groupByKey().cogroup(ADD).cogroup(parts.right().groupByKey(), ADD);
    parts.emit(both.aggregate(() -> null));
  }

  static void tumbling(Parts parts) {
    parts.emit(kept(parts.left().groupByKey().windowedBy(TUMBLING)));
  }

  static void hopping(Parts parts) {
    parts.emit(kept(parts.left().groupByKey().windowedBy(TUMBLING.advanceBy(WINDOW.dividedBy(2)))));
  }

  static void sliding(Parts parts) {
    var windows = SlidingWindows.ofTimeDifferenceAndGrace(WINDOW, GRACE);
    parts.emit(kept(parts.left().groupByKey().windowedBy(windows)));
  }

  static void slidingOnClose(Parts parts) {
    var windows = SlidingWindows.ofTimeDifferenceAndGrace(WINDOW, GRACE);
    var byWindow = parts.left().groupByKey().windowedBy(windows);
    parts.emit(kept(byWindow.emitStrategy(EmitStrategy.onWindowClose())));
  }

  /** On RocksDB its buffer is on the heap, so the windows are short. */
  static void suppress(Parts parts) {
    var windows = TimeWindows.ofSizeAndGrace(WINDOW.dividedBy(8), GRACE);
    parts.emit(
        kept(parts.left().groupByKey().windowedBy(windows))
            .suppress(Suppressed.untilWindowCloses(Suppressed.BufferConfig.unbounded())));
  }

  static void windowsOnClose(Parts parts) {
    var windows = parts.left().groupByKey().windowedBy(TUMBLING);
    parts.emit(kept(windows.emitStrategy(EmitStrategy.onWindowClose())));
  }

  private static KTable<Windowed<String>, byte[]> kept(TimeWindowedKStream<String, byte[]> in) {
    Materialized<String, byte[], WindowStore<Bytes, byte[]>> store = Materialized.as("windows");
    // The buffer of suppress() does not wrap the default serde for windowed keys.
    store.withKeySerde(Serdes.String());
    return in.aggregate(() -> null, ADD, store.withRetention(ROUND.multipliedBy(2)));
  }

  static void sessions(Parts parts) {
    parts.emit(bySession(parts).reduce(Parts::fold));
  }

  static void sessionsOnClose(Parts parts) {
    // With the least retention, Streams loses sessions that expire before it next emits.
    Materialized<String, byte[], SessionStore<Bytes, byte[]>> store = Materialized.as("sessions");
    var sessions = bySession(parts).emitStrategy(EmitStrategy.onWindowClose());
    parts.emit(sessions.reduce(Parts::fold, store.withRetention(ROUND.multipliedBy(2))));
  }

  private static SessionWindowedKStream<String, byte[]> bySession(Parts parts) {
    return parts
        .left()
        .groupByKey()
        .windowedBy(SessionWindows.ofInactivityGapAndGrace(ROUND, GRACE));
  }

  static void streamTableJoin(Parts parts) {
    byId(parts, parts.left().join(table(parts, Job.RIGHT), (event, row) -> fold(row, event)));
  }

  /** With record caches that evict, Streams' results vary from run to run on RocksDB too. */
  static void tableJoin(Parts parts) {
    parts.emit(uncached(parts, Job.LEFT).outerJoin(uncached(parts, Job.RIGHT), Parts::fold));
  }

  private static KTable<String, byte[]> uncached(Parts parts, String topic) {
    Materialized<String, byte[], KeyValueStore<Bytes, byte[]>> store = Materialized.as(topic);
    return parts.builder().table(topic, store.withCachingDisabled());
  }

  static void foreignKeyJoin(Parts parts) {
    parts.emit(
        table(parts, Job.LEFT)
            .join(table(parts, Job.RIGHT), event -> Format.text(event, "payee"), Parts::fold));
  }

  private static KTable<String, byte[]> table(Parts parts, String topic) {
    return parts.builder().table(topic, Materialized.as(topic));
  }

  static void innerJoin(Parts parts) {
    byId(parts, parts.left().join(parts.right(), Parts::fold, NEAR));
  }

  static void leftJoin(Parts parts) {
    byId(parts, parts.left().leftJoin(parts.right(), Parts::fold, NEAR));
  }

  static void outerJoin(Parts parts) {
    byId(parts, parts.left().outerJoin(parts.right(), Parts::fold, NEAR));
  }

  /** Three stores in one task: a join with a table feeds an aggregate and windows. */
  static void pipeline(Parts parts) {
    var joined = parts.left().leftJoin(table(parts, Job.RIGHT), (event, row) -> fold(row, event));
    var totals = joined.groupByKey().reduce(Parts::fold, Materialized.as("totals"));
    parts.emit(totals);
    parts.emit(kept(joined.groupByKey().windowedBy(TUMBLING)));
  }

  /** Gives each result a key of its own, so that all are compared. */
  private static void byId(Parts parts, KStream<String, byte[]> results) {
    parts.emit(results.selectKey((card, event) -> card + " " + Arrays.hashCode(event)));
  }
}

package dev.tidemark.example;

import dev.tidemark.streams.TidemarkStores;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Aggregator;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Merger;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.Suppressed;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;

/**
 * The job of {@link OutputAudit}. It has plain suppliers in the DSL, rows that are deleted, windows
 * and sessions that are emitted on close or suppressed, and operators behind those.
 *
 * <p>The record cache decides which updates of a table are written. So an output's key says whether
 * {@link #EVERY} value of it follows from the input, or only the {@link #LAST}.
 */
final class BasketTopology {
  static final String NAME = "baskets";
  static final String EVERY = "every ";
  static final String LAST = "last ";

  /** A cached row must not expire before it is flushed, even in a task that is catching up. */
  static final Duration RETENTION = Duration.ofMinutes(10);

  /** The stores with that retention, and their names in Tidemark. */
  static final Map<String, String> EXPIRING =
      Map.of("seen", "seen.window", "minutes", "minutes.window", "sprees", "sprees.session");

  /** Emissions are paced by the clock, and Streams skips a window that expires meanwhile. */
  private static final Duration UNTIL_EMITTED = Duration.ofDays(2);

  private static final Duration GRACE = Duration.ofSeconds(10);
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final int GROUPS = 16;
  private static final Aggregator<String, String, PaymentTotals> ADD =
      (card, event, totals) -> totals.add(event);
  private static final Merger<String, PaymentTotals> MERGE = (card, a, b) -> a.merge(b);

  private final StreamsBuilder builder = new StreamsBuilder();
  private final String output;
  private final boolean inTidemark;

  private BasketTopology(String job, boolean inTidemark) {
    this.output = FraudTopology.output(job);
    this.inTidemark = inTidemark;
  }

  static Topology topology(String job, boolean inTidemark) {
    return new BasketTopology(job, inTidemark).build();
  }

  private Topology build() {
    var seen = windows(Deduplicator.STORE, Duration.ofMillis(1));
    builder.addStateStore(Stores.windowStoreBuilder(seen, Serdes.String(), Serdes.Integer()));
    KStream<String, String> events =
        builder.<String, String>stream(JobInstance.INPUT)
            .processValues(Deduplicator::new, Deduplicator.STORE);
    addBaskets(events);
    addWindows(events.groupByKey());
    return builder.build();
  }

  /** A payment is added to its card's basket, and a login deletes that. Each event reads it. */
  private void addBaskets(KStream<String, String> events) {
    KTable<String, PaymentTotals> baskets =
        events
            .groupByKey()
            .aggregate(
                () -> PaymentTotals.EMPTY,
                (card, event, basket) -> Event.parse(event).isPayment() ? basket.add(event) : null,
                Materialized.<String, PaymentTotals>as(values(NAME))
                    .withValueSerde(PaymentTotals.SERDE));
    events
        .leftJoin(baskets, (event, basket) -> event + ": " + basket)
        .selectKey((card, value) -> EVERY + "basket " + card)
        .to(output);
    baskets
        .groupBy(
            (card, basket) -> KeyValue.pair("" + card.hashCode() % GROUPS, basket.cents()),
            Grouped.with("groups", Serdes.String(), Serdes.Long()))
        .reduce(Long::sum, (sum, cents) -> sum - cents, Materialized.as("groups"))
        .toStream()
        .map((group, cents) -> KeyValue.pair(LAST + "group " + group, cents.toString()))
        .to(output);
  }

  private void addWindows(KGroupedStream<String, String> byCard) {
    var minutes = TimeWindows.ofSizeAndGrace(MINUTE, GRACE);
    var sprees = SessionWindows.ofInactivityGapAndGrace(Duration.ofSeconds(30), GRACE);
    var plain =
        Materialized.<String, PaymentTotals>as(windows("minutes", MINUTE))
            .withValueSerde(PaymentTotals.SERDE);
    named(
            LAST + "minute",
            byCard.windowedBy(minutes).aggregate(() -> PaymentTotals.EMPTY, ADD, plain))
        .to(output);
    named(
            LAST + "spree",
            byCard
                .windowedBy(sprees)
                .aggregate(() -> PaymentTotals.EMPTY, ADD, MERGE, totals("sprees", RETENTION)))
        .to(output);
    number(
        "closed-minute",
        byCard
            .windowedBy(minutes)
            .emitStrategy(EmitStrategy.onWindowClose())
            .aggregate(() -> PaymentTotals.EMPTY, ADD, totals("closed-minutes", UNTIL_EMITTED)));
    number(
        "suppressed-minute",
        byCard
            .windowedBy(minutes)
            .aggregate(() -> PaymentTotals.EMPTY, ADD, totals("held-minutes", UNTIL_EMITTED))
            .suppress(
                Suppressed.untilWindowCloses(Suppressed.BufferConfig.unbounded())
                    .withName("open-minutes")));
    number(
        "closed-spree",
        byCard
            .windowedBy(sprees)
            .emitStrategy(EmitStrategy.onWindowClose())
            .aggregate(
                () -> PaymentTotals.EMPTY, ADD, MERGE, totals("closed-sprees", UNTIL_EMITTED)));
  }

  /** Numbers each task's results, so that their order is compared too. */
  private void number(String kind, KTable<Windowed<String>, PaymentTotals> closed) {
    String store = kind + "-numbers";
    builder.addStateStore(
        Stores.keyValueStoreBuilder(values(store), Serdes.String(), Serdes.Long())
            .withCachingEnabled());
    named(EVERY + kind, closed).processValues(() -> new Numberer(store), store).to(output);
  }

  private static KStream<String, String> named(
      String kind, KTable<Windowed<String>, PaymentTotals> table) {
    return table
        .toStream()
        .map((card, totals) -> KeyValue.pair(kind + " " + card, Objects.toString(totals, null)));
  }

  private KeyValueBytesStoreSupplier values(String name) {
    return inTidemark
        ? TidemarkStores.persistentKeyValueStore(name)
        : Stores.persistentKeyValueStore(name);
  }

  private WindowBytesStoreSupplier windows(String name, Duration size) {
    return inTidemark
        ? TidemarkStores.persistentWindowStore(name, RETENTION, size, false)
        : Stores.persistentWindowStore(name, RETENTION, size, false);
  }

  private static <S extends StateStore> Materialized<String, PaymentTotals, S> totals(
      String name, Duration retention) {
    return Materialized.<String, PaymentTotals, S>as(name)
        .withKeySerde(Serdes.String())
        .withValueSerde(PaymentTotals.SERDE)
        .withRetention(retention);
  }

  private static final class Numberer extends ContextualFixedKeyProcessor<String, String, String> {
    private final String store;

    Numberer(String store) {
      this.store = store;
    }

    @Override
    public void process(FixedKeyRecord<String, String> record) {
      KeyValueStore<String, Long> numbers = context().getStateStore(store);
      long number = Objects.requireNonNullElse(numbers.get(store), 0L);
      numbers.put(store, number + 1);
      context().forward(record.withValue(number + ": " + record.value()));
    }
  }
}

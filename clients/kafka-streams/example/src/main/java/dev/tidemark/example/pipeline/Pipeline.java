package dev.tidemark.example.pipeline;

import static dev.tidemark.example.pipeline.Rows.serde;

import dev.tidemark.example.pipeline.Rows.Account;
import dev.tidemark.example.pipeline.Rows.Approval;
import dev.tidemark.example.pipeline.Rows.Card;
import dev.tidemark.example.pipeline.Rows.Payment;
import dev.tidemark.example.pipeline.Rows.Totals;
import dev.tidemark.streams.TidemarkStores;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Aggregator;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.StreamJoined;
import org.apache.kafka.streams.kstream.Suppressed;
import org.apache.kafka.streams.kstream.TableJoined;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;

/**
 * Drops repeated and stale payments, and joins the rest with their cards and approvals. It screens
 * each, and adds them up in hopping windows and sessions, of which only the final results leave. A
 * join by foreign key gives each card its account's risk.
 *
 * <p>An output key that starts with "every" gets one value. One that starts with "last" gets
 * several, of which the last depends on the input alone. The second word names the operator.
 */
public final class Pipeline {
  public static final String NAME = "pipeline";
  public static final String PAYMENTS = "payments";
  public static final String APPROVALS = "approvals";
  static final String CARDS = "cards";
  static final String ACCOUNTS = "accounts";
  public static final List<String> TOPICS = List.of(PAYMENTS, APPROVALS, CARDS, ACCOUNTS);

  /** The first two words of its output keys. */
  public static final List<String> OUTPUTS =
      List.of(
          "every score", "every review", "every hop", "every spree", "every approval", "last risk");

  /**
   * For {@code tidemark split}. An id is only looked up, and does not tell its card. A review may
   * fire in any task, but only in one.
   */
  public static final String SPLIT_RULES = "seen=both,histories=key,reviews=one";

  private static final String SEEN = "seen";
  private static final Serde<String> TEXT = Serdes.String();
  private static final Duration GRACE = Duration.ofSeconds(30);
  private static final Duration REPEATS_WITHIN = Duration.ofHours(1);
  static final Duration STALE_AFTER = Duration.ofDays(1);

  /**
   * One task of a backlog may be far ahead of another, and a join must drop none of its records.
   */
  private static final Duration KEPT = Duration.ofDays(7);

  private Pipeline() {}

  /** The names of its inputs begin with {@code prefix}. */
  public static Topology topology(String prefix, String output, boolean inTidemark) {
    var builder = new StreamsBuilder();
    addStores(builder, inTidemark);
    var cards = table(builder, prefix, CARDS, Card.class);
    var payments =
        builder.stream(prefix + PAYMENTS, Consumed.with(TEXT, serde(Payment.class)))
            .processValues(FirstOfEach::new, SEEN)
            .join(cards, (payment, card) -> payment.in(card.country()));
    var outputs =
        List.of(
            payments.process(Screening::new, Screening.HISTORIES, Screening.REVIEWS),
            totals(payments),
            approvals(builder, prefix, payments),
            risks(cards, table(builder, prefix, ACCOUNTS, Account.class)));
    outputs.forEach(stream -> stream.to(output, Produced.with(TEXT, TEXT)));
    return builder.build();
  }

  /** The DSL's stores follow the configuration. A processor names its own. */
  private static void addStores(StreamsBuilder builder, boolean inTidemark) {
    var size = Duration.ofMillis(1);
    var seen =
        inTidemark
            ? TidemarkStores.persistentWindowStore(SEEN, KEPT, size, false)
            : Stores.persistentWindowStore(SEEN, KEPT, size, false);
    builder.addStateStore(Stores.windowStoreBuilder(seen, TEXT, Serdes.Long()));
    for (String name : List.of(Screening.HISTORIES, Screening.REVIEWS)) {
      var supplier =
          inTidemark
              ? TidemarkStores.persistentKeyValueStore(name)
              : Stores.persistentKeyValueStore(name);
      builder.addStateStore(Stores.keyValueStoreBuilder(supplier, TEXT, TEXT));
    }
  }

  private static <T> KTable<String, T> table(
      StreamsBuilder builder, String prefix, String topic, Class<T> type) {
    return builder.table(prefix + topic, store(topic, type));
  }

  private static <T, S extends StateStore> Materialized<String, T, S> store(
      String name, Class<T> type) {
    return Materialized.<String, T, S>as(name).withKeySerde(TEXT).withValueSerde(serde(type));
  }

  private static KStream<String, String> totals(KStream<String, Payment> payments) {
    var byCard = payments.groupByKey(Grouped.with(TEXT, serde(Payment.class)));
    Aggregator<String, Payment, Totals> add =
        (card, payment, totals) -> totals.plus(new Totals(1, payment.cents()));
    var hopping = TimeWindows.ofSizeAndGrace(Duration.ofMinutes(10), GRACE);
    var hops =
        byCard
            .windowedBy(hopping.advanceBy(Duration.ofMinutes(5)))
            .aggregate(() -> Totals.NONE, add, store("hops", Totals.class));
    var sprees =
        byCard
            .windowedBy(SessionWindows.ofInactivityGapAndGrace(Duration.ofMinutes(2), GRACE))
            .aggregate(
                () -> Totals.NONE, add, (card, a, b) -> a.plus(b), store("sprees", Totals.class));
    return onceClosed(hops, "hop").merge(onceClosed(sprees, "spree"));
  }

  private static KStream<String, String> onceClosed(
      KTable<Windowed<String>, Totals> windows, String name) {
    var buffer = Suppressed.BufferConfig.unbounded();
    return windows
        .suppress(Suppressed.untilWindowCloses(buffer).withName("open-" + name + "s"))
        .toStream()
        .map((window, totals) -> KeyValue.pair("every " + name + " " + window, "" + totals));
  }

  private static KStream<String, String> approvals(
      StreamsBuilder builder, String prefix, KStream<String, Payment> payments) {
    var joined = StreamJoined.with(TEXT, serde(Payment.class), serde(Approval.class));
    return payments
        .selectKey((card, payment) -> payment.id())
        .join(
            builder.stream(prefix + APPROVALS, Consumed.with(TEXT, serde(Approval.class))),
            (payment, approval) ->
                payment.country() + " " + payment.cents() + " " + approval.code(),
            JoinWindows.ofTimeDifferenceAndGrace(Duration.ofMinutes(5), KEPT),
            joined.withName("approved").withStoreName("approved"))
        .selectKey((id, result) -> "every approval " + id);
  }

  private static KStream<String, String> risks(
      KTable<String, Card> cards, KTable<String, Account> accounts) {
    return cards
        .join(
            accounts,
            Card::account,
            (card, account) -> card.version() + " " + account.risk(),
            TableJoined.as("risks"))
        .toStream()
        .selectKey((card, risk) -> "last risk " + card);
  }

  /** A repeat has the same id, and a later time. */
  private static final class FirstOfEach
      extends ContextualFixedKeyProcessor<String, Payment, Payment> {
    @Override
    public void process(FixedKeyRecord<String, Payment> record) {
      WindowStore<String, Long> seen = context().getStateStore(SEEN);
      var payment = record.value();
      long time = record.timestamp();
      if (time < context().currentStreamTimeMs() - STALE_AFTER.toMillis()) {
        return;
      }
      try (var earlier = seen.fetch(payment.id(), time - REPEATS_WITHIN.toMillis(), time)) {
        if (earlier.hasNext()) {
          return;
        }
      }
      seen.put(payment.id(), payment.cents(), time);
      context().forward(record);
    }
  }
}

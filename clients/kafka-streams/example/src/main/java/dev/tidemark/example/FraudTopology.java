package dev.tidemark.example;

import dev.tidemark.streams.TidemarkStores;
import java.time.Duration;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Aggregator;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.StreamJoined;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;

/**
 * The job. It drops repeated events, and then scores each card's payments: all of them, those of a
 * minute, those of a spree, and those that come with a login.
 *
 * <p>It has one input, and no event is later than the grace period. So what it writes depends on
 * the input alone, and runs can be compared.
 */
final class FraudTopology {
  static final String CARDS = "cards";
  static final int STORES = 6;

  /** Names all those stores for {@code tidemark import}. */
  static final String STORE_FLAGS =
      " --store seen --store cards --store minutes --store sprees"
          + " --store logins-this-join-store --store logins-other-join-store";

  private static final Duration GRACE = Duration.ofSeconds(10);
  private static final Duration REMEMBERED = Duration.ofMinutes(30);

  private FraudTopology() {}

  static String output(String job) {
    return job + "-scores";
  }

  static Topology topology(String job, String input, boolean inTidemark, boolean hasSprees) {
    StreamsBuilder builder = new StreamsBuilder();
    builder.addStateStore(
        Stores.windowStoreBuilder(seen(inTidemark), Serdes.String(), Serdes.Integer()));
    KStream<String, String> events =
        builder.<String, String>stream(input).processValues(Deduplicator::new, Deduplicator.STORE);
    KStream<String, String> payments =
        events.filter((card, event) -> Event.parse(event).isPayment());
    KStream<String, String> logins =
        events.filterNot((card, event) -> Event.parse(event).isPayment());
    KGroupedStream<String, String> byCard = payments.groupByKey();
    Aggregator<String, String, PaymentTotals> add = (card, payment, tally) -> tally.add(payment);

    byCard
        .aggregate(() -> PaymentTotals.EMPTY, add, tallies(CARDS))
        .toStream()
        .map((card, tally) -> KeyValue.pair("card " + card, tally.toString()))
        .to(output(job));
    byCard
        .windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofMinutes(1), GRACE))
        .aggregate(() -> PaymentTotals.EMPTY, add, tallies("minutes"))
        .toStream()
        .map((window, tally) -> score("minute", window, tally))
        .to(output(job));
    if (hasSprees) {
      byCard
          .windowedBy(SessionWindows.ofInactivityGapAndGrace(Duration.ofSeconds(30), GRACE))
          .aggregate(() -> PaymentTotals.EMPTY, add, (card, a, b) -> a.merge(b), tallies("sprees"))
          .toStream()
          .map((window, tally) -> score("spree", window, tally))
          .to(output(job));
    }
    payments
        .join(
            logins,
            (payment, login) -> payment + " " + login,
            JoinWindows.ofTimeDifferenceAndGrace(Duration.ofSeconds(2), GRACE),
            StreamJoined.as("logins"))
        .selectKey((card, pair) -> "login " + card)
        .to(output(job));
    return builder.build();
  }

  /** The DSL's stores follow the configuration. A processor names its own. */
  private static WindowBytesStoreSupplier seen(boolean inTidemark) {
    Duration size = Duration.ofMillis(1);
    return inTidemark
        ? TidemarkStores.persistentWindowStore(Deduplicator.STORE, REMEMBERED, size, false)
        : Stores.persistentWindowStore(Deduplicator.STORE, REMEMBERED, size, false);
  }

  private static <S extends StateStore> Materialized<String, PaymentTotals, S> tallies(
      String name) {
    return Materialized.<String, PaymentTotals, S>as(name).withValueSerde(PaymentTotals.SERDE);
  }

  /** A session that has been merged into another has no totals. */
  private static KeyValue<String, String> score(
      String kind, Windowed<String> card, PaymentTotals tally) {
    String key = kind + " " + card.key() + " " + card.window().start() + " " + card.window().end();
    return KeyValue.pair(key, Objects.toString(tally, null));
  }
}

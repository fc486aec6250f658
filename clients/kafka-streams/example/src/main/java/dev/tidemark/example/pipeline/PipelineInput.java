package dev.tidemark.example.pipeline;

import dev.tidemark.example.pipeline.Rows.Account;
import dev.tidemark.example.pipeline.Rows.Approval;
import dev.tidemark.example.pipeline.Rows.Card;
import dev.tidemark.example.pipeline.Rows.Payment;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The {@link Pipeline}'s input. 100 payments come with 100 approvals, 2 repeats, and changes of 5
 * cards and 2 accounts. The busiest 1% of the cards make over a fifth of the payments. Those are up
 * to half a second out of order, and none is late unless that is asked for.
 */
public final class PipelineInput implements AutoCloseable {
  private static final long START_MS = 1_600_000_000_000L;
  private static final int DISORDER_MS = 500;
  private static final int CARDS_PER_ACCOUNT = 3;

  /** A repeat is of the payment this many before. */
  private static final int REPEAT_AFTER = 1000;

  /**
   * Before the first payment, by more than any window with its grace. A later one could join an
   * open session with an expired one, if Streams' record cache happens to have that still.
   */
  private static final Duration LATE_BY = Duration.ofMinutes(20);

  private final Map<String, Object> settings;
  private final List<String> prefixes;
  private KafkaProducer<String, byte[]> producer;
  private final int cards;
  private final int accounts;
  private final int spacingMs;
  private final long seed;
  private final SplittableRandom random;
  private int payments;

  /**
   * Fills the tables. Payments will be {@code spacingMs} apart in event time. Each record goes to
   * one topic for each of the {@code prefixes}.
   */
  public PipelineInput(String kafka, List<String> prefixes, int cards, int spacingMs, long seed) {
    this.prefixes = prefixes;
    this.spacingMs = spacingMs;
    this.cards = cards;
    this.seed = seed;
    accounts = cards / CARDS_PER_ACCOUNT + 1;
    random = new SplittableRandom(seed);
    // A new partition may refuse the first batch, take the second, and then never take the first.
    settings =
        Map.of(
            "bootstrap.servers",
            kafka,
            "batch.size",
            256 << 10,
            "max.in.flight.requests.per.connection",
            1);
    producer = newProducer();
    for (int account = 0; account < accounts; account++) {
      sendAccount(account, START_MS - 2 * DISORDER_MS);
    }
    for (int card = 0; card < cards; card++) {
      sendCard(card, START_MS - 2 * DISORDER_MS);
    }
    producer.flush();
  }

  private KafkaProducer<String, byte[]> newProducer() {
    return new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
  }

  /** A producer learns of new partitions only minutes later. */
  public void restart() {
    producer.close();
    producer = newProducer();
  }

  /** Payments of many cards whose windows have closed, if their task has had a recent one. */
  public void sendLate() {
    sendForManyCards("late-" + payments, START_MS - LATE_BY.toMillis());
  }

  /** Payments of many cards that a task drops, if it knows its stream time. */
  public void sendStale() {
    sendForManyCards("stale-" + payments, now() - 2 * Pipeline.STALE_AFTER.toMillis());
  }

  public int payments() {
    return payments;
  }

  /** Sends so many more payments, and all that comes with them. */
  public void send(int count) {
    for (int until = payments + count; payments < until; payments++) {
      long time = now() - random.nextInt(DISORDER_MS);
      String id = sendPayment(payments, time);
      send(Pipeline.APPROVALS, id, new Approval(random.nextInt(100), text(random, 200)), now());
      if (payments % 50 == 0 && payments >= REPEAT_AFTER) {
        sendPayment(payments - REPEAT_AFTER, time);
      }
      if (payments % 20 == 0) {
        sendCard(random.nextInt(cards), now());
      }
      if (payments % 50 == 0) {
        sendAccount(random.nextInt(accounts), now());
      }
    }
    producer.flush();
  }

  /** Much later payments of many cards close every task's windows, and make its reviews due. */
  public void finish() {
    sendForManyCards("last", now() + Duration.ofHours(1).toMillis());
  }

  private void sendForManyCards(String id, long time) {
    for (int card = 0; card < Math.min(cards, Math.max(100, cards / 10)); card++) {
      send(Pipeline.PAYMENTS, "card-" + card, new Payment(id + "-" + card, 1, "", null, ""), time);
    }
    producer.flush();
  }

  private long now() {
    return START_MS + (long) payments * spacingMs;
  }

  /** The same number always gives the same payment. Returns its id. */
  private String sendPayment(int number, long time) {
    var own = new SplittableRandom(seed + number).split();
    int card = (int) (cards * Math.pow(own.nextDouble(), 3));
    var merchant = "shop-" + own.nextInt(50_000);
    var payment = new Payment(text(own, 32), own.nextInt(100_000), merchant, null, text(own, 300));
    send(Pipeline.PAYMENTS, "card-" + card, payment, time);
    return payment.id();
  }

  private void sendCard(int card, long time) {
    var account = "account-" + random.nextInt(accounts);
    var row = new Card(payments, account, "country-" + card % 40, text(random, 400));
    send(Pipeline.CARDS, "card-" + card, row, time);
  }

  private void sendAccount(int account, long time) {
    var row = new Account(random.nextInt(1000), text(random, 300));
    send(Pipeline.ACCOUNTS, "account-" + account, row, time);
  }

  private void send(String topic, String key, Object row, long time) {
    byte[] value = Rows.bytes(row);
    prefixes.forEach(it -> producer.send(new ProducerRecord<>(it + topic, null, time, key, value)));
  }

  private static String text(SplittableRandom random, int length) {
    var bytes = new byte[length / 2];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  @Override
  public void close() {
    producer.close();
  }
}

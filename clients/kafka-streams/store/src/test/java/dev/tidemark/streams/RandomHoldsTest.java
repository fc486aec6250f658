package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.StreamsVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.kstream.Materialized;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A job on our consumer, under random holds, pauses, rebalances and restarts, beside the same job
 * on Kafka's consumer and RocksDB. For a longer run, set {@code
 * -Dtidemark.holds.seeds=FROM..UNTIL}.
 */
class RandomHoldsTest {
  private static final int TASKS = 2;
  private static final int CARDS_PER_ROUND = 600;

  /** A card is in its topic this long before its payment, which is more than a lag may be old. */
  private static final int LEAD_MS = 700;

  private enum Event {
    TAILS_FILL_IN_A_POLL,
    TAILS_FILL_BETWEEN_POLLS,
    JOB_PAUSES,
    RECORD_IS_SLOW,
    THREAD_GIVES_UP,
    THREAD_JOINS,
    HELD_TASKS_MOVE
  }

  private final String job = DevCluster.newJob();
  private final String cards = job + "-cards";
  private final String payments = job + "-payments";
  private final FullTails tails = new FullTails();

  /** What to do, once, as the card of this key is processed. */
  private final Map<String, Runnable> atCard = new ConcurrentHashMap<>();

  private int sentCards;
  private int sentPayments;

  /** Those of two instances with disks of their own. The first is that of {@link #running}. */
  private final List<Properties> disks = new ArrayList<>();

  private Instance running;

  static LongStream seeds() {
    var range = System.getProperty("tidemark.holds.seeds", "0..2").split("\\.\\.");
    return LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theOutputIsThatOfKafkasOwnConsumer(long seed) {
    var random = new Random(seed);
    var stock = job + "-stock";
    Broker.create(TASKS, cards, payments, job + "-out", stock + "-out");
    var settings = new HashMap<>(FullTails.SETTINGS);
    boolean isClassic = seed % 2 == 0 || !StreamsVersion.hasStableStreamsProtocol();
    settings.put("group.protocol", isClassic ? "classic" : "streams");
    settings.put("topology.optimization", "all");
    settings.put("statestore.cache.max.bytes", 0);
    settings.put("max.poll.records", 20 + random.nextInt(400));
    disks.addAll(List.of(Instance.onTidemark(job, settings), Instance.onTidemark(job, settings)));
    var events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);
    start();
    try {
      events.forEach(event -> runRound(event, random));
      move();
      pay(0);
      awaitOutput(running, job);
    } finally {
      running.close();
    }
    var props = Instance.onRocksDb(stock, settings);
    try (var instance = new Instance(topology(props, card -> {}), props)) {
      awaitOutput(instance, stock);
    }
    assertIterableEquals(output(stock), output(job), "seed " + seed + ": " + events);
  }

  /** The table is local, with its source as its changelog. The counts are in Tidemark. */
  private Topology topology(Properties props, Consumer<String> onCard) {
    var builder = new StreamsBuilder();
    var table = builder.<String, String>table(cards, Materialized.as("cards"));
    var counts = table.toStream().peek((card, row) -> onCard.accept(card)).groupByKey().count();
    builder.<String, String>stream(payments)
        .leftJoin(table, (payment, row) -> payment + " " + row)
        .leftJoin(counts, (payment, count) -> payment + " " + count)
        .to(props.get("application.id") + "-out");
    return builder.build(props);
  }

  private void start() {
    Consumer<String> onCard =
        card -> {
          tails.attach();
          Optional.ofNullable(atCard.remove(card)).ifPresent(Runnable::run);
        };
    running = new Instance(topology(disks.get(0), onCard), disks.get(0));
    send(TASKS);
    awaitOutput(running, job);
  }

  private void move() {
    running.close();
    Collections.reverse(disks);
    start();
  }

  private void runRound(Event event, Random random) {
    var card = "" + (sentCards + random.nextInt(CARDS_PER_ROUND));
    switch (event) {
      case TAILS_FILL_IN_A_POLL, HELD_TASKS_MOVE -> atCard.put(card, tails::fill);
      case TAILS_FILL_BETWEEN_POLLS -> tails.fill();
      case JOB_PAUSES -> running.streams.pause();
      case RECORD_IS_SLOW -> atCard.put(card, () -> Utils.sleep(1100));
      case THREAD_GIVES_UP ->
          atCard.put(
              card,
              () -> {
                throw new TaskMigratedException("on purpose");
              });
      case THREAD_JOINS -> running.streams.addStreamThread();
    }
    send(CARDS_PER_ROUND);
    switch (event) {
      case TAILS_FILL_IN_A_POLL, TAILS_FILL_BETWEEN_POLLS -> {
        FullTails.awaitPolls(running);
        tails.flush();
      }
      case HELD_TASKS_MOVE -> {
        FullTails.awaitPolls(running);
        move();
      }
      case JOB_PAUSES -> running.streams.resume();
      default -> {}
    }
    awaitOutput(running, job);
  }

  /**
   * So many new cards, and then a payment for each. Each record's timestamp is above all before.
   */
  private void send(int count) {
    int first = sentCards;
    for (; sentCards < first + count; sentCards++) {
      send(cards, sentCards);
    }
    Broker.PRODUCER.flush();
    Utils.sleep(LEAD_MS);
    pay(first);
  }

  private void pay(int firstCard) {
    for (int card = firstCard; card < sentCards; card++, sentPayments++) {
      send(payments, card);
    }
    Broker.PRODUCER.flush();
  }

  private void send(String topic, int card) {
    long time = sentCards + sentPayments;
    Broker.PRODUCER.send(new ProducerRecord<>(topic, card % TASKS, time, "" + card, "" + card));
  }

  private void awaitOutput(Instance instance, String name) {
    instance.await("the output", () -> output(name).size() >= sentPayments);
  }

  /** By partition, and then by task: only one task's records have an order. */
  private static List<String> output(String name) {
    return IntStream.range(0, TASKS)
        .mapToObj(partition -> Broker.committed(name + "-out", partition))
        .flatMap(
            records ->
                records.stream()
                    .sorted(Comparator.comparing(it -> Integer.parseInt(it.key()) % TASKS)))
        .map(ConsumerRecord::value)
        .toList();
  }
}

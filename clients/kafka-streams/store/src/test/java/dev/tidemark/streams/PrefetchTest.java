package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.prefetch.WaitWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.ProcessorSupplier;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.logging.log4j.LogManager;
import org.apache.logging.log4j.core.LogEvent;
import org.apache.logging.log4j.core.Logger;
import org.apache.logging.log4j.core.appender.AbstractAppender;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose keys are not their records' own, restarted with empty caches, seldom wait. */
class PrefetchTest {
  private static final int RECORDS = 2000;

  /** Streams' {@code max.poll.records}. */
  private static final int POLLED_RECORDS = 1000;

  private static final UnaryOperator<String> HASH =
      key -> Integer.toHexString(key.hashCode() * 977);

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String other = job + "-other";
  private final String out = job + "-out";

  /** A prefetch that a slow machine is late with must not count as a miss. */
  private Properties props() {
    return Instance.onTidemark(job, Map.of(TidemarkConfig.HEDGE_AFTER_MS, 60_000));
  }

  @BeforeEach
  void createTopics() {
    Broker.create(1, in, other, out);
  }

  private void sendAll(String topic, long time, UnaryOperator<String> value) {
    for (int at = 0; at < RECORDS; at++) {
      // In no order, or reading ahead would do.
      var key = "k" + at * 7919 % RECORDS;
      Broker.PRODUCER.send(
          new ProducerRecord<>(topic, 0, time + at * 31 % 997, key, value.apply(key)));
    }
    Broker.PRODUCER.flush();
  }

  private Map<String, String> output() {
    var last = new HashMap<String, String>();
    Broker.committed(out).forEach(record -> last.put(record.key(), record.value()));
    return last;
  }

  /** Runs until each key's output is {@code expected}, and returns how many reads waited. */
  private long run(Topology topology, Properties props, UnaryOperator<String> expected) {
    try (var instance = new Instance(topology, props)) {
      instance.await(
          "the output",
          () ->
              output().entrySet().stream()
                      .filter(it -> expected.apply(it.getKey()).equals(it.getValue()))
                      .count()
                  == RECORDS);
      instance.await(
          "the primary",
          () -> instance.total("applied-offset") == instance.total("committed-offset"));
      return instance.total("cache-miss-total");
    }
  }

  private static void assertFew(long waits) {
    assertTrue(waits < RECORDS / 10, waits + " waits");
  }

  /** Finds a card's account, which its first record names, and appends to that account's row. */
  private Topology chain(UnaryOperator<String> key) {
    class Chain extends ContextualProcessor<String, String, String, String> {
      @Override
      public void process(Record<String, String> record) {
        KeyValueStore<String, String> cards = context().getStateStore("cards");
        KeyValueStore<String, String> accounts = context().getStateStore("accounts");
        cards.putIfAbsent(key.apply(record.key()), "id=" + record.value());
        var account = cards.get(key.apply(record.key()));
        // In a rehearsal the put above is lost, and this throws.
        var id = key.apply(account.substring(3));
        var row = accounts.get(id);
        accounts.put(id, row == null ? "x" : row + "x");
        context().forward(record.withValue(row + " before"));
      }
    }
    return withStores(Chain::new, "cards", "accounts");
  }

  private Topology withStores(
      ProcessorSupplier<String, String, String, String> processor, String... stores) {
    var topology =
        new Topology()
            .addSource("in", in)
            .addProcessor("work", processor, "in")
            .addSink("out", out, "work");
    for (var name : stores) {
      var supplier = TidemarkStores.persistentKeyValueStore(name);
      topology.addStateStore(
          Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()), "work");
    }
    return topology;
  }

  private void fill(UnaryOperator<String> key) {
    sendAll(in, 0, HASH);
    run(chain(key), props(), card -> "null before");
    sendAll(in, 0, card -> "again");
  }

  @Test
  void aKeyThatComesFromAnotherRowIsLearned() {
    fill(UnaryOperator.identity());
    assertFew(run(chain(UnaryOperator.identity()), props(), card -> "x before"));
  }

  @Test
  void aRehearsalFindsAChainOfHashesAndLeavesNoTrace() {
    fill(HASH);
    var topology = chain(HASH);
    assertFew(run(topology, Tidemark.rehearse(props(), topology), card -> "x before"));
    assertEquals(2 * RECORDS, Broker.committed(out).size());
    assertEquals(2 * RECORDS, Broker.committed(job + "-accounts-changelog").size());
  }

  @Test
  void withoutOneTheLogNamesTheStoreAndTheCure() {
    fill(HASH);
    var line = warning("accounts", () -> run(chain(HASH), props(), card -> "x before"));
    assertTrue(line.contains("Tidemark.rehearse"), line);
  }

  /** Adds {@code depth} events to a new card, and gives a known one the count of its newest few. */
  private Topology newestEvents(int depth) {
    class Newest extends ContextualProcessor<String, String, String, String> {
      @Override
      public void process(Record<String, String> record) {
        WindowStore<String, String> events = context().getStateStore("events");
        int count = 0;
        if (record.value().equals("new")) {
          IntStream.range(0, depth).forEach(time -> events.put(record.key(), "event", time));
        } else {
          try (var newest = events.backwardFetch(record.key(), 0, depth)) {
            for (; count < 3 && newest.hasNext(); count++) {
              newest.next();
            }
          }
        }
        context().forward(record.withValue(count + " events"));
      }
    }
    return withEvents(Newest::new);
  }

  private Topology withEvents(ProcessorSupplier<String, String, String, String> processor) {
    var supplier =
        TidemarkStores.persistentWindowStore(
            "events", Duration.ofDays(1), Duration.ofMillis(1), false);
    return withStores(processor)
        .addStateStore(
            Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String()), "work");
  }

  @Test
  void aJobThatReadsTheNewestEventsOfLongHistoriesIsSentFewOthers() {
    var topology = newestEvents(150);
    sendAll(in, 0, card -> "new");
    run(topology, props(), card -> "0 events");
    sendAll(in, 0, card -> "known");
    try (var instance = new Instance(topology, props())) {
      instance.await("the output", () -> Broker.committed(out).size() == 2 * RECORDS);
      assertEquals(Set.of("3 events"), Set.copyOf(output().values()));
      assertFew(instance.total("cache-miss-total"));
      // The first record waits. Any other that does has met a prefetch which a busy node left
      // unanswered, and asks again for the rest of its poll. No other key may go unread.
      long used = instance.total("prefetch-used-total");
      long unread = instance.total("prefetch-total") - used;
      assertTrue(unread <= (RECORDS - 1 - used) * POLLED_RECORDS, unread + " beside " + used);
      // A row takes about 100 bytes, and the first poll's prefetch has 64 for each card.
      long bytes = instance.total("cache-bytes");
      assertTrue(bytes < RECORDS * 60 * 100, bytes + " bytes");
    }
  }

  /** Its key is the record's, but each read goes further back than a prefetch does. */
  @Test
  void theLogDoesNotBlameKeysThatWereFound() {
    class Older extends ContextualProcessor<String, String, String, String> {
      private long time = 1_000_000;

      @Override
      public void process(Record<String, String> record) {
        WindowStore<String, String> events = context().getStateStore("events");
        if (record.value().equals("new")) {
          events.put(record.key(), "event", 0);
          context().forward(record);
        } else {
          // A range, since the owner's filter may answer a get of an absent window.
          try (var found = events.fetch(record.key(), time, time--)) {
            context().forward(record.withValue("was " + (found.hasNext() ? found.next() : null)));
          }
        }
      }
    }
    var topology = withEvents(Older::new);
    sendAll(in, 0, card -> "new");
    run(topology, props(), card -> "new");
    sendAll(in, 0, card -> "known");
    var line = warning("events", () -> run(topology, props(), card -> "was null"));
    assertTrue(line.contains("Tidemark finds its keys"), line);
  }

  /** The windows are there, since the owner's filter may answer a get of an absent one. */
  @Test
  void theLogDoesNotBlameThemForGetsEither() {
    class Older extends ContextualProcessor<String, String, String, String> {
      private long time = 1_000_000;

      @Override
      public void process(Record<String, String> record) {
        WindowStore<String, String> events = context().getStateStore("events");
        var outcome = "new";
        // A prefetch reaches twice as far back as the last reads, and so has every other record's.
        for (int window = 0; window < 4; window++) {
          if (record.value().equals("new")) {
            events.put(record.key(), "event", time--);
          } else {
            outcome = "was " + events.fetch(record.key(), time--);
          }
        }
        context().forward(record.withValue(outcome));
      }
    }
    var topology = withEvents(Older::new);
    sendAll(in, 0, card -> "new");
    run(topology, props(), card -> "new");
    sendAll(in, 0, card -> "known");
    var line = warning("events", () -> run(topology, props(), card -> "was event"));
    assertTrue(line.contains("Tidemark finds its keys"), line);
  }

  /** The one line that is logged about the waits of {@code store}. */
  private String warning(String store, Runnable work) {
    var lines = new CopyOnWriteArrayList<String>();
    var appender =
        new AbstractAppender(job, null, null, true, null) {
          @Override
          public void append(LogEvent event) {
            lines.add(event.getMessage().getFormattedMessage());
          }
        };
    appender.start();
    var logger = (Logger) LogManager.getLogger(WaitWarning.class);
    logger.addAppender(appender);
    try {
      work.run();
    } finally {
      logger.removeAppender(appender);
    }
    lines.removeIf(line -> !line.startsWith("The store " + store + " waited"));
    assertEquals(1, lines.size(), lines::toString);
    return lines.get(0);
  }

  /** Each record is an order with a timer. A punctuator fires those that are due. */
  private Topology timers(UnaryOperator<String> key, boolean collectsFirst) {
    class Timers extends ContextualProcessor<String, String, String, String> {
      private KeyValueStore<String, String> timers;
      private KeyValueStore<String, String> orders;

      @Override
      public void init(ProcessorContext<String, String> context) {
        super.init(context);
        timers = context.getStateStore("timers");
        orders = context.getStateStore("orders");
        context.schedule(Duration.ofSeconds(10), PunctuationType.STREAM_TIME, this::fire);
      }

      private void fire(long now) {
        var collected = new ArrayList<String>();
        try (var due = timers.range(null, "%09d".formatted(now))) {
          due.forEachRemaining(
              timer -> {
                if (collectsFirst) {
                  collected.add(timer.key);
                } else {
                  expire(timer.key);
                }
              });
        }
        collected.forEach(this::expire);
      }

      private void expire(String timer) {
        var order = timer.substring(timer.indexOf('/') + 1);
        timers.delete(timer);
        context().forward(new Record<>(order, "was " + orders.delete(key.apply(order)), 0));
      }

      @Override
      public void process(Record<String, String> record) {
        timers.put("%09d/%s".formatted(record.timestamp() + 50_000, record.key()), "");
        orders.put(key.apply(record.key()), record.value());
        context().forward(record);
      }
    }
    return withStores(Timers::new, "timers", "orders");
  }

  /** Returns how many reads waited. */
  private long fireAfterRestart(Topology topology) {
    sendAll(in, 0, order -> order);
    run(topology, props(), order -> order);
    Broker.PRODUCER.send(new ProducerRecord<>(in, 0, 60_000L, "later", "v"));
    return run(topology, props(), order -> "was " + order);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPunctuatorsKeysAreLearnedFromTheRowsThatItScans(boolean collectsFirst) {
    assertFew(fireAfterRestart(timers(UnaryOperator.identity(), collectsFirst)));
  }

  @Test
  void theLogTellsOfAPunctuatorThatWaits() {
    var line = warning("orders", () -> fireAfterRestart(timers(HASH, false)));
    assertTrue(line.contains("in punctuators"), line);
  }

  private Topology outerJoin() {
    var builder = new StreamsBuilder();
    var windows =
        JoinWindows.ofTimeDifferenceAndGrace(Duration.ofSeconds(5), Duration.ofSeconds(5));
    builder.<String, String>stream(in)
        .outerJoin(builder.<String, String>stream(other), (left, right) -> left + right, windows)
        .to(out);
    return builder.build();
  }

  private void storeLeftSide(Topology topology, int stores) {
    try (var instance = new Instance(topology, props())) {
      instance.await("the rows", () -> instance.total("applied-offset") >= stores * RECORDS);
    }
  }

  @Test
  void anOuterJoinsSharedStoreIsPrefetched() {
    sendAll(in, 1000, key -> "left ");
    storeLeftSide(outerJoin(), 2);
    sendAll(other, 1500, key -> key);
    assertFew(run(outerJoin(), props(), key -> "left " + key));
  }

  /** The DSL shares a join's stream time by task id, which a rehearsal must not move. */
  @Test
  void aRehearsalDoesNotCloseAnOuterJoinsWindowsEarly() {
    sendAll(in, 1000, key -> "left ");
    sendAll(other, 3000, key -> key);
    Broker.PRODUCER.send(new ProducerRecord<>(other, 0, 60_000L, "late", "v"));
    var topology = outerJoin();
    run(topology, Tidemark.rehearse(props(), topology), key -> "left " + key);
    assertEquals(RECORDS, Broker.committed(out).size());
  }

  private Topology foreignKeyJoin() {
    var builder = new StreamsBuilder();
    builder
        .<String, String>table(in, Materialized.as("left"))
        .join(
            builder.<String, String>table(other, Materialized.as("right")),
            (String value) -> value.split(" ")[0],
            (left, right) -> left + right)
        .toStream()
        .to(out);
    return builder.build();
  }

  @Test
  void aForeignKeyJoinIsPrefetchedFromBothSides() {
    sendAll(other, 0, key -> "a");
    sendAll(in, 0, key -> key + " 1");
    run(foreignKeyJoin(), props(), key -> key + " 1a");
    sendAll(other, 0, key -> "b");
    assertFew(run(foreignKeyJoin(), props(), key -> key + " 1b"));
    sendAll(in, 0, key -> key + " 2");
    assertFew(run(foreignKeyJoin(), props(), key -> key + " 2b"));
  }
}

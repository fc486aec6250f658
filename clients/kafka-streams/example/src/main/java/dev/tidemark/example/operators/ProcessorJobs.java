package dev.tidemark.example.operators;

import static dev.tidemark.example.operators.Input.ROUND_MS;
import static dev.tidemark.example.operators.Parts.fold;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.WindowStore;

/** What jobs commonly do with the Processor API. */
final class ProcessorJobs {
  private static final String ROWS = "rows";
  private static final String ACCOUNTS = "accounts";
  private static final String TIMERS = "timers";
  private static final long IDLE_MS = ROUND_MS * 3 / 2;

  /** A processor's {@code init}, which returns its {@code process}. */
  private interface Start
      extends Function<
          ProcessorContext<String, byte[]>, Processor<String, byte[], String, byte[]>> {}

  private ProcessorJobs() {}

  private static void run(Parts parts, Start start, String... stores) {
    class Started implements Processor<String, byte[], String, byte[]> {
      private Processor<String, byte[], String, byte[]> body;

      @Override
      public void init(ProcessorContext<String, byte[]> context) {
        body = start.apply(context);
      }

      @Override
      public void process(Record<String, byte[]> record) {
        body.process(record);
      }
    }
    parts.emit(parts.left().process(Started::new, stores));
  }

  /** By the event's id, which is nearly always new. */
  static void deduplicate(Parts parts) {
    Start start =
        context -> {
          WindowStore<String, byte[]> seen = context.getStateStore(ROWS);
          return record -> {
            String id = Format.id(record.value());
            long time = record.timestamp();
            try (var earlier = seen.fetch(id, time - ROUND_MS, time + ROUND_MS)) {
              if (!earlier.hasNext()) {
                seen.put(id, record.value(), time);
                context.forward(record.withKey(id));
              }
            }
          };
        };
    run(parts, start, parts.windowStore(ROWS, Duration.ofMillis(ROUND_MS)));
  }

  /** Each event sets a timer under the time when it is due. A punctuator fires and deletes them. */
  static void timers(Parts parts) {
    Start start =
        context -> {
          KeyValueStore<String, byte[]> timers = context.getStateStore(ROWS);
          // From the start, RocksDB would step over all the deleted timers each time.
          var fired = new AtomicLong();
          context.schedule(
              Duration.ofMillis(100),
              PunctuationType.STREAM_TIME,
              now -> {
                try (var due =
                    timers.range(Long.toString(fired.getAndSet(now)), Long.toString(now))) {
                  while (due.hasNext()) {
                    var timer = due.next();
                    long dueMs = Long.parseLong(timer.key.substring(0, timer.key.indexOf('/')));
                    context.forward(new Record<>(timer.key, timer.value, dueMs));
                    timers.delete(timer.key);
                  }
                }
              });
          return record -> {
            long delayMs = ROUND_MS + Arrays.hashCode(record.value()) % (ROUND_MS / 4);
            timers.put(record.timestamp() + delayMs + "/" + record.key(), record.value());
          };
        };
    run(parts, start, parts.store(ROWS));
  }

  /** Each event moves its card's timer. A punctuator reads from the start until one is not due. */
  static void timeouts(Parts parts) {
    Start start =
        context -> {
          KeyValueStore<String, byte[]> cards = context.getStateStore(ROWS);
          KeyValueStore<String, byte[]> timers = context.getStateStore(TIMERS);
          context.schedule(
              Duration.ofSeconds(1),
              PunctuationType.STREAM_TIME,
              now -> {
                try (var all = timers.all()) {
                  while (all.hasNext()) {
                    var timer = all.next().key.split("/");
                    if (Long.parseLong(timer[0]) > now - Duration.ofSeconds(1).toMillis()) {
                      break;
                    }
                    timers.delete(timer[0] + "/" + timer[1]);
                    cards.delete(timer[1]);
                  }
                }
              });
          return record -> {
            var old = cards.get(record.key());
            if (old != null) {
              timers.delete(timer(old, record.key()));
            }
            var row = touch(old, record);
            cards.put(record.key(), row);
            timers.put(timer(row, record.key()), new byte[0]);
            context.forward(record.withValue(row));
          };
        };
    run(parts, start, parts.store(ROWS), parts.store(TIMERS));
  }

  private static String timer(byte[] row, String card) {
    return ByteBuffer.wrap(row).getLong() + IDLE_MS + "/" + card;
  }

  /** A punctuator reads the whole store, and deletes the cards that have been idle for long. */
  static void sweep(Parts parts) {
    Start start =
        context -> {
          KeyValueStore<String, byte[]> cards = context.getStateStore(ROWS);
          context.schedule(
              Duration.ofMillis(ROUND_MS / 4),
              PunctuationType.STREAM_TIME,
              now -> {
                try (var all = cards.all()) {
                  while (all.hasNext()) {
                    var card = all.next();
                    if (isIdle(card.value, now - Duration.ofSeconds(1).toMillis())) {
                      cards.delete(card.key);
                    }
                  }
                }
              });
          return touching(context, cards);
        };
    run(parts, start, parts.store(ROWS));
  }

  /** The same job, where Tidemark's store deletes the idle cards itself. */
  static void retention(Parts parts) {
    if (!parts.inTidemark()) {
      sweep(parts);
      return;
    }
    Start start = context -> touching(context, context.getStateStore(ROWS));
    run(parts, start, parts.expiringStore(ROWS, Duration.ofMillis(IDLE_MS).plusSeconds(1)));
  }

  private static Processor<String, byte[], String, byte[]> touching(
      ProcessorContext<String, byte[]> context, KeyValueStore<String, byte[]> cards) {
    return record -> {
      var row = touch(cards.get(record.key()), record);
      cards.put(record.key(), row);
      context.forward(record.withValue(row));
    };
  }

  /** When a punctuator runs depends on the clock, so the new row must not depend on that. */
  private static byte[] touch(byte[] old, Record<String, byte[]> record) {
    var row = fold(old == null || isIdle(old, record.timestamp()) ? null : old, record.value());
    return ByteBuffer.wrap(row).putLong(record.timestamp()).array();
  }

  private static boolean isIdle(byte[] card, long now) {
    return ByteBuffer.wrap(card).getLong() < now - IDLE_MS;
  }

  static void byField(Parts parts) {
    update(parts, record -> parts.format().merchant(record.value()));
  }

  static void composite(Parts parts) {
    update(parts, record -> "pair:" + record.key() + "|" + Format.JSON.merchant(record.value()));
  }

  /** Windows made by hand. */
  static void timeBucket(Parts parts) {
    update(parts, record -> record.key() + "@" + record.timestamp() / DslJobs.WINDOW_MS);
  }

  /** Reads all of a card's events, each of which is a row of its own, and adds one. */
  static void prefixScan(Parts parts) {
    Start start =
        context -> {
          KeyValueStore<String, byte[]> events = context.getStateStore(ROWS);
          return record -> {
            var sum = record.value();
            try (var earlier = events.prefixScan(record.key() + "/", new StringSerializer())) {
              while (earlier.hasNext()) {
                sum = fold(earlier.next().value, sum);
              }
            }
            events.put(record.key() + "/" + Format.id(record.value()), record.value());
            context.forward(record.withValue(sum));
          };
        };
    run(parts, start, parts.store(ROWS));
  }

  /** A row for each item of a list in the event, as for the lines of an order. */
  static void byList(Parts parts) {
    Start start =
        context -> {
          KeyValueStore<String, byte[]> rows = context.getStateStore(ROWS);
          return record -> {
            for (String tag : Format.tags(record.value())) {
              context.forward(record.withValue(add(rows, tag, record)));
            }
          };
        };
    run(parts, start, parts.store(ROWS));
  }

  static void hashed(Parts parts) {
    update(parts, record -> hash(Format.JSON.merchant(record.value())));
  }

  private static void update(Parts parts, Function<Record<String, byte[]>, String> key) {
    Start start =
        context -> {
          KeyValueStore<String, byte[]> rows = context.getStateStore(ROWS);
          return record -> context.forward(record.withValue(add(rows, key.apply(record), record)));
        };
    run(parts, start, parts.store(ROWS));
  }

  private static byte[] add(
      KeyValueStore<String, byte[]> rows, String key, Record<String, byte[]> record) {
    var row = fold(rows.get(key), record.value());
    rows.put(key, row);
    return row;
  }

  static void chained(Parts parts) {
    chain(parts, UnaryOperator.identity());
  }

  static void hashedChain(Parts parts) {
    chain(parts, ProcessorJobs::hash);
  }

  /** Looks up the card's account, and then the account's row. Its first event names the account. */
  private static void chain(Parts parts, UnaryOperator<String> key) {
    Start start =
        context -> {
          KeyValueStore<String, byte[]> accounts = context.getStateStore(ACCOUNTS);
          KeyValueStore<String, byte[]> rows = context.getStateStore(ROWS);
          return record -> {
            String card = key.apply(record.key());
            var account = accounts.get(card);
            if (account == null) {
              account =
                  "{\"account\":\"%s\"}".formatted("a" + Format.id(record.value())).getBytes(UTF_8);
              accounts.put(card, account);
            }
            var row = add(rows, key.apply(Format.text(account, "account")), record);
            context.forward(record.withValue(row));
          };
        };
    run(parts, start, parts.store(ACCOUNTS), parts.store(ROWS));
  }

  private static String hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }
}

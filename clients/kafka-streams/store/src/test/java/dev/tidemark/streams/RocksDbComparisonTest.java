package dev.tidemark.streams;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.TimestampedKeyValueStore;
import org.apache.kafka.streams.state.ValueAndTimestamp;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.internals.CachedStateStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random operations on a stock RocksDB store and on ours, which is meanwhile committed, flushed,
 * starved of memory and moved to new workers.
 */
class RocksDbComparisonTest {
  private static final int STEPS = Integer.getInteger("tidemark.steps", 2000);
  private static final int RETENTION_MS = 400;
  private static final byte[] KEY_BYTES = {0, 0, 1, 'a', (byte) 0xff};

  private final long seed = Long.getLong("tidemark.seed", System.nanoTime());
  private final Random random = new Random(seed);

  /**
   * All times are in one of RocksDB's segments, so that it orders keys as it would without them.
   */
  private long now = 1;

  private StateStore stock;
  private boolean cached;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyValueStoresAgree(boolean cached) {
    var ours =
        Stores.timestampedKeyValueStoreBuilder(
            TidemarkStores.persistentTimestampedKeyValueStore("s"),
            Serdes.Bytes(),
            Serdes.String());
    var stock =
        Stores.timestampedKeyValueStoreBuilder(
            Stores.persistentTimestampedKeyValueStore("s"), Serdes.Bytes(), Serdes.String());
    compare(ours, stock, cached, true, this::keyValueStep);
  }

  private Function<TimestampedKeyValueStore<Bytes, String>, Object> keyValueStep() {
    var key = key(5);
    var from = random.nextInt(8) == 0 ? null : key(3);
    var to = random.nextInt(8) == 0 ? null : key(3);
    var value = ValueAndTimestamp.make(value(), time());
    // Kafka's own prefix scan fails on some that end in 0xff.
    var prefix =
        Stream.generate(() -> key(3)).filter(it -> !it.toString().endsWith("FF")).findFirst().get();
    return switch (random.nextInt(20)) {
      case 0 -> store -> list(store.range(from, to));
      case 1 -> store -> list(settled(store).reverseRange(from, to));
      case 2, 11, 12 -> store -> list(store.prefixScan(prefix, Serdes.Bytes().serializer()));
      case 3 -> store -> store.putIfAbsent(key, value);
      case 4, 5 -> store -> store.delete(key);
      case 6, 7, 8, 9 -> store -> store.get(key);
      case 10 -> store -> writeWhileScanning(store, key, value, from == null);
      default -> store -> done(() -> store.put(key, value));
    };
  }

  private <V> Object writeWhileScanning(
      KeyValueStore<Bytes, V> store, Bytes key, V value, boolean reverse) {
    var rows = reverse ? settled(store).reverseAll() : store.all();
    rows.hasNext();
    // Streams' record cache takes no snapshot of values, so only the stores below it are compared.
    if (!cached) {
      store.put(key, value);
    }
    return list(rows);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void windowStoresAgree(boolean cached, boolean duplicates) {
    var retention = ofMillis(RETENTION_MS);
    var ours =
        Stores.windowStoreBuilder(
            TidemarkStores.persistentWindowStore("s", retention, ofMillis(10), duplicates),
            Serdes.Bytes(),
            Serdes.String());
    var stock =
        Stores.windowStoreBuilder(
            Stores.persistentWindowStore("s", retention, ofMillis(10), duplicates),
            Serdes.Bytes(),
            Serdes.String());
    // A move would start the duplicates' numbers over in our store alone.
    compare(ours, stock, cached, !duplicates, () -> windowStep(duplicates));
  }

  private Function<WindowStore<Bytes, String>, Object> windowStep(boolean duplicates) {
    var key = key(2);
    var low = random.nextInt(4) == 0 ? null : key(2);
    var high = random.nextInt(4) == 0 ? null : key(2);
    long from = time() / 10 * 10;
    long to = random.nextInt(8) == 0 ? Long.MAX_VALUE : from + random.nextInt(RETENTION_MS);
    var value = duplicates ? "v" + random.nextInt() : value();
    var since = Instant.ofEpochMilli(from);
    var until = Instant.ofEpochMilli(to);
    return switch (random.nextInt(14)) {
      case 0, 1 -> store -> list(store.fetch(key, from, to));
      case 2 -> store -> list(settled(store).backwardFetch(key, since, until));
      case 3, 4 -> store -> store.fetch(key, from);
      case 5 -> store -> keysUpTo(high, store, last -> store.fetch(low, last, from, to));
      case 6 -> store -> byKey(settled(store).backwardFetchAll(since, until));
      case 7 -> store -> byKey(store.all());
      default -> store -> done(() -> store.put(key, value, from));
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionStoresAgree(boolean cached) {
    var retention = ofMillis(RETENTION_MS);
    var ours =
        Stores.sessionStoreBuilder(
            TidemarkStores.persistentSessionStore("s", retention), Serdes.Bytes(), Serdes.String());
    var stock =
        Stores.sessionStoreBuilder(
            Stores.persistentSessionStore("s", retention), Serdes.Bytes(), Serdes.String());
    // Streams' cache reads backwards from the latest session that it has seen, which a move
    // forgets.
    compare(ours, stock, cached, !cached, this::sessionStep);
  }

  private Function<SessionStore<Bytes, String>, Object> sessionStep() {
    var key = key(2);
    var high = random.nextInt(4) == 0 ? null : key(2);
    long end = time() / 20 * 20;
    long start = Math.max(0, end - 20 * random.nextInt(2));
    long latest = time();
    var session = new Windowed<>(key, new SessionWindow(start, end));
    var value = value();
    // Streams' record cache cannot read backwards before its first session.
    return switch (now == 1 ? -1 : random.nextInt(16)) {
      case 0, 1 -> store -> list(store.findSessions(key, end, latest));
      case 2 -> store -> list(settled(store).backwardFindSessions(key, end, latest));
      case 3 -> store -> list(store.fetch(key));
      case 4 -> store -> store.fetchSession(key, start, end);
      case 5 -> store -> keysUpTo(high, store, last -> store.findSessions(null, last, end, latest));
      case 6 -> store -> byKey(settled(store).backwardFetch(null, null));
      case 7, 8, 9 -> store -> done(() -> store.remove(session));
      default -> store -> done(() -> store.put(session, value));
    };
  }

  private <S extends StateStore> void compare(
      StoreBuilder<S> ourBuilder,
      StoreBuilder<S> stockBuilder,
      boolean cached,
      boolean moves,
      Supplier<Function<S, Object>> steps) {
    this.cached = cached;
    if (cached) {
      ourBuilder.withCachingEnabled();
      stockBuilder.withCachingEnabled();
    }
    var stock = stockBuilder.build();
    this.stock = stock;
    stock.init(FakeStreamThread.mockContext(), stock);
    var thread =
        new FakeStreamThread(
            DevCluster.newJob(),
            new MemoryChangelog(),
            Map.of(TidemarkConfig.MEMORY_BYTES, 1 << 16));
    var ours = thread.start(ourBuilder.build());
    int found = 0;
    try {
      for (int step = 0; step < STEPS; step++, now += random.nextInt(2)) {
        var operation = steps.get();
        var expected = operation.apply(stock);
        assertEquals(
            expected, operation.apply(ours), "step " + step + " of -Dtidemark.seed=" + seed);
        found += expected == null || expected.equals(List.of()) ? 0 : 1;
        int event = random.nextInt(400);
        if (event < 20) {
          ((CachedStateStore<?, ?>) stock).flushCache();
          ((CachedStateStore<?, ?>) ours).flushCache();
          thread.commit();
        }
        if (event < 10) {
          ((CachedStateStore<?, ?>) stock).clearCache();
          ((CachedStateStore<?, ?>) ours).clearCache();
        }
        if (event == 0 && moves) {
          thread.close();
          thread =
              new FakeStreamThread(
                  thread.job,
                  thread.log,
                  Map.of(TidemarkConfig.MEMORY_BYTES, 1 << (16 + random.nextInt(8))));
          ours = thread.start(ourBuilder.build());
        } else if (event < 3) {
          DevCluster.flushAndEvict(thread.partition());
        } else if (event < 8 || event == 20) {
          // The floor then rises somewhere among the next steps.
          thread.partition().flush(Duration.ZERO);
        }
      }
      assertTrue(found > STEPS / 8, "too few reads found anything");
    } finally {
      thread.close();
      stock.close();
    }
  }

  /** Many keys are extensions of others, by the bytes that times and escapes are made of. */
  private Bytes key(int longest) {
    var key = new byte[1 + random.nextInt(longest)];
    for (int at = 0; at < key.length; at++) {
      key[at] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return Bytes.wrap(key);
  }

  private String value() {
    return random.nextInt(8) == 0 ? null : "v".repeat(random.nextInt(40)) + random.nextInt(1000);
  }

  private long time() {
    return Math.max(0, now - random.nextInt(random.nextBoolean() ? 40 : RETENTION_MS + 60));
  }

  /** Read backwards, Streams' record cache shows rows that it has deleted. */
  private static <S extends StateStore> S settled(S store) {
    ((CachedStateStore<?, ?>) store).flushCache();
    return store;
  }

  private static Object done(Runnable write) {
    write.run();
    return null;
  }

  private static <K, V> List<KeyValue<K, V>> list(KeyValueIterator<K, V> iterator) {
    var entries = new ArrayList<KeyValue<K, V>>();
    try (iterator) {
      iterator.forEachRemaining(entries::add);
    }
    return entries;
  }

  /**
   * Kafka's upper bound loses a key's rows if {@code high} is that key and a zero. Ours must not.
   */
  private Object keysUpTo(
      Bytes high,
      StateStore store,
      Function<Bytes, KeyValueIterator<Windowed<Bytes>, String>> fetch) {
    var entries = byKey(fetch.apply(store == stock || cached ? null : high));
    if (store == stock || cached) {
      entries.removeIf(entry -> high != null && entry.key.key().compareTo(high) > 0);
    }
    return entries;
  }

  /** Streams promises an order only within a key. Its record cache needs RocksDB's all the same. */
  private List<KeyValue<Windowed<Bytes>, String>> byKey(
      KeyValueIterator<Windowed<Bytes>, String> iterator) {
    var entries = list(iterator);
    if (!cached) {
      entries.sort(Comparator.comparing(entry -> entry.key.key()));
    }
    return entries;
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.internals.CachedStateStore;
import org.apache.kafka.streams.state.internals.WindowKeySchema;
import org.apache.kafka.test.MockRecordCollector;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan of many keys' windows keeps only a few of them in memory. */
class WindowScanMemoryTest {
  private static final int MEMORY_BYTES = 4 << 20;
  private static final long START = 1_700_000_000_000L;

  private final FakeStreamThread thread =
      new FakeStreamThread(
          DevCluster.newJob(),
          new MemoryChangelog(),
          Map.of(TidemarkConfig.MEMORY_BYTES, MEMORY_BYTES));

  private WindowStore<Bytes, byte[]> start(boolean isCached, boolean emitsOnClose) {
    var stock = Stores.persistentWindowStore("s", Duration.ofDays(1), Duration.ofHours(1), false);
    var supplier = TidemarkStores.windows(stock, false, emitsOnClose);
    var builder = Stores.windowStoreBuilder(supplier, Serdes.Bytes(), Serdes.ByteArray());
    return thread.start((isCached ? builder.withCachingEnabled() : builder).build());
  }

  private void leaveToTheNodes(WindowStore<?, ?> store) {
    ((CachedStateStore<?, ?>) store).flushCache();
    ((CachedStateStore<?, ?>) store).clearCache();
    thread.commit();
    DevCluster.flushAndEvict(thread.partition());
    ((MockRecordCollector) thread.mock.recordCollector()).clear();
  }

  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** The keys are small numbers, so any of them could come after a key that is a prefix of all. */
  @ParameterizedTest
  @CsvSource({
    "true,false,true,8000",
    "true,false,true,40",
    "true,false,false,1",
    "false,true,false,8000",
    "false,true,true,8000"
  })
  void aQueryDoesNotLoadTheStoreForItsFirstWindow(
      boolean isCached, boolean emitsOnClose, boolean isBackward, long keys) {
    try (thread) {
      var store = start(isCached, emitsOnClose);
      for (long at = 0; at < 8000; at++) {
        var key = Bytes.wrap(Serdes.Long().serializer().serialize("", at % keys));
        store.put(key, new byte[10_000], START + at / keys);
        if (at % 2000 == 1999) {
          leaveToTheNodes(store);
        }
      }
      long before = liveBytes();
      var grown =
          CompletableFuture.supplyAsync(
              () -> {
                try (var windows = isBackward ? store.backwardAll() : store.all()) {
                  windows.next();
                  return liveBytes() - before;
                }
              });
      assertTrue(grown.join() < 8 * MEMORY_BYTES, "it took " + (grown.join() >> 20) + " MiB");
    }
  }

  /** The keys are prefixes of each other, and their rows are too large to be kept together. */
  @ParameterizedTest
  @CsvSource({"1", "2"})
  void keysThatAreReadSeparatelyKeepTheOrderOfTheRecordCache(long seed) {
    var random = new Random(seed);
    try (thread) {
      var store = start(true, false);
      var logged = new TreeSet<Bytes>();
      for (int at = 0; at < 300; at++) {
        var key = new byte[random.nextInt(6)];
        for (int index = 0; index < key.length; index++) {
          key[index] = (byte) (random.nextInt(4) / 3 * random.nextInt(3));
        }
        long start = START + random.nextInt(1000);
        store.put(Bytes.wrap(key), new byte[60_000], start);
        logged.add(WindowKeySchema.toStoreKeyBinary(Bytes.wrap(key), start, 0));
      }
      leaveToTheNodes(store);
      assertEquals(List.copyOf(logged), loggedKeys(store.all()));
      assertEquals(List.copyOf(logged.descendingSet()), loggedKeys(store.backwardAll()));
      var first = Bytes.wrap(new byte[2]);
      logged.removeIf(
          key -> WindowKeySchema.fromStoreBytesKey(key.get(), 1).key().compareTo(first) < 0);
      assertEquals(
          List.copyOf(logged.descendingSet()),
          loggedKeys(store.backwardFetch(first, null, START, START + 1000)));
    }
  }

  private static List<Bytes> loggedKeys(KeyValueIterator<Windowed<Bytes>, byte[]> windows) {
    var keys = new ArrayList<Bytes>();
    try (windows) {
      windows.forEachRemaining(row -> keys.add(WindowKeySchema.toStoreKeyBinary(row.key, 0)));
    }
    return keys;
  }
}

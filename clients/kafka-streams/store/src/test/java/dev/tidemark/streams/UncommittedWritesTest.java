package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.SpillFiles;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.WriteLimiter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job has written and not yet committed keeps to its share of the memory. */
class UncommittedWritesTest {
  private static final int MEMORY_BYTES = 4 << 20;
  private static final int VALUE_BYTES = 50_000;

  /** They are on the heap twice, and may have a quarter of the memory. */
  private static final int MOST_OPEN_WRITES = MEMORY_BYTES / 8 / VALUE_BYTES + 2;

  @TempDir Path stateDir;

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";
  private final Hooks hooks = new Hooks();
  private final AtomicLong mostOpenWrites = new AtomicLong();
  private long openWrites;
  private long committed;

  private Instance start(String guarantee) {
    Map<String, Object> settings =
        Map.of(
            "processing.guarantee",
            guarantee,
            "commit.interval.ms",
            60_000,
            TidemarkConfig.MEMORY_BYTES,
            MEMORY_BYTES);
    return new Instance(hooks.topology(in, out), Instance.onTidemark(job, settings));
  }

  /** On the stream thread. */
  private void putLarge(KeyValueStore<String, byte[]> store) {
    store.put("k", new byte[VALUE_BYTES]);
    var partition = ThreadContext.current().stores.all().get(0).openFeeder().partition;
    long now = partition.offsets().committed();
    openWrites = now == committed ? openWrites + 1 : 1;
    committed = now;
    mostOpenWrites.accumulateAndGet(openWrites, Math::max);
  }

  /** After many small records, Streams runs over a hundred between two chances to commit. */
  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void aBacklogIsCommittedBySize(String guarantee) {
    int small = 10_000;
    int records = small + 400;
    Broker.create(1, in, out);
    IntStream.range(0, records).forEach(at -> Broker.PRODUCER.send(new ProducerRecord<>(in, "v")));
    Broker.PRODUCER.flush();
    var seen = new AtomicLong();
    hooks.process =
        (store, record) -> {
          if (seen.incrementAndGet() > small) {
            putLarge(store);
          }
        };
    try (var instance = start(guarantee)) {
      instance.await("the backlog", () -> seen.get() >= records);
    }
    assertTrue(mostOpenWrites.get() <= MOST_OPEN_WRITES, mostOpenWrites + " writes");
    assertEquals(records, Broker.committed(out).size());
  }

  @Test
  void withoutTransactionsOneCallOfAPunctuatorIsCommittedAsItGoes() {
    Broker.create(1, in, out);
    var hasRun = new AtomicBoolean();
    hooks.punctuate =
        store -> {
          for (int left = hasRun.get() ? 0 : 400; left > 0; left--) {
            putLarge(store);
          }
          hasRun.set(true);
        };
    try (var instance = start("at_least_once")) {
      instance.await("the punctuator", hasRun::get);
    }
    assertTrue(mostOpenWrites.get() <= MOST_OPEN_WRITES, mostOpenWrites + " writes");
    assertEquals(1, hooks.starts.get());
  }

  private FakeStreamThread fakeThread(boolean transactional) {
    var log = new MemoryChangelog(transactional);
    var thread =
        new FakeStreamThread(
            job,
            log,
            Map.of(TidemarkConfig.MEMORY_BYTES, MEMORY_BYTES, "state.dir", stateDir.toString()));
    thread.threadContext.worker.maxOpenBytes = MEMORY_BYTES;
    return thread;
  }

  private static KeyValueStore<String, byte[]> newStore() {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    return Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.ByteArray()).build();
  }

  private static void putMany(KeyValueStore<String, byte[]> store) {
    IntStream.range(0, 200).forEach(at -> store.put("k" + at, new byte[VALUE_BYTES]));
  }

  private static byte[] filled(int number) {
    var value = new byte[VALUE_BYTES];
    new Random(number).nextBytes(value);
    return value;
  }

  /** The keys from "k100" on have the values of these numbers, and every tenth is deleted. */
  private static void assertRows(KeyValueStore<String, byte[]> store, int from, int until) {
    try (var rows = store.range("k", "l")) {
      for (int at = from; at < until; at += at % 10 == 9 ? 2 : 1) {
        var row = rows.next();
        assertEquals("k" + at, row.key);
        assertArrayEquals(filled(at), row.value);
      }
      assertFalse(rows.hasNext());
    }
  }

  private static void awaitNoFile(Path folder) {
    DevCluster.await("the file's end", () -> SpillFiles.in(folder).isEmpty());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aTransactionThatCannotBeSplitGoesToAFileUntilItIsDurable() throws IOException {
    try (var thread = fakeThread(true);
        var next = thread.next()) {
      var store = thread.start(newStore());
      var folder = thread.threadContext.worker.settings.stateFolder();
      IntStream.range(100, 500).forEach(at -> store.put("k" + at, filled(at)));
      IntStream.range(10, 50).forEach(at -> store.delete("k" + at + "0"));
      assertRows(store, 101, 500);
      assertTrue(SpillFiles.in(folder).isPresent());
      thread.commit();
      assertRows(store, 101, 500);
      long usedBytes = thread.threadContext.worker.client.memory().usedBytes();
      assertTrue(usedBytes <= MEMORY_BYTES, usedBytes + " bytes");
      DevCluster.flushAndEvict(thread.partition());
      awaitNoFile(folder);
      assertRows(store, 101, 500);

      IntStream.range(100, 500).forEach(at -> store.put("k" + at, filled(0)));
      thread.producer.abortTransaction();
      awaitNoFile(folder);
      assertRows(next.start(newStore()), 101, 500);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void ifTheDiskLosesThatFileTheTaskStartsAgainFromItsLastCommit() throws IOException {
    try (var thread = fakeThread(true);
        var next = thread.next()) {
      var store = thread.start(newStore());
      store.put("saved", new byte[1]);
      thread.commit();
      IntStream.range(100, 500).forEach(at -> store.put("k" + at, filled(at)));
      SpillFiles.erase(thread.threadContext.worker.settings.stateFolder());
      assertThrows(
          TaskMigratedException.class,
          () ->
              IntStream.range(100, 500)
                  .forEach(at -> assertArrayEquals(filled(at), store.get("k" + at))));
      thread.producer.abortTransaction();
      var reopened = next.start(newStore());
      assertEquals(1, reopened.get("saved").length);
      assertNull(reopened.get("k100"));
    }
  }

  @Test
  void withoutRoomForThatFileItFailsBeforeTheHeapIsGoneAndCannotCommit() throws IOException {
    try (var thread = fakeThread(true);
        var next = thread.next()) {
      var store = thread.start(newStore());
      store.put("saved", new byte[1]);
      thread.commit();
      Files.createFile(thread.threadContext.worker.settings.stateFolder());
      var thrown = assertThrows(StreamsException.class, () -> putMany(store));
      UnsupportedSettingsTest.assertSays("more than a transaction can hold", thrown);
      assertThrows(KafkaException.class, thread::commit);
      thread.producer.abortTransaction();
      var reopened = next.start(newStore());
      assertEquals(1, reopened.get("saved").length);
      assertNull(reopened.get("k0"));
    }
  }

  @Test
  void soItDoesWithMoreDirectMemoryThanHalfTheHeap() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    Map<String, Object> settings = Map.of(TidemarkConfig.MEMORY_BYTES, heapBytes / 2 + (16 << 20));
    try (var thread = new FakeStreamThread(job, new MemoryChangelog(), settings)) {
      var store = thread.start(newStore());
      // Only the limiter hears of these, which spares the test's own heap.
      var writes = thread.threadContext.listener(WriteLimiter.class);
      var record = new ProducerRecord<>("t", new byte[1], new byte[1 << 20]);
      for (long bytes = 0; bytes <= heapBytes / 2; bytes += 2 << 20) {
        writes.sending(record, thread.ownership(), null);
      }
      var thrown = assertThrows(StreamsException.class, () -> store.put("k", new byte[1]));
      UnsupportedSettingsTest.assertSays("more than a transaction can hold", thrown);
    }
  }

  @Test
  void theOldRowsThatAnIteratorKeepsAreBoundedToo() {
    try (var thread = fakeThread(false)) {
      var store = thread.start(newStore());
      IntStream.range(0, 5000).forEach(at -> store.put("a" + at, new byte[1]));
      putMany(store);
      try (var rows = store.all()) {
        assertEquals("a0", rows.next().key);
        var thrown = assertThrows(StreamsException.class, () -> putMany(store));
        UnsupportedSettingsTest.assertSays("an open iterator", thrown);
      }
    }
  }

  /** Streams logs a batch only after it has put all of it. */
  @Test
  void noFlushFallsWithinAPutAll() {
    try (var thread = fakeThread(false)) {
      var store = thread.start(newStore());
      var batch = IntStream.range(0, 7).mapToObj(at -> KeyValue.pair("k" + at, new byte[200_000]));
      var entries = batch.toList();
      store.putAll(entries);
      store.putAll(entries);
      thread.producer.flush();
      assertNull(thread.partition().failure());
      assertEquals(14, thread.partition().offsets().committed());
    }
  }
}

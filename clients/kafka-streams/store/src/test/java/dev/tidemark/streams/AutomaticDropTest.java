package dev.tidemark.streams;

import static dev.tidemark.streams.changelog.Constants.REPLAY_SETTINGS_MS;
import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Partition;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.LogCoverage;
import dev.tidemark.streams.changelog.RetentionCheckpoint;
import dev.tidemark.streams.changelog.StoreOpener;
import dev.tidemark.streams.changelog.TaskInputs;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When an open may drop a store that has been behind its changelog for too long. */
class AutomaticDropTest {
  private static final long DAY_MS = 86_400_000;
  private static final TopicPartition CHANGELOG = new TopicPartition("t", 0);

  private final FakeStreamThread first = new FakeStreamThread();
  private final MemoryChangelog log = first.log;
  private final List<FakeStreamThread> threads = new ArrayList<>(List.of(first));
  private final Wire.Partition id =
      Wire.Partition.newBuilder().setJob(first.job).setStore("s").build();

  @AfterEach
  void stop() {
    threads.forEach(FakeStreamThread::close);
  }

  private static KeyValueStore<String, String> newStore() {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    return Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()).build();
  }

  private static WindowStore<String, String> newWindows() {
    var supplier = TidemarkStores.persistentWindowStore("w", ofMillis(100), ofMillis(10), false);
    return Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String()).build();
  }

  private FakeStreamThread another() {
    threads.add(first.next());
    return threads.get(threads.size() - 1);
  }

  private Wire.Description described() {
    return first.threadContext.worker.client.describe(id);
  }

  /** Returns the durable offset. */
  private long save() {
    first.commit();
    DevCluster.flushAndEvict(first.partition());
    return first.partition().offsets().durable();
  }

  /** The job crashes with a commit that it has not sent, and stays down for a day. */
  private void crash(StateStore store, byte[] unsentKey) {
    store.close();
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, 1L, unsentKey, "unsent".getBytes()));
    writer.commitTransaction();
    log.ageCheckpoint(DAY_MS);
  }

  private void assertStops(StateStore store) {
    var stopped = assertThrows(StreamsException.class, () -> another().start(store));
    assertTrue(stopped.getMessage().contains("rows that the changelog no longer has"));
  }

  /** What {@code tidemark rebuild --keep-rows} does. */
  private void keepRows() {
    var store =
        new RetentionCheckpoint.Store(described().getIncarnation(), described().getStoreId());
    log.checkpoint = log.extent(CHANGELOG).checkpoint(store, 0);
  }

  @Test
  void aStoreWithRowsThatItsChangelogHasLostIsKeptUntilAnOperatorDecides() {
    var store = first.start(newStore());
    store.put("saved", "1");
    log.start = save();
    crash(store, "k".getBytes());
    assertStops(newStore());

    log.keepsDeletesMs = Long.MAX_VALUE;
    assertStops(newStore());
    keepRows();
    var kept = another().start(newStore());
    assertEquals("1 unsent", kept.get("saved") + " " + kept.get("k"));
  }

  private Partition beginImport(Wire.Partition id, Wire.Settings settings) {
    var topic = ByteBuffer.allocate(2 * Long.BYTES);
    topic.putLong(log.extent(CHANGELOG).id().getMostSignificantBits());
    topic.putLong(log.extent(CHANGELOG).id().getLeastSignificantBits());
    var open = Wire.Open.newBuilder().setPartition(id).setImport(Wire.Done.getDefaultInstance());
    open.setChangelogId(ByteString.copyFrom(topic.array())).setLogEnd(log.extent(CHANGELOG).end());
    open.setSettings(settings).setIsCompacted(true);
    return first.threadContext.worker.client.open(open.build(), new PartitionCounters());
  }

  /** As a rebuild does after its drop, with the longer retention of an earlier import. */
  @Test
  void anOpenTakesTheStoreThatAnImportHasMadeSinceItLooked() {
    var windows = id.toBuilder().setStore(RowLayout.WINDOW.storeName("w")).build();
    var longer = Wire.Settings.newBuilder().setRetentionMs(DAY_MS).setEscapedPrefix(true).build();
    log.afterConfirm = () -> beginImport(windows, longer).close();
    assertNull(first.start(newWindows()).fetch("k", 1000));
    assertEquals(DAY_MS, first.partition().retentionMs());
  }

  /** As after a restore of too old a backup. The changelog has a record for each of its rows. */
  @Test
  void soIsAnImportThatLacksRecordsWhichItsChangelogHasLost() {
    var writer = log.new Writer();
    for (var key : List.of("skipped", "lost", "kept")) {
      log.start = log.extent(CHANGELOG).end();
      writer.send(new ProducerRecord<>("t", 0, 1L, key.getBytes(), "1".getBytes()));
      writer.commitTransaction();
    }
    var imported = beginImport(id, Wire.Settings.getDefaultInstance());
    imported.skip(1);
    DevCluster.flushAndEvict(imported);
    imported.close();
    var stopped = assertThrows(StreamsException.class, () -> first.start(newStore()));
    assertTrue(stopped.getMessage().contains("the changelog has lost records"), stopped::toString);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletedRowStaysAwayIfLogCompactionIsTurnedOffWhileTheStoreIsBehind(boolean hasExpired) {
    var store = first.start(newStore());
    store.put("deleted", "1");
    save();
    store.close();
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, 1L, "deleted".getBytes(), (byte[]) null));
    writer.commitTransaction();
    log.compact();
    log.ageCheckpoint(2 * DAY_MS);
    log.keepsDeletesMs = Long.MAX_VALUE;
    log.checkpoint = hasExpired ? null : log.checkpoint;
    assertNull(another().start(newStore()).get("deleted"));
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, DAY_MS})
  void aRowStaysDeletedThoughTheTopicsSettingsAreChangedAndChangedBack(long keepsDeletesMs) {
    assertNull(rowAfterHurriedCompaction(keepsDeletesMs, 0));
  }

  /**
   * Expected to fail: see docs/known-issues.md. The row looks like one whose record was trimmed.
   */
  @Test
  void aDeletedRowIsBackIfATrimmedTopicsSettingsAreChangedAndChangedBack() {
    var value = rowAfterHurriedCompaction(DAY_MS, 1);
    var failure = assertThrows(AssertionError.class, () -> assertNull(value));
    assertEquals("expected: <null> but was: <1>", failure.getMessage());
  }

  /** Its store and its changelog look just as they do there, so that open cannot stop either. */
  @Test
  void aRowWhoseRecordWasTrimmedOutlastsTheUsualLogCompaction() {
    log.keepsDeletesMs = DAY_MS;
    var store = first.start(newStore());
    store.put("trimmed", "1");
    save();
    store.close();
    log.start = 1;
    var writer = log.new Writer();
    for (var key : List.of("before", "after", "after")) {
      writer.send(new ProducerRecord<>("t", 0, 1L, key.getBytes(), "1".getBytes()));
    }
    writer.commitTransaction();
    log.compact();
    assertEquals("1", another().start(newStore()).get("trimmed"));
  }

  private String rowAfterHurriedCompaction(long keepsDeletesMs, long logStart) {
    log.keepsDeletesMs = keepsDeletesMs;
    var store = first.start(newStore());
    store.put("deleted", "1");
    save();
    store.close();
    log.start = logStart;
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, 1L, "before".getBytes(), "1".getBytes()));
    writer.send(new ProducerRecord<>("t", 0, 1L, "deleted".getBytes(), (byte[]) null));
    writer.send(new ProducerRecord<>("t", 0, 1L, "after".getBytes(), "1".getBytes()));
    writer.commitTransaction();
    log.keepsDeletesMs = 0;
    log.compact();
    log.keepsDeletesMs = keepsDeletesMs;
    return another().start(newStore()).get("deleted");
  }

  /**
   * The changelog is trimmed, but has a record of the store's only row. Returns where that ends.
   */
  private long crashWhileCovered() {
    var store = first.start(newStore());
    store.put("saved", "0");
    log.start = save();
    store.put("saved", "1");
    long end = save();
    crash(store, "k".getBytes());
    first.threadContext.worker.changelogs.verifier.feeders.clear();
    return end;
  }

  @Test
  void soIsOneWhoseChangelogIsTrimmedWhileThatIsChecked() {
    long end = crashWhileCovered();
    log.afterRead = () -> log.start = end;
    assertStops(newStore());
  }

  /** The store has {@code replayed} offsets again when its worker dies. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aRowIsKeptIfItsRecordIsTrimmedBetweenTheDropAndTheReplay(int replayed) {
    var store = first.start(newStore());
    store.put("early", "0");
    log.start = save();
    store.put("early", "1");
    save();
    store.put("saved", "1");
    long end = save();
    crash(store, "k".getBytes());
    var spec = new StoreSpec("s", RowLayout.KEY_VALUE, false, 0);
    var worker = another().threadContext.worker;
    var feeder =
        new StoreOpener(
                worker.changelogs,
                spec,
                id,
                CHANGELOG,
                new TaskInputs(Set.of()),
                () -> true,
                new PartitionCounters())
            .run();
    assertTrue(described().getHasPredecessor());
    feeder.replay.restore(log.read(CHANGELOG, log.start, log.start + replayed).records(), false);
    DevCluster.flushAndEvict(feeder.partition);
    feeder.partition.close();
    log.start = end;
    assertStops(newStore());

    keepRows();
    var kept = another().start(newStore());
    assertEquals("1 1 unsent", kept.get("early") + " " + kept.get("saved") + " " + kept.get("k"));
  }

  /** The delete is the changelog's last record, or another one follows it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplayGoesByARetentionThatIsLoweredMeanwhile(boolean isLast) throws Exception {
    var store = first.start(newStore());
    store.put("deleted", "1");
    save();
    store.close();
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, 1L, "deleted".getBytes(), (byte[]) null));
    if (!isLast) {
      writer.send(new ProducerRecord<>("t", 0, 1L, "after".getBytes(), "1".getBytes()));
    }
    writer.commitTransaction();
    var spec = new StoreSpec("s", RowLayout.KEY_VALUE, false, 0);
    var worker = another().threadContext.worker;
    var feeder =
        new StoreOpener(
                worker.changelogs,
                spec,
                id,
                CHANGELOG,
                new TaskInputs(Set.of()),
                () -> true,
                new PartitionCounters())
            .run();
    log.keepsDeletesMs = 1;
    Thread.sleep(2 * REPLAY_SETTINGS_MS);
    log.compact();
    var stopped = assertThrows(Failure.class, feeder::complete);
    assertTrue(stopped.getMessage().contains("delete.retention.ms"));
    feeder.partition.close();
    log.keepsDeletesMs = DAY_MS;
    assertNull(another().start(newStore()).get("deleted"));
  }

  @Test
  void aRetentionThatHasStoppedAnOpenCountsAfterItIsRaisedAgain() {
    var store = first.start(newStore());
    store.put("deleted", "1");
    log.start = save();
    store.close();
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, 1L, "deleted".getBytes(), (byte[]) null));
    writer.commitTransaction();
    log.keepsDeletesMs = 0;
    log.compact();
    assertStops(newStore());
    log.keepsDeletesMs = DAY_MS;
    assertStops(newStore());
  }

  @Test
  void logCompactionThatHasStoppedAReplayCountsAfterItIsTurnedOffAgain() throws Exception {
    log.keepsDeletesMs = Long.MAX_VALUE;
    var store = first.start(newStore());
    store.put("deleted", "1");
    save();
    store.close();
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, 1L, "deleted".getBytes(), (byte[]) null));
    writer.commitTransaction();
    var spec = new StoreSpec("s", RowLayout.KEY_VALUE, false, 0);
    var worker = another().threadContext.worker;
    var feeder =
        new StoreOpener(
                worker.changelogs,
                spec,
                id,
                CHANGELOG,
                new TaskInputs(Set.of()),
                () -> true,
                new PartitionCounters())
            .run();
    log.keepsDeletesMs = 1;
    Thread.sleep(2 * REPLAY_SETTINGS_MS);
    log.compact();
    assertThrows(Failure.class, feeder::complete);
    feeder.partition.close();
    log.keepsDeletesMs = Long.MAX_VALUE;
    assertNull(another().start(newStore()).get("deleted"));
  }

  @Test
  void aStoreThatIsPutBackGoesByItsOwnCheckpoint() {
    var store = first.start(newStore());
    store.put("saved", "1");
    long end = save();
    long epoch = first.partition().epoch();
    crash(store, "k".getBytes());
    log.ageCheckpoint(-DAY_MS);
    var worker = another().threadContext.worker;
    worker.client.dropAsOwner(id, epoch, 0);
    var spec = new StoreSpec("s", RowLayout.KEY_VALUE, false, 0);
    new StoreOpener(
            worker.changelogs,
            spec,
            id,
            CHANGELOG,
            new TaskInputs(Set.of()),
            () -> true,
            new PartitionCounters())
        .run()
        .partition
        .close();
    log.start = end;
    var kept = another().start(newStore());
    assertTrue(described().getIsPutBack());
    assertEquals("1 unsent", kept.get("saved") + " " + kept.get("k"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobWhoseTrimmedWindowsHaveAllExpiredStartsByItself(boolean haveExpired) {
    var windows = first.start(newWindows());
    windows.put("k", "trimmed", 1000);
    log.start = save();
    windows.put("k", "logged", 1050);
    save();
    crash(
        windows,
        RowLayout.WINDOW.loggedKey(RowLayout.windowKey(new byte[1], haveExpired ? 1110 : 1090, 0)));
    if (haveExpired) {
      assertEquals("logged", another().start(newWindows()).fetch("k", 1050));
    } else {
      assertStops(newWindows());
    }
  }

  @Test
  void aWindowFromTheFutureDoesNotMakeTrimmedOnesLookExpired() {
    var windows = first.start(newWindows());
    windows.put("k", "trimmed", 1000);
    log.start = save();
    long microseconds = System.currentTimeMillis() * 1000;
    crash(windows, RowLayout.WINDOW.loggedKey(RowLayout.windowKey(new byte[1], microseconds, 0)));
    assertStops(newWindows());
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 1000})
  void oneRowWithoutARecordIsFoundHoweverLittleMemoryThereIs(int maxKeys) {
    var store = first.start(newStore());
    var spec = new StoreSpec("s", RowLayout.KEY_VALUE, false, 0);
    var coverage = new LogCoverage(first.threadContext.worker.changelogs, spec, id, CHANGELOG);
    for (int record = 0; record < 60; record++) {
      // The rows fill several pages.
      store.put("key " + record % 30, "x".repeat(300_000));
    }
    save();
    for (log.start = 29; log.start <= 30; log.start++) {
      assertTrue(coverage.covers(described(), maxKeys));
    }
    assertFalse(coverage.covers(described(), maxKeys));
  }

  /** Its membership is confirmed, and then it is frozen just before it drops. */
  @Test
  void aZombieThatWakesInItsOpenLeavesTheNewOwnersStoreAlone() {
    var store = first.start(newStore());
    store.put("old", "1");
    save();
    crash(store, "k".getBytes());
    var checks = new AtomicInteger();
    BooleanSupplier isOwner =
        () -> {
          if (checks.incrementAndGet() == 2) {
            log.ageCheckpoint(-DAY_MS);
            another().start(newStore());
          }
          return checks.get() <= 2;
        };
    var spec = new StoreSpec("s", RowLayout.KEY_VALUE, false, 0);
    var zombie =
        new StoreOpener(
            another().threadContext.worker.changelogs,
            spec,
            id,
            CHANGELOG,
            new TaskInputs(Set.of()),
            isOwner,
            new PartitionCounters());
    assertEquals(Failure.Kind.FENCED, assertThrows(Failure.class, zombie::run).kind());
    assertTrue(described().getExists());
    assertEquals(1, described().getIncarnation());
  }

  /** As an import into another cluster saves it when it begins, or one of an earlier version. */
  @ParameterizedTest
  @ValueSource(longs = {7, 0})
  void aCheckpointThatAnotherStoreWasEmptyDoesNotVouchForThisOne(long otherId) {
    var store = first.start(newStore());
    store.put("deleted", "1");
    save();
    crash(store, "k".getBytes());
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, 1L, "deleted".getBytes(), (byte[]) null));
    writer.commitTransaction();
    log.compact();
    log.checkpoint = log.extent(CHANGELOG).checkpoint(new RetentionCheckpoint.Store(1, otherId), 0);
    assertNull(another().start(newStore()).get("deleted"));
  }
}

package dev.tidemark.streams;

import static dev.tidemark.streams.changelog.Constants.QUIET_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.GapCheck;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.changelog.StoreOpener;
import dev.tidemark.streams.changelog.TaskInputs;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.LogCaptureAppender;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner that has opened its store stands still for longer than the changelog keeps deletes. */
class PausedOwnerTest {
  private static final TopicPartition CHANGELOG = new TopicPartition("t", 0);
  private static final Duration KEEPS_DELETES = Duration.ofNanos(QUIET_NANOS);

  private final FakeStreamThread first = new FakeStreamThread();
  private final MemoryChangelog log = first.log;
  private final List<FakeStreamThread> threads = new ArrayList<>(List.of(first));

  @AfterEach
  void stop() {
    threads.forEach(FakeStreamThread::close);
  }

  private static KeyValueStore<String, String> newStore() {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    return Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()).build();
  }

  private FakeStreamThread another() {
    threads.add(first.next());
    return threads.get(threads.size() - 1);
  }

  /** As an instance on RocksDB commits a record, which fences no store. */
  private void write(String key, String value) {
    var writer = log.new Writer();
    writer.send(
        new ProducerRecord<>("t", 0, 1L, key.getBytes(), value == null ? null : value.getBytes()));
    writer.commitTransaction();
  }

  /** The store has the row "deleted", and all of its changelog. */
  private void saveRow() {
    var store = first.start(newStore());
    store.put("deleted", "1");
    first.threadContext.worker.changelogs.verifier.feeders.clear();
    first.commit();
    first.partition().skip(log.decidedEnd(CHANGELOG));
    DevCluster.flushAndEvict(first.partition());
    store.close();
  }

  /** Only the test calls its {@code verify}. */
  private SegmentFeeder open() {
    return open(KEEPS_DELETES.toMillis());
  }

  private SegmentFeeder open(long keepsDeletesMs) {
    log.keepsDeletesMs = keepsDeletesMs;
    var worker = another().threadContext.worker;
    var spec = new StoreSpec("s", RowLayout.KEY_VALUE, false, 0);
    var id = Wire.Partition.newBuilder().setJob(first.job).setStore("s").build();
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
    worker.changelogs.verifier.feeders.clear();
    return feeder;
  }

  private void pauseUntilDeletesAreGone() throws InterruptedException {
    Thread.sleep(KEEPS_DELETES.plusMillis(100).toMillis());
    log.compact();
  }

  private List<ConsumerRecord<byte[], byte[]>> read(long from) {
    return log.read(CHANGELOG, from, log.decidedEnd(CHANGELOG)).records();
  }

  /** The owner does what it can of {@code work}, and then another one opens the store. */
  private void assertStaysDeleted(SegmentFeeder feeder, Runnable work) {
    try {
      work.run();
    } catch (Failure failure) {
      assertTrue(failure.getMessage().contains("delete.retention.ms"), failure.getMessage());
    }
    DevCluster.flushAndEvict(feeder.partition);
    feeder.partition.close();
    log.keepsDeletesMs = Duration.ofDays(1).toMillis();
    assertNull(another().start(newStore()).get("deleted"));
  }

  @Test
  void aRowStaysDeletedThoughItsPutWasFetchedLongBeforeTheReplayBegan() throws Exception {
    write("deleted", "1");
    write("deleted", null);
    write("after", "1");
    var feeder = open();
    feeder.replay.restoreBegins(0);
    var fetched = log.read(CHANGELOG, 0, 1).records();
    pauseUntilDeletesAreGone();
    feeder.replay.restore(fetched, false);
    assertStaysDeleted(feeder, feeder::complete);
  }

  @Test
  void soDoesOneThatRocksDbDeletesBetweenTheOpenAndTheRestore() throws Exception {
    saveRow();
    var feeder = open();
    write("deleted", null);
    write("after", "1");
    pauseUntilDeletesAreGone();
    assertStaysDeleted(feeder, () -> feeder.replay.restore(read(feeder.next()), false));
  }

  @Test
  void andOneWhoseDeleteWasAllThatRocksDbWrote() throws Exception {
    saveRow();
    var feeder = open();
    feeder.complete();
    write("deleted", null);
    pauseUntilDeletesAreGone();
    assertStaysDeleted(feeder, feeder::verify);
  }

  /** One offset, where no marker of the owner's is due. */
  @Test
  void alsoIfRocksDbHadNoTransactions() throws Exception {
    saveRow();
    var feeder = open();
    feeder.complete();
    log.transactional = false;
    log.new Writer().send(new ProducerRecord<>("t", 0, 1L, "deleted".getBytes(), (byte[]) null));
    log.transactional = true;
    pauseUntilDeletesAreGone();
    assertStaysDeleted(feeder, feeder::verify);
  }

  /** Without transactions nothing stops that write, and the delete leaves only a gap before it. */
  @Test
  void evenIfTheOwnerWakesAndWritesBeforeItLooks() {
    var log = new MemoryChangelog(false);
    var paused = new FakeStreamThread(DevCluster.newJob(), log, Map.of());
    var next = paused.next();
    threads.addAll(List.of(paused, next));
    var store = paused.start(newStore());
    paused.threadContext.worker.changelogs.verifier.feeders.clear();
    store.put("deleted", "1");
    paused.producer.flush();
    DevCluster.flushAndEvict(paused.partition());

    log.members.remove(paused.threadContext.member);
    log.new Writer().send(new ProducerRecord<>("t", 0, 1L, "deleted".getBytes(), (byte[]) null));
    log.compact();
    store.put("other", "1");
    paused.producer.flush();
    try {
      paused.ownership().openFeeder().verify();
      DevCluster.flushAndEvict(paused.partition());
    } catch (Failure failure) {
      assertEquals(Failure.Kind.REOPEN, failure.kind());
    }
    store.close();
    log.ageCheckpoint(2 * log.keepsDeletesMs);
    assertNull(next.start(newStore()).get("deleted"));
  }

  /** The store lacks a delete, and then the last stable offset goes back to {@code offset}. */
  private void hangBehindADelete(long offset) {
    saveRow();
    write("deleted", null);
    log.hangsAt = offset;
  }

  /** The store's offset is 2. */
  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void anOpenWaitsIfAHangingTransactionHidesHowFarItsStoreIsBehind(long offset) {
    hangBehindADelete(offset);
    log.compact();
    log.ageCheckpoint(2 * log.keepsDeletesMs);
    var failure = assertThrows(Failure.class, this::open);
    assertEquals(Failure.Kind.RETRY, failure.kind());
    UnsupportedSettingsTest.assertSays("t-0 has an open transaction at offset " + offset, failure);
    log.hangsAt = Long.MAX_VALUE;
    assertNull(another().start(newStore()).get("deleted"));
  }

  /** Another replica has compacted the log meanwhile, and then leads. */
  private SegmentFeeder waitUntilTheDeleteIsGone() throws InterruptedException {
    saveRow();
    var feeder = open();
    feeder.replay.restoreBegins(feeder.next());
    write("deleted", null);
    log.hangsAt = 0;
    pauseUntilDeletesAreGone();
    feeder.verify();
    log.hangsAt = Long.MAX_VALUE;
    return feeder;
  }

  @Test
  void aTaskThatWaitsForAHangingTransactionRenewsNoCheckpoint() throws Exception {
    var feeder = waitUntilTheDeleteIsGone();
    assertTrue(System.currentTimeMillis() - log.checkpoint.timeMs() > KEEPS_DELETES.toMillis());
    assertStaysDeleted(feeder, () -> {});
  }

  @Test
  void norDoesItRunAfterwardsWithARowWhoseDeleteIsGone() throws Exception {
    var feeder = waitUntilTheDeleteIsGone();
    feeder.restoreEnded(0, log.decidedEnd(CHANGELOG));
    assertThrows(Failure.class, () -> feeder.complete().partition.get("deleted".getBytes()));
  }

  @Test
  void itSaysWhatItWaitsFor() {
    hangBehindADelete(1);
    try (var logs = LogCaptureAppender.createAndRegister(GapCheck.class)) {
      another().init(newStore(), FakeStreamThread.mockContext());
      var expected = "-s-changelog-0 has an open transaction at offset 1";
      DevCluster.await(
          "the warning",
          () -> logs.getMessages().stream().anyMatch(line -> line.contains(expected)));
    }
  }

  /** To start over would take as long again. */
  @Test
  void aReplayThatIsItselfTooSlowStopsTheJob() throws Exception {
    write("first", "1");
    write("second", "1");
    var feeder = open(5000);
    var records = read(0);
    feeder.replay.restoreBegins(0);
    Thread.sleep(300);
    feeder.replay.restore(records.subList(0, 1), false);
    Thread.sleep(4750);
    var failure =
        assertThrows(Failure.class, () -> feeder.replay.restore(records.subList(1, 2), false));
    feeder.partition.close();
    assertEquals(Failure.Kind.CORRUPT, failure.kind(), failure.getMessage());
  }
}

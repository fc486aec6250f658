package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.thread.ConsumerWrapper;
import dev.tidemark.streams.thread.RestoreConsumerWrapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.LogCaptureAppender;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Without transactions: what is acknowledged is committed. {@link ZombieTest} has more. */
class AtLeastOnceTest {
  private final String job = DevCluster.newJob();
  private final MemoryChangelog log = new MemoryChangelog(false);
  private final List<FakeStreamThread> threads = new ArrayList<>();
  private final FakeStreamThread thread = another();
  private final KeyValueStore<String, String> store = thread.start(newStore());

  @AfterEach
  void stop() {
    threads.forEach(FakeStreamThread::close);
  }

  private static KeyValueStore<String, String> newStore() {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    return Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()).build();
  }

  private FakeStreamThread another() {
    threads.add(new FakeStreamThread(job, log, Map.of()));
    return threads.get(threads.size() - 1);
  }

  private long applied() {
    var id = Wire.Partition.newBuilder().setJob(job).setStore("s").build();
    return thread.threadContext.worker.client.describe(id).getApplied();
  }

  private void save(String key, String value) {
    store.put(key, value);
    thread.producer.flush();
    DevCluster.flushAndEvict(thread.partition());
  }

  private void logAsZombie(String key, byte[] value) {
    log.new Writer().send(new ProducerRecord<>("t", 0, 1L, key.getBytes(), value));
  }

  @Test
  void pollsCommitWhatWasSentWithoutWaitingForStreamsToFlush() {
    store.put("k", "v");
    assertEquals(0, thread.partition().offsets().committed());
    DevCluster.await("the segment", () -> thread.admitsInput() && applied() == 1);
  }

  @Test
  void aSendThatFailsEndsTheOwnershipAndTheLogDecides() {
    save("k", "saved");
    thread.writer.nextError = new TimeoutException();
    store.put("k", "lost");
    thread.producer.flush();
    assertThrows(TaskMigratedException.class, () -> store.get("k"));
    assertThrows(TaskMigratedException.class, thread::admitsInput);
    assertEquals("saved", another().start(newStore()).get("k"));
  }

  /** As Streams commits its input. */
  private void commit() {
    thread.producer.flush();
    ConsumerWrapper.around(new MockConsumer<>("none"), thread.threadContext, () -> {})
        .commitSync(Map.of());
  }

  @Test
  void noInputIsCommittedIfARetryHasPutAnOlderValueLast() {
    thread.writer.retriesNext = true;
    store.put("k", "older");
    store.put("k", "newer");
    assertThrows(CommitFailedException.class, this::commit);
    assertThrows(TaskMigratedException.class, thread::admitsInput);
  }

  @Test
  void norIfTheFlushHasReturnedBeforeARecordWasWritten() {
    thread.writer.retriesNext = true;
    store.put("k", "v");
    assertThrows(CommitFailedException.class, this::commit);
  }

  @Test
  void aFlushThatReturnsBeforeASplitBatchIsAcknowledgedIsRepeated() {
    thread.writer.retriesNext = true;
    thread.writer.retriesAtFlush = 3;
    store.put("k", "v");
    commit();
    assertEquals(1, thread.partition().offsets().committed());
  }

  /** Sends records with the timestamps 10, 30 and 20. */
  private void putAckedWith(long timestamp) {
    thread.writer.ackedTime = timestamp;
    for (long time : new long[] {10, 30, 20}) {
      thread.mock.setTime(time);
      store.put("k", "v");
    }
  }

  @Test
  void aRetryThatIsAnsweredWithItsBatchsHighestTimestampIsCommitted() {
    putAckedWith(30);
    commit();
    assertEquals(3, thread.partition().offsets().committed());
  }

  @Test
  void butNotIfThatWasTheBrokersClock() {
    log.hasLogAppendTime = true;
    putAckedWith(30);
    assertThrows(CommitFailedException.class, this::commit);
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 31})
  void norWithAnyOtherTimestampWhateverTheLogHas(long timestamp) {
    putAckedWith(timestamp);
    assertThrows(CommitFailedException.class, this::commit);
  }

  @Test
  void aRecordThatKafkaWillNeverTakeStopsTheJob() {
    thread.writer.nextError = new RecordTooLargeException("on purpose");
    store.put("k", "v");
    thread.producer.flush();
    var thrown = assertThrows(StreamsException.class, thread::admitsInput);
    assertEquals(StreamsException.class, thrown.getClass());
    UnsupportedSettingsTest.assertSays("RecordTooLargeException", thrown);
  }

  /** Before 4.3, Streams reads the log's end while the open is under way. */
  @Test
  void aZombiesRecordThatTheOpenSawAndStreamsDidNotForcesANewOpen() {
    save("a", "1");
    store.close();
    logAsZombie("zombie", "x".getBytes());
    var next = another();
    next.init(newStore(), FakeStreamThread.mockContext());
    var consumer =
        RestoreConsumerWrapper.around(new MockConsumer<>("none"), () -> next.threadContext);
    consumer.assign(List.of(next.ownership().changelog));
    consumer.assign(List.of());
    DevCluster.await("the record to be found", () -> next.partition().failure() != null);
    assertThrows(TaskMigratedException.class, next::admitsInput);
  }

  @Test
  void noOffsetsAreCommittedAfterAReadHasFailed() {
    DevCluster.flushAndEvict(thread.partition());
    another().start(newStore());
    thread.threadContext.makeCurrent();
    assertThrows(TaskMigratedException.class, () -> store.get("k"));
    assertThrows(TaskMigratedException.class, thread.producer::flush);
  }

  @Test
  void aForgottenDeleteAtTheLogsEndIsNotTakenForAMarker() {
    save("deleted", "1");
    store.close();
    logAsZombie("deleted", null);
    log.compact();
    log.ageCheckpoint(2 * log.keepsDeletesMs);
    assertNull(another().start(newStore()).get("deleted"));
  }

  /** The store's last record is still there, or is the put that went with the delete. */
  @ParameterizedTest
  @ValueSource(strings = {"other", "deleted"})
  void notEvenAfterASwitchToTransactions(String lastKey) {
    save("deleted", "1");
    save(lastKey, "2");
    store.close();
    logAsZombie("deleted", null);
    log.compact();
    log.ageCheckpoint(2 * log.keepsDeletesMs);
    log.transactional = true;
    assertNull(another().start(newStore()).get("deleted"));
  }

  /** Its last record has no header that would tell. */
  @Test
  void notEvenIfTheStoreHasReplayedWhatRocksDbWrote() {
    store.close();
    logAsZombie("deleted", "1".getBytes());
    logAsZombie("other", "2".getBytes());
    var replayed = another();
    replayed.start(newStore()).get("other");
    DevCluster.flushAndEvict(replayed.partition());
    replayed.close();
    logAsZombie("deleted", null);
    log.compact();
    log.ageCheckpoint(2 * log.keepsDeletesMs);
    log.transactional = true;
    assertNull(another().start(newStore()).get("deleted"));
  }

  /** Twice, since the first open must leave the store as it was. */
  private void assertStopsIfOneMoreRecordIsTrimmed() {
    log.transactional = false;
    logAsZombie("k", "newer".getBytes());
    log.start = log.writtenEnd(null);
    log.transactional = true;
    for (int open = 0; open < 2; open++) {
      var stopped = assertThrows(StreamsException.class, () -> another().start(newStore()));
      UnsupportedSettingsTest.assertSays("the changelog has lost records", stopped);
    }
  }

  @Test
  void norIsTheLastRecordOfALogThatIsTrimmedToItsEnd() {
    save("k", "older");
    store.close();
    assertStopsIfOneMoreRecordIsTrimmed();
  }

  @Test
  void norIfTheStoresOwnerHadTransactionsAndHasPassedItsMarker() {
    store.close();
    log.transactional = true;
    var owner = another();
    owner.start(newStore()).put("k", "older");
    owner.commit();
    DevCluster.await("the marker", () -> applied() == log.writtenEnd(null));
    owner.close();
    assertStopsIfOneMoreRecordIsTrimmed();
  }

  /** The owner stops before its verifier has looked. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void butTheMarkerAtTheEndOfAReplayIsNotTakenForARecord(boolean transactional, boolean reads) {
    store.close();
    log.transactional = true;
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, 1L, "k".getBytes(), "1".getBytes()));
    writer.commitTransaction();
    log.transactional = transactional;
    var owner = another();
    var replayed = newStore();
    owner.init(replayed, FakeStreamThread.mockContext());
    owner.threadContext.worker.changelogs.verifier.feeders.clear();
    owner.ownership().restoreStart();
    owner.restore(Long.MAX_VALUE);
    if (reads) {
      replayed.get("k");
    } else {
      owner.ownership().restoreEnded(1, 2);
    }
    DevCluster.flushAndEvict(owner.partition());
    owner.close();
    log.start = log.writtenEnd(null);
    assertEquals("1", another().start(newStore()).get("k"));
  }

  /** The verifier looks before the task first uses its store. */
  @Test
  void norIsAPausedClonesMarkThereTakenForAnotherOwners() {
    store.close();
    var mark = "tidemark-clone-origin";
    var late = new ProducerRecord<>("t", 0, 1L, (mark + "\0".repeat(16)).getBytes(), new byte[0]);
    late.headers().add(mark, new byte[0]);
    var writer = log.new Writer();
    for (String value : List.of("1", "2")) {
      writer.send(new ProducerRecord<>("t", 0, 1L, "k".getBytes(), value.getBytes()));
    }
    writer.send(late);
    writer.flush();
    var owner = another();
    var replayed = newStore();
    owner.init(replayed, FakeStreamThread.mockContext());
    owner.ownership().restoreStart();
    var partition = owner.partition();
    owner.restore(Long.MAX_VALUE);
    owner.ownership().restoreEnded(3, 3);
    DevCluster.await(
        "the verifier", () -> partition.failure() != null || partition.offsets().committed() == 3);
    assertNull(partition.failure());
    assertEquals("2", replayed.get("k"));
  }

  /** It has one record, and then a killed owner's transaction that is open. No verifier runs. */
  private FakeStreamThread takeOverFrom(MemoryChangelog.Writer killed) {
    killed.send(new ProducerRecord<>("t", 0, 1L, "k".getBytes(), "1".getBytes()));
    killed.commitTransaction();
    killed.send(new ProducerRecord<>("t", 0, 1L, "k".getBytes(), "2".getBytes()));
    var owner = another();
    owner.init(newStore(), FakeStreamThread.mockContext());
    owner.threadContext.worker.changelogs.verifier.feeders.clear();
    owner.ownership().restoreStart();
    owner.restore(Long.MAX_VALUE);
    return owner;
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void norIsThatOfATransactionWhichEndsDuringTheReplay(boolean transactional, boolean commits) {
    store.close();
    log.transactional = true;
    var killed = log.new Writer();
    log.transactional = transactional;
    var owner = takeOverFrom(killed);
    if (commits) {
      killed.commitTransaction();
    } else {
      killed.abortTransaction();
    }
    owner.restore(Long.MAX_VALUE);
    owner.ownership().restoreEnded(commits ? 3 : 1, 4);
    DevCluster.flushAndEvict(owner.partition());
    owner.close();
    log.start = log.writtenEnd(null);
    assertEquals(commits ? "2" : "1", another().start(newStore()).get("k"));
  }

  /** Streams' position is no proof that the store has been given each record below it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theEndOfAReplayPassesNoRecordThatTheStoreLacks(boolean hasCommitted) {
    store.close();
    log.transactional = true;
    var killed = log.new Writer();
    var owner = takeOverFrom(killed);
    if (hasCommitted) {
      killed.commitTransaction();
    }
    owner.ownership().restoreEnded(1, log.writtenEnd(null));
    assertEquals(2, owner.partition().offsets().committed());
    owner.close();
    killed.commitTransaction();
    assertEquals("2", another().start(newStore()).get("k"));
  }

  /** The store has the log's first record, and does not tell whether a marker follows. */
  private void leaveAsAnEarlierVersion() {
    var records = new RecordPacker();
    records.add("k".getBytes(), RowLayout.stamp(1, "older".getBytes()), 1);
    DevCluster.appendAsAnEarlierVersion(thread.partition(), 1, records);
    store.close();
  }

  /** Twice, since the first open must leave the store as it was. */
  private void assertStopsForAnUpgrade() {
    log.transactional = true;
    for (int open = 0; open < 2; open++) {
      var stopped = assertThrows(StreamsException.class, () -> another().start(newStore()));
      UnsupportedSettingsTest.assertSays("`tidemark upgrade " + job + " --accept`", stopped);
    }
  }

  @Test
  void anEarlierVersionsStoreDoesNotTakeATrimmedRecordForAMarker() {
    logAsZombie("k", "older".getBytes());
    leaveAsAnEarlierVersion();
    logAsZombie("k", "newer".getBytes());
    log.start = log.writtenEnd(null);
    assertStopsForAnUpgrade();
  }

  /** No record has a header that would tell, as if RocksDB had written them. */
  @Test
  void anEarlierVersionsStoreDoesNotTakeAForgottenDeleteForAMarker() {
    logAsZombie("k", "older".getBytes());
    leaveAsAnEarlierVersion();
    logAsZombie("k", null);
    log.compact();
    log.ageCheckpoint(2 * log.keepsDeletesMs);
    log.transactional = true;
    assertNull(another().start(newStore()).get("k"));
  }

  /** The log is trimmed to its end, or to just before the marker. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anEarlierVersionsStoreWithTransactionsOpensWholeOnceItIsAccepted(long logStart) {
    log.transactional = true;
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, 1L, "k".getBytes(), "older".getBytes()));
    writer.commitTransaction();
    leaveAsAnEarlierVersion();
    log.ageCheckpoint(2 * log.keepsDeletesMs);
    log.start = logStart;
    assertStopsForAnUpgrade();
    var id = Wire.Partition.newBuilder().setJob(job).setStore("s").build();
    DevCluster.accept(thread.threadContext.worker.client, id);
    assertEquals("older", another().start(newStore()).get("k"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"at_least_once", "exactly_once_v2"})
  void onlyAJobWithoutTransactionsIsWarnedAboutDeduplication(String guarantee) {
    try (var logs = LogCaptureAppender.createAndRegister(TidemarkClientSupplier.class)) {
      new TidemarkClientSupplier()
          .configure(Map.of(TidemarkConfig.NODES, "a:1", "processing.guarantee", guarantee));
      boolean warned = logs.getMessages().stream().anyMatch(line -> line.contains("for repeats"));
      assertTrue(warned == guarantee.equals("at_least_once"));
    }
  }
}

package dev.tidemark.streams;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.StoreOpener;
import dev.tidemark.streams.changelog.TaskInputs;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.thread.ConsumerWrapper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.processor.internals.Task.TaskType;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Failed commits, zombies, standbys and lost records: each way that a wrong row could get into a
 * store.
 */
class FailureModesTest {
  private static final long TWO_DAYS_MS = 2 * 86_400_000;

  private final FakeStreamThread thread = new FakeStreamThread();
  private final MemoryChangelog log = thread.log;
  private final List<FakeStreamThread> threads = new ArrayList<>(List.of(thread));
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
    threads.add(thread.next());
    return threads.get(threads.size() - 1);
  }

  private Wire.Description described() {
    return thread.threadContext.worker.client.describe(
        Wire.Partition.newBuilder().setJob(thread.job).setStore("s").build());
  }

  private void save(String key, String value) {
    store.put(key, value);
    thread.commit();
    DevCluster.flushAndEvict(thread.partition());
  }

  /** A transaction of a producer that the store never sees. */
  private void logElsewhere(String key, String value, boolean commit) {
    var writer = log.new Writer();
    writer.send(
        new ProducerRecord<>("t", 0, 1L, key.getBytes(), value == null ? null : value.getBytes()));
    if (commit) {
      writer.commitTransaction();
    } else {
      writer.abortTransaction();
    }
  }

  private static String reason(Executable start) {
    return assertThrows(StreamsException.class, start).getMessage();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitThatFailsSendsNothingWhateverStreamsSaysAndTheLogDecides(boolean commitsAnyway) {
    save("k", "saved");
    store.put("k", "in doubt");
    thread.writer.nextError = new TimeoutException();
    thread.writer.commitsAnyway = commitsAnyway;
    assertThrows(TimeoutException.class, thread::commit);
    store.commit(Map.of(new TopicPartition("t", 0), 2L));
    assertThrows(TaskMigratedException.class, thread::admitsInput);
    store.close();
    assertTrue(described().getApplied() <= 2);
    assertEquals(commitsAnyway ? "in doubt" : "saved", another().start(newStore()).get("k"));
  }

  /** The group's word that the thread owns its task covers only what the log has by then. */
  @Test
  void theOffsetsWaitForABatchThatTheProducerHasSplit() {
    thread.writer.retriesNext = true;
    thread.writer.retriesAtFlush = 3;
    store.put("k", "v");
    thread.producer.flush();
    thread.producer.sendOffsetsToTransaction(Map.of(), null);
    assertEquals(1, thread.writer.writtenAtOffsets);
  }

  /** Streams has closed the stores and made them anew by then, so none of them has failed. */
  @Test
  void aThreadWhoseCommitTimedOutGivesUpItsRevivedTasksOnce() {
    store.put("k", "in doubt");
    thread.writer.nextError = new TimeoutException();
    assertThrows(TimeoutException.class, thread::commit);
    store.close();
    assertNull(thread.start(newStore()).get("k"));
    assertThrows(TaskMigratedException.class, thread::admitsInput);
    assertTrue(thread.admitsInput());
  }

  @Test
  void aTransactionThatTheBrokerHasTimedOutIsFencedAndNotFatal() {
    store.put("k", "too late");
    thread.writer.nextError = new InvalidTxnStateException("it is aborted");
    assertThrows(ProducerFencedException.class, thread::commit);
    assertNull(another().start(newStore()).get("k"));
  }

  @Test
  void aPollOfAMemberThatTheGroupHasForgottenIsEmptyAndNotFatal() {
    var inner = new MockConsumer<byte[], byte[]>("earliest");
    inner.setPollException(new UnknownMemberIdException("it is fenced"));
    var consumer = ConsumerWrapper.around(inner, thread.threadContext, () -> {});
    assertTrue(consumer.poll(Duration.ZERO).isEmpty());
  }

  @Test
  void aPartitionThatIsTakenAwayJustAfterAPausedPollIsNotFatal() {
    var input = new TopicPartition("in", 0);
    var inner =
        new MockConsumer<byte[], byte[]>("earliest") {
          @Override
          public void resume(Collection<TopicPartition> partitions) {
            unsubscribe();
            super.resume(partitions);
          }
        };
    var consumer = ConsumerWrapper.around(inner, thread.threadContext, () -> {});
    inner.updateBeginningOffsets(Map.of(input, 0L));
    inner.assign(Set.of(input));
    inner.addRecord(new ConsumerRecord<>("in", 0, 0, null, null));
    consumer.poll(Duration.ZERO);
    // The partition has had its turn, so the first poll after this pauses it.
    consumer.unsubscribe();
    inner.assign(Set.of(input));
    assertTrue(consumer.poll(Duration.ZERO).isEmpty());
    assertEquals(Set.of(), inner.assignment());
  }

  @Test
  void suchAMembersRequestForItsOffsetsTimesOutSoThatStreamsTriesAgain() {
    var inner =
        new MockConsumer<byte[], byte[]>("earliest") {
          @Override
          public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
            throw new UnknownMemberIdException("it is fenced");
          }
        };
    var consumer = ConsumerWrapper.around(inner, thread.threadContext, () -> {});
    assertThrows(TimeoutException.class, () -> consumer.committed(Set.of()));
  }

  @Test
  void aCorruptedTaskAndADirtyCloseLeaveTheRemoteStateAsItWas() {
    save("k", "saved");
    store.put("k", "dirty");
    store.commit(Map.of());
    store.close();
    thread.producer.abortTransaction();
    var next = another();
    assertEquals("saved", next.start(newStore()).get("k"));
    assertEquals(0, next.ownership().counters.replayedRecords.sum());
  }

  @Test
  void aStoreIsNotReadAfterItsTransactionWasAborted() {
    store.put("k", "aborted");
    thread.producer.abortTransaction();
    assertThrows(TaskMigratedException.class, () -> store.get("k"));
  }

  @Test
  void aTransactionInWhichAReadFailedCannotCommit() {
    DevCluster.flushAndEvict(thread.partition());
    another().start(newStore());
    thread.threadContext.makeCurrent();
    assertThrows(TaskMigratedException.class, () -> store.get("k"));
    assertThrows(ProducerFencedException.class, thread::commit);
  }

  @Test
  void aStandbyFencesNobodyAndCatchesUpWhenItIsMadeActive() {
    save("early", "1");
    logElsewhere("skipped", "2", true);
    var standby = another();
    standby.role = TaskType.STANDBY;
    var copy = standby.start(newStore());
    logElsewhere("dropped", "3", true);
    standby.restore(Long.MAX_VALUE);
    copy.commit(Map.of());
    assertTrue(standby.admitsInput());
    assertThrows(InvalidStateStoreException.class, () -> copy.get("early"));
    assertEquals(1, described().getEpoch());

    logElsewhere("restored", "4", true);
    standby.role = TaskType.ACTIVE;
    standby.restore(Long.MAX_VALUE);
    DevCluster.flushAndEvict(standby.partition());
    assertEquals(
        "1234",
        copy.get("early") + copy.get("skipped") + copy.get("dropped") + copy.get("restored"));
    assertEquals(3, standby.ownership().counters.replayedRecords.sum());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void recordsThatStreamsSkipsAreReplayedBeforeTheTaskRuns(int skippedUntil) {
    store.close();
    logElsewhere("a", "1", true);
    logElsewhere("b", "2", true);
    var next = another();
    var reopened = newStore();
    next.init(reopened, FakeStreamThread.mockContext());
    next.ownership().restore(log.read(null, skippedUntil, 4).records());
    assertEquals("12", reopened.get("a") + reopened.get("b"));
    DevCluster.flushAndEvict(next.partition());
    assertEquals("12", reopened.get("a") + reopened.get("b"));
  }

  @Test
  void theDeleteOfAKeyThatIsTooLongIsSkippedAndItsPutNamesItsOffset() {
    store.close();
    logElsewhere("k".repeat(17_000), null, true);
    logElsewhere("k", "v", true);
    assertEquals("v", another().start(newStore()).get("k"));

    logElsewhere("k".repeat(17_000), "v", true);
    var stopped = another();
    stopped.start(newStore());
    var reason = reason(stopped::admitsInput);
    assertTrue(reason.contains("at offset 4") && reason.contains("on RocksDB"), reason);
  }

  @Test
  void aTaskThatWasAStandbyInBetweenForgetsItsCache() {
    save("k", "mine");
    assertEquals("mine", store.get("k"));
    thread.role = TaskType.STANDBY;
    assertTrue(thread.admitsInput());
    var other = another();
    other.start(newStore()).put("k", "theirs");
    other.commit();
    thread.threadContext.makeCurrent();
    thread.role = TaskType.ACTIVE;
    assertEquals("theirs", store.get("k"));
  }

  /** A read can fail in a processor's {@code close}, and Streams keeps a standby's stores. */
  @Test
  void aFailedReadStopsNoCommitOnceItsTaskIsAStandby() {
    thread.ownership().readFailed(new Failure(Failure.Kind.RETRY, "no node has answered"));
    thread.role = TaskType.STANDBY;
    assertTrue(thread.admitsInput());
    thread.commit();
    thread.role = TaskType.ACTIVE;
    store.put("k", "v");
    thread.commit();
    assertEquals("v", another().start(newStore()).get("k"));
  }

  @Test
  void anOpenThatIsUnderWayWhenItsTaskIsGivenUpFencesNobody() {
    var leaving = another();
    log.afterConfirm = () -> leaving.role = TaskType.STANDBY;
    leaving.start(newStore());
    assertEquals(1, described().getEpoch());
  }

  @Test
  void aZombieThatOpensLateLoses() {
    var zombie = another();
    var owner = another();
    log.afterConfirm =
        () -> {
          log.members.remove(zombie.threadContext.member);
          owner.start(newStore());
        };
    var id = Wire.Partition.newBuilder().setJob(thread.job).setStore("s").build();
    var spec = new StoreSpec("s", RowLayout.KEY_VALUE, false, 0);
    var opening =
        new StoreOpener(
            zombie.threadContext.worker.changelogs,
            spec,
            id,
            null,
            new TaskInputs(Set.of()),
            () -> log.hasMember(zombie.threadContext.member),
            new PartitionCounters());
    assertEquals(Failure.Kind.FENCED, assertThrows(Failure.class, opening::run).kind());
    assertEquals(2, described().getEpoch());
  }

  @Test
  void anOwnerThatIsIdleAtTheLogsEndPassesLaterAbortedRecords() {
    store.put("k", "v");
    thread.commit();
    Callable<Boolean> isAtTheEnd =
        () -> thread.partition().offsets().applied() == log.writtenEnd(null);
    DevCluster.await("the marker", isAtTheEnd);
    var zombie = log.new Writer();
    zombie.send(new ProducerRecord<>("t", 0, 1L, "k".getBytes(), "stale".getBytes()));
    zombie.abortTransaction();
    DevCluster.await("the aborted record", isAtTheEnd);
  }

  @Test
  void aZombiesAbortedRecordsAreSkippedAndTheLastMarkerIsPassed() {
    store.put("a", "1");
    logElsewhere("zombie", "x", false);
    store.put("b", "2");
    thread.commit();
    DevCluster.await("the log's end", () -> described().getApplied() == log.writtenEnd(null));
    assertTrue(thread.admitsInput());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noSegmentSkipsARecordThatAnotherProducerCommitted(boolean within) {
    save("a", "1");
    if (within) {
      store.put("b", "2");
    }
    logElsewhere("foreign", "x", true);
    store.put("c", "3");
    thread.commit();
    DevCluster.await("the gap to be verified", () -> thread.partition().failure() != null);
    assertThrows(TaskMigratedException.class, thread::admitsInput);
    assertTrue(described().getApplied() <= 2);
    assertEquals("x", another().start(newStore()).get("foreign"));
  }

  @Test
  void writtenAndRestoredDuplicatesAreTheSameRowsThoughTheirNumbersStartOver() {
    var supplier = TidemarkStores.persistentWindowStore("w", ofMillis(100), ofMillis(10), true);
    var builder = Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String());
    var first = new FakeStreamThread();
    var second = first.next();
    var restored = new FakeStreamThread(DevCluster.newJob(), first.log, Map.of());
    threads.addAll(List.of(first, second, restored));
    var windows = first.start(builder.build());
    windows.put("k", "a", 5);
    windows.put("other", "x", 5);
    windows.put("k", "b", 5);
    first.commit();
    var moved = second.start(builder.build());
    moved.put("k", "c", 6);
    moved.put("k", "d", 5);
    second.commit();
    assertEquals("adbc", values(moved));
    DevCluster.flushAndEvict(second.partition());
    assertEquals("adbc", values(moved));
    assertEquals("adbc", values(restored.start(builder.build())));
  }

  private static String values(WindowStore<String, String> windows) {
    var values = new StringBuilder();
    try (var all = windows.fetch("k", 0, 10)) {
      all.forEachRemaining(entry -> values.append(entry.value));
    }
    return values.toString();
  }

  @Test
  void anotherTopicOfTheSameNameOrOneThatHasLostRecordsStopsTheOpen() {
    save("a", "1");
    store.close();
    logElsewhere("b", "2", true);
    var id = log.id;
    log.id = Uuid.randomUuid();
    assertTrue(reason(() -> another().start(newStore())).contains("was built from changelog"));
    log.id = id;
    log.start = 3;
    assertTrue(reason(() -> another().start(newStore())).contains("starts at 3"));
    log.start = 0;
    log.truncate(0);
    assertTrue(reason(() -> another().start(newStore())).contains("ends before that"));
  }

  @Test
  void theOldEndOfADeposedLeaderIsNotTakenForLostRecords() {
    save("a", "1");
    store.close();
    logElsewhere("b", "2", true);
    log.staleAnswers = 4;
    var reopened = another().start(newStore());
    assertEquals("1", reopened.get("a"));
    assertEquals("2", reopened.get("b"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskThatADeposedLeaderLetStartTooEarlyCannotCommit(boolean isStillCutOff) {
    store.close();
    logElsewhere("a", "1", true);
    log.setStaleAnswers(Integer.MAX_VALUE);
    var early = another();
    var behind = early.start(newStore());
    assertNull(behind.get("a"));
    behind.put("a", "wrong");
    log.setStaleAnswers(isStillCutOff ? Integer.MAX_VALUE : 0);
    assertThrows(
        ProducerFencedException.class,
        () -> early.producer.sendOffsetsToTransaction(Map.of(), null));
    assertThrows(ProducerFencedException.class, early::commit);
    early.producer.abortTransaction();
    log.setStaleAnswers(0);
    assertEquals("1", another().start(newStore()).get("a"));
  }

  /**
   * If new clients get the same answer, nothing tells it from a changelog that has lost records.
   */
  @Test
  void anOldEndThatEveryBrokerGivesStopsTheJobAndLosesNothing() {
    save("a", "1");
    store.close();
    log.setStaleAnswers(Integer.MAX_VALUE);
    assertTrue(reason(() -> another().start(newStore())).contains("has lost records"));
    log.setStaleAnswers(0);
    assertEquals("1", another().start(newStore()).get("a"));
  }

  @Test
  void aChangelogThatExpiredWholeWhileTheJobWasStoppedLosesNothing() {
    save("a", "1");
    store.close();
    log.start = log.writtenEnd(null);
    var next = another();
    next.start(newStore()).put("b", "2");
    next.commit();
    DevCluster.flushAndEvict(next.partition());
    assertEquals(2, next.partition().estimateRows());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatMayHaveMissedAForgottenDeleteIsMadeAnew(boolean retentionIsRaised) {
    save("deleted", "1");
    store.close();
    logElsewhere("deleted", null, true);
    logElsewhere("kept", "2", true);
    log.compact();
    log.ageCheckpoint(TWO_DAYS_MS);
    log.keepsDeletesMs *= retentionIsRaised ? 10 : 1;
    var owner = another();
    var next = owner.start(newStore());
    DevCluster.flushAndEvict(owner.partition());
    assertNull(next.get("deleted"));
    assertEquals("2", next.get("kept"));
    // Two opens and one drop leave a tombstone of epoch 3, and the next incarnation is one above.
    assertEquals(4, described().getIncarnation());
  }

  @Test
  void aStoreThatWasStoppedForLongIsKeptAndSoIsOneThatThenFallsBehind() {
    save("old", "1");
    store.close();
    log.ageCheckpoint(TWO_DAYS_MS);
    another().start(newStore()).close();
    logElsewhere("new", "2", true);
    logElsewhere("new", "3", true);
    assertEquals("3", another().start(newStore()).get("new"));
    assertEquals(1, described().getIncarnation());
  }

  /** Nothing shows that it was up to date while it was stopped, so it is replayed, not kept. */
  @Test
  void aStoreThatFellBehindWhileItWasStoppedForLongHasAllItsRows() {
    save("old", "1");
    store.close();
    log.ageCheckpoint(TWO_DAYS_MS);
    logElsewhere("new", "2", true);
    logElsewhere("new", "3", true);
    var next = another();
    var replayed = next.start(newStore());
    assertEquals("1", replayed.get("old"));
    assertEquals("3", replayed.get("new"));
    DevCluster.flushAndEvict(next.partition());
    assertEquals("1", replayed.get("old"));
    assertEquals("3", replayed.get("new"));
    assertEquals(2, replayed.approximateNumEntries());
    assertEquals(4, described().getIncarnation());
  }

  @Test
  void anIdleOwnerRenewsItsCheckpointButNeverBeyondWhatIsDurable() {
    save("old", "1");
    store.close();
    log.keepsDeletesMs = 1;
    var owner = another();
    owner.start(newStore()).put("new", "2");
    owner.commit();
    long idleSinceMs = System.currentTimeMillis();
    DevCluster.await(
        "a later checkpoint",
        () -> {
          var checkpoint = log.checkpoint;
          assertTrue(checkpoint.offset() <= owner.partition().offsets().durable());
          if (System.currentTimeMillis() - idleSinceMs > 2000) {
            owner.partition().flush(Duration.ZERO);
          }
          return checkpoint.timeMs() > idleSinceMs + 2000
              && checkpoint.offset() == log.writtenEnd(null);
        });
  }

  /** As after an older manifest was restored. */
  @Test
  void aCheckpointOfALaterOffsetDoesNotVouchForAStore() {
    save("deleted", "1");
    store.close();
    logElsewhere("deleted", null, true);
    log.compact();
    log.checkpoint = log.extent(null).checkpoint(log.checkpoint.store(), log.writtenEnd(null));
    var owner = another();
    var next = owner.start(newStore());
    DevCluster.flushAndEvict(owner.partition());
    assertNull(next.get("deleted"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplayFromEmptyThatWasCutShortIsResumedOnlyWhileItsCheckpointIsFresh(boolean fresh) {
    store.close();
    List.of("a", "b", "c", "d").forEach(key -> logElsewhere(key, key, true));
    var cut = another();
    cut.init(newStore(), FakeStreamThread.mockContext());
    cut.restore(2);
    DevCluster.flushAndEvict(cut.partition());
    cut.close();
    log.ageCheckpoint(fresh ? 0 : TWO_DAYS_MS);
    var next = another();
    assertEquals(4, next.start(newStore()).approximateNumEntries());
    assertEquals(fresh ? 3 : 4, next.ownership().counters.replayedRecords.sum());
  }
}

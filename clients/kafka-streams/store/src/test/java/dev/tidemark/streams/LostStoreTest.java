package dev.tidemark.streams;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Partition;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.CommittedEnds;
import dev.tidemark.streams.changelog.StoreOpener;
import dev.tidemark.streams.changelog.TaskInputs;
import dev.tidemark.streams.changelog.TopicSettings;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.test.TestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job comes up on a cluster that never had its store. Another job's name stands for that. */
class LostStoreTest {
  private final FakeStreamThread before = new FakeStreamThread();
  private final MemoryChangelog log = before.log;
  private final FakeStreamThread after = new FakeStreamThread(DevCluster.newJob(), log, Map.of());

  @AfterEach
  void stop() {
    before.close();
    after.close();
  }

  private static KeyValueStore<String, String> newStore() {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    return Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()).build();
  }

  private static WindowStore<String, String> newWindows() {
    var supplier = TidemarkStores.persistentWindowStore("w", ofMillis(100), ofMillis(10), false);
    return Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String()).build();
  }

  /** Logs the window of "k" at that time, and returns its offset. */
  private long logWindow(long time) {
    long offset = log.extent(new TopicPartition("t", 0)).end();
    var key = ByteBuffer.allocate(13).put((byte) 'k').putLong(time).array();
    var writer = log.new Writer();
    writer.send(new ProducerRecord<>("t", 0, time, key, "1".getBytes()));
    writer.commitTransaction();
    return offset;
  }

  private void assertStops(StateStore store) {
    var stopped = assertThrows(StreamsException.class, () -> after.start(store));
    assertTrue(stopped.getMessage().contains("restore a backup"), stopped::toString);
  }

  /** Returns the offset of the second row. */
  private long runWithTwoRows() {
    var store = before.start(newStore());
    store.put("trimmed", "1");
    before.commit();
    long offset = log.extent(new TopicPartition("t", 0)).end();
    store.put("left", "1");
    before.commit();
    store.close();
    return offset;
  }

  @Test
  void aJobDoesNotBeginWithoutTheRowsThatItsLogWasTrimmedOf() {
    log.start = runWithTwoRows();
    assertStops(newStore());
  }

  @Test
  void itReplaysAWholeLog() {
    runWithTwoRows();
    assertEquals("1", after.start(newStore()).get("trimmed"));
  }

  @Test
  void aJobThatIsNewToTidemarkBeginsWithWhatIsLeft() {
    logWindow(1000);
    log.start = logWindow(1010);
    assertEquals("1", after.start(newWindows()).fetch("k", 1010));
  }

  @Test
  void aLateRecordDoesNotMakeTheTrimmedWindowsLookExpired() {
    before.start(newWindows()).close();
    logWindow(100_000_000);
    log.start = logWindow(1000);
    logWindow(100_000_010);
    assertStops(newWindows());
  }

  @Test
  void withoutACheckpointTheRecordsShowThatTheJobHasUsedTidemark() {
    log.start = runWithTwoRows();
    log.checkpoint = null;
    assertStops(newStore());
  }

  private void forgetRecordsAndCheckpoint() {
    log.start = log.extent(new TopicPartition("t", 0)).end();
    log.checkpoint = null;
  }

  /** Leaves Kafka with only an input offset of that task, which names the store. */
  private void runAndKeepOffsetOf(int task) {
    runAndKeepOffsetOf(task, 0);
  }

  /** The same, as if the store's incarnation had been higher by {@code leap}. */
  private void runAndKeepOffsetOf(int task, long leap) {
    var store = before.start(newStore());
    store.put("trimmed", "1");
    before.commit();
    var stores = List.of(before.ownership().openFeeder());
    long incarnation = before.partition().incarnation();
    setIncarnation(incarnation + leap);
    var offset = CommittedEnds.addTo(new OffsetAndMetadata(1), stores, Map.of(), List.of());
    setIncarnation(incarnation);
    log.inputOffsets = Map.of(new TopicPartition("in", task), offset);
    store.close();
    forgetRecordsAndCheckpoint();
  }

  private void setIncarnation(long incarnation) {
    Object state = TestUtils.fieldValue(before.partition(), Partition.class, "state");
    assertDoesNotThrow(() -> TestUtils.setFieldValue(state, "incarnation", incarnation));
  }

  @Test
  void withoutEitherItsInputOffsetsShowIt() {
    runAndKeepOffsetOf(0);
    assertStops(newStore());
  }

  /** Of a job whose store had that bit set in its incarnation, which changes the offset's key. */
  private StoreOpener openerAfterAnIncarnationWith(int bit) {
    runAndKeepOffsetOf(0);
    log.id = new Uuid(1, log.id.getLeastSignificantBits() ^ 1L << bit);
    var id = Wire.Partition.newBuilder().setJob(DevCluster.newJob()).setStore("s").build();
    return new StoreOpener(
        after.threadContext.worker.changelogs,
        new StoreSpec("s", RowLayout.KEY_VALUE, false, 0),
        id,
        new TopicPartition("t", 0),
        new TaskInputs(log.inputOffsets.keySet()),
        () -> true,
        new PartitionCounters());
  }

  @Test
  void soTheyDoIfItsStoreHadBeenRestored() {
    var opener = openerAfterAnIncarnationWith(38);
    UnsupportedSettingsTest.assertSays(
        "never had the store", assertThrows(Failure.class, opener::run));
  }

  /** That drop gives it 2^38 times the placement's version, which a reset raises by 1,024. */
  @ParameterizedTest
  @CsvSource({"48", "63"})
  void andIfItHadBeenDroppedAsCorruptInAnOldCluster(int bit) {
    runAndKeepOffsetOf(0, 1L << bit);
    assertStops(newStore());
  }

  /** As in a rolling move from RocksDB. All partitions of a changelog have one topic id. */
  @Test
  void theOffsetsOfAnotherTaskDoNot() {
    runAndKeepOffsetOf(1);
    assertNull(after.start(newStore()).get("trimmed"));
  }

  /** Another subtopology's task has the same partition number. */
  @Test
  void norDoThoseOfAChangelogWhoseIdBeginsAlike() {
    runAndKeepOffsetOf(0);
    log.id = new Uuid(1, log.id.getLeastSignificantBits() ^ 1L << 32);
    assertNull(after.start(newStore()).get("trimmed"));
  }

  /** The other owner's checkpoint comes after this open has found no store. */
  @Test
  void norDoesWhatAnotherOwnersFirstOpenHasJustSaved() {
    logWindow(1000);
    log.start = logWindow(1010);
    try (var other = after.next()) {
      log.afterConfirm = () -> other.start(newWindows());
      assertEquals("1", after.start(newWindows()).fetch("k", 1010));
    }
  }

  @Test
  void aTrimOfATopicWithoutRetentionStopsAnyJob() {
    runWithTwoRows();
    forgetRecordsAndCheckpoint();
    log.hasRetention = false;
    assertStops(newStore());
  }

  @ParameterizedTest
  @CsvSource({
    "compact, 1000, 1000, false",
    "'compact,delete', -1, -1, false",
    "'compact,delete', 1000, -1, true",
    "delete, -1, 1000, true"
  })
  void retentionIsByTimeOrBySize(String policy, String ms, String bytes, boolean expected) {
    var config =
        new Config(
            List.of(
                new ConfigEntry("cleanup.policy", policy),
                new ConfigEntry("retention.ms", ms),
                new ConfigEntry("retention.bytes", bytes)));
    assertEquals(expected, new TopicSettings("t", config).hasRetention());
  }

  /**
   * Expected to fail: see docs/known-issues.md. Kafka has just what it would of a job that was on
   * RocksDB, and whose records have expired.
   */
  @Test
  void aJobBeginsEmptyIfKafkaHasForgottenAllOfIt() {
    runWithTwoRows();
    forgetRecordsAndCheckpoint();
    var value = after.start(newStore()).get("left");
    var failure = assertThrows(AssertionError.class, () -> assertEquals("1", value));
    assertEquals("expected: <1> but was: <null>", failure.getMessage());
  }
}

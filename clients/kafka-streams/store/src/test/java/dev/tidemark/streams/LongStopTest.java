package dev.tidemark.streams;

import static java.time.Duration.ofDays;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.fencing.WriterHeader;
import dev.tidemark.streams.rows.RowLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.processor.internals.ProcessorMetadata;
import org.apache.kafka.streams.processor.internals.TopicPartitionMetadata;
import org.apache.kafka.streams.state.DslSessionParams;
import org.apache.kafka.streams.state.SessionBytesStoreSupplier;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store of sessions is behind for days, and Kafka trims the record of its oldest row. */
class LongStopTest {
  private static final long DAY_MS = ofDays(1).toMillis();
  private static final int RETENTION_DAYS = 10;

  private final List<FakeStreamThread> threads = new ArrayList<>();
  private SessionBytesStoreSupplier supplier = ofDsl(EmitStrategy.onWindowUpdate());
  private MemoryChangelog log;
  private MemoryChangelog.Writer writer;

  @AfterEach
  void stop() {
    threads.forEach(FakeStreamThread::close);
  }

  private static SessionBytesStoreSupplier ofDsl(EmitStrategy emit) {
    return new TidemarkDslStores()
        .sessionStore(new DslSessionParams("s", ofDays(RETENTION_DAYS), emit));
  }

  private SessionStore<String, String> start(FakeStreamThread thread) {
    threads.add(thread);
    return thread.start(
        Stores.sessionStoreBuilder(supplier, Serdes.String(), Serdes.String()).build());
  }

  private SessionStore<String, String> restart() {
    return start(threads.get(0).next());
  }

  /** The store has a session on day 1, whose record is trimmed, and one on day 2. */
  private void fallBehind(boolean transactional) {
    fallBehind(transactional, store -> {});
  }

  /** What is {@code unsent} reaches the changelog, and not the store. */
  private void fallBehind(boolean transactional, Consumer<SessionStore<String, String>> unsent) {
    log = new MemoryChangelog(transactional);
    var thread = new FakeStreamThread(DevCluster.newJob(), log, Map.of());
    var store = start(thread);
    for (int day = 1; day <= 2; day++) {
      log.start = thread.partition().offsets().durable();
      store.put(session(day), "day " + day);
      if (transactional) {
        thread.commit();
      } else {
        thread.producer.flush();
      }
      DevCluster.flushAndEvict(thread.partition());
    }
    thread.threadContext.worker.changelogs.verifier.feeders.clear();
    thread.partition().limitSending(0);
    unsent.accept(store);
    store.close();
    log.ageCheckpoint(3 * DAY_MS);
    writer = log.new Writer();
  }

  private static Windowed<String> session(int day) {
    return new Windowed<>("k", new SessionWindow(day * DAY_MS, day * DAY_MS));
  }

  /** A transaction of the first owner's. Null deletes the session. */
  private void commit(SessionStore<String, String> store, int day, String value) {
    store.put(session(day), value);
    threads.get(0).commit();
  }

  private void send(int day, String value) {
    writer.send(record(day, value));
  }

  private static ProducerRecord<byte[], byte[]> record(int day, String value) {
    var key = RowLayout.sessionKey("k".getBytes(), day * DAY_MS, day * DAY_MS);
    var bytes = value == null ? null : value.getBytes();
    return new ProducerRecord<>("t", 0, day * DAY_MS, RowLayout.SESSION.loggedKey(key), bytes);
  }

  private static String on(int day, SessionStore<String, String> store) {
    return store.fetchSession("k", day * DAY_MS, day * DAY_MS);
  }

  private void assertStops() {
    var stopped = assertThrows(StreamsException.class, this::restart);
    assertTrue(stopped.getMessage().contains("rows that the changelog no longer has"));
  }

  @Test
  void aJobThatWasKilledInATransactionGoesOnWithAllItsRows() {
    fallBehind(true);
    send(2, null);
    send(3, "aborted");
    writer.abortTransaction();
    var store = restart();
    assertEquals("day 1, day 2, null", on(1, store) + ", " + on(2, store) + ", " + on(3, store));
  }

  @Test
  void soDoesOneWithoutTransactionsWhoseLastRecordsAreAllThere() {
    fallBehind(false);
    send(2, null);
    send(3, "day 3");
    var store = restart();
    assertEquals("day 1, null, day 3", on(1, store) + ", " + on(2, store) + ", " + on(3, store));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatWasKilledBeforeItCouldSendItsLastTransactions(boolean hadBegunAnother) {
    fallBehind(
        true,
        store -> {
          commit(store, 2, null);
          store.put(session(4), "day 4");
          commit(store, 3, "day 3");
        });
    if (hadBegunAnother) {
      send(3, "aborted");
      writer.abortTransaction();
    }
    var store = restart();
    assertEquals("day 1, null, day 3", on(1, store) + ", " + on(2, store) + ", " + on(3, store));
  }

  /** A record that log compaction has removed may have been a delete. */
  @Test
  void aKilledJobStopsIfKafkaHasCompactedTheTransactionsThatItsStoreLacks() {
    fallBehind(
        true,
        store -> {
          commit(store, 3, "replaced");
          commit(store, 3, "day 3");
        });
    log.compact();
    assertStops();
  }

  /** The delete is the first, the second or the last record of one of two transactions. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aKilledJobStopsIfKafkaHasForgottenADeleteThatItsStoreLacks(int deletesAt) {
    fallBehind(
        true,
        store -> {
          for (int at = 0; at < 6; at++) {
            store.put(session(at == deletesAt ? 1 : 3 + at), at == deletesAt ? null : "v");
            if (at % 3 == 2) {
              threads.get(0).commit();
            }
          }
        });
    log.compact();
    assertStops();
    assertStops();
  }

  /** As RocksDB or an earlier library wrote it. Its marker could be a delete that is forgotten. */
  @Test
  void norIfATransactionLacksTheWritersHeader() {
    fallBehind(true);
    send(3, "day 3");
    writer.commitTransaction();
    assertStops();
  }

  /** It leaves a gap of one offset, as a marker does: at the log's end, or before a transaction. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfItIsTheLastRecordOfAnOwnerWithoutTransactions(boolean isLast) {
    fallBehind(false);
    if (isLast) {
      send(3, "day 3");
    }
    send(1, null);
    log.transactional = true;
    if (!isLast) {
      var first = new WriterHeader(log.id.hashCode(), 3, 2, 3);
      var transaction = log.new Writer();
      transaction.send(first.addTo(record(3, "day 3"), WriterHeader.FENCED));
      transaction.commitTransaction();
    }
    log.compact();
    assertStops();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noneGoesOnWithARowWhoseDeleteIsForgotten(boolean transactional) {
    fallBehind(transactional);
    send(1, null);
    if (transactional) {
      writer.commitTransaction();
    }
    send(3, "last");
    if (transactional) {
      writer.abortTransaction();
    }
    log.compact();
    assertStops();
  }

  @Test
  void notEvenIfThatHappensDuringItsOpen() {
    fallBehind(false);
    send(2, null);
    send(3, "day 3");
    log.afterCount = log::compact;
    assertStops();
  }

  /** The job goes on without the store, until day 1 is two days beyond the retention. */
  private void goOnElsewhere() {
    fallBehind(true);
    send(RETENTION_DAYS + 3, "latest");
    writer.commitTransaction();
  }

  @Test
  void anExpiredSessionThatTheDslWillNotReadDoesNotStopTheJob() {
    goOnElsewhere();
    var store = restart();
    assertEquals("latest", on(RETENTION_DAYS + 3, store));
    assertNull(on(1, store));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatMayBeEmittedOnCloseDoesUntilThatIsCommitted(boolean isPlain) {
    supplier =
        isPlain
            ? TidemarkStores.persistentSessionStore("s", ofDays(RETENTION_DAYS))
            : ofDsl(EmitStrategy.onWindowClose());
    goOnElsewhere();
    assertStops();
    commitEmissionUntil(DAY_MS);
    assertStops();
    commitEmissionUntil(DAY_MS + 1);
    assertEquals("latest", on(RETENTION_DAYS + 3, restart()));
  }

  private void commitEmissionUntil(long closeTime) {
    var metadata = new TopicPartitionMetadata(0, new ProcessorMetadata(Map.of("s", closeTime)));
    log.inputOffsets =
        Map.of(new TopicPartition("in", 0), new OffsetAndMetadata(1, metadata.encode()));
  }
}

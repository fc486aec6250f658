package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.route.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Partitions without a log, and their snapshots. */
class SnapshotsTest {
  private final Wire.Partition id =
      Wire.Partition.newBuilder().setJob(DevCluster.newJob()).setStore("s").build();
  private Client client = new Client(DevCluster.shared().config(64 << 20));

  @AfterEach
  void close() {
    client.close();
  }

  private static <T> T await(CompletableFuture<T> future) {
    return Futures.await(future.orTimeout(DevCluster.LIMIT.toSeconds(), TimeUnit.SECONDS));
  }

  private Partition open(long snapshot, long retentionMs) {
    var settings = Wire.Settings.newBuilder().setRetentionMs(retentionMs).build();
    return await(client.openWithoutLog(id, settings, snapshot, new PartitionCounters()));
  }

  private static long snapshot(Partition partition) {
    long snapshot = Snapshots.newId();
    await(partition.snapshot(snapshot));
    return snapshot;
  }

  private static Map<String, String> text(RowIterator rows) {
    var map = new TreeMap<String, String>();
    rows.forEachRemaining(row -> map.put(new String(row.key, UTF_8), new String(row.value, UTF_8)));
    return map;
  }

  private Map<String, String> scan(long snapshot) {
    return text(client.snapshots().scan(id, snapshot, Range.ALL));
  }

  private static void assertFails(Failure.Kind kind, Executable call) {
    assertEquals(kind, assertThrows(Failure.class, call).kind());
  }

  @Test
  void anOpenGivesExactlyTheRowsOfItsSnapshotAndFencesTheLastOwner() {
    var first = open(Snapshots.EMPTY, 0);
    long empty = snapshot(first);
    first.put(bytes("a"), bytes("1"), 0);
    long withA = snapshot(first);
    first.put(bytes("b"), bytes("2"), 0);
    snapshot(first);
    var second = open(withA, 0);
    assertEquals(Map.of("a", "1"), text(second.range(Range.ALL, false)));
    assertTrue(second.nextOffset() >= 2);
    assertFails(Failure.Kind.FENCED, () -> snapshot(first));
    assertEquals(Map.of(), text(open(empty, 0).range(Range.ALL, false)));
    assertEquals(Map.of(), scan(snapshot(open(Snapshots.EMPTY, 0))));
    assertEquals(Map.of("a", "1"), scan(withA));
  }

  @Test
  void aReleasedSnapshotIsRefusedAndNeverTakenForEmpty() {
    var partition = open(Snapshots.EMPTY, 0);
    partition.put(bytes("a"), bytes("1"), 0);
    long snapshot = snapshot(partition);
    assertFails(Failure.Kind.INVALID, () -> partition.snapshot(snapshot));
    partition.close();
    await(client.snapshots().release(id, snapshot, true));
    assertFails(Failure.Kind.INVALID, () -> open(snapshot, 0));
    assertFails(Failure.Kind.INVALID, () -> scan(snapshot));
  }

  @Test
  void externalReadersGetTheSnapshotThatIsMarkedComplete() {
    var partition = open(Snapshots.EMPTY, 0);
    partition.put(bytes("a"), bytes("1"), 0);
    long complete = snapshot(partition);
    snapshot(partition);
    await(client.snapshots().markComplete(id, complete, true));
    var read = Wire.Read.newBuilder().setJob(id.getJob());
    read.addStoresBuilder().setStore("s").addRanges(Range.ALL.toWire(false, 0));
    var reply = client.request(id, Wire.Request.newBuilder().setRead(read));
    assertEquals(complete, reply.getAnswers().getStores(0).getSnapshot());
  }

  @Test
  void aLongerRetentionBringsNoExpiredRowBack() {
    var partition = open(Snapshots.EMPTY, 100);
    partition.put(bytes("old"), bytes("1"), 1000);
    partition.put(bytes("new"), bytes("2"), 2000);
    partition = open(snapshot(partition), 10_000);
    partition.put(bytes("newer"), bytes("3"), 3000);
    assertEquals(Map.of("new", "2", "newer", "3"), text(partition.range(Range.ALL, false)));
  }

  @Test
  void eachSnapshotHasExactlyTheWritesBeforeItThoughThePrimaryDies() {
    client.close();
    try (var dev = new DevCluster("--nodes=2", "--", "--threads=2")) {
      client = new Client(dev.config(64 << 20));
      var partition = open(Snapshots.EMPTY, 0);
      var random = new Random(1);
      var model = new HashMap<String, String>();
      var expected = new HashMap<Long, Map<String, String>>();
      var taken = new ArrayList<CompletableFuture<Void>>();
      for (int round = 0; round < 16; round++) {
        // Some rounds write nothing, and some have sent all before their snapshot.
        for (int writes = round % 4 == 1 ? 0 : 1500; writes > 0; writes--) {
          var key = "k" + random.nextInt(8000);
          var value = random.nextInt(8) == 0 ? null : (round + " ").repeat(300);
          partition.put(bytes(key), bytes(value), 0);
          model.compute(key, (same, old) -> value);
        }
        if (round % 4 == 3 && (round < 4 || round > 10)) {
          partition.commit();
          assertTrue(partition.drain(DevCluster.LIMIT));
        } else if (round == 4) {
          dev.signalStorage("STOP");
        } else if (round == 10) {
          assertFalse(taken.get(4).isDone());
          dev.signalNode("KILL", partition.router.route().primary().address);
          dev.signalStorage("CONT");
        }
        long snapshot = Snapshots.newId();
        taken.add(partition.snapshot(snapshot));
        expected.put(snapshot, Map.copyOf(model));
      }
      taken.forEach(SnapshotsTest::await);
      expected.forEach((snapshot, rows) -> assertTrue(rows.equals(scan(snapshot))));
    }
  }

  @Test
  void aShorterRetentionIsRefusedIfATimestampOfTheSnapshotIsFarAhead() {
    long weekMs = TimeUnit.DAYS.toMillis(7);
    var partition = open(Snapshots.EMPTY, 0);
    partition.put(bytes("a"), bytes("1"), System.currentTimeMillis());
    long good = snapshot(partition);
    partition.put(bytes("b"), bytes("2"), System.currentTimeMillis() * 1000);
    long bad = snapshot(partition);
    assertFails(Failure.Kind.INVALID, () -> open(bad, weekMs));
    assertEquals(Map.of("a", "1", "b", "2"), text(open(bad, 0).range(Range.ALL, false)));
    assertEquals(Map.of("a", "1"), text(open(good, weekMs).range(Range.ALL, false)));
  }

  @Test
  void aSnapshotThatIsRefusedAfterItsCommitDoesNotSayThatNothingChanged() {
    var partition = open(Snapshots.EMPTY, 0);
    long first = snapshot(partition);
    snapshot(partition);
    partition.put(bytes("a"), bytes("1"), 0);
    assertFails(Failure.Kind.REOPEN, () -> await(partition.snapshot(first)));
    assertFails(Failure.Kind.REOPEN, () -> partition.get(bytes("a")));
  }
}

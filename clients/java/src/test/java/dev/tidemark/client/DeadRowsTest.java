package dev.tidemark.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node may end a page among deleted rows, with the key that it has come to. */
class DeadRowsTest {
  private static final int ROWS = 3000;
  private static final List<Integer> LIVE = List.of(1000, 1001, 1999);

  private static String key(int number) {
    return "k" + (10_000 + number);
  }

  /** Its cache is empty, and its node passes 100 dead rows for each request. */
  private static TestOwner ownerOfMostlyDeletedRows() {
    var job = DevCluster.newJob();
    var config = DevCluster.sharedWithDisk().config(64 << 20);
    try (var owner = new TestOwner(config, job)) {
      // So much stays that no compaction drops the deletes.
      IntStream.range(0, 20 * ROWS)
          .forEach(at -> owner.put(at < ROWS ? key(at) : "z" + at, "" + UUID.randomUUID()));
      assertTrue(owner.commit().partition.flush(DevCluster.LIMIT));
      IntStream.range(0, ROWS).forEach(at -> owner.put(key(at), LIVE.contains(at) ? "v" : null));
      assertTrue(owner.commit().partition.flush(DevCluster.LIMIT));
    }
    var owner = new TestOwner(config, job);
    owner.client.maxDeadRows = 100;
    return owner;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanGoesOnFromWhereEachPageHasStopped(boolean reverse) {
    try (var owner = ownerOfMostlyDeletedRows()) {
      // The first page of each direction ends at one of these.
      owner.put(key(99), "v").put(key(ROWS - 100), "v").put(key(1001), null);
      var expected = List.of(key(99), key(1000), key(1999), key(ROWS - 100));
      var misses = owner.partition.counters().misses;
      for (int scan = 0; scan < 2; scan++) {
        var keys = new ArrayList<String>();
        for (var row : owner.partition.range(Range.prefix(new byte[] {'k'}), reverse).toList()) {
          keys.add(reverse ? 0 : keys.size(), ByteString.copyFrom(row.key).toStringUtf8());
        }
        assertEquals(expected, keys);
        long requests = misses.sumThenReset();
        assertTrue(
            scan == 0 ? requests >= 29 : requests == 0, scan + ": " + requests + " requests");
      }
    }
  }

  @Test
  void soDoesACheckOfAllKeys() {
    try (var owner = ownerOfMostlyDeletedRows()) {
      var id = owner.partition.state.id;
      var keys = new ArrayList<String>();
      owner.client.allKeysMatch(
          id,
          owner.client.describe(id),
          Range.ALL,
          key -> key[0] == 'k' && keys.add(new String(key)));
      assertEquals(LIVE.stream().map(DeadRowsTest::key).toList(), keys);
    }
  }

  @Test
  void aDeleteMayOnlyEndAPageThatHasMore() {
    var deleteA = ByteString.copyFrom(new byte[] {1, 0, 0, 'a'});
    var putB = ByteString.copyFrom(new byte[] {1, 1, 0, 'b'});
    for (var page :
        List.of(
            Wire.Page.newBuilder().setPacked(deleteA),
            Wire.Page.newBuilder().setPacked(deleteA.concat(putB)).setMore(true))) {
      var rows = RecordPacker.unpack(page.getPacked().newCodedInput());
      assertThrows(Failure.class, () -> Range.ALL.slice(rows, page.getMore(), false));
    }
  }
}

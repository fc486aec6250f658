package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read from outside the task shows the committed state at one offset. */
class ExternalReaderTest {
  private static final List<String> KEYS =
      IntStream.range(10_000, 20_000).mapToObj(at -> "k" + at).toList();
  private static final String OLD = "o".repeat(1000);

  private static TestOwner owner(DevCluster cluster) {
    return new TestOwner(cluster.config(64 << 20), DevCluster.newJob());
  }

  private static ExternalReader reader(TestOwner owner, long atLeast) {
    return owner.client.reader(owner.partition.id(), atLeast);
  }

  private static void setAll(TestOwner owner, String value) {
    KEYS.forEach(key -> owner.put(key, value));
    assertTrue(owner.commit().partition.drain(DevCluster.LIMIT));
  }

  @Test
  void aReadWaitsForItsOffsetAndSeesNoOpenTransaction() {
    try (var owner = owner(DevCluster.shared())) {
      owner.put("a", "1");
      assertNull(reader(owner, 0).getAll(List.of(bytes("a"))).value().get(0));
      var waiting = reader(owner, 1).startGetAll(List.of(bytes("a")));
      owner.commit();
      var found = waiting.get();
      assertEquals(1, found.offset());
      assertArrayEquals(bytes("1"), found.value().get(0));
    }
  }

  @Test
  void moreKeysThanFitOneRequestAreAllAnswered() {
    try (var owner = owner(DevCluster.shared())) {
      KEYS.forEach(key -> owner.put(key, key + OLD));
      var found =
          reader(owner.commit(), KEYS.size()).getAll(KEYS.stream().map(TestOwner::bytes).toList());
      assertEquals(
          KEYS, found.value().stream().map(it -> new String(it).replace(OLD, "")).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanShowsNoLaterCommit(boolean reverse) {
    try (var owner = owner(DevCluster.shared())) {
      setAll(owner, OLD);
      var rows = reader(owner, 0).scan(Range.ALL, reverse).value();
      setAll(owner, "new");
      var all = rows.toList();
      assertEquals(
          Collections.nCopies(KEYS.size(), OLD),
          all.stream().map(row -> new String(row.value)).toList());
      assertEquals(KEYS.get(reverse ? KEYS.size() - 1 : 0), new String(all.get(0).key));
    }
  }

  @Test
  void scansThatAreClosedEarlyDoNotUseUpTheNodesViews() {
    try (var owner = owner(DevCluster.shared())) {
      setAll(owner, "v");
      for (var key : KEYS.subList(0, 2000)) {
        try (var rows = reader(owner, 0).scan(new Range(bytes(key), null), false).value()) {
          assertEquals(key, new String(rows.next().key));
        }
      }
    }
  }

  @Test
  void aScanGoesOnWhileItsPrimaryLeaves() {
    try (var cluster = new DevCluster("--nodes=2", "--", "--threads=2");
        var owner = owner(cluster)) {
      setAll(owner, "v");
      var router = owner.partition.router;
      var rows = reader(owner, KEYS.size()).scan(Range.ALL, false).value();
      var leaving = router.route().primary();
      cluster.signalNode("TERM", leaving.address);
      DevCluster.await(
          "another primary",
          () -> {
            router.refresh();
            var primary = router.route().primary();
            return primary != null && primary != leaving;
          });
      assertEquals(KEYS.size(), rows.toList().size());
    }
  }

  @Test
  void aScanFailsIfItsPrimaryIsLostAndCanThenStartAgain() {
    try (var cluster = new DevCluster("--nodes=2", "--", "--threads=2");
        var owner = owner(cluster)) {
      setAll(owner, "v");
      var reader = reader(owner, KEYS.size());
      var rows = reader.scan(Range.ALL, false).value();
      cluster.signalNode("KILL", owner.partition.router.route().primary().address);
      var failure = assertThrows(Failure.class, rows::toList);
      assertTrue(failure.getMessage().contains("start the read again"), failure.getMessage());
      assertEquals(KEYS.size(), reader.scan(Range.ALL, false).value().toList().size());
    }
  }
}

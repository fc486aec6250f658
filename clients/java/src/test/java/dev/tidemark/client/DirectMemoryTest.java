package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Caches and tails are off the heap, within the budget. */
class DirectMemoryTest {
  private static final long BUDGET_BYTES = 64 << 20;

  /** For sockets, and for what other tests have left behind. */
  private static final long SLACK_BYTES = 12 << 20;

  private static long directBytes() {
    System.gc();
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static TestOwner open() {
    return new TestOwner(DevCluster.shared().config(BUDGET_BYTES), DevCluster.newJob());
  }

  /** Writes more than the budget. */
  private static void fill(TestOwner owner) {
    for (int row = 0; row < 80_000; row++) {
      owner.put("k" + row, "v".repeat(1000));
      if (row % 1000 == 999) {
        owner.commit().client.memory().awaitRoom(DevCluster.LIMIT);
      }
    }
  }

  @Test
  void rowsTakeNoHeapAndTheirMemoryIsGivenBackOnClose() {
    try (var first = open()) {
      long heapBefore = heapBytes();
      long directBefore = directBytes();
      fill(first);
      first.partition.close();
      // Unless the closed partition's pages are used again, these rows go on the heap.
      var second = new TestOwner(first.client, DevCluster.newJob(), 0);
      fill(second);
      assertTrue(first.client.memory().usedBytes() > BUDGET_BYTES / 8);
      assertTrue(heapBytes() < heapBefore + SLACK_BYTES);
      long directFull = directBytes();
      assertTrue(directFull < directBefore + BUDGET_BYTES + SLACK_BYTES);
      second.close();
      DevCluster.await("the memory", () -> directBytes() < directFull - BUDGET_BYTES + SLACK_BYTES);
      second.put("k1", "late");
      assertNull(second.partition.peek(bytes("k1")));
      assertThrows(Failure.class, () -> second.get("k1"));
    }
  }

  @Test
  void aBudgetBeyondTheJvmsLimitIsRefusedWithTheFlagToSet() {
    var config = DevCluster.shared().config(1L << 40);
    var message = assertThrows(Failure.class, () -> new Client(config)).getMessage();
    assertTrue(message.contains("-XX:MaxDirectMemorySize=1048608m"), message);
  }

  @Test
  void aBudgetThatIsNotUsedTakesNothingFromOtherClients() {
    try (var idle = new Client(DevCluster.shared().config(DirectMemory.usableBytes()));
        var owner = open()) {
      fill(owner);
      assertEquals(BUDGET_BYTES, owner.client.memory().budgetBytes());
      assertEquals(0, idle.memory().usedBytes());
    }
  }

  @Test
  void aClientKeepsToWhatOthersLeaveUntilTheyGiveItBack() {
    try (var owner = open()) {
      try (var others = new DirectMemory()) {
        while (others.tryTake(1 << 20)) {}
        long directBefore = directBytes();
        fill(owner);
        assertTrue(directBytes() - directBefore < SLACK_BYTES);
        assertTrue(owner.client.memory().usedBytes() < BUDGET_BYTES / 3);
        assertEquals("v".repeat(1000), owner.get("k1"));
      }
      fill(owner);
      assertEquals(BUDGET_BYTES, owner.client.memory().budgetBytes());
    }
  }

  /** Kafka Streams gives a write its timestamp only as it logs it. */
  @Test
  void aWriteIsKeptOnceThoughItsLoggedRecordHasOtherBytes() {
    try (var owner = open()) {
      owner.partition.limitSending(0);
      owner.partition.put(bytes("k"), bytes("put".repeat(10_000)), 0);
      var logged = new RecordPacker();
      logged.add(bytes("k"), bytes("log".repeat(10_000)), 1L << 40);
      owner.partition.commit(1, false, logged);
      assertTrue(owner.partition.tailBytes() < 31_000);
      owner.partition.limitSending(1);
      DevCluster.flushAndEvict(owner.partition);
      assertEquals(0, owner.client.memory().usedBytes());
      assertEquals("log".repeat(10_000), owner.get("k"));
    }
  }

  @Test
  void writesThatAreLoggedInAnotherOrderKeepTheirValues() {
    try (var owner = open()) {
      owner.partition.limitSending(0);
      var logged = new RecordPacker();
      List.of("a", "b", "c").forEach(key -> owner.partition.put(bytes(key), bytes(key), 0));
      List.of("c", "b", "a").forEach(key -> logged.add(bytes(key), bytes(key), 0));
      owner.partition.commit(3, false, logged);
      owner.partition.state.evict(1);
      assertEquals("abc", owner.get("a") + owner.get("b") + owner.get("c"));
    }
  }
}

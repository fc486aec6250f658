package dev.tidemark.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

/** A client counts the bytes that it exchanges with nodes. */
class ZoneTrafficTest {
  @Test
  void bytesInBothDirectionsCrossZonesOnlyForANodeOfAnotherZone() {
    try (var cluster = new DevCluster("--nodes=1", "--", "--threads=2", "--zone=b");
        var owner = new TestOwner(cluster.config(16 << 20), DevCluster.newJob())) {
      DevCluster.flushAndEvict(owner.put("k", "v".repeat(1_000_000)).commit().partition);
      owner.get("k");
      assertEquals(2e6, owner.client.nodeBytes(), 1e5);
      assertEquals(2e6, owner.client.crossZoneBytes("a"), 1e5);
      assertEquals(0, owner.client.crossZoneBytes("b"));
      assertEquals(0, owner.client.crossZoneBytes(null));
    }
  }
}

package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.cluster.SharedClient;
import org.junit.jupiter.api.Test;

class SharedClientTest {
  private static Client use(int memoryMib) {
    try (var shared = new SharedClient(DevCluster.shared().config(memoryMib << 20))) {
      return shared.client;
    }
  }

  @Test
  void anIdleClientIsUsedAgainUnlessAnotherHasNeededItsMemory() {
    var first = use(21);
    assertSame(first, use(21));
    use(22);
    assertNotSame(first, use(21));
  }
}

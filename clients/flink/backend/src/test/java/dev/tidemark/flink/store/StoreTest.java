package dev.tidemark.flink.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.Shards;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.junit.jupiter.api.Test;

class StoreTest {
  @Test
  void aTaskThatIsCancelledWhileItOpensDoesNotWaitForTheTimeout() {
    try (var cluster = new DevCluster("--nodes=1", "--", "--threads=2")) {
      var config = cluster.config(Settings.MIN_MEMORY_BYTES);
      var store =
          new Store(
              config,
              new StoreNames("job", "store"),
              new Shards(KeyGroupRange.of(0, 0), 1, 1),
              cause -> {});
      var opening = new FutureTask<>(() -> store.open(Map.of()), null);
      var task = new Thread(opening);
      cluster.signalStorage("STOP");
      task.start();
      DevCluster.await("the open", () -> task.getState() == Thread.State.WAITING);

      store.close();
      var thrown = assertThrows(ExecutionException.class, () -> opening.get(30, TimeUnit.SECONDS));
      assertEquals(CancellationException.class, thrown.getCause().getClass());
    }
  }
}

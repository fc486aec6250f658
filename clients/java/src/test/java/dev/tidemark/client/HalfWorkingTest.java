package dev.tidemark.client;

import static dev.tidemark.client.FailoverTest.withStandby;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.NodeProxies.Proxy;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A real primary that is alive, but slow or out of one worker's reach. */
class HalfWorkingTest {
  private static final int KEYS = 200;

  // No task moves within such a lease, however busy the machine is.
  private final DevCluster dev =
      new DevCluster(
          "--nodes=2", "--", "--threads=2", "--slots=1", "--lease=40s", "--flush-age=200ms");
  private final NodeProxies proxies = new NodeProxies(dev);
  private final String job = DevCluster.newJob();
  private final TestOwner owner = withStandby(proxies.config(64 << 20), job);
  private final Proxy primary = proxies.at(owner.partition.router.route().primary().address);
  private final Proxy standby = proxies.at(owner.partition.router.route().standby().address);
  private final Map<String, String> written = new HashMap<>();
  private final Random random = new Random(1);

  HalfWorkingTest() throws IOException {}

  @AfterEach
  void stop() {
    owner.close();
    proxies.close();
    dev.close();
  }

  private void write(TestOwner writer) {
    for (int count = 0; count < KEYS / 4; count++) {
      var key = "k" + random.nextInt(KEYS);
      written.put(key, random.nextInt(5) == 0 ? null : "v" + random.nextLong());
      writer.put(key, written.get(key));
    }
    writer.commit();
  }

  private void checkEveryKey(TestOwner reader) {
    for (int key = 0; key < KEYS; key++) {
      assertEquals(written.get("k" + key), reader.get("k" + key));
    }
  }

  /** Changes some keys and reads them all. Returns how many of the reads {@code node} got. */
  private int readsInARound(Proxy node) {
    write(owner);
    DevCluster.flushAndEvict(owner.partition);
    int before = node.reads.get();
    checkEveryKey(owner);
    return node.reads.get() - before;
  }

  /** It answers probes at once, as a node with a slow disk does. */
  @Test
  void readsLeaveAPrimaryThatIsMuchSlowerAndReturnWhenItRecovers() {
    readsInARound(primary);
    var delay = Duration.ofMillis(200);
    primary.gate = request -> Clock.SYSTEM.after(request.hasRead() ? delay.toNanos() : 0);
    int slowReads = 0;
    for (int round = 0; round < 5; round++) {
      slowReads += readsInARound(primary);
      assertTrue(slowReads < KEYS / 2, slowReads + " reads went to the slow primary");
    }
    primary.gate = NodeProxies.AT_ONCE;
    DevCluster.await("a round without the standby", () -> readsInARound(standby) == 0);
  }
}

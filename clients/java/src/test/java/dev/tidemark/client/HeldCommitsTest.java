package dev.tidemark.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What ends the wait of commits that would otherwise be held for a year. */
class HeldCommitsTest {
  /** Less than the long poll takes, whose end sends them too. */
  private static final Duration SOON = Duration.ofSeconds(20);

  private final ClientConfig config =
      new ClientConfig(
          DevCluster.shared().nodes(),
          64 << 20,
          DevCluster.LIMIT,
          DevCluster.LIMIT,
          Credentials.NONE,
          Duration.ofDays(365));

  private final TestOwner owner = new TestOwner(config, DevCluster.newJob());
  private final Partition partition = owner.partition;

  @BeforeEach
  void holdSomeCommits() {
    DevCluster.await(
        "a held commit",
        () -> {
          synchronized (partition.state) {
            return owner.put("k", "early").commit().partition.state.tail.isHeld;
          }
        });
    owner.put("k", "held").commit();
    assertTrue(lackedOffsets() > 0);
  }

  @AfterEach
  void close() {
    owner.close();
  }

  private long lackedOffsets() {
    return partition.offsets().committed() - owner.client.describe(partition.state.id).getApplied();
  }

  @Test
  void anExternalReaderGetsThemAndThenEachCommitAtOnce() {
    var read =
        Wire.Read.newBuilder().setJob(partition.state.id.getJob()).setWaitMs((int) SOON.toMillis());
    read.addStoresBuilder()
        .setStore("s")
        .setAtLeast(partition.offsets().committed())
        .addKeys(ByteString.copyFromUtf8("k"));
    var reply = owner.client.request(partition.state.id, Wire.Request.newBuilder().setRead(read));
    assertEquals("held", reply.getAnswers().getStores(0).getLookups(0).getValue().toStringUtf8());
    owner.put("k", "later").commit();
    DevCluster.await("the next commit", () -> lackedOffsets() == 0);
  }

  @Test
  void aDrainSendsThem() {
    assertTrue(partition.drain(SOON));
    assertEquals(0, lackedOffsets());
  }

  @Test
  void aLargeCommitIsNotHeld() {
    synchronized (partition.state) {
      assertTrue(partition.state.tail.mayHold());
      owner.put("k", "v".repeat(300_000)).commit();
      assertFalse(partition.state.tail.mayHold());
    }
  }

  @Test
  void norIsOneWhoseFlushIsAskedFor() {
    synchronized (partition.state) {
      partition.flush(Duration.ZERO);
      assertFalse(partition.state.tail.mayHold());
    }
  }
}

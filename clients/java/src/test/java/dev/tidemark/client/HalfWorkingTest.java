package dev.tidemark.client;

import static dev.tidemark.client.FailoverTest.withStandby;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.NodeProxies.Proxy;
import dev.tidemark.client.Wire.Refusal.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A real primary that is alive, but slow or out of one worker's reach. */
class HalfWorkingTest {
  private static final int KEYS = 200;
  private static final Duration A_WHILE = Duration.ofSeconds(30);

  // No task moves within such a lease, however busy the machine is.
  private static final DevCluster DEV =
      new DevCluster(
          "--nodes=2", "--", "--threads=2", "--slots=1", "--lease=40s", "--flush-age=200ms");
  private final NodeProxies proxies = new NodeProxies(DEV);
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
  }

  @AfterAll
  static void stopNodes() {
    DEV.close();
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

  private void changeSomeKeys() {
    write(owner);
    DevCluster.flushAndEvict(owner.partition);
  }

  /** Reads all keys. Returns how many of the reads {@code node} got. */
  private int readsOfAllKeys(Proxy node) {
    int before = node.reads.get();
    checkEveryKey(owner);
    return node.reads.get() - before;
  }

  private int readsInARound(Proxy node) {
    changeSomeKeys();
    return readsOfAllKeys(node);
  }

  /** One of the owner's reads, as its primary got it. */
  private Wire.Request aRead() {
    var lastRead = new AtomicReference<Wire.Request>();
    primary.gate =
        request -> {
          lastRead.updateAndGet(last -> request.hasRead() ? request : last);
          return NodeProxies.AT_ONCE.apply(request);
        };
    readsInARound(primary);
    return lastRead.get();
  }

  /**
   * The primary may hear of its standby an eighth of a lease after the client has. And its floor
   * does not wait for the standby while the owner asks for one flush after another, as here.
   */
  private void awaitAStandbyThatAnswers(Wire.Request read) {
    var atFloor = read.toBuilder();
    atFloor.getReadBuilder().getStoresBuilder(0).setAtLeast(owner.partition.state.tail.floor);
    DevCluster.await(
        "a standby that answers",
        () -> !standby.listener.handler.apply(atFloor.build()).join().hasRefusal());
  }

  /** It answers probes at once, as a node with a slow disk does. */
  @Test
  void readsLeaveAPrimaryThatIsMuchSlowerAndReturnWhenItRecovers() {
    var read = aRead();
    awaitAStandbyThatAnswers(read);
    var delay = Duration.ofMillis(200);
    primary.gate = request -> Clock.SYSTEM.after(request.hasRead() ? delay.toNanos() : 0);
    // On a busy machine either node seems silent at times, and then both are asked.
    var hedges = owner.partition.counters().hedgedReads;
    long slowReads = 0;
    for (int round = 0; round < 5; round++) {
      long before = hedges.sum();
      slowReads += readsInARound(primary) - (hedges.sum() - before);
      assertTrue(slowReads < KEYS / 2, slowReads + " reads went to the slow primary alone");
    }
    DevCluster.await(
        "a round without the primary",
        () -> {
          changeSomeKeys();
          awaitAStandbyThatAnswers(read);
          return readsOfAllKeys(primary) == 0;
        });
    primary.gate = NodeProxies.AT_ONCE;
    DevCluster.await("a round without the standby", () -> readsInARound(standby) == 0);
  }

  private void save(TestOwner writer) {
    write(writer);
    assertTrue(writer.partition.flush(A_WHILE), "no flush");
    DevCluster.flushAndEvict(writer.partition);
    checkEveryKey(writer);
  }

  private boolean savesDirectly(TestOwner writer) {
    int before = standby.relayedSegments.get();
    save(writer);
    return standby.relayedSegments.get() == before;
  }

  private void checkAsAnotherWorker() {
    try (var other = new TestOwner(DEV.config(64 << 20), job)) {
      checkEveryKey(other);
    }
  }

  @Test
  void segmentsAndOpensGoThroughTheStandbyOnlyWhileThePrimaryIsSilent() {
    assertTrue(savesDirectly(owner));
    var healed = proxies.cutOff(primary.listener.address);
    assertFalse(savesDirectly(owner));
    try (var next = new TestOwner(proxies.config(64 << 20), job)) {
      assertFalse(savesDirectly(next));
      healed.complete(null);
      DevCluster.await("a direct segment", () -> savesDirectly(next));
    }
    checkAsAnotherWorker();
  }

  @Test
  void aSegmentOfManyPartsGoesThroughTheStandbyIfThePrimaryRefusesConnections() {
    primary.listener.close();
    for (int key = 0; key < KEYS; key++) {
      written.put("k" + key, Integer.toString(key).repeat(20_000));
      owner.put("k" + key, written.get("k" + key));
    }
    save(owner);
    assertTrue(standby.relayedSegments.get() > 1);
    checkAsAnotherWorker();
  }

  /** The standby refuses as one does that is cold or behind. */
  @Test
  void anOwnerThatOnlyReadsFindsOutThatItIsCutOffAndSaysSo() {
    write(owner);
    DevCluster.flushAndEvict(owner.partition);
    var passing = standby.listener.handler;
    standby.listener.handler =
        request ->
            request.hasRead() && !request.getRead().getIsCutOff()
                ? ScriptedNode.refuse(Reason.UNAVAILABLE)
                : passing.apply(request);
    proxies.cutOff(primary.listener.address);
    checkEveryKey(owner);
  }

  @Test
  void snapshotsAreReleasedAndListedThroughTheStandby() {
    primary.listener.close();
    var snapshots = owner.client.snapshots();
    snapshots.release(owner.partition.state.id, 1, true).join();
    assertTrue(snapshots.list(owner.partition.state.id).join().isEmpty());
  }

  @Test
  void anOwnerThatRelaysIsFencedLikeAnyOther() {
    proxies.cutOff(primary.listener.address);
    save(owner);
    checkAsAnotherWorker();
    owner.put("k0", "too late").commit();
    DevCluster.await("the fence", () -> owner.partition.failure() != null);
    assertEquals(Failure.Kind.FENCED, owner.partition.failure().kind());
    checkAsAnotherWorker();
  }

  /** A node of 0.1.0 refuses a relay as invalid. */
  @ParameterizedTest
  @EnumSource(names = {"INVALID", "DENIED", "UNAVAILABLE"})
  void aTaskWaitsForItsPrimaryIfTheStandbyRefusesToRelay(Reason reason) {
    var healed = proxies.cutOff(primary.listener.address);
    save(owner);
    var refused = new AtomicInteger();
    var passing = standby.listener.handler;
    // The checks still pass, as if they went through another task's standby.
    standby.listener.handler =
        request -> {
          if (!request.getRelay().hasAppend()) {
            return passing.apply(request);
          }
          refused.incrementAndGet();
          return ScriptedNode.refuse(reason);
        };
    write(owner);
    DevCluster.await("refusals", () -> refused.get() > 2 || owner.partition.failure() != null);
    healed.complete(null);
    save(owner);
    checkAsAnotherWorker();
  }
}

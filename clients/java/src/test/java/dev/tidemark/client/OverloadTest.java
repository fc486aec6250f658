package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static dev.tidemark.client.route.Constants.READ_ATTEMPT_NANOS;
import static dev.tidemark.client.send.Constants.SEND_TIMEOUT_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Wire.Append;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.transport.AdaptiveTimeout;
import dev.tidemark.client.transport.Connection;
import dev.tidemark.client.transport.CredentialsLoader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An owner whose nodes are alive, but say no or are slow. */
class OverloadTest {
  private final ScriptedNode primary = new ScriptedNode();

  @AfterEach
  void stop() {
    primary.close();
  }

  private TestOwner owner(Duration hedgeAfter) {
    var seeds = List.of(primary.address);
    return new TestOwner(
        new ClientConfig(seeds, 64 << 20, hedgeAfter, DevCluster.LIMIT, Credentials.NONE), "job");
  }

  private List<Long> ends() {
    return primary.heard.stream().map(request -> request.getAppend().getEnd()).distinct().toList();
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "NOT_PRIMARY", "UNAVAILABLE"})
  void aPrimaryThatTakesNothingIsAskedWithOneSegmentAndThenGetsTheRestTogether(Reason reason) {
    primary.script = request -> ScriptedNode.refuse(reason);
    try (var owner = owner(DevCluster.LIMIT)) {
      owner.put("first", "v").commit();
      DevCluster.await("a refusal", () -> !primary.heard.isEmpty());
      IntStream.range(0, 9).forEach(at -> owner.put("k" + at, "v").commit());
      int tries = primary.heard.size();
      DevCluster.await("more tries", () -> primary.heard.size() > tries + 2);
      assertEquals(List.of(1L), ends());
      primary.script = ScriptedNode::serve;
      assertTrue(owner.partition.drain(DevCluster.LIMIT));
      assertEquals(List.of(1L, 10L), ends());
    }
  }

  @Test
  void requestsThatWereGivenUpDoNotPileUpForANodeThatTakesNone() throws IOException {
    primary.reading = new CompletableFuture<>();
    var megabyte = Append.newBuilder().setRecords(ByteString.copyFrom(new byte[1 << 20]));
    var connection = new Connection(primary.address, new CredentialsLoader(Credentials.NONE));
    try {
      for (int tries = 0; tries < 50; tries++) {
        var reply = connection.call(Request.newBuilder().setAppend(megabyte));
        Clock.SYSTEM.afterEither(reply, Duration.ofMillis(10).toNanos()).join();
        reply.cancel(false);
      }
      var last = connection.call(Request.newBuilder().setAppend(megabyte.setEnd(7)));
      primary.reading.complete(null);
      assertEquals(7, last.join().getProgress().getApplied());
      assertTrue(primary.heard.size() <= 4, "" + primary.heard.size());
    } finally {
      connection.close();
    }
  }

  @Test
  void aSegmentThatIsUnderWayGoesAheadOfThoseThatWaitForTheLink() throws IOException {
    primary.reading = new CompletableFuture<>();
    var megabyte = Append.newBuilder().setRecords(ByteString.copyFrom(new byte[1 << 20]));
    var connection = new Connection(primary.address, new CredentialsLoader(Credentials.NONE));
    try {
      for (int segments = 0; segments < 20; segments++) {
        connection.call(Request.newBuilder().setAppend(megabyte));
      }
      megabyte.getPartBuilder().setIndex(1);
      var secondPart = connection.call(Request.newBuilder().setAppend(megabyte));
      primary.reading.complete(null);
      secondPart.join();
      long ahead = primary.heard.stream().takeWhile(it -> !it.getAppend().hasPart()).count();
      assertTrue(ahead <= 4, ahead + " went ahead of it");
    } finally {
      connection.close();
    }
  }

  @Test
  void aPartThatTimesOutGetsLongerUntilItsSegmentHasArrived() {
    var timeout = new AdaptiveTimeout(SEND_TIMEOUT_NANOS);
    long usual = timeout.nanos();
    timeout.note(usual, false);
    timeout.note(2 * usual, false);
    timeout.note(0, false);
    assertEquals(4 * usual, timeout.nanos());
    timeout.note(3 * usual, true);
    assertEquals(6 * usual, timeout.nanos());
    IntStream.range(0, 14).forEach(segment -> timeout.note(0, true));
    assertEquals(usual, timeout.nanos());
  }

  @Test
  void aReplayThatWaitsForRoomEndsWithItsPartition() {
    try (var owner = owner(DevCluster.LIMIT)) {
      IntStream.range(0, 8).forEach(at -> owner.put("k" + at, "v".repeat(3 << 20)).commit());
      assertTrue(owner.partition.drain(DevCluster.LIMIT));
      var replay = new Thread(() -> owner.partition.awaitMemoryToReplay(Duration.ofDays(1)));
      replay.setDaemon(true);
      replay.start();
      DevCluster.await("the wait", () -> replay.getState() == Thread.State.TIMED_WAITING);
      owner.partition.close();
      DevCluster.await("its end", () -> !replay.isAlive());
    }
  }

  @Test
  void aPrefetchThatIsLateStillCounts() {
    var late = new CompletableFuture<Void>();
    primary.script =
        request ->
            request.getRead().getStores(0).getKeysCount() > 1
                ? late.thenCompose(none -> ScriptedNode.serve(request))
                : ScriptedNode.serve(request);
    try (var owner = owner(Duration.ofMillis(10))) {
      DevCluster.flushAndEvict(owner.partition);
      owner.get("a route");
      owner.partition.prefetch(List.of(bytes("a"), bytes("b"), bytes("c")));
      assertEquals("a", owner.get("a"));
      late.complete(null);
      // Its reply comes behind the prefetch's.
      owner.get("another");
      assertEquals("bc", owner.get("b") + owner.get("c"));
      assertEquals(3, owner.partition.counters().misses.sum());
    }
  }

  /** The node starts over with each attempt, so one that is never given longer has no end. */
  @Test
  void aReadThatNeedsLongerThanItsFirstAttemptIsAnswered() {
    try (var owner = owner(Duration.ofMillis(10))) {
      DevCluster.flushAndEvict(owner.partition);
      long needsNanos = READ_ATTEMPT_NANOS * 6 / 5;
      var later = CompletableFuture.delayedExecutor(needsNanos, TimeUnit.NANOSECONDS);
      primary.script = request -> ScriptedNode.serve(request).thenApplyAsync(reply -> reply, later);
      assertEquals("k", owner.get("k"));
    }
  }

  @Test
  void aStuckReadIsHedgedAndSoIsTheNext() {
    try (var standby = new ScriptedNode()) {
      primary.route = standby.route = primary.route.toBuilder().setStandby(standby.address).build();
      primary.script = request -> new CompletableFuture<>();
      try (var owner = owner(Duration.ofMillis(10))) {
        DevCluster.flushAndEvict(owner.partition);
        assertEquals("ab", owner.get("a") + owner.get("b"));
      }
    }
  }

  @Test
  void theRequestThatLosesAHedgeIsCancelled() {
    try (var standby = new ScriptedNode()) {
      primary.route = standby.route = primary.route.toBuilder().setStandby(standby.address).build();
      try (var owner = owner(Duration.ofMillis(10))) {
        DevCluster.flushAndEvict(owner.partition);
        primary.script = request -> new CompletableFuture<>();
        // On a busy machine the primary may seem silent at first, and get no read.
        DevCluster.await(
            "a cancel",
            () -> owner.get("k" + standby.heard.size()) != null && !primary.cancelled.isEmpty());
        var reads = primary.heard.stream().filter(Request::hasRead).map(Request::getId).toList();
        assertTrue(primary.cancelled.stream().anyMatch(reads::contains), "" + primary.cancelled);
      }
    }
  }

  @Test
  void aNodeThatSaysThatItHoldsReadsBackIsNotSuspectAndIsBelievedForAWhile() {
    try (var owner = owner(DevCluster.LIMIT)) {
      DevCluster.flushAndEvict(owner.partition);
      var liveness = owner.partition.router.route().primary().liveness;
      liveness.suspect = true;
      primary.isSilent = primary.holdsBack = true;
      var keys = IntStream.range(0, Integer.MAX_VALUE).mapToObj(it -> bytes("k" + it)).iterator();
      DevCluster.await(
          "the notice",
          () -> {
            owner.partition.prefetch(List.of(keys.next()));
            return !liveness.suspect && liveness.holdsBack();
          });
      primary.holdsBack = false;
      DevCluster.await("the notice's end", () -> !liveness.holdsBack());
    }
  }

  /** A cold standby refuses until it has found the primary silent too. */
  @Test
  void aHedgeThatIsRefusedIsSentAgainWhileThePrimaryIsSilent() {
    try (var standby = new ScriptedNode()) {
      primary.route = standby.route = primary.route.toBuilder().setStandby(standby.address).build();
      standby.script =
          request ->
              standby.heard.size() < 3
                  ? ScriptedNode.refuse(Reason.UNAVAILABLE)
                  : ScriptedNode.serve(request);
      try (var owner = owner(Duration.ofMillis(10))) {
        DevCluster.flushAndEvict(owner.partition);
        primary.isSilent = true;
        assertEquals("k", owner.get("k"));
        // A second attempt, after the first's timeout, would go to the standby first.
        assertEquals(0, owner.partition.counters().standbyReads.sum());
      }
    }
  }

  @Test
  void aSuspectStandbyIsProbedAndSoComesBack() {
    try (var standby = new ScriptedNode()) {
      primary.route = standby.route = primary.route.toBuilder().setStandby(standby.address).build();
      try (var owner = owner(DevCluster.LIMIT)) {
        DevCluster.flushAndEvict(owner.partition);
        var liveness = owner.partition.router.route().standby().liveness;
        liveness.suspect = true;
        assertEquals("k", owner.get("k"));
        DevCluster.await("its answer to a probe", () -> !liveness.suspect);
        assertEquals(List.of(), standby.heard);
      }
    }
  }

  @Test
  void aStandbyThatDoesNotKnowTheTokenYetFailsNoRead() {
    try (var standby = new ScriptedNode()) {
      primary.route = standby.route = primary.route.toBuilder().setStandby(standby.address).build();
      standby.script = request -> ScriptedNode.refuse(Reason.DENIED);
      primary.script =
          request ->
              standby.heard.isEmpty()
                  ? ScriptedNode.refuse(Reason.BUSY)
                  : ScriptedNode.serve(request);
      try (var owner = owner(DevCluster.LIMIT)) {
        DevCluster.flushAndEvict(owner.partition);
        assertEquals("k", owner.get("k"));
      }
    }
  }
}

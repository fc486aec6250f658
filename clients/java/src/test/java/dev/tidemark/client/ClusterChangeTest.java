package dev.tidemark.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Wire.Route;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner whose cluster changes: its placement, or which cluster its nodes belong to. */
class ClusterChangeTest {
  private static final long FIRST = 1;
  private static final long SECOND = 2;
  private static final long VERSION = 10;

  private final ScriptedNode primary = new ScriptedNode();
  private final ScriptedNode other = new ScriptedNode();

  ClusterChangeTest() {
    primary.route = route(FIRST, VERSION, primary);
    other.route = primary.route;
  }

  @AfterEach
  void stop() {
    primary.close();
    other.close();
  }

  private Route route(long cluster, long version, ScriptedNode at) {
    var route = Route.newBuilder().setCluster(cluster).setVersion(version).setPrimary(at.address);
    return route.addMembers(primary.address).addMembers(other.address).build();
  }

  private static TestOwner owner(Duration timeout, ScriptedNode... seeds) {
    var addresses = Stream.of(seeds).map(seed -> seed.address).toList();
    return new TestOwner(
        new ClientConfig(addresses, 64 << 20, DevCluster.LIMIT, timeout, Credentials.NONE), "j");
  }

  @ParameterizedTest
  @ValueSource(longs = {VERSION - 1, VERSION, VERSION + 1})
  void anOwnerFollowsItsSeedIntoARecreatedCluster(long version) {
    try (var owner = owner(DevCluster.LIMIT, other)) {
      primary.close();
      other.route = route(SECOND, version, other);
      assertTrue(owner.put("a", "1").commit().partition.drain(DevCluster.LIMIT));
    }
  }

  /** It may go idle then, and hear of nothing more. */
  @Test
  void anOwnerHasTheRouteOfItsPrimariesPlacementOnceASegmentIsApplied() {
    try (var owner = owner(DevCluster.LIMIT, other)) {
      primary.route = route(FIRST, VERSION + 1, primary);
      primary.script =
          request -> {
            var reply = ScriptedNode.serve(request);
            reply.join().getProgressBuilder().setPlacementVersion(VERSION + 1);
            return reply;
          };
      assertTrue(owner.put("a", "1").commit().partition.drain(DevCluster.LIMIT));
      assertEquals(VERSION + 1, owner.partition.router.route().version());
    }
  }

  @Test
  void aSeedOfAnotherClusterIsNotFollowedWhileAMemberAnswers() {
    try (var owner = owner(DevCluster.LIMIT, primary)) {
      primary.route = route(SECOND, VERSION + 5, primary);
      owner.put("a", "1").commit();
      DevCluster.await(
          "several tries", () -> primary.refused.get() > 10 || !primary.heard.isEmpty());
      other.route = route(FIRST, VERSION + 1, other);
      assertTrue(owner.partition.drain(DevCluster.LIMIT));
      assertEquals(List.of(), primary.heard);
    }
  }

  @Test
  void aSeedIsFollowedIfTheOnlyMemberThatAnswersHasLostItsLease() {
    try (var owner = owner(DevCluster.LIMIT, other)) {
      primary.script = request -> ScriptedNode.refuse(Wire.Refusal.Reason.NOT_PRIMARY);
      primary.route = primary.route.toBuilder().setLapsed(true).build();
      other.route = route(SECOND, 1, other);
      assertTrue(owner.put("a", "1").commit().partition.drain(DevCluster.LIMIT));
    }
  }

  @Test
  void anOwnerFailsIfOnlyAnotherClusterAnswersAndAtNoSeed() {
    try (var owner = owner(Duration.ofSeconds(10), primary)) {
      primary.close();
      other.route = route(SECOND, 1, other);
      assertFalse(owner.put("a", "1").commit().partition.drain(DevCluster.LIMIT));
      var failure = owner.partition.failure();
      assertEquals(Failure.Kind.REOPEN, failure.kind());
      assertTrue(failure.getMessage().contains(other.address + " belongs to another cluster"));
      assertEquals(List.of(), other.heard);
    }
  }
}

package dev.tidemark.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.Route;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many owners with a tail and nothing to send cost a node few requests, and follow a takeover. */
class StandingWatchesTest {
  private static final int TASKS = 20;
  private static final Duration LOOK = Duration.ofSeconds(3);

  private final ScriptedNode primary = new ScriptedNode();
  private final ScriptedNode standby = new ScriptedNode();
  private final List<Request> atPrimary = record(primary);
  private final List<Request> atStandby = record(standby);
  private final ManualClock clock = new ManualClock();
  private final Client client =
      new Client(
          new ClientConfig(
              List.of(primary.address),
              64 << 20,
              DevCluster.LIMIT,
              DevCluster.LIMIT,
              Credentials.NONE),
          () -> false,
          clock);

  StandingWatchesTest() {
    primary.route = route(1, primary);
    standby.route = primary.route;
    for (int task = 0; task < TASKS; task++) {
      var partition = new TestOwner(client, "j", task).put("k", "v").commit().partition;
      await("a segment", () -> partition.offsets().applied() == 1);
    }
    DevCluster.await(
        "the watches",
        () -> {
          clock.advance(Duration.ofMillis(5));
          return watchers(atPrimary) == TASKS;
        });
    atPrimary.clear();
  }

  @AfterEach
  void stop() {
    client.close();
    primary.close();
    standby.close();
  }

  private static List<Request> record(ScriptedNode node) {
    var requests = new CopyOnWriteArrayList<Request>();
    var handler = node.handler;
    node.handler =
        request -> {
          requests.add(request);
          return handler.apply(request);
        };
    return requests;
  }

  private Route route(long version, ScriptedNode at) {
    var route = Route.newBuilder().setVersion(version).setPrimary(at.address);
    return route.addMembers(primary.address).addMembers(standby.address).build();
  }

  private static long watchers(List<Request> requests) {
    var watches = requests.stream().filter(Request::hasWatch).map(Request::getWatch);
    return watches.map(watch -> watch.getPartition().getTask()).distinct().count();
  }

  /** Time stands still meanwhile, so no timeout can bring it about. */
  private void await(String what, BooleanSupplier ready) {
    DevCluster.await(
        what,
        () -> {
          clock.advance(Duration.ZERO);
          return ready.getAsBoolean();
        });
  }

  @Test
  void aNodeIsAskedOnceForAllTheWatchesThatStandThere() {
    clock.jump(LOOK);
    await("a look", () -> !atPrimary.isEmpty());
    assertEquals(
        List.of(Request.BodyCase.LOCATE), atPrimary.stream().map(Request::getBodyCase).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void allFollowATakeoverFromAPrimaryThatIsFrozenOrHasLostItsLease(boolean isFrozen) {
    primary.isSilent = isFrozen;
    primary.route = primary.route.toBuilder().setLapsed(true).build();
    standby.route = route(2, standby);
    clock.jump(LOOK);
    clock.advance(Duration.ofMillis(isFrozen ? 500 : 0));
    await("the watches at the new primary", () -> watchers(atStandby) == TASKS);
  }
}

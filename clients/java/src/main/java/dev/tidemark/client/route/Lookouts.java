package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.LOOKOUT_EVERY_NANOS;
import static dev.tidemark.client.route.Constants.REFRESH_EVERY_NANOS;

import dev.tidemark.client.Clock;
import dev.tidemark.client.transport.Node;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Cancels a standing watch when its task has moved, at one request for each node and not for each
 * watch.
 *
 * <p>A primary answers a watch when it has news, but one that is frozen or has lost its lease may
 * never do so. So of the watches that stand at a node, one is its lookout and asks whether it is
 * well. All the others wait for the client to hear of a newer placement. See
 * journal/standing-watches.md.
 */
final class Lookouts {

  private record Watch(Router router, Node primary, CompletableFuture<?> call) {}

  private final NodeDirectory nodes;
  private final Clock clock;

  /** Oldest first. A node is here for as long as a look at it is scheduled or under way. */
  private final Map<Node, Set<Watch>> standing = new HashMap<>();

  private long cluster;
  private long newestVersion;

  Lookouts(NodeDirectory nodes, Clock clock) {
    this.nodes = nodes;
    this.clock = clock;
  }

  void add(Router router, Node primary, CompletableFuture<?> call) {
    var watch = new Watch(router, primary, call);
    long version;
    synchronized (this) {
      if (standing.putIfAbsent(primary, new LinkedHashSet<>()) == null) {
        lookLater(primary);
      }
      standing.get(primary).add(watch);
      version = newestVersion;
    }
    call.whenComplete((reply, thrown) -> remove(watch));
    follow(watch, version);
  }

  private synchronized void remove(Watch watch) {
    standing.get(watch.primary).remove(watch);
  }

  /** A route of the client's cluster has come. */
  synchronized void notePlacement(long ofCluster, long version) {
    if (ofCluster != cluster || version > newestVersion) {
      cluster = ofCluster;
      newestVersion = version;
      var all = standing.values().stream().flatMap(Set::stream);
      all.forEach(watch -> clock.schedule(0, () -> follow(watch, version)));
    }
  }

  /** Locates the watch's task until its route is of that placement. */
  private void follow(Watch watch, long version) {
    if (!hasEnded(watch) && watch.router.isBehind(version)) {
      var located = watch.router.refresh();
      located.whenComplete(
          (none, thrown) -> {
            if (!hasEnded(watch) && watch.router.isBehind(version)) {
              clock.unlessDone(watch.call, REFRESH_EVERY_NANOS, () -> follow(watch, version));
            }
          });
    }
  }

  /** Ends the watch if its task is known to have moved. */
  private static boolean hasEnded(Watch watch) {
    if (watch.router.route().primary() != watch.primary) {
      watch.call.cancel(false);
    }
    return watch.call.isDone();
  }

  private void lookLater(Node primary) {
    clock.schedule(LOOKOUT_EVERY_NANOS, () -> look(primary));
  }

  private void look(Node primary) {
    Watch lookout;
    synchronized (this) {
      lookout = standing.get(primary).stream().findFirst().orElse(null);
      if (lookout == null) {
        standing.remove(primary);
        return;
      }
    }
    var asked = clock.limit(nodes.ask(primary, lookout.router.task), REFRESH_EVERY_NANOS);
    asked.whenComplete(
        (route, thrown) -> {
          if (thrown == null && !route.getLapsed()) {
            lookLater(primary);
          } else {
            lookout.router.cancelOnReroute(lookout.call, primary, null, 0);
            lookout.call.whenComplete((reply, failure) -> lookLater(primary));
          }
        });
  }
}

package dev.tidemark.client;

import dev.tidemark.client.Node.Lane;
import dev.tidemark.client.Wire.Locate;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nodes that a client knows of. */
final class Nodes {
  static final long LOCATE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A node that has not said where a task lives by then is joined by the next one. */
  private static final long LOCATE_STAGGER_MS = 50;

  private final Config config;
  private final Map<String, Node> byAddress = new ConcurrentHashMap<>();

  /** From the last reply that named any. */
  private volatile List<String> members = List.of();

  Nodes(Config config) {
    this.config = config;
  }

  Node node(String address) {
    return byAddress.computeIfAbsent(address, key -> new Node(key, config.credentials()));
  }

  /** Asks one node where a task lives. */
  CompletableFuture<Route> ask(Node node, Locate task) {
    var reply = node.call(Lane.QUICK, Request.newBuilder().setLocate(task), LOCATE_LIMIT_NANOS);
    return reply.thenApply(
        body -> {
          if (body.getRoute().getMembersCount() > 0) {
            members = body.getRoute().getMembersList();
          }
          return body.getRoute();
        });
  }

  /**
   * Asks one node after another, without waiting long for any. {@code doubted} is asked last: a
   * node that has lost a task may be the last to know.
   */
  CompletableFuture<Route> locate(Locate task, Node doubted) {
    var known = Stream.concat(members.stream(), config.seeds().stream()).distinct().map(this::node);
    var nodes = known.collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(nodes);
    var ranks = nodes.stream().collect(Collectors.toMap(node -> node, node -> rank(node, doubted)));
    nodes.sort((left, right) -> ranks.get(left) - ranks.get(right));
    var route = new CompletableFuture<Route>();
    askInTurn(nodes, task, route)
        .whenComplete((none, thrown) -> route.completeExceptionally(CallError.of(thrown)));
    return route;
  }

  private static int rank(Node node, Node doubted) {
    return (node.suspect ? 2 : 0) + (node == doubted ? 1 : 0);
  }

  /** Completes once all who were asked have answered or failed. */
  private CompletableFuture<Void> askInTurn(
      List<Node> nodes, Locate task, CompletableFuture<Route> route) {
    if (nodes.isEmpty() || route.isDone()) {
      return CompletableFuture.completedFuture(null);
    }
    var asked = ask(nodes.get(0), task).thenAccept(route::complete);
    var turn = asked.exceptionally(thrown -> null);
    turn.completeOnTimeout(null, LOCATE_STAGGER_MS, TimeUnit.MILLISECONDS);
    var rest = turn.thenCompose(none -> askInTurn(nodes.subList(1, nodes.size()), task, route));
    return CompletableFuture.allOf(asked, rest);
  }

  void close() {
    byAddress.values().forEach(Node::close);
  }
}

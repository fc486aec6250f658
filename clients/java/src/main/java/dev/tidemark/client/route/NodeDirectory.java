package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.LOCATE_STAGGER_NANOS;
import static dev.tidemark.client.route.Constants.LOCATE_TIMEOUT_NANOS;
import static dev.tidemark.client.route.Constants.SLOW_PRIMARY_PART;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Clock;
import dev.tidemark.client.Wire;
import dev.tidemark.client.Wire.Locate;
import dev.tidemark.client.Wire.Refusal;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.Route;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.CredentialsLoader;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that a client knows of, and the id of its cluster.
 *
 * <p>Every request carries that id, since a node of another cluster may take over a known address.
 * The client switches clusters only if a configured seed belongs to the new one, and no member of
 * the old one answers with a valid lease.
 */
public final class NodeDirectory {

  private static final Logger LOG = LoggerFactory.getLogger(NodeDirectory.class);

  /** Since when only a node of another cluster has answered. */
  private record Stranded(long sinceNanos, String address) {}

  final Clock clock;
  final Ticker ticker;
  final Relays relays;
  final Lookouts lookouts;

  private final ClientConfig config;
  private final CredentialsLoader credentials;
  private final Map<String, Node> byAddress = new ConcurrentHashMap<>();

  /** By address. */
  private final Map<String, String> zones = new ConcurrentHashMap<>();

  private final Map<String, LongAdder> bytesByZone = new ConcurrentHashMap<>();

  /** By job. */
  private final Map<String, ReadReporter> readReporters = new ConcurrentHashMap<>();

  /** 0 until the first route has come. */
  private final AtomicLong cluster = new AtomicLong();

  /** From the last reply that named any. */
  private volatile List<String> members = List.of();

  private volatile Stranded stranded;
  private volatile boolean hasHadAnswer;

  public NodeDirectory(ClientConfig config, Clock clock) {
    this.clock = clock;
    ticker = new Ticker(clock, config.hedgeAfter());
    relays = new Relays(clock);
    lookouts = new Lookouts(this, clock);
    this.config = config;
    credentials = new CredentialsLoader(config.credentials());
  }

  public long cluster() {
    return cluster.get();
  }

  ReadReporter readReporter(String job) {
    return readReporters.computeIfAbsent(job, ReadReporter::new);
  }

  Node node(String address) {
    return byAddress.computeIfAbsent(
        address,
        key -> new Node(key, credentials, cluster::get, clock, bytes -> count(key, bytes)));
  }

  private void count(String address, int bytes) {
    bytesByZone
        .computeIfAbsent(zones.getOrDefault(address, ""), none -> new LongAdder())
        .add(bytes);
  }

  /** A route has named the node's zone. */
  Node node(String address, String zone) {
    zones.put(address, zone);
    return node(address);
  }

  /** What has gone to and from the nodes of some zones. A zone that is not known is empty. */
  public long bytes(Predicate<String> ofZone) {
    var counts = bytesByZone.entrySet().stream().filter(it -> ofZone.test(it.getKey()));
    return counts.mapToLong(it -> it.getValue().sum()).sum();
  }

  /** Of two nodes that have had no reads yet. */
  ReadTimes newReadTimes(Wire.Route route) {
    boolean prefersStandby =
        route.getStandbyZone().equals(config.readZone())
            && !route.getPrimaryZone().equals(config.readZone());
    return new ReadTimes(
        clock.nanos(), config.hedgeAfter().toNanos() / SLOW_PRIMARY_PART, prefersStandby);
  }

  void noteAnswer() {
    stranded = null;
  }

  /**
   * An error message, if for {@code timeout} only a cluster that has none of the seeds has
   * answered.
   */
  Optional<String> strandedFor(Duration timeout) {
    return Optional.ofNullable(stranded)
        .filter(it -> clock.nanos() - it.sinceNanos >= timeout.toNanos())
        .map(
            it ->
                "none of the configured nodes answers, and the node at "
                    + it.address
                    + " belongs to another cluster now; to use that cluster, configure the"
                    + " address of one of its nodes");
  }

  /** Asks one node where a task lives. */
  CompletableFuture<Route> ask(Node node, Locate task) {
    return ask(node, null, task);
  }

  /** The same through {@code relay}, unless that is null. */
  CompletableFuture<Route> ask(Node node, Node relay, Locate task) {
    var request = Request.newBuilder().setLocate(task);
    var reply = Relays.call(node, relay, Lane.QUICK, request, LOCATE_TIMEOUT_NANOS);
    return reply.thenApply(body -> accept(0, node, body.getRoute()));
  }

  /**
   * Learns the members from a route of the client's cluster. If the client's cluster id is still
   * {@code replaces}, it switches to the route's.
   */
  private Route accept(long replaces, Node node, Route route) {
    cluster.compareAndSet(replaces, route.getCluster());
    if (route.getCluster() != 0 && route.getCluster() != cluster()) {
      throw new CompletionException(new CallError(node.address + " is of another cluster"));
    }
    hasHadAnswer = true;
    lookouts.notePlacement(cluster(), route.getVersion());
    node.lapsed = route.getLapsed();
    noteAnswer();
    if (route.getMembersCount() > 0) {
      members = route.getMembersList();
    }
    return route;
  }

  /**
   * Asks the nodes with staggered starts. {@code askLast} is asked last: a former primary may be
   * the last to learn of a takeover.
   */
  CompletableFuture<Route> locate(Locate task, Node askLast) {
    var known = Stream.concat(members.stream(), config.seeds().stream()).distinct().map(this::node);
    var nodes = known.collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(nodes);
    var ranks = nodes.stream().collect(Collectors.toMap(node -> node, node -> rank(node, askLast)));
    nodes.sort((left, right) -> ranks.get(left) - ranks.get(right));
    var search = new Search(task);
    search.askInTurn(nodes).whenComplete((none, thrown) -> search.trySeeds(0, thrown));
    return search.route;
  }

  private static int rank(Node node, Node askLast) {
    return (node.liveness.suspect || node.lapsed ? 2 : 0) + (node == askLast ? 1 : 0);
  }

  /** One round of asking where a task lives. */
  private final class Search {
    final CompletableFuture<Route> route = new CompletableFuture<>();
    private final Locate task;
    private final long oldCluster = cluster();
    private final List<Node> foreignSeeds = new CopyOnWriteArrayList<>();
    private final Map<Node, CallError> mistakes = new ConcurrentHashMap<>();
    private volatile Node foreignMember;
    private volatile Route lapsed;

    Search(Locate task) {
      this.task = task;
    }

    /** Completes once all who were asked have answered or failed. */
    CompletableFuture<Void> askInTurn(List<Node> nodes) {
      if (nodes.isEmpty() || route.isDone()) {
        return CompletableFuture.completedFuture(null);
      }
      var node = nodes.get(0);
      var asked = ask(node, task).whenComplete((told, thrown) -> note(node, told, thrown));
      var turn = clock.afterEither(asked, LOCATE_STAGGER_NANOS);
      var rest = turn.thenCompose(none -> askInTurn(nodes.subList(1, nodes.size())));
      return CompletableFuture.allOf(asked, rest);
    }

    private void note(Node node, Route told, Throwable thrown) {
      if (told != null && told.getLapsed() && !foreignSeeds.isEmpty()) {
        lapsed = told;
      } else if (told != null) {
        route.complete(told);
      } else if (CallError.of(thrown).isWrongCluster() && config.seeds().contains(node.address)) {
        foreignSeeds.add(node);
      } else if (CallError.of(thrown).isWrongCluster()) {
        foreignMember = node;
      } else if (CallError.of(thrown).isMistake()) {
        mistakes.put(node, CallError.of(thrown));
      }
    }

    /**
     * Switches to the cluster of the first seed, from {@code index} on, that is in another cluster
     * and has a valid lease.
     */
    void trySeeds(int index, Throwable failure) {
      if (route.isDone()) {
        return;
      }
      if (index == foreignSeeds.size()) {
        giveUp(failure);
        return;
      }
      var seed = foreignSeeds.get(index);
      seed.callAnyCluster(Lane.QUICK, Request.newBuilder().setLocate(task), LOCATE_TIMEOUT_NANOS)
          .thenAccept(reply -> changeCluster(seed, reply.getRoute()))
          .whenComplete((none, thrown) -> trySeeds(index + 1, failure));
    }

    private void changeCluster(Node seed, Route told) {
      if (told.getLapsed()) {
        return;
      }
      if (cluster() == oldCluster) {
        LOG.warn("The cluster was replaced; following the seed {}", seed.address);
      }
      accept(oldCluster, seed, told);
      // Members of the new cluster were suspected for refusing the old one's requests.
      members.forEach(member -> node(member).liveness.suspect = false);
      route.complete(told);
    }

    private void giveUp(Throwable failure) {
      if (lapsed != null) {
        route.complete(lapsed);
        return;
      }
      var before = stranded;
      long sinceNanos = before == null ? clock.nanos() : before.sinceNanos;
      boolean isStranded = foreignMember != null && foreignSeeds.isEmpty();
      stranded = isStranded ? new Stranded(sinceNanos, foreignMember.address) : null;
      route.completeExceptionally(isMisconfigured() ? mistakesOfSeeds() : CallError.of(failure));
    }

    /** Once a node has answered, the client's settings are known to work, and a job should wait. */
    private boolean isMisconfigured() {
      return !hasHadAnswer
          && config.seeds().stream().allMatch(it -> mistakes.containsKey(node(it)));
    }

    private CallError mistakesOfSeeds() {
      var each = mistakes.values().stream().map(CallError::getMessage).sorted();
      var message =
          "no address of "
              + ClientConfig.NODES
              + " can be used. "
              + each.collect(Collectors.joining("; "));
      return new CallError(
          Refusal.newBuilder().setReason(Reason.INVALID).setMessage(message).build());
    }
  }

  public void close() {
    byAddress.values().forEach(Node::close);
  }
}

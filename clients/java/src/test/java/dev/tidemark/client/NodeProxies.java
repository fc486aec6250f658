package dev.tidemark.client;

import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Connection;
import dev.tidemark.client.transport.CredentialsLoader;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * One worker's network to real nodes: a proxy before each. Routes are rewritten to name the
 * proxies, so the nodes and other workers see none of its faults.
 */
public final class NodeProxies implements AutoCloseable {
  static final Function<Request, CompletableFuture<Void>> AT_ONCE =
      request -> CompletableFuture.completedFuture(null);

  private final Map<String, Proxy> byNode = new HashMap<>();

  final class Proxy {
    /** A request is passed on once this has completed. */
    volatile Function<Request, CompletableFuture<Void>> gate = AT_ONCE;

    final AtomicInteger reads = new AtomicInteger();
    final AtomicInteger relayedSegments = new AtomicInteger();
    final ScriptedNode listener = new ScriptedNode();
    private final Connection node;

    Proxy(String address) throws IOException {
      node = new Connection(address, new CredentialsLoader(Credentials.NONE));
      listener.handler = this::pass;
    }

    private CompletableFuture<Reply.Builder> pass(Request request) {
      reads.addAndGet(request.hasRead() ? 1 : 0);
      relayedSegments.addAndGet(request.getRelay().hasAppend() ? 1 : 0);
      return gate.apply(request)
          .thenCompose(open -> node.call(request.toBuilder()))
          .handle(NodeProxies.this::rewrite);
    }
  }

  public NodeProxies(DevCluster dev) throws IOException {
    for (var address : dev.nodes()) {
      byNode.put(address, new Proxy(address));
    }
  }

  public List<String> seeds() {
    return byNode.keySet().stream().map(this::addressFor).toList();
  }

  /** Holds all requests to {@code address}. They arrive, late, once the result is completed. */
  public CompletableFuture<Void> cutOff(String address) {
    var healed = new CompletableFuture<Void>();
    at(address).gate = request -> healed;
    return healed;
  }

  public ClientConfig config(long memoryBytes) {
    return new ClientConfig(
        seeds(), memoryBytes, Duration.ofMillis(10), DevCluster.LIMIT, Credentials.NONE);
  }

  /** The proxy that listens at {@code address}. */
  Proxy at(String address) {
    var found = byNode.values().stream().filter(it -> it.listener.address.equals(address));
    return found.findAny().orElseThrow();
  }

  private String addressFor(String node) {
    return node.isEmpty() ? node : byNode.get(node).listener.address;
  }

  private Reply.Builder rewrite(Reply answer, Throwable thrown) {
    var reply =
        thrown == null
            ? answer.toBuilder()
            : Reply.newBuilder().setRefusal(CallError.of(thrown).refusal);
    if (reply.hasRoute()) {
      rewrite(reply.getRouteBuilder());
    } else if (reply.getRefusal().hasRoute()) {
      rewrite(reply.getRefusalBuilder().getRouteBuilder());
    }
    return reply;
  }

  private void rewrite(Wire.Route.Builder route) {
    List<String> members = route.getMembersList().stream().map(this::addressFor).toList();
    route.clearMembers().addAllMembers(members);
    route.setPrimary(addressFor(route.getPrimary())).setStandby(addressFor(route.getStandby()));
  }

  @Override
  public void close() {
    for (var proxy : byNode.values()) {
      proxy.listener.close();
      proxy.node.close();
    }
  }
}

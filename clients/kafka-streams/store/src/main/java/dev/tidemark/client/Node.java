package dev.tidemark.client;

import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** One node: the connections to it, and whether it seems alive. */
final class Node {
  /**
   * A class of traffic. Each has its own connection, to avoid head-of-line blocking behind
   * segments.
   */
  enum Lane {
    QUICK,
    BULK
  }

  final String address;
  final HedgeDelay hedgeDelay = new HedgeDelay();

  /** A liveness probe is in flight. */
  final AtomicBoolean probed = new AtomicBoolean();

  /** It was silent or unreachable, and has answered nothing since. */
  volatile boolean suspect;

  /** Its last route said that its lease had expired. */
  volatile boolean lapsed;

  private final Credentials credentials;
  private final LongSupplier cluster;
  private final AtomicLong replies = new AtomicLong();
  private final Map<Lane, Connection> connections = new EnumMap<>(Lane.class);
  private boolean closed;

  Node(String address, Credentials credentials, LongSupplier cluster) {
    this.address = address;
    this.credentials = credentials;
    this.cluster = cluster;
  }

  /** How many replies have arrived on the connection for small requests. */
  long replies() {
    return replies.get();
  }

  /** Sends one request, without retries. A node of a different cluster refuses it. */
  CompletableFuture<Reply> call(Lane lane, Request.Builder request, long limitNanos) {
    return callAnyCluster(lane, request.setCluster(cluster.getAsLong()), limitNanos);
  }

  /** Sends the request without the cluster's id. */
  CompletableFuture<Reply> callAnyCluster(Lane lane, Request.Builder request, long limitNanos) {
    CompletableFuture<Reply> reply;
    try {
      reply = connection(lane).call(request);
    } catch (IOException | IllegalArgumentException e) {
      reply = CompletableFuture.failedFuture(new CallError("cannot reach " + address + ": " + e));
    }
    reply.whenComplete((body, thrown) -> note(lane, thrown));
    return reply.orTimeout(limitNanos, TimeUnit.NANOSECONDS);
  }

  private void note(Lane lane, Throwable thrown) {
    boolean refused =
        thrown instanceof CallError error && error.refusal != null && !error.isWrongCluster();
    if (lane == Lane.QUICK && (thrown == null || refused)) {
      replies.incrementAndGet();
      suspect = false;
    } else if (thrown instanceof CallError && !refused) {
      suspect = true;
    }
  }

  private synchronized Connection connection(Lane lane) throws IOException {
    if (closed) {
      throw new IOException("the client is closed");
    }
    var connection = connections.get(lane);
    if (connection == null || !connection.isOpen()) {
      connection = new Connection(address, credentials);
      connections.put(lane, connection);
    }
    return connection;
  }

  synchronized void close() {
    closed = true;
    connections.values().forEach(Connection::close);
  }
}

package dev.tidemark.client.transport;

import dev.tidemark.client.Clock;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: the connections to it, and whether it seems alive. */
public final class Node {
  /**
   * A class of traffic. Each has its own connection, to avoid head-of-line blocking behind
   * segments.
   */
  public enum Lane {
    QUICK,
    BULK
  }

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  public final String address;
  public final Liveness liveness;

  /** A liveness probe is in flight. */
  public final AtomicBoolean probed = new AtomicBoolean();

  /** Its last route said that its lease had expired. */
  public volatile boolean lapsed;

  private final CredentialsLoader credentials;
  private final Clock clock;
  private final IntConsumer traffic;
  private final LongSupplier cluster;
  private final Map<Lane, Connection> connections = new EnumMap<>(Lane.class);
  private volatile boolean closed;

  /** The log has said why it cannot be reached, and it has not answered since. */
  private final AtomicBoolean hasWarned = new AtomicBoolean();

  /** {@code traffic} is told the size of each frame, in either direction. */
  public Node(
      String address,
      CredentialsLoader credentials,
      LongSupplier cluster,
      Clock clock,
      IntConsumer traffic) {
    this.traffic = traffic;
    this.clock = clock;
    liveness = new Liveness(clock);
    this.address = address;
    this.credentials = credentials;
    this.cluster = cluster;
  }

  /** Sends one request, without retries. A node of a different cluster refuses it. */
  public CompletableFuture<Reply> call(Lane lane, Request.Builder request, long limitNanos) {
    return callAnyCluster(lane, request.setCluster(cluster.getAsLong()), limitNanos);
  }

  /** The same for an owner's read, whose caller keeps its own deadline. */
  public CompletableFuture<PackedAnswer> read(Lane lane, PackedRead read, Outbox outbox) {
    return send(lane, connection -> connection.read(read, cluster.getAsLong(), outbox));
  }

  /** Sends the request without the cluster's id. */
  public CompletableFuture<Reply> callAnyCluster(
      Lane lane, Request.Builder request, long limitNanos) {
    return clock.limit(send(lane, connection -> connection.call(request)), limitNanos);
  }

  private <T> CompletableFuture<T> send(
      Lane lane, Function<Connection, CompletableFuture<T>> call) {
    CompletableFuture<T> reply;
    try {
      reply = call.apply(connection(lane));
    } catch (IOException | IllegalArgumentException e) {
      reply = CompletableFuture.failedFuture(new CallError(address + ": " + e.getMessage()));
    }
    reply.whenComplete((body, thrown) -> note(lane, thrown));
    return reply;
  }

  private void note(Lane lane, Throwable thrown) {
    boolean refused =
        thrown instanceof CallError error && error.refusal != null && !error.isWrongCluster();
    if (lane == Lane.QUICK && (thrown == null || refused)) {
      liveness.noteReply();
    } else if (thrown instanceof CallError && !refused) {
      liveness.suspect = true;
    }
    if (thrown == null && hasWarned.get()) {
      hasWarned.set(false);
    } else if (thrown instanceof CallError error
        && error.refusal == null
        && !closed
        && !hasWarned.getAndSet(true)) {
      LOG.warn("Cannot reach {}", error.getMessage());
    }
  }

  private synchronized Connection connection(Lane lane) throws IOException {
    if (closed) {
      throw new IOException("the client is closed");
    }
    var connection = connections.get(lane);
    if (connection == null || !connection.isOpen()) {
      Runnable onHold = lane == Lane.QUICK ? liveness::noteHoldNotice : () -> {};
      connection = new Connection(address, credentials, InetAddress::getAllByName, traffic, onHold);
      connections.put(lane, connection);
    }
    return connection;
  }

  public void close() {
    List<Connection> open;
    synchronized (this) {
      closed = true;
      open = List.copyOf(connections.values());
    }
    // Without the lock, since this runs the callbacks of their calls.
    open.forEach(Connection::close);
  }
}

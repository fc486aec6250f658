package dev.tidemark.client.transport;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Holds requests back until {@link #flush}, so that those for one node share a message. */
public final class Outbox {
  /** Holds nothing back. */
  public static final Outbox NONE = new Outbox();

  static {
    NONE.flush();
  }

  private final Set<Connection> waiting = new HashSet<>();
  private volatile boolean isFlushed;

  /** A request has been queued on {@code connection}. */
  void add(Connection connection) {
    if (isFlushed || !hold(connection)) {
      connection.flush();
    }
  }

  private synchronized boolean hold(Connection connection) {
    if (!isFlushed) {
      waiting.add(connection);
    }
    return !isFlushed;
  }

  /** Sends what was held back. Later requests, such as retries, go at once. */
  public void flush() {
    List<Connection> connections;
    synchronized (this) {
      isFlushed = true;
      connections = List.copyOf(waiting);
      waiting.clear();
    }
    connections.forEach(Connection::flush);
  }
}

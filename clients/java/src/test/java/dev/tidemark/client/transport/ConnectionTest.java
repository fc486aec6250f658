package dev.tidemark.client.transport;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Credentials;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.ScriptedNode;
import dev.tidemark.client.Wire;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A node is reached at any address that it advertises, and again after any fault. */
class ConnectionTest {
  /** What is accepted while it hangs stays silent for ever. Later connections reach the node. */
  private static final class Machine implements AutoCloseable {
    final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    final List<Socket> accepted = new CopyOnWriteArrayList<>();
    volatile boolean hangs = true;

    Machine(String node) throws IOException {
      int port = port(node);
      run(
          () -> {
            while (true) {
              var socket = server.accept();
              accepted.add(socket);
              if (!hangs) {
                var onward = new Socket(InetAddress.getLoopbackAddress(), port);
                run(() -> socket.getInputStream().transferTo(onward.getOutputStream()));
                run(() -> onward.getInputStream().transferTo(socket.getOutputStream()));
              }
            }
          });
    }

    private static void run(Callable<?> work) {
      var thread = new Thread(new FutureTask<>(work));
      thread.setDaemon(true);
      thread.start();
    }

    @Override
    public void close() throws IOException {
      server.close();
      for (var socket : accepted) {
        socket.close();
      }
    }
  }

  /**
   * A node hangs while its kernel still accepts connections. Then its machine is reset, so that no
   * FIN or RST is ever sent for those, and the node comes back at the same address.
   */
  @Test
  void aConnectionThatIsStuckInItsHandshakeIsReplaced() throws IOException {
    try (var node = new ScriptedNode();
        var machine = new Machine(node.address)) {
      var address = "127.0.0.1:" + machine.server.getLocalPort();
      node.route = Wire.Route.newBuilder().setPrimary(address).setVersion(1).build();
      try (var client = client(address)) {
        DevCluster.await("a connection", () -> !isAnswered(client) && !machine.accepted.isEmpty());
        machine.hangs = false;
        DevCluster.await("an answer", () -> isAnswered(client));
      }
    }
  }

  /** It is 127.0.0.1, written for IPv6, so that the machine need not have IPv6. */
  @Test
  void aPrimaryIsReachedAtAnIpv6Address() {
    try (var node = new ScriptedNode();
        var client = client(node.address)) {
      var advertised = node.address.replace("127.0.0.1", "[::ffff:7f00:1]");
      node.route = Wire.Route.newBuilder().setPrimary(advertised).setVersion(1).build();
      DevCluster.await("an answer", () -> isAnswered(client));
    }
  }

  /** Docker makes such names. */
  @Test
  void aNodeIsReachedByANameWithAnUnderscore() throws IOException {
    try (var node = new ScriptedNode()) {
      InetAddress[] addresses = {InetAddress.getByName("127.0.0.1")};
      assertAnswers(node.address.replace("127.0.0.1", "fraud_node_1"), addresses, 1);
    }
  }

  /** Each connection has an even chance. */
  @Test
  void aNameWhoseFirstAddressHangsIsReachedAtAnother() throws IOException {
    InetAddress[] addresses = {
      InetAddress.getByName("127.0.0.2"), InetAddress.getByName("127.0.0.1")
    };
    try (var node = new ScriptedNode();
        var hung = new ServerSocket(port(node.address), 100, addresses[0])) {
      assertAnswers("nodes:" + hung.getLocalPort(), addresses, 40);
    }
  }

  @Test
  void aNodeFromBeforeTheFirstReleaseIsRefused() {
    try (var node = new ScriptedNode();
        var client = client(node.address)) {
      node.storeId = 0;
      DevCluster.await("an answer", () -> isAnswered(client));
      var open = Wire.Open.newBuilder();
      open.getPartitionBuilder().setJob("job").setStore("s");
      var failure =
          assertThrows(Failure.class, () -> client.open(open.build(), new PartitionCounters()));
      assertTrue(failure.isFatal() && failure.getMessage().contains("upgrade the nodes"));
    }
  }

  private static int port(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1));
  }

  /** On any of so many connections. */
  private static void assertAnswers(String name, InetAddress[] addresses, int tries)
      throws IOException {
    var connections = new ArrayList<Connection>();
    var replies = new ArrayList<CompletableFuture<Wire.Reply>>();
    try {
      while (connections.size() < tries) {
        var connection =
            new Connection(name, new CredentialsLoader(Credentials.NONE), host -> addresses);
        connections.add(connection);
        replies.add(connection.call(Wire.Request.newBuilder().setLocate(Wire.Locate.newBuilder())));
      }
      Predicate<CompletableFuture<?>> isAnswered =
          it -> it.isDone() && !it.isCompletedExceptionally();
      DevCluster.await(
          "an outcome",
          () -> replies.stream().allMatch(Future::isDone) || replies.stream().anyMatch(isAnswered));
      assertTrue(replies.stream().anyMatch(isAnswered), "no connection was answered");
    } finally {
      connections.forEach(Connection::close);
    }
  }

  private static Client client(String seed) {
    var timeout = Duration.ofSeconds(3);
    return new Client(
        new ClientConfig(List.of(seed), 1 << 20, Duration.ofMillis(10), timeout, Credentials.NONE));
  }

  private static boolean isAnswered(Client client) {
    try {
      client.describe(Wire.Partition.newBuilder().setJob("job").setStore("s").build());
      return true;
    } catch (Failure failure) {
      return false;
    }
  }
}

package dev.tidemark.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** A node is reached at any address that it advertises, and again after any fault. */
class ConnectionTest {
  /** What is accepted while it hangs stays silent for ever. Later connections reach the node. */
  private static final class Machine implements AutoCloseable {
    final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    final List<Socket> accepted = new CopyOnWriteArrayList<>();
    volatile boolean hangs = true;

    Machine(String node) throws IOException {
      int port = Integer.parseInt(node.substring(node.indexOf(':') + 1));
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

  private static Client client(String seed) {
    var timeout = Duration.ofSeconds(3);
    return new Client(
        new ClientConfig(
            List.of(seed), 1 << 20, Duration.ofMillis(10), timeout, DevCluster.NO_CREDENTIALS));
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

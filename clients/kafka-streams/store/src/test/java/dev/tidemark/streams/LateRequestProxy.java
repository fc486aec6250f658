package dev.tidemark.streams;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.Utils;

/** Stands before the tests' broker, and can hold a request back. */
final class LateRequestProxy implements AutoCloseable {
  private static final String HOST = Utils.getHost(Broker.ADDRESS);
  private static final int PORT = Utils.getPort(Broker.ADDRESS);

  /** The next {@code EndTxn} request. */
  final AtomicBoolean holdsNext = new AtomicBoolean();

  final AtomicBoolean holdsNextEpochRequest = new AtomicBoolean();

  /** Whether the held request's connection is closed. If not, its producer times it out. */
  volatile boolean cuts = true;

  /** Whether no {@code InitProducerId} request gets through. */
  volatile boolean dropsEpochRequests;

  final AtomicInteger epochRequests = new AtomicInteger();
  private volatile byte[] held;
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getByName(HOST));

  LateRequestProxy() throws IOException {
    start(
        () -> {
          while (true) {
            var client = server.accept();
            var broker = new Socket(HOST, PORT);
            start(() -> passRequests(client, broker));
            start(() -> passResponses(client, broker));
          }
        });
  }

  String address() {
    return HOST + ":" + server.getLocalPort();
  }

  /** Returns once the broker has answered the request that was held last. */
  void deliver() {
    try (var broker = new Socket(HOST, PORT)) {
      write(broker, held);
      read(broker);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void passRequests(Socket client, Socket broker) throws IOException {
    try (client;
        broker) {
      while (true) {
        var request = read(client);
        var api = ApiKeys.forId(ByteBuffer.wrap(request).getShort());
        if (api == ApiKeys.INIT_PRODUCER_ID) {
          epochRequests.incrementAndGet();
        }
        if ((api == ApiKeys.END_TXN && holdsNext.getAndSet(false))
            || (api == ApiKeys.INIT_PRODUCER_ID && holdsNextEpochRequest.getAndSet(false))) {
          held = request;
          if (cuts) {
            return;
          }
        } else if (api != ApiKeys.INIT_PRODUCER_ID || !dropsEpochRequests) {
          write(broker, request);
        }
      }
    }
  }

  /** Puts its own address where the broker has named itself. */
  private void passResponses(Socket client, Socket broker) throws IOException {
    try (client;
        broker) {
      while (true) {
        var response = new String(read(broker), StandardCharsets.ISO_8859_1);
        var changed = response.replace(encoded(PORT), encoded(server.getLocalPort()));
        write(client, changed.getBytes(StandardCharsets.ISO_8859_1));
      }
    }
  }

  private static String encoded(int port) {
    var bytes = ByteBuffer.allocate(Integer.BYTES).putInt(port).array();
    return HOST + new String(bytes, StandardCharsets.ISO_8859_1);
  }

  private static byte[] read(Socket from) throws IOException {
    var in = new DataInputStream(from.getInputStream());
    var frame = new byte[in.readInt()];
    in.readFully(frame);
    return frame;
  }

  private static void write(Socket to, byte[] frame) throws IOException {
    var sized = ByteBuffer.allocate(Integer.BYTES + frame.length).putInt(frame.length).put(frame);
    to.getOutputStream().write(sized.array());
  }

  private interface Loop {
    void run() throws IOException;
  }

  private static void start(Loop loop) {
    var thread =
        new Thread(
            () -> {
              try {
                loop.run();
              } catch (IOException closed) {
                // That is how each loop ends.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}

package dev.tidemark.example;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;

/** A TCP proxy on loopback that adds a round trip, all of it on the way to the server. */
final class DelayProxy implements AutoCloseable {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int QUEUED_CHUNKS = 256;

  private record Chunk(byte[] bytes, long dueNanos) {}

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final int serverPort;
  private final long delayNanos;

  DelayProxy(String server, Duration roundTrip) throws IOException {
    serverPort = Integer.parseInt(server.substring(server.indexOf(':') + 1));
    delayNanos = roundTrip.toNanos();
    start(this::accept, listener);
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private Void accept() throws IOException {
    while (true) {
      Socket client = listener.accept();
      start(() -> serve(client), client);
    }
  }

  private Void serve(Socket client) throws IOException {
    try (var server = new Socket(listener.getInetAddress(), serverPort)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      var queue = new ArrayBlockingQueue<Chunk>(QUEUED_CHUNKS);
      start(() -> receive(client, queue), client);
      start(() -> deliver(queue, server), server);
      var buffer = new byte[CHUNK_BYTES];
      for (int count; (count = server.getInputStream().read(buffer)) > 0; ) {
        client.getOutputStream().write(buffer, 0, count);
      }
    }
    return null;
  }

  private Void receive(Socket client, BlockingQueue<Chunk> queue) throws Exception {
    var buffer = new byte[CHUNK_BYTES];
    try {
      for (int count; (count = client.getInputStream().read(buffer)) > 0; ) {
        queue.put(new Chunk(Arrays.copyOf(buffer, count), System.nanoTime() + delayNanos));
      }
    } finally {
      queue.put(new Chunk(null, 0));
    }
    return null;
  }

  private static Void deliver(BlockingQueue<Chunk> queue, Socket server) throws Exception {
    for (Chunk chunk; (chunk = queue.take()).bytes != null; ) {
      while (chunk.dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(chunk.dueNanos - System.nanoTime());
      }
      server.getOutputStream().write(chunk.bytes);
    }
    return null;
  }

  /** Runs {@code work} on a thread of its own, and closes {@code socket} when it ends. */
  private static void start(Callable<Void> work, AutoCloseable socket) {
    Runnable body =
        () -> {
          try (socket) {
            work.call();
          } catch (Exception closed) {
            // The other side sees that too.
          }
        };
    var thread = new Thread(body, "delay-proxy");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() {
    try {
      listener.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.tidemark.client;

import dev.tidemark.client.Wire.Refusal;
import dev.tidemark.client.Wire.Replies;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.Requests;
import dev.tidemark.client.transport.FrameSocket;
import dev.tidemark.client.transport.FrameSocket.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A node for the replies that a real one cannot be made to give. Its one store starts empty. */
public final class ScriptedNode implements AutoCloseable {
  /** Answers reads and segments, which are also noted in {@link #heard}. */
  volatile Function<Request, CompletableFuture<Reply.Builder>> script = ScriptedNode::serve;

  /** Answers every request, and passes some on to {@link #script}. */
  volatile Function<Request, CompletableFuture<Reply.Builder>> handler = this::answer;

  /** A new stream is not read until this completes. */
  volatile CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);

  public volatile long storeId = 7;
  public volatile Wire.Route route;
  final List<Request> heard = new CopyOnWriteArrayList<>();
  final List<Wire.ReportReads> readReports = new CopyOnWriteArrayList<>();

  /** It drops every request, as a node that is paused seems to. */
  volatile boolean isSilent;

  /**
   * It meets each message with the notice that it holds the stream back, as a node with a long
   * queue does.
   */
  volatile boolean holdsBack;

  /** The ids of the reads that were cancelled. */
  final List<Long> cancelled = new CopyOnWriteArrayList<>();

  final AtomicInteger messages = new AtomicInteger();

  /** How many requests have named another cluster than that of {@link #route}. */
  final AtomicInteger refused = new AtomicInteger();

  public final String address;
  private final ServerSocket server;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DaemonThreads("scripted"));

  public ScriptedNode() {
    try {
      server = new ServerSocket(0, 100, InetAddress.getByName("127.0.0.1"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    address = "127.0.0.1:" + server.getLocalPort();
    route = Wire.Route.newBuilder().setPrimary(address).setVersion(1).build();
    threads.submit(this::accept);
  }

  /** Applies any segment, and finds any key, with itself as its value. */
  static CompletableFuture<Reply.Builder> serve(Request request) {
    var reply = Reply.newBuilder();
    if (request.hasAppend()) {
      reply.getProgressBuilder().setApplied(request.getAppend().getEnd());
    } else {
      var answer = reply.getAnswersBuilder().addStoresBuilder();
      var keys = request.getRead().getStores(0).getKeysList();
      keys.forEach(key -> answer.addLookupsBuilder().setValue(key));
    }
    return CompletableFuture.completedFuture(reply);
  }

  static CompletableFuture<Reply.Builder> refuse(Refusal.Reason reason) {
    var refusal = Refusal.newBuilder().setReason(reason);
    return CompletableFuture.completedFuture(Reply.newBuilder().setRefusal(refusal));
  }

  private CompletableFuture<Reply.Builder> answer(Request request) {
    if (request.getCluster() != 0 && request.getCluster() != route.getCluster()) {
      refused.incrementAndGet();
      return refuse(Refusal.Reason.WRONG_CLUSTER);
    }
    var reply = Reply.newBuilder();
    switch (request.getBodyCase()) {
      case LOCATE -> reply.setRoute(route);
      case DESCRIBE, OPEN -> reply.getDescriptionBuilder().setIncarnation(1).setStoreId(storeId);
      case REPORT_READS -> {
        readReports.add(request.getReportReads());
        reply.getDoneBuilder();
      }
      case WATCH, WATCH_READERS -> {
        return new CompletableFuture<>();
      }
      default -> {
        heard.add(request);
        return script.apply(request);
      }
    }
    return CompletableFuture.completedFuture(reply);
  }

  private Void accept() throws IOException {
    while (true) {
      var socket = server.accept();
      sockets.add(socket);
      socket.setTcpNoDelay(true);
      threads.submit(() -> listen(socket));
    }
  }

  private Void listen(Socket socket) throws Exception {
    try (socket) {
      socket.getInputStream().readNBytes(FrameSocket.PREFACE.length);
      var frames = new FrameSocket(socket, bytes -> {});
      frames.read();
      send(frames, Kind.HELLO, new byte[0]);
      threads.submit(() -> sendHeartbeats(frames));
      reading.get();
      for (var packed = new PackedTranslator(); ; ) {
        var frame = frames.read();
        if (frame.kind() == Kind.MESSAGE) {
          var message = Requests.parseFrom(frame.payload());
          cancelled.addAll(message.getCancelledList());
          handle(frames, message.getRequestsList(), false);
        } else if (frame.kind() == Kind.PACKED) {
          handle(frames, packed.requests(frame.payload()), true);
        }
      }
    }
  }

  private void handle(FrameSocket frames, List<Request> requests, boolean arePacked) {
    messages.incrementAndGet();
    if (holdsBack) {
      send(frames, Kind.MESSAGE, Replies.newBuilder().setIsHeldBack(true).build().toByteArray());
    }
    for (var request : isSilent ? List.<Request>of() : requests) {
      handler
          .apply(request)
          .thenAccept(
              reply -> {
                if (arePacked && reply.hasAnswers()) {
                  send(
                      frames,
                      Kind.PACKED,
                      PackedTranslator.answer(request, reply.getAnswers().getStores(0)));
                } else {
                  var replies = Replies.newBuilder().addReplies(reply.setId(request.getId()));
                  send(frames, Kind.MESSAGE, replies.build().toByteArray());
                }
              });
    }
  }

  private static Void sendHeartbeats(FrameSocket frames) throws InterruptedException {
    while (true) {
      Thread.sleep(1000);
      send(frames, Kind.HEARTBEAT, new byte[0]);
    }
  }

  private static void send(FrameSocket frames, Kind kind, byte[] payload) {
    synchronized (frames) {
      try {
        frames.write(kind, payload, payload.length);
        frames.flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void close() {
    try {
      server.close();
      threads.shutdownNow();
      for (var socket : sockets) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

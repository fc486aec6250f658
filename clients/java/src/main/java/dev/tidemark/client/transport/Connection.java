package dev.tidemark.client.transport;

import static dev.tidemark.client.transport.Constants.CONNECT_TIMEOUT_MS;
import static dev.tidemark.client.transport.Constants.HEARTBEAT_INTERVAL;
import static dev.tidemark.client.transport.Constants.SEND_BUFFER_BYTES;
import static dev.tidemark.client.transport.Constants.SILENCE_TIMEOUT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import dev.tidemark.client.DaemonThreads;
import dev.tidemark.client.Wire.Refusal;
import dev.tidemark.client.Wire.Replies;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.Requests;
import dev.tidemark.client.transport.FrameSocket.Frame;
import dev.tidemark.client.transport.FrameSocket.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ProxySelector;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;

/**
 * One connection to a node. A broken one is replaced, not reconnected.
 *
 * <p>One thread connects, then reads and completes the replies. Another writes. So no caller ever
 * waits for the socket.
 */
public final class Connection {
  private final String address;
  private final Resolver resolver;
  private final IntConsumer traffic;
  private final Runnable onHoldNotice;
  private final CredentialsLoader loader;
  private final CredentialsLoader.Contents credentials;
  private final Map<Long, Call> waiting = new ConcurrentHashMap<>();
  private final SendQueue queue = new SendQueue();
  private final AtomicLong lastId = new AtomicLong();
  private final AtomicReference<CallError> broken = new AtomicReference<>();

  /** Below any TLS, so that closing it waits for nothing. */
  private volatile Socket socket = new Socket();

  /** Null until the node has answered the hello. */
  private volatile Thread writer;

  public Connection(String address, CredentialsLoader loader) throws IOException {
    this(address, loader, InetAddress::getAllByName);
  }

  Connection(String address, CredentialsLoader loader, Resolver.Lookup lookup) throws IOException {
    this(address, loader, lookup, bytes -> {}, () -> {});
  }

  /** {@code onHoldNotice} is run whenever the node says that it holds the requests back. */
  Connection(
      String address,
      CredentialsLoader loader,
      Resolver.Lookup lookup,
      IntConsumer traffic,
      Runnable onHoldNotice)
      throws IOException {
    this.onHoldNotice = onHoldNotice;
    this.traffic = traffic;
    this.address = address;
    this.loader = loader;
    credentials = loader.load();
    resolver = new Resolver(Address.parse(address), lookup, loader.needsLoopback());
    thread("tidemark-reader", this::connectAndRead).start();
  }

  private interface Loop {
    void run() throws IOException, InterruptedException;
  }

  private Thread thread(String name, Loop loop) {
    return new DaemonThreads(name)
        .newThread(
            () -> {
              try {
                loop.run();
              } catch (IOException | InterruptedException | RuntimeException | Error e) {
                fail(explain(e));
              }
            });
  }

  boolean isOpen() {
    return broken.get() == null;
  }

  /**
   * The reply fails with a {@link CallError}. Cancelling it removes a request that is still queued.
   */
  public CompletableFuture<Reply> call(Request.Builder request) {
    var reply = new CompletableFuture<Reply>();
    send(new Call.Message(request.setId(lastId.incrementAndGet()).build(), reply), Outbox.NONE);
    return reply;
  }

  /** The same for an owner's read, which is cancelled on the node too. */
  CompletableFuture<PackedAnswer> read(PackedRead read, long cluster, Outbox outbox) {
    var reply = new CompletableFuture<PackedAnswer>();
    send(new Call.Read(lastId.incrementAndGet(), cluster, read, reply), outbox);
    return reply;
  }

  private void send(Call call, Outbox outbox) {
    waiting.put(call.id(), call);
    call.reply()
        .whenComplete(
            (reply, thrown) -> {
              waiting.remove(call.id());
              boolean wasSent = thrown != null && !queue.remove(call);
              // One that has timed out goes on: its retry needs the blocks that it is loading.
              if (wasSent && call instanceof Call.Read && call.reply().isCancelled()) {
                queue.add(List.of(new Call.Cancel(call.id())));
              }
            });
    outbox.add(queue, call);
    if (!isOpen()) {
      call.reply().completeExceptionally(broken.get());
    }
  }

  private void connectAndRead() throws IOException {
    connect();
    var frames = new FrameSocket(credentials.secure(socket, resolver.address()), traffic);
    frames.greet(credentials.hello());
    var first = readUnlessClosed(frames);
    if (first.kind() != Kind.HELLO) {
      throw new FrameSocket.UnknownKind(first.kind().ordinal());
    }
    writer = thread("tidemark-writer", () -> write(frames));
    writer.start();
    while (isOpen()) {
      take(readUnlessClosed(frames));
    }
  }

  /** To the first of the name's addresses that accepts. */
  private void connect() throws IOException {
    for (var targets = resolver.find(ProxySelector.getDefault()).iterator(); ; ) {
      var target = targets.next();
      socket = new Socket(target.proxy());
      if (!isOpen()) {
        socket.close();
      }
      try {
        socket.connect(target.address(), CONNECT_TIMEOUT_MS);
        socket.setSendBufferSize(SEND_BUFFER_BYTES);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(SILENCE_TIMEOUT_MS);
        return;
      } catch (IOException e) {
        socket.close();
        if (!targets.hasNext()) {
          throw e;
        }
      }
    }
  }

  private static Frame readUnlessClosed(FrameSocket frames) throws IOException {
    var frame = frames.read();
    var payload = frame.payload();
    if (frame.kind() == Kind.CLOSE && payload.length > 0) {
      throw new Diagnosis.ClosedByNode(
          payload[0], new String(payload, 1, payload.length - 1, UTF_8));
    }
    return frame;
  }

  private void take(Frame frame) throws IOException {
    switch (frame.kind()) {
      case MESSAGE -> {
        var replies = Replies.parseFrom(frame.payload());
        if (replies.getIsHeldBack()) {
          onHoldNotice.run();
        }
        replies.getRepliesList().forEach(this::take);
      }
      case PACKED -> {
        for (var input = CodedInputStream.newInstance(frame.payload()); !input.isAtEnd(); ) {
          var answer = PackedAnswer.read(input);
          if (waiting.get(answer.id()) instanceof Call.Read read) {
            read.reply().complete(answer);
          }
        }
      }
      case HEARTBEAT -> {}
      default -> throw new FrameSocket.UnknownKind(frame.kind().ordinal());
    }
  }

  private void take(Reply reply) {
    var call = waiting.get(reply.getId());
    if (call != null && reply.hasRefusal()) {
      call.reply().completeExceptionally(new CallError(reply.getRefusal()));
    } else if (call instanceof Call.Message message) {
      message.reply().complete(reply);
    }
  }

  private void write(FrameSocket frames) throws IOException, InterruptedException {
    var reads = new PackedEntries();
    while (isOpen()) {
      var calls = queue.take(HEARTBEAT_INTERVAL);
      var requests = Requests.newBuilder();
      for (var call : calls) {
        if (call instanceof Call.Read read) {
          reads.add(read.id(), read.cluster(), read.read());
        } else if (call instanceof Call.Message message) {
          requests.addRequests(message.request());
        } else {
          requests.addCancelled(call.id());
        }
      }
      int inMessage = requests.getRequestsCount() + requests.getCancelledCount();
      if (inMessage < calls.size() || calls.isEmpty()) {
        var kind = calls.isEmpty() ? Kind.HEARTBEAT : Kind.PACKED;
        frames.write(kind, reads.payload.array(), reads.payload.length());
        reads.payload.clear();
      }
      if (inMessage > 0) {
        frames.write(requests.build());
      }
      frames.flush();
    }
  }

  public void close() {
    fail(new CallError(address + ": the client is closed"));
  }

  private void fail(CallError error) {
    if (!broken.compareAndSet(null, error)) {
      return;
    }
    try {
      socket.close();
    } catch (IOException e) {
      // It is of no more use either way.
    }
    waiting.values().forEach(call -> call.reply().completeExceptionally(error));
    if (writer != null) {
      writer.interrupt();
    }
  }

  private CallError explain(Throwable thrown) {
    boolean wasAdmitted = writer != null;
    var diagnosis = Diagnosis.of(thrown);
    var message = address + ": " + diagnosis.why();
    // Calls in flight on a revoked token can be retried: the next connection may have a new one.
    boolean isDenied =
        thrown instanceof Diagnosis.ClosedByNode closed
            ? closed.isUnauthenticated() && !wasAdmitted && !hasNewToken()
            : thrown instanceof Resolver.TokenExposed;
    var refusal = Refusal.newBuilder().setReason(Refusal.Reason.DENIED).setMessage(message);
    return isDenied
        ? new CallError(refusal.build())
        : new CallError(message, !wasAdmitted && diagnosis.isMistake());
  }

  /** The token may have been replaced, and then revoked, while this connection was being made. */
  private boolean hasNewToken() {
    try {
      return !Objects.equals(loader.load().token(), credentials.token());
    } catch (IOException e) {
      return false;
    }
  }
}

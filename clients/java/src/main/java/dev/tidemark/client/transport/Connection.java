package dev.tidemark.client.transport;

import static dev.tidemark.client.transport.Constants.CONNECT_TIMEOUT_MS;
import static dev.tidemark.client.transport.Constants.HANDSHAKE_TIMEOUT_MS;
import static dev.tidemark.client.transport.Constants.MAX_SHARED_MESSAGE_BYTES;
import static dev.tidemark.client.transport.Constants.WINDOW_BYTES;

import dev.tidemark.client.Clock;
import dev.tidemark.client.Wire.Refusal;
import dev.tidemark.client.Wire.Replies;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.Requests;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.protobuf.lite.ProtoLiteUtils;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;

/** The client side of one gRPC stream. A broken one is replaced, not reconnected. */
public final class Connection extends ClientCall.Listener<Replies> {
  private static final int MAX_MESSAGE_BYTES = 16 << 20;

  public static final MethodDescriptor<Requests, Replies> EXCHANGE =
      MethodDescriptor.newBuilder(
              ProtoLiteUtils.marshaller(Requests.getDefaultInstance()),
              ProtoLiteUtils.marshaller(Replies.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName("tidemark.v1.Tidemark/Exchange")
          .build();

  private final String address;
  private final CredentialsLoader loader;
  private final CredentialsLoader.Contents credentials;
  private final ManagedChannel channel;
  private final ClientCall<Requests, Replies> stream;
  private final Map<Long, CompletableFuture<Reply>> waiting = new ConcurrentHashMap<>();

  /** gRPC buffers without limit, so requests queue here, where they can be cancelled. */
  private final NavigableMap<Long, Request> unsent = new ConcurrentSkipListMap<>();

  /**
   * The same for requests that start a segment, which wait behind all others. So on a slow link
   * only a few segments are under way at once, and each ends before the node gives up on its parts.
   */
  private final NavigableMap<Long, Request> unstarted = new ConcurrentSkipListMap<>();

  private volatile CallError broken;
  private long lastId;
  private boolean admitted;

  public Connection(String address, CredentialsLoader loader, Clock clock) throws IOException {
    this(address, loader, clock, InetAddress::getAllByName);
  }

  @SuppressWarnings("deprecation") // Its replacement is a registry for the whole process.
  Connection(String address, CredentialsLoader loader, Clock clock, Resolver.Lookup lookup)
      throws IOException {
    this.address = address;
    this.loader = loader;
    credentials = loader.load();
    var builder = NettyChannelBuilder.forTarget(Resolver.TARGET, credentials.channel());
    builder.nameResolverFactory(
        new Resolver(Address.parse(address), lookup, loader.needsLoopback()));
    if (credentials.serverName() != null) {
      builder.overrideAuthority(credentials.serverName());
    }
    channel =
        builder
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            // The shortest that gRPC for Java allows.
            .keepAliveTime(10, TimeUnit.SECONDS)
            .keepAliveTimeout(5, TimeUnit.SECONDS)
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .disableRetry()
            .directExecutor()
            .build();
    stream = channel.newCall(EXCHANGE, CallOptions.DEFAULT);
    stream.start(this, credentials.headers());
    stream.request(Integer.MAX_VALUE);
    clock.schedule(TimeUnit.MILLISECONDS.toNanos(HANDSHAKE_TIMEOUT_MS), this::closeUnlessConnected);
  }

  /** gRPC has no time limit for the handshake, and sends no keep-alives until it is done. */
  private void closeUnlessConnected() {
    if (channel.getState(false) == ConnectivityState.CONNECTING) {
      channel.shutdownNow();
    }
  }

  boolean isOpen() {
    return broken == null;
  }

  /**
   * The reply fails with a {@link CallError}. Cancelling it removes a request that is still queued.
   */
  public CompletableFuture<Reply> call(Request.Builder request) {
    return call(request, Outbox.NONE);
  }

  CompletableFuture<Reply> call(Request.Builder request, Outbox outbox) {
    var reply = new CompletableFuture<Reply>();
    synchronized (this) {
      long id = ++lastId;
      waiting.put(id, reply);
      (startsSegment(request) ? unstarted : unsent).put(id, request.setId(id).build());
      reply.whenComplete((body, error) -> forget(id));
    }
    outbox.add(this);
    if (broken != null) {
      reply.completeExceptionally(broken);
    }
    return reply;
  }

  private static boolean startsSegment(Request.Builder request) {
    var relay = request.getRelay();
    var append = relay.hasAppend() ? relay.getAppend() : request.getAppend();
    return (request.hasAppend() || relay.hasAppend()) && append.getPart().getIndex() == 0;
  }

  private void forget(long id) {
    waiting.remove(id);
    unsent.remove(id);
    unstarted.remove(id);
  }

  public void close() {
    channel.shutdownNow();
  }

  @Override
  public void onReady() {
    flush();
  }

  /** Sends what is queued, as far as the stream takes it. */
  synchronized void flush() {
    while (stream.isReady()) {
      var message = Requests.newBuilder();
      long roomBytes = fill(message, unsent, MAX_SHARED_MESSAGE_BYTES);
      if (unsent.isEmpty()) {
        fill(message, unstarted, roomBytes);
      }
      if (message.getRequestsCount() == 0) {
        return;
      }
      stream.sendMessage(message.build());
    }
  }

  /** Moves the oldest requests to {@code message}, and returns the room that is left. */
  private static long fill(Requests.Builder message, Map<Long, Request> queue, long roomBytes) {
    for (var requests = queue.values().iterator(); requests.hasNext(); requests.remove()) {
      var request = requests.next();
      if (request.getSerializedSize() > roomBytes && message.getRequestsCount() > 0) {
        break;
      }
      roomBytes -= request.getSerializedSize();
      message.addRequests(request);
    }
    return roomBytes;
  }

  @Override
  public void onHeaders(Metadata headers) {
    admitted = true;
  }

  @Override
  public void onMessage(Replies replies) {
    for (var reply : replies.getRepliesList()) {
      var caller = waiting.get(reply.getId());
      if (caller != null && reply.hasRefusal()) {
        caller.completeExceptionally(new CallError(reply.getRefusal()));
      } else if (caller != null) {
        caller.complete(reply);
      }
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    var diagnosis = Diagnosis.of(status);
    var message = address + ": " + diagnosis.why();
    // Calls in flight on a revoked token can be retried: the next stream may have a new token.
    boolean denied = status.getCode() == Status.Code.UNAUTHENTICATED && !admitted && !hasNewToken();
    denied |= status.getCause() instanceof Resolver.TokenExposed;
    var refusal = Refusal.newBuilder().setReason(Refusal.Reason.DENIED).setMessage(message);
    broken =
        denied
            ? new CallError(refusal.build())
            : new CallError(message, !admitted && diagnosis.isMistake());
    waiting.values().forEach(caller -> caller.completeExceptionally(broken));
    close();
  }

  /** The token may have been replaced, and then revoked, while this stream was being opened. */
  private boolean hasNewToken() {
    try {
      return !Objects.equals(loader.load().token(), credentials.token());
    } catch (IOException e) {
      return false;
    }
  }
}

package dev.tidemark.client;

import dev.tidemark.client.Wire.Refusal;
import dev.tidemark.client.Wire.Replies;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.Requests;
import dev.tidemark.client.transport.Connection;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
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

  /** It drops every request, as a node that is paused seems to. */
  volatile boolean isSilent;

  final AtomicInteger messages = new AtomicInteger();

  /** How many requests have named another cluster than that of {@link #route}. */
  final AtomicInteger refused = new AtomicInteger();

  public final String address;
  private final Server server;

  public ScriptedNode() {
    var service = ServerServiceDefinition.builder(Connection.EXCHANGE.getServiceName());
    var builder = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0));
    builder.addService(service.addMethod(Connection.EXCHANGE, this::listen).build());
    try {
      server = builder.flowControlWindow(1 << 20).build().start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    address = "127.0.0.1:" + server.getPort();
    route = Wire.Route.newBuilder().setPrimary(address).setVersion(1).build();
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
      case WATCH -> {
        return new CompletableFuture<>();
      }
      default -> {
        heard.add(request);
        return script.apply(request);
      }
    }
    return CompletableFuture.completedFuture(reply);
  }

  private ServerCall.Listener<Requests> listen(ServerCall<Requests, Replies> call, Metadata sent) {
    call.sendHeaders(new Metadata());
    reading.thenRun(() -> call.request(Integer.MAX_VALUE));
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(Requests requests) {
        messages.incrementAndGet();
        if (isSilent) {
          return;
        }
        for (var request : requests.getRequestsList()) {
          handler.apply(request).thenAccept(reply -> send(reply.setId(request.getId())));
        }
      }

      private synchronized void send(Reply.Builder reply) {
        call.sendMessage(Replies.newBuilder().addReplies(reply).build());
      }
    };
  }

  @Override
  public void close() {
    server.shutdownNow();
  }
}

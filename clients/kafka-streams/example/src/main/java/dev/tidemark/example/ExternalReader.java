package dev.tidemark.example;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tidemark.client.Wire;
import dev.tidemark.example.StoreCall.Store;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Reads the audit's stores from outside the job, using only the gRPC schema. */
final class ExternalReader implements AutoCloseable {
  /** A page from {@code start} on, or from just before it backwards, and what came back. */
  record Read(
      Store store,
      int task,
      long atLeast,
      String start,
      boolean isReverse,
      int limit,
      long offset,
      Map<String, String> rows,
      boolean hasMore) {}

  private static final MethodDescriptor<Wire.Request, Wire.Reply> CALL =
      MethodDescriptor.newBuilder(
              new Coder<>(Wire.Request.getDefaultInstance()),
              new Coder<>(Wire.Reply.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("tidemark.v1.Tidemark/Call")
          .build();

  private static final List<String> COUNTERS =
      List.of(
          "disk_hits",
          "miss_gets",
          "hedged_gets",
          "index_filter_evictions",
          "flushes",
          "compacted_bytes",
          "fenced_segments",
          "rejected_requests.write_stall");

  private final Map<String, Long> seen = new HashMap<>();
  private final List<ManagedChannel> nodes = new ArrayList<>();

  ExternalReader(String addresses) {
    for (String address : addresses.split(",")) {
      var channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create());
      nodes.add(channel.maxInboundMessageSize(16 << 20).build());
    }
  }

  Optional<Read> read(
      Store store, int task, long atLeast, String start, boolean isReverse, int limit) {
    var range = Wire.Range.newBuilder().setReverse(isReverse).setLimit(limit);
    var bound = ByteString.copyFrom(StoreCall.bytes(start));
    var wanted =
        Wire.StoreRead.newBuilder()
            .setStore(store.title + store.suffix)
            .setAtLeast(atLeast)
            .addRanges(isReverse ? range.setEnd(bound) : range.setStart(bound));
    var read = Wire.Read.newBuilder().setJob(RecordingProcessor.JOB).setTask(task).setWaitMs(200);
    return ask(Wire.Request.newBuilder().setRead(read.addStores(wanted)))
        .map(reply -> reply.getAnswers().getStores(0))
        .map(
            answer -> {
              var rows = new LinkedHashMap<String, String>();
              for (var row : answer.getPages(0).getRowsList()) {
                String value = row.getValue().substring(Long.BYTES).toStringUtf8();
                rows.put(StoreCall.hex(row.getKey().toByteArray()), StoreModel.brief(value));
              }
              boolean hasMore = answer.getPages(0).getMore();
              return new Read(
                  store, task, atLeast, start, isReverse, limit, answer.getOffset(), rows, hasMore);
            });
  }

  Optional<Long> durable(Store store, int task) {
    return describe(RecordingProcessor.JOB, store.title + store.suffix, task)
        .map(Wire.Description::getDurable);
  }

  Optional<Wire.Description> describe(String job, String store, int task) {
    var partition = Wire.Partition.newBuilder().setJob(job).setStore(store).setTask(task);
    var describe = Wire.Describe.newBuilder().setFromMemory(true).setPartition(partition);
    return ask(Wire.Request.newBuilder().setDescribe(describe)).map(Wire.Reply::getDescription);
  }

  /** Adds the increase in some of the nodes' counters since the last call to the verdict. */
  void watch(AuditResult result) {
    var status = Wire.Request.newBuilder().setStatus(Wire.Status.getDefaultInstance());
    for (ManagedChannel node : nodes) {
      var metrics = ask(node, status).map(it -> it.getStatus().getMetricsMap()).orElse(Map.of());
      for (String name : COUNTERS.stream().filter(metrics::containsKey).toList()) {
        Long before = seen.put(node.authority() + name, metrics.get(name));
        result.count(
            "node " + name, Math.max(0, metrics.get(name) - (before == null ? 0 : before)));
      }
    }
  }

  /** Asks every node in turn, so that a stale primary gets the chance to answer. */
  private Optional<Wire.Reply> ask(Wire.Request.Builder request) {
    Collections.shuffle(nodes);
    return nodes.stream().flatMap(node -> ask(node, request).stream()).findFirst();
  }

  private static Optional<Wire.Reply> ask(ManagedChannel node, Wire.Request.Builder request) {
    try {
      var options = CallOptions.DEFAULT.withDeadlineAfter(3, TimeUnit.SECONDS);
      var reply = ClientCalls.blockingUnaryCall(node, CALL, options, request.build());
      if (reply.getRefusal().getReason() == Wire.Refusal.Reason.CORRUPT) {
        throw new IllegalStateException(reply.getRefusal().getMessage());
      }
      return Optional.of(reply).filter(it -> !it.hasRefusal());
    } catch (StatusRuntimeException away) {
      node.resetConnectBackoff();
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    nodes.forEach(ManagedChannel::shutdownNow);
  }

  private record Coder<T extends Message>(T empty) implements MethodDescriptor.Marshaller<T> {
    @Override
    public InputStream stream(T message) {
      return message.toByteString().newInput();
    }

    @Override
    @SuppressWarnings("unchecked")
    public T parse(InputStream bytes) {
      try {
        return (T) empty.getParserForType().parseFrom(bytes);
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }
}

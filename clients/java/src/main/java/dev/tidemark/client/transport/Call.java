package dev.tidemark.client.transport;

import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import java.util.concurrent.CompletableFuture;

/** What a connection sends, and who waits for the reply. */
sealed interface Call {
  long id();

  int sizeBytes();

  CompletableFuture<?> reply();

  /** It goes in a message frame. */
  record Message(Request request, CompletableFuture<Reply> reply) implements Call {
    @Override
    public long id() {
      return request.getId();
    }

    @Override
    public int sizeBytes() {
      return request.getSerializedSize();
    }

    boolean startsSegment() {
      var relay = request.getRelay();
      var append = relay.hasAppend() ? relay.getAppend() : request.getAppend();
      return (request.hasAppend() || relay.hasAppend()) && append.getPart().getIndex() == 0;
    }
  }

  /** Tells the node that nobody waits for the read of this id. Nothing answers it. */
  record Cancel(long id, CompletableFuture<Void> reply) implements Call {
    Cancel(long id) {
      this(id, new CompletableFuture<>());
    }

    @Override
    public int sizeBytes() {
      return Long.BYTES;
    }
  }

  /** It goes in a packed frame. */
  record Read(long id, long cluster, PackedRead read, CompletableFuture<PackedAnswer> reply)
      implements Call {
    @Override
    public int sizeBytes() {
      return PackedEntries.sizeOf(read);
    }
  }
}

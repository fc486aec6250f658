package dev.tidemark.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A request that was sent ahead of its reads. They wait for it, and do not ask again. */
final class Prefetch {
  final CacheFill fill;

  /** The keys and prefixes that it asks for. */
  final List<Prefix> prefixes = new ArrayList<>();

  final CompletableFuture<Void> done = new CompletableFuture<>();

  /** Set once it has been sent. */
  volatile HedgedRead hedge;

  Prefetch(Partition owner) {
    fill = new CacheFill(owner, true);
  }

  /**
   * Waits for the answer, unless its node is silent or slow. Returns whether to abandon it, which
   * helps only if the node is silent.
   */
  boolean await() {
    var sent = hedge;
    if (sent == null) {
      return false;
    }
    if (sent.isOverdue()) {
      return sent.isOnWrongNode();
    }
    CallError.await(done, Constants.REFRESH_EVERY_NANOS);
    return false;
  }
}

package dev.tidemark.client.read;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.route.Futures;
import dev.tidemark.client.route.HedgedRead;
import dev.tidemark.client.route.HedgedRead.Doubt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A request that was sent ahead of its reads. They wait for it, and do not ask again. */
public final class Prefetch {
  final CacheFill fill;

  /** The keys and prefixes that it asks for. */
  final List<Prefix> prefixes = new ArrayList<>();

  final CompletableFuture<Void> done = new CompletableFuture<>();

  /** Set once it has been sent. */
  volatile HedgedRead hedge;

  Prefetch(PartitionReader reader) {
    fill = new CacheFill(reader, true);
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
    return !done.isDone()
        && Futures.await(CompletableFuture.anyOf(done, sent.doubt)) == Doubt.SILENT;
  }
}

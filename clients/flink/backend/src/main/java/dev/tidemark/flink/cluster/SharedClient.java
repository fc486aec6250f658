package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.flink.config.Settings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * One use of the client that all subtasks with the same settings share.
 *
 * <p>The client outlasts its last use for a while, so that a restarted job gets the same memory. A
 * new client would need a full garbage collection to free the old one's.
 */
public final class SharedClient implements AutoCloseable {
  private static final Executor AFTER_IDLE_TIME =
      CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES);
  private static final Map<ClientConfig, Entry> ENTRIES = new HashMap<>();

  private static final class Entry {
    final Client client;
    final Set<SharedClient> uses = new HashSet<>();
    SharedClient lastClosed;

    Entry(ClientConfig config) {
      client = new Client(config);
    }

    void closeIfIdle() {
      if (uses.isEmpty() && ENTRIES.remove(client.config(), this)) {
        client.close();
      }
    }
  }

  public final Client client;
  private final Entry entry;

  public SharedClient(ClientConfig config) {
    synchronized (ENTRIES) {
      // One that only releases snapshots needs none of their memory.
      if (!ENTRIES.containsKey(config) && config.memoryBytes() > Settings.MIN_MEMORY_BYTES) {
        List.copyOf(ENTRIES.values()).forEach(Entry::closeIfIdle);
      }
      entry = ENTRIES.computeIfAbsent(config, Entry::new);
      entry.uses.add(this);
      client = entry.client;
    }
  }

  @Override
  public void close() {
    synchronized (ENTRIES) {
      if (entry.uses.remove(this) && entry.uses.isEmpty()) {
        entry.lastClosed = this;
        AFTER_IDLE_TIME.execute(this::closeUnlessUsedSince);
      }
    }
  }

  private void closeUnlessUsedSince() {
    synchronized (ENTRIES) {
      if (entry.lastClosed == this) {
        entry.closeIfIdle();
      }
    }
  }
}

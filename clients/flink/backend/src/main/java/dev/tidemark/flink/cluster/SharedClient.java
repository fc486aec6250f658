package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.MemoryBudget;
import dev.tidemark.client.SpillConfig;
import java.util.Comparator;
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

    /** One that only releases snapshots takes none of its memory. */
    boolean hasState;

    Entry(Client client) {
      this.client = client;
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
      entry = ENTRIES.computeIfAbsent(config, absent -> new Entry(new Client(config)));
      entry.uses.add(this);
      client = entry.client;
    }
  }

  /**
   * For a subtask's state. The memory of all such clients stays within {@code offHeapBytes}. Those
   * that share memory share the first one's file too.
   */
  public static SharedClient forState(ClientConfig config, SpillConfig spill, long offHeapBytes) {
    synchronized (ENTRIES) {
      if (!ENTRIES.containsKey(config)) {
        List.copyOf(ENTRIES.values()).forEach(Entry::closeIfIdle);
        ENTRIES.put(config, new Entry(newClient(config, spill, offHeapBytes)));
      }
      ENTRIES.get(config).hasState = true;
      return new SharedClient(config);
    }
  }

  /**
   * Jobs that differ only in their memory share the largest that any has asked for. Others get
   * their own while there is room, so that one cluster's outage cannot fill another's.
   */
  private static Client newClient(ClientConfig config, SpillConfig spill, long offHeapBytes) {
    var others = ENTRIES.values().stream().filter(it -> it.hasState).map(it -> it.client).toList();
    var budgets = others.stream().map(Client::memory).distinct();
    long freeBytes = offHeapBytes - budgets.mapToLong(MemoryBudget::budgetBytes).sum();
    long wantedBytes = config.memoryBytes();
    var host =
        others.stream()
            .filter(it -> it.config().withMemoryBytes(wantedBytes).equals(config))
            .findAny();
    if (host.isEmpty() && wantedBytes > freeBytes) {
      host = others.stream().max(Comparator.comparingLong(it -> it.memory().budgetBytes()));
    }
    if (host.isEmpty()) {
      return new Client(config, () -> false, spill);
    }
    long moreBytes = Math.min(wantedBytes - host.get().memory().budgetBytes(), freeBytes);
    host.get().growMemory(Math.max(0, moreBytes));
    return new Client(config, host.get());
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

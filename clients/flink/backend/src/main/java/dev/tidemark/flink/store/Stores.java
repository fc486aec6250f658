package dev.tidemark.flink.store;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Partition;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Snapshots;
import dev.tidemark.client.Wire;
import dev.tidemark.client.route.Futures;
import dev.tidemark.flink.cache.CachedRows;
import dev.tidemark.flink.cache.WriteBackCache;
import dev.tidemark.flink.cluster.SharedClient;
import dev.tidemark.flink.cluster.SnapshotIds;
import dev.tidemark.flink.config.Shards;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.FlinkRuntimeException;

/** A subtask's open stores. The task's thread opens them, and any thread may close them. */
public final class Stores implements Closeable {
  private static final String FAILED_EARLIER = "an earlier call of this task's state has failed";

  public final StoreNames names;
  public final Shards layout;
  public final PartitionCounters counters = new PartitionCounters();
  public final WriteBackCache cache;
  private final SharedClient shared;
  private final Map<Integer, Store> stores = new ConcurrentHashMap<>();
  private final List<Partition> opened = new ArrayList<>();
  private final Map<Wire.Partition, Long> firstEpochs = new ConcurrentHashMap<>();
  private final Consumer<Throwable> failTask;
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /** What was written to shards that have been opened again since. */
  private long earlierBytes;

  /** {@code failTask} is called once, by {@link #fail}. */
  public Stores(
      ClientConfig config, StoreNames names, Shards layout, Consumer<Throwable> failTask) {
    this.failTask = failTask;
    this.names = names;
    this.layout = layout;
    shared = new SharedClient(config);
    cache = new WriteBackCache(shared.client.memory(), this::fail);
  }

  public ClientConfig config() {
    return shared.client.config();
  }

  /** Of all subtasks that share the client. */
  public long crossZoneBytes() {
    return shared.client.crossZoneBytes(config().readZone());
  }

  public Snapshots snapshots() {
    return shared.client.snapshots();
  }

  /**
   * Opens all shards of these stores at once, and fences their last owners. A partition that {@code
   * snapshots} lacks begins empty.
   *
   * <p>A close or an interrupt ends the opens at once. One that is on its way cannot fence the
   * task's next attempt, since it names the epoch that it follows.
   */
  public void open(Map<Integer, Long> retentionsMs, Map<Wire.Partition, Long> snapshots) {
    if (closed.isDone()) {
      throw new CancellationException("the task was cancelled");
    }
    var ended = new CompletableFuture<Void>();
    Futures.cancelWith(closed, ended);
    try {
      openAll(retentionsMs, snapshots, ended);
    } finally {
      ended.complete(null);
    }
  }

  private void openAll(
      Map<Integer, Long> retentionsMs,
      Map<Wire.Partition, Long> snapshots,
      CompletableFuture<?> ended) {
    var opening = new HashMap<Integer, List<CompletableFuture<Shard>>>();
    retentionsMs.forEach(
        (storeId, retentionMs) -> {
          var shards = new ArrayList<CompletableFuture<Shard>>();
          for (var part : layout.parts()) {
            var id = names.partition(storeId, part.partition());
            shards.add(open(id, retentionMs, snapshots.getOrDefault(id, Snapshots.EMPTY), ended));
          }
          opening.put(storeId, shards);
        });
    join(opening.values().stream().flatMap(List::stream).toList());
    opening.forEach(
        (storeId, shards) ->
            stores.put(storeId, new Store(layout, retentionsMs.get(storeId), join(shards))));
  }

  private CompletableFuture<Shard> open(
      Wire.Partition id, long retentionMs, long snapshot, CompletableFuture<?> ended) {
    var settings = Wire.Settings.newBuilder().setEscapedPrefix(true).setRetentionMs(retentionMs);
    var opening = shared.client.openWithoutLog(id, settings.build(), snapshot, counters);
    Futures.cancelWith(ended, opening);
    return opening.thenApply(
        partition -> {
          var rows = new CachedRows(adopt(partition), cache, this::fail);
          return new Shard(partition, rows, snapshot == Snapshots.EMPTY);
        });
  }

  private Partition adopt(Partition partition) {
    synchronized (opened) {
      if (!closed.isDone()) {
        opened.add(partition);
        firstEpochs.putIfAbsent(partition.id(), partition.epoch());
        return partition;
      }
    }
    partition.close();
    throw new CancellationException("the task was cancelled");
  }

  private static <T> List<T> join(List<CompletableFuture<T>> futures) {
    try {
      Futures.await(CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new)));
    } catch (CompletionException e) {
      ExceptionUtils.rethrow(e.getCause());
    }
    return futures.stream().map(CompletableFuture::join).toList();
  }

  /** The store, which is opened empty and without a retention unless it is open. */
  public Store get(int storeId) {
    var store = stores.get(storeId);
    return store != null ? store : get(storeId, 0);
  }

  /** The store with this retention. Only an open changes that, so it may be opened again. */
  public Store get(int storeId, long retentionMs) {
    check();
    var store = stores.get(storeId);
    if (store == null) {
      open(Map.of(storeId, retentionMs), Map.of());
    } else if (store.retentionMs != retentionMs) {
      var present = new SnapshotSet(store.shards, SnapshotIds.temporary());
      try {
        present.await();
        store.shards.forEach(shard -> shard.partition.close());
        open(Map.of(storeId, retentionMs), present.ids());
        earlierBytes += store.shards.stream().mapToLong(Shard::writtenBytes).sum();
      } finally {
        present.release();
      }
    }
    return stores.get(storeId);
  }

  /** That of the subtask's first open of the shard. A change of its retention opens it again. */
  public long firstEpoch(Shard shard) {
    return firstEpochs.get(shard.id);
  }

  /** In all stores, since the subtask's start. */
  public long writtenBytes() {
    return earlierBytes + shards().stream().mapToLong(Shard::writtenBytes).sum();
  }

  /** By the id of each open store. */
  public Map<Integer, Long> retentionsMs() {
    var retentions = new TreeMap<Integer, Long>();
    stores.forEach((storeId, store) -> retentions.put(storeId, store.retentionMs));
    return retentions;
  }

  /** Those of all open stores. */
  public List<Shard> shards() {
    return stores.values().stream().flatMap(store -> store.shards.stream()).toList();
  }

  /**
   * For a migration or a call that may have stopped half way. The job's code could catch its
   * exception, so this fails the task, and all later reads and checkpoints.
   */
  public void fail(Throwable cause) {
    if (firstFailure.compareAndSet(null, cause)) {
      var failure = new Failure(Failure.Kind.REOPEN, FAILED_EARLIER + ": " + cause.getMessage());
      shards().forEach(shard -> shard.partition.fail(failure));
      failTask.accept(cause);
    }
  }

  /** Throws after {@link #fail}. */
  public void check() {
    if (firstFailure.get() != null) {
      throw new FlinkRuntimeException(FAILED_EARLIER, firstFailure.get());
    }
  }

  @Override
  public void close() {
    synchronized (opened) {
      closed.complete(null);
    }
    opened.forEach(Partition::close);
    cache.close();
    shared.close();
  }
}

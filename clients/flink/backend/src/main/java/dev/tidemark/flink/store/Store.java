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
import dev.tidemark.flink.config.Shards;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.FlinkRuntimeException;

/**
 * A subtask's shards of its operator's store. The task's thread opens them, and any thread may
 * close them.
 */
public final class Store implements Closeable {
  private static final String FAILED_EARLIER = "an earlier call of this task's state has failed";

  private static final Wire.Settings SETTINGS =
      Wire.Settings.newBuilder()
          .setEscapedPrefix(true)
          .setFamily(Wire.Family.newBuilder().setIsOpen(true))
          .build();

  public final StoreNames names;
  public final Shards layout;
  public final PartitionCounters counters = new PartitionCounters();
  public final WriteBackCache cache;
  private final SharedClient shared;

  private final List<Partition> opened = new ArrayList<>();

  private final Consumer<Throwable> failTask;
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  private volatile List<Shard> shards = List.of();

  /** Null until it has a state with a TTL. */
  private StreamClock clock;

  /** {@code failTask} is called once, by {@link #fail}. */
  public Store(ClientConfig config, StoreNames names, Shards layout, Consumer<Throwable> failTask) {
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
   * Opens all shards at once, and fences their last owners. A partition that {@code snapshots}
   * lacks begins empty.
   *
   * <p>A close or an interrupt ends the opens at once. One that is on its way cannot fence the
   * task's next attempt, since it names the epoch that it follows.
   */
  public void open(Map<Wire.Partition, Long> snapshots) {
    var ids = layout.parts().stream().map(part -> names.partition(part.partition())).toList();
    shards =
        openAll(ids, SETTINGS, snapshots).stream()
            .map(
                partition -> {
                  var rows = new CachedRows(partition, cache, this::fail);
                  return new Shard(partition, rows, !snapshots.containsKey(partition.id()));
                })
            .toList();
  }

  /** Empties partitions of the job that it uses no more. Their snapshots stay. */
  public void empty(List<Wire.Partition> ids) {
    var plain = Wire.Settings.newBuilder().setEscapedPrefix(true).build();
    openAll(ids, plain, Map.of()).forEach(Partition::close);
  }

  private List<Partition> openAll(
      List<Wire.Partition> ids, Wire.Settings settings, Map<Wire.Partition, Long> snapshots) {
    if (closed.isDone()) {
      throw new CancellationException("the task was cancelled");
    }
    var ended = new CompletableFuture<Void>();
    Futures.cancelWith(closed, ended);
    try {
      var all = new ArrayList<CompletableFuture<Partition>>();
      for (var id : ids) {
        long snapshot = snapshots.getOrDefault(id, Snapshots.EMPTY);
        var opening = shared.client.openWithoutLog(id, settings, snapshot, counters);
        Futures.cancelWith(ended, opening);
        all.add(opening.thenApply(this::adopt));
      }
      return join(all);
    } finally {
      ended.complete(null);
    }
  }

  private Partition adopt(Partition partition) {
    synchronized (opened) {
      if (!closed.isDone()) {
        opened.add(partition);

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

  public List<Shard> shards() {
    return shards;
  }

  public Shard shard(int keyGroup) {
    return shards.get(index(keyGroup));
  }

  private int index(int keyGroup) {
    if (!layout.keyGroups().contains(keyGroup)) {
      throw new IllegalArgumentException(
          "key group " + keyGroup + " is not this subtask's: is the key's hashCode deterministic?");
    }
    return layout.indexOf(keyGroup);
  }

  /** Lets stream time run on from where it stands, unless it runs already. */
  public void startClock(long wallMs) {
    clock = clock == null ? new StreamClock(shards, wallMs) : clock;
  }

  /** That of a write, once the clock is started. */
  public long timestamp(int keyGroup, long wallMs) {
    return clock.timestamp(index(keyGroup), wallMs);
  }

  /** Lets the state's rows expire. After an open, none do until this is called. */
  public void setRetention(int stateId, long retentionMs) {
    shards.forEach(shard -> shard.partition.setRetention(stateId, retentionMs));
  }

  /** Since the subtask's start. */
  public long writtenBytes() {
    return shards.stream().mapToLong(Shard::writtenBytes).sum();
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

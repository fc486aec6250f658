package dev.tidemark.flink.store;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Wire;
import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.cluster.SnapshotPath;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.concurrent.FutureUtils;

/** Snapshots of some shards, all with one id, that are taken at one point between writes. */
public final class SnapshotSet {
  private final long id;
  private final Map<Shard, CompletableFuture<Void>> durable = new LinkedHashMap<>();

  /** Starts them, on the task's thread. Shards that never had a row are left out. */
  public SnapshotSet(List<Shard> shards, long id) {
    this(shards, id, false);
  }

  /** A command can tell that a savepoint is whole only if the {@code untouchedToo} have it. */
  public SnapshotSet(List<Shard> shards, long id, boolean untouchedToo) {
    this.id = id;
    shards.forEach(shard -> shard.rows.flushed());
    for (var shard : shards) {
      if (untouchedToo || !shard.isUntouched()) {
        durable.put(shard, shard.partition.snapshot(id));
      }
    }
  }

  public List<SnapshotPath> paths() {
    return durable.keySet().stream().map(this::path).toList();
  }

  private SnapshotPath path(Shard shard) {
    return new SnapshotPath(shard.id, id);
  }

  public Map<Wire.Partition, Long> ids() {
    return durable.keySet().stream().collect(Collectors.toMap(shard -> shard.id, shard -> id));
  }

  /** Waits until all are durable. */
  public void await() {
    try {
      FutureUtils.waitForAll(durable.values()).get();
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    } catch (ExecutionException e) {
      ExceptionUtils.rethrow(e.getCause());
    }
  }

  /** Releases each once it is durable or has failed. A node would pass over an earlier release. */
  public void release() {
    durable.forEach(
        (shard, future) ->
            future.whenCompleteAsync(
                (done, thrown) -> {
                  var nodes = shard.partition.client().config();
                  if (thrown == null) {
                    Releases.release(nodes, path(shard));
                  } else {
                    Releases.releaseNowAndLater(nodes, path(shard));
                  }
                }));
  }
}

package dev.tidemark.client;

import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.StoreRead;
import dev.tidemark.client.Wire.UpdateSnapshots;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads, marks and releases the snapshots that {@link Partition#snapshot} has taken. None of it
 * needs an open partition. Futures fail with a {@link Failure}, and their callbacks must not block.
 */
public final class Snapshots {
  /** In place of an id: no rows. */
  public static final long EMPTY = 0;

  private static final SecureRandom IDS = new SecureRandom();

  private final Client client;

  Snapshots(Client client) {
    this.client = client;
  }

  /** A random id. Several partitions may each take a snapshot with it. */
  public static long newId() {
    return IDS.longs().filter(id -> id != EMPTY).findFirst().orElseThrow();
  }

  /**
   * Lets external readers see the snapshot. With {@code flush}, the future completes once that is
   * durable. Otherwise it completes at once, and the change goes with the next flush, within a
   * minute. A change of primary may then lose it, so repeat it with {@code flush} after that
   * minute.
   */
  public CompletableFuture<Void> markComplete(Wire.Partition id, long snapshot, boolean flush) {
    return update(id, UpdateSnapshots.newBuilder().addComplete(snapshot).setFlush(flush));
  }

  /**
   * Deletes a snapshot of a partition without a log, if it exists. {@code flush} is as for {@link
   * #markComplete}. One that is not yet durable may be passed over, and then stays.
   */
  public CompletableFuture<Void> release(Wire.Partition id, long snapshot, boolean flush) {
    return update(id, UpdateSnapshots.newBuilder().addRelease(snapshot).setFlush(flush));
  }

  private CompletableFuture<Void> update(Wire.Partition id, UpdateSnapshots.Builder update) {
    update.setPartition(id).setOnlyWithoutLog(true);
    return client.send(id, Request.newBuilder().setUpdateSnapshots(update)).thenAccept(this::check);
  }

  private void check(Reply reply) {
    if (!reply.hasDone()) {
      throw Failure.malformed("it does not answer what was asked");
    }
  }

  /** All that can have a snapshot of the job. It lists object storage. */
  public CompletableFuture<List<Wire.Partition>> partitions(String job) {
    var first = Wire.Partition.newBuilder().setJob(job).build();
    var list = Request.newBuilder().setList(Wire.List.newBuilder().setJob(job));
    return client.send(first, list).thenApply(Snapshots::listed);
  }

  private static List<Wire.Partition> listed(Reply reply) {
    if (!reply.hasListing()) {
      throw Failure.malformed("it is not a listing");
    }
    var partitions = new ArrayList<Wire.Partition>();
    for (var store : reply.getListing().getStoresList()) {
      var id = Wire.Partition.newBuilder().setJob(store.getJob()).setStore(store.getStore());
      store.getTasksList().forEach(task -> partitions.add(id.setTask(task).build()));
    }
    return partitions;
  }

  /** The partition's durable snapshots, oldest first. It costs a GET. */
  public CompletableFuture<List<Wire.Snapshot>> list(Wire.Partition id) {
    var peek = Wire.Peek.newBuilder().setPartition(id).setSnapshots(true);
    var reply = client.send(id, Request.newBuilder().setPeek(peek));
    return reply.thenApply(it -> Client.description(it).getSnapshotsList());
  }

  /** The size of the partition's present files, and so about that of a snapshot just taken. */
  public CompletableFuture<Long> storedBytes(Wire.Partition id) {
    var describe = Wire.Describe.newBuilder().setFromMemory(true).setPartition(id);
    var reply = client.send(id, Request.newBuilder().setDescribe(describe));
    return reply.thenApply(it -> Client.description(it).getStoredBytes());
  }

  /** The snapshot's rows in {@code range}. Its calls wait for the node, which is a page ahead. */
  public RowIterator scan(Wire.Partition id, long snapshot, Range range) {
    if (snapshot == EMPTY) {
      return RowIterator.of(List.of());
    }
    return StoredRows.scan(client, id, StoreRead.newBuilder().setSnapshot(snapshot), range);
  }
}

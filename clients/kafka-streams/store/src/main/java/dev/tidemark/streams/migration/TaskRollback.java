package dev.tidemark.streams.migration;

import static dev.tidemark.streams.migration.SavedStores.NO_OFFSET;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.LocalDatabases;
import dev.tidemark.streams.internals.StoreStarts;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.thread.StoreOwnership;
import dev.tidemark.streams.thread.ThreadContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.streams.errors.LockException;
import org.apache.kafka.streams.errors.ProcessorStateException;
import org.apache.kafka.streams.processor.StateStore;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one task's stores with logging off through an abort, from their open to their close. They
 * come back exactly as of the task's last commit, or Streams' deletion stands: a job can rebuild an
 * empty store, but cannot tell a stale one. Only the stream thread uses it.
 */
final class TaskRollback {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRollback.class);

  /** The databases that were open at a commit, and the task's input offsets and ends after it. */
  private record Commit(
      long number,
      Map<TopicPartition, Long> offsets,
      Map<TopicPartition, Long> ends,
      Map<RocksDB, RollbackPoint> points) {
    void release() {
      points.values().forEach(RollbackPoint::close);
      points.clear();
    }
  }

  final TaskInternals task;
  private final SavedStores saved;
  private final ChangelogEnds changelogs;
  private List<LocalDatabases> stores = List.of();
  private Commit last;

  /** Null unless Kafka has been asked for a later one, and has not confirmed it. */
  private Commit inDoubt;

  /** Whether Streams has accepted the files, which after a crash have uncommitted rows. */
  private boolean isTrusted;

  /** Since the last commit, a database could not be saved, or its writes are in doubt. */
  private boolean hasFailed;

  /** One has been saved since then: a segment that has expired. */
  private boolean hasSaved;

  /** Its last commit came before a revival, and it has yet to outlast that. */
  private boolean mayHaveFailed;

  /**
   * Before the stores open, puts back what was saved, unless the task has committed since.
   *
   * @param areOpen the stores have stayed open since the task was a standby
   */
  TaskRollback(TaskInternals task, ThreadContext thread, boolean areOpen) {
    this.task = task;
    var id = task.task().id();
    saved = new SavedStores(thread.worker.settings.stateFolder(), id);
    changelogs = new ChangelogEnds(task, thread.worker.changelogs.log);
    var none = new HashMap<TopicPartition, Long>();
    task.task().inputPartitions().forEach(input -> none.put(input, NO_OFFSET));
    try {
      // Kafka answers only once their transactions are decided.
      var offsets = after(none, thread.consumer.committed(none.keySet()));
      last = new Commit(0, offsets, changelogs.atStart(), new HashMap<>());
      var folder = task.task().processorContext().stateDir().toPath();
      isTrusted =
          !areOpen && saved.moveTo(folder, both(offsets, changelogs.committed(saved.sealed())));
      if (!isTrusted && !saved.isEmpty()) {
        LOG.warn("Task {} drops its saved stores with logging off: they may lack a commit", id);
      }
      saved.delete();
    } catch (IOException e) {
      throw new ProcessorStateException("Cannot put back the stores of task " + id, e);
    } catch (TimeoutException | UnknownMemberIdException e) {
      // Only after this one does every version of Streams try again.
      throw new LockException("Cannot read the offsets of task " + id, e);
    } catch (Failure failure) {
      throw failure.kind() == Failure.Kind.RETRY
          ? new LockException("Cannot read the changelogs of task " + id, failure)
          : StoreOwnership.forStreams(failure, "task " + id);
    }
  }

  private static Map<TopicPartition, Long> both(
      Map<TopicPartition, Long> offsets, Map<TopicPartition, Long> ends) {
    var both = new HashMap<>(offsets);
    both.putAll(ends);
    return both;
  }

  private static Map<TopicPartition, Long> after(
      Map<TopicPartition, Long> before, Map<TopicPartition, OffsetAndMetadata> committed) {
    var offsets = new HashMap<>(before);
    offsets.replaceAll(
        (input, at) -> committed.get(input) == null ? at : committed.get(input).offset());
    return offsets;
  }

  /** Once they are open. */
  void watch(List<StateStore> unlogged) {
    stores = unlogged.stream().flatMap(store -> LocalDatabases.of(store).stream()).toList();
    stores.forEach(store -> store.onClose(this::closing));
    StoreStarts.whenAccepted(task, () -> isTrusted = true);
    committing(Map.of());
    committed();
  }

  private List<RocksDB> open() {
    return stores.stream().flatMap(store -> store.open().stream()).toList();
  }

  /** Between polls. {@code isIdle} if the thread has nothing to commit. */
  void review(boolean isIdle) {
    mayHaveFailed = false;
    // Streams makes no transaction for a punctuator that has only written such a store.
    if (isIdle && inDoubt == null && task.isRunning() && !task.hasUncommittedWork()) {
      committing(Map.of());
      committed();
    }
  }

  /** Kafka is about to be asked to commit all its writes, with these offsets. */
  void committing(Map<TopicPartition, OffsetAndMetadata> committed) {
    var offsets = after(last.offsets, committed);
    var ends = changelogs.after(last.ends);
    if (inDoubt != null) {
      hasFailed = true;
      inDoubt.release();
      inDoubt = null;
    }
    if (hasWrites() || !offsets.equals(last.offsets) || !ends.equals(last.ends)) {
      inDoubt = new Commit(last.number + 1, offsets, ends, new HashMap<>());
      open().forEach(database -> inDoubt.points.put(database, new RollbackPoint(database)));
    }
  }

  private boolean hasWrites() {
    return open().stream()
        .anyMatch(it -> !last.points.containsKey(it) || last.points.get(it).isBehind());
  }

  /**
   * Before a revival, for a task with no offset in the commit. If it has had no input, all its
   * writes commit. If it has failed, some may, and Streams closes it before the next poll.
   */
  void committingUnlessFailed(Map<TopicPartition, OffsetAndMetadata> committed) {
    if (inDoubt == null) {
      mayHaveFailed = hasWrites();
      committing(committed);
    } else {
      hasFailed |= hasWrites();
    }
  }

  void committed() {
    if (inDoubt == null) {
      return;
    }
    last.release();
    last = inDoubt;
    inDoubt = null;
    hasFailed = false;
    try {
      if (hasSaved) {
        saved.delete();
        hasSaved = false;
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  private void closing(RocksDB database) {
    // The later one first, since each rollback changes the database.
    var commits = inDoubt == null ? List.of(last) : List.of(inDoubt, last);
    boolean saves = isTrusted && !mayHaveFailed && !CallStack.isClosingCleanly();
    for (var commit : commits) {
      // It has no point if it was made since.
      try (var point = commit.points.remove(database)) {
        if (point != null && saves && !hasFailed) {
          hasSaved = true;
          point.saveTo(saved.placeOf(commit.number, Path.of(database.getName())));
        }
      } catch (RocksDBException | IOException e) {
        fail(e);
      }
    }
    if (saves
        && !hasFailed
        && !stores.isEmpty()
        && open().isEmpty()
        && CallStack.isClosingDirty()) {
      seal(commits);
    }
  }

  private void seal(List<Commit> commits) {
    try {
      for (var commit : commits) {
        saved.seal(commit.number, both(commit.offsets, commit.ends));
      }
    } catch (IOException e) {
      fail(e);
    }
    release();
  }

  private void fail(Exception cause) {
    hasFailed = true;
    LOG.warn(
        "An abort now erases the stores of task {} that have logging off", task.task().id(), cause);
  }

  /** From now on it saves and deletes nothing. */
  void release() {
    stores = List.of();
    hasSaved = false;
    last.release();
    if (inDoubt != null) {
      inDoubt.release();
    }
  }
}

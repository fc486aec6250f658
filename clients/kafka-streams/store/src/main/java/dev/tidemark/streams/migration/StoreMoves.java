package dev.tidemark.streams.migration;

import static dev.tidemark.streams.changelog.Constants.WARN_EVERY_NANOS;

import dev.tidemark.client.Backoff;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.CommittedEnds;
import dev.tidemark.streams.config.JobSettings;
import dev.tidemark.streams.internals.TopologyInternals;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.thread.StoreOwnership;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.ThreadListener;
import dev.tidemark.streams.thread.WorkerContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.processor.internals.InternalTopologyBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs once, before any of an instance's threads joins the group. It stops a job whose
 * configuration would move a store to or from Tidemark without its rows, and then sets aside the
 * old files of the stores that live there. It must come first, since to join creates the changelogs
 * that are missing.
 */
public final class StoreMoves {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMoves.class);

  private final WorkerContext worker;
  private final JobSettings settings;
  private final InternalTopologyBuilder topology;
  private final Set<String> remote = new TreeSet<>();
  private final Set<String> local = new TreeSet<>();

  /** Null until a thread has polled. */
  private CompletableFuture<Void> outcome;

  /**
   * @param ours the stores from Tidemark's suppliers
   */
  public StoreMoves(WorkerContext worker, InternalTopologyBuilder topology, Set<String> ours) {
    this.worker = worker;
    this.topology = topology;
    settings = worker.settings;
    for (var store : ours) {
      var changelog = TopologyInternals.changelogOf(topology, store);
      if (settings.changelog(store).equals(changelog)) {
        remote.add(store);
      } else if (topology.stateStores().containsKey(store)) {
        local.add(store);
      }
    }
    settings.acceptedLoss().forEach(local::remove);
  }

  /** Keeps {@code thread} from its first poll until this has passed. */
  public ThreadListener guarding(ThreadContext thread) {
    return new ThreadListener() {
      @Override
      public void beforePoll() {
        thread.awaitUnlessStopping(start());
      }
    };
  }

  public synchronized boolean hasRefused() {
    return outcome != null && outcome.isCompletedExceptionally();
  }

  private synchronized CompletableFuture<Void> start() {
    if (outcome == null) {
      outcome = CompletableFuture.runAsync(this::run, worker.opener);
    }
    return outcome;
  }

  private void run() {
    long quietUntil = System.nanoTime();
    for (var backoff = new Backoff(); !worker.opener.isShutdown(); backoff.pause()) {
      try {
        check();
        remote.forEach(store -> StoreFolders.of(settings, store).forEach(StoreFolders::setAside));
        return;
      } catch (Failure failure) {
        if (failure.isFatal()) {
          throw StoreOwnership.forStreams(failure, "the job");
        }
        if (System.nanoTime() - quietUntil >= 0) {
          quietUntil = System.nanoTime() + WARN_EVERY_NANOS;
          LOG.warn(
              "Cannot check the job's stores yet, and will try again: {}", failure.getMessage());
        }
      }
    }
  }

  private void check() {
    var existing =
        worker.changelogs.log.existing(remote.stream().map(settings::changelog).toList());
    Predicate<String> hasChangelog = store -> existing.contains(settings.changelog(store));
    remote.forEach(store -> checkNoLocalRows(store, hasChangelog.test(store)));
    var offsets = new HashMap<>(worker.changelogs.log.inputOffsets());
    offsets.values().removeIf(Objects::isNull);
    remote.forEach(store -> checkWasNotLocal(store, offsets));
    checkNoTableIsBehind(remote.stream().filter(hasChangelog.negate()).toList(), offsets);
    local.stream().filter(this::hasOldChangelog).forEach(this::checkNotInTidemark);
  }

  /** A job needs no right to a changelog that it does not use. */
  private boolean hasOldChangelog(String store) {
    try {
      return !worker.changelogs.log.existing(List.of(settings.changelog(store))).isEmpty();
    } catch (Failure failure) {
      if (failure.getCause() instanceof AuthorizationException) {
        return false;
      }
      throw failure;
    }
  }

  private void checkNoLocalRows(String store, boolean hasChangelog) {
    var folders =
        StoreFolders.of(settings, store)
            .filter(files -> !hasChangelog || files.wasLocal())
            .flatMap(files -> files.folders().stream())
            .toList();
    if (!folders.isEmpty()) {
      throw new StreamsException(
          "The store %s would move to Tidemark without the rows in %s, which its changelog does not have. Has its logging been turned on, or topology.optimization off? To keep them, change that back. To give them up, delete those folders"
              .formatted(store, folders));
    }
  }

  /**
   * A topic that the store's tasks no longer read keeps its last offsets, which say nothing now.
   */
  private void checkWasNotLocal(String store, Map<TopicPartition, OffsetAndMetadata> offsets) {
    var topics = new TreeSet<String>();
    offsets.forEach(
        (input, offset) -> {
          if (CommittedEnds.wasLocal(offset, store)) {
            topics.add(input.topic());
          }
        });
    topics.removeIf(topic -> !TopologyInternals.mayFeed(topology, topic, store));
    if (!topics.isEmpty()) {
      throw new StreamsException(
          "The store %s had no changelog of its own when the job last read %s, and would move to Tidemark without those rows. Has its logging been turned on, or topology.optimization off? To keep them, change that back. To give them up, rename the store. Or reset the offsets of those topics, after which windows that emit on close may emit again"
              .formatted(store, topics));
    }
  }

  /** Of a job that comes from RocksDB, the offsets tell only that a table's topic has been read. */
  private void checkNoTableIsBehind(
      List<String> newStores, Map<TopicPartition, OffsetAndMetadata> offsets) {
    if (newStores.isEmpty()) {
      return;
    }
    var read = new HashSet<String>();
    offsets.forEach(
        (input, offset) -> {
          // An offset that an operator has set has no metadata.
          if (offset != null && offset.offset() > 0 && !offset.metadata().isEmpty()) {
            read.add(input.topic());
          }
        });
    if (read.isEmpty()) {
      return;
    }
    var behind = TopologyInternals.tablesOf(topology, read).filter(newStores::contains).toList();
    BuiltStores.take();
    if (!worker
        .changelogs
        .log
        .existing(behind.stream().map(settings::changelog).toList())
        .isEmpty()) {
      throw new Failure(Failure.Kind.RETRY, "another instance has just started the job");
    }
    if (!behind.isEmpty()) {
      throw new StreamsException(
          "The tables %s would start empty: they have no changelog, and the job has already read a part of their topics. Has topology.optimization been turned off? Then turn it on again. To read those topics again, which repeats all that follows from them, reset their offsets. To start empty, create the tables' changelogs"
              .formatted(behind));
    }
  }

  private void checkNotInTidemark(String store) {
    for (var layout : RowLayout.values()) {
      var id = Wire.Partition.newBuilder().setJob(settings.job()).setStore(layout.storeName(store));
      var found = worker.client.describeFromMemory(id.build());
      if (found.getExists() && found.getOwned() && !isLeftOver(store, found)) {
        throw new StreamsException(
            "The store %s would be local, without the rows that it has in Tidemark. Has its logging been turned off, or topology.optimization on? If that change is new, undo it to keep them. If not, or to give them up, run `tidemark drop %s/%s`, and delete the topic %s, which would grow stale"
                .formatted(store, id.getJob(), id.getStore(), settings.changelog(store)));
      }
    }
  }

  /** Earlier releases let a job optimize a table, and leave its store behind. */
  private boolean isLeftOver(String store, Wire.Description found) {
    return TopologyInternals.changelogOf(topology, store) != null
        && !CommittedEnds.names(worker.changelogs.log.inputOffsets().values(), found);
  }
}

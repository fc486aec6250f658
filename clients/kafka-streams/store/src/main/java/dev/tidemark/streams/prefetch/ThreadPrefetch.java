package dev.tidemark.streams.prefetch;

import static dev.tidemark.streams.changelog.Constants.WARN_EVERY_NANOS;
import static dev.tidemark.streams.keyrules.Constants.SEARCH_STEPS_PER_POLL;
import static dev.tidemark.streams.prefetch.Constants.MIN_POLL_TO_PEEK;
import static dev.tidemark.streams.prefetch.Constants.PEEKED_SHARE;

import dev.tidemark.streams.internals.FetchedRecords;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.keyrules.WorkBudget;
import dev.tidemark.streams.rehearsal.Rehearsals;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.thread.StoreOwnership;
import dev.tidemark.streams.thread.ThreadListener;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prefetches for what one stream thread polls, and has what its stores share for that. */
public final class ThreadPrefetch implements ThreadListener {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPrefetch.class);

  /**
   * One store's prefetchers.
   *
   * @param scans for the prefixes that a key-value store is scanned by
   */
  public record OfStore(
      StoreOwnership ownership, ThreadPrefetch thread, Prefetcher keys, Prefetcher scans) {
    private boolean hasRules() {
      return keys.hasRules() || scans.hasRules();
    }
  }

  final WorkerPrefetch worker;
  final RecentPolls polls = new RecentPolls();
  final WorkBudget searches = new WorkBudget(SEARCH_STEPS_PER_POLL);
  final List<OfStore> stores = new CopyOnWriteArrayList<>();

  /** The iterator that has last given a punctuator a row, since the last poll. May be null. */
  public ScannedRows scanned;

  /** How many records the thread has polled. */
  public long polledRecords;

  public final Rehearsals rehearsals;

  /** Null until it is first needed. */
  private Optional<FetchedRecords> fetched;

  /** It is done once for each poll. */
  private int recordsToPeek;

  private long quietUntil = System.nanoTime();

  public ThreadPrefetch(WorkerPrefetch worker) {
    this.worker = worker;
    rehearsals = new Rehearsals(worker.settings());
  }

  /** For a store that has not closed. */
  public static OfStore of(StoreOwnership store) {
    var stores = store.threadContext.listener(ThreadPrefetch.class).stores;
    return stores.stream().filter(it -> it.ownership == store).findAny().orElseThrow();
  }

  @Override
  public void storeAdded(StoreOwnership store) {
    var keys = new Prefetcher(this, store, false);
    stores.add(new OfStore(store, this, keys, new Prefetcher(this, store, true)));
  }

  @Override
  public void storeClosing(StoreOwnership store) {
    stores.removeIf(it -> it.ownership == store);
  }

  @Override
  public void polled(ConsumerRecords<byte[], byte[]> records) {
    scanned = null;
    polledRecords += records.count();
    searches.refill();
    if (!records.isEmpty() && worker.settings().prefetches()) {
      try {
        prefetch(records);
      } catch (Throwable thrown) {
        hintFailed(thrown);
      }
    }
  }

  private void prefetch(ConsumerRecords<byte[], byte[]> records) {
    // A record cache's flush reads the keys of earlier records.
    if (stores.stream().noneMatch(store -> store.ownership.isCached)) {
      polls.dropPassed();
    }
    polls.add(records, TaskInternals.firstBufferedOffsets());
    for (var store : stores) {
      store.keys.polled(records);
      store.scans.polled(records);
    }
    boolean peeks =
        records.count() >= MIN_POLL_TO_PEEK && stores.stream().anyMatch(OfStore::hasRules);
    recordsToPeek = peeks ? records.count() / PEEKED_SHARE : 0;
    if (worker.settings().rehearsed() != null) {
      // A copy's buffer is Streams' own, which the copy does not run.
      var owned = stores.stream().map(OfStore::ownership);
      rehearsals.polled(records, owned.filter(it -> it.spec.layout() != RowLayout.BUFFER).toList());
    }
  }

  /**
   * A window has come to the last polled record. The first rows of the next poll are then there as
   * it begins, and the rest come behind them.
   */
  void peek() {
    int count = recordsToPeek;
    if (count == 0) {
      return;
    }
    recordsToPeek = 0;
    if (fetched == null) {
      fetched = FetchedRecords.of(stores.get(0).ownership.threadContext.consumer);
    }
    for (var records : fetched.map(it -> it.next(count)).orElse(List.of())) {
      for (var store : stores) {
        store.keys.peeked(records);
        store.scans.peeked(records);
      }
    }
  }

  /** Prefetch only saves time, so no failure of it reaches the job. */
  void hintFailed(Throwable thrown) {
    if (System.nanoTime() - quietUntil >= 0) {
      quietUntil = System.nanoTime() + WARN_EVERY_NANOS;
      LOG.warn("A prefetch has failed: the reads will ask for themselves", thrown);
    }
  }

  @Override
  public void threadEnded() {
    rehearsals.close();
  }
}

package dev.tidemark.streams.prefetch;

import static dev.tidemark.streams.prefetch.Constants.RECORDS_PER_WARNED_WAIT;
import static dev.tidemark.streams.prefetch.Constants.WAITS_TO_WARN;
import static dev.tidemark.streams.prefetch.Constants.WARN_OF_WAITS_EVERY_NANOS;

import dev.tidemark.streams.config.JobSettings;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.streams.processor.api.RecordMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a job's owner when one store makes most of a topic's records wait for a node. */
public final class WaitWarning {
  private static final Logger LOG = LoggerFactory.getLogger(WaitWarning.class);

  /** Why a read had to wait. */
  enum Cause {
    /** No rule gives its key. */
    UNKNOWN_KEYS,
    /** A rule gives its key, but the prefetch was evicted, or did not have the rows. */
    MISSING_ROWS,
    /** Rules gave keys, and were dropped since too few of those were read. */
    UNREAD_PREFETCHES
  }

  /** The waits since an offset. */
  private static final class Count {
    long offset;
    int waits;
    final Map<Cause, Integer> byCause = new EnumMap<>(Cause.class);

    /** Adds a wait. If that makes too many, returns in how many records they came, and else 0. */
    long add(long at, Cause cause) {
      if (waits == 0) {
        offset = at;
        byCause.clear();
      }
      byCause.merge(cause, 1, Integer::sum);
      if (++waits == WAITS_TO_WARN) {
        waits = 0;
        long records = at - offset + 1;
        return records < WAITS_TO_WARN * RECORDS_PER_WARNED_WAIT ? records : 0;
      }
      return 0;
    }

    Cause mainCause() {
      return Collections.max(byCause.entrySet(), Map.Entry.comparingByValue()).getKey();
    }
  }

  private final WorkerPrefetch worker;
  private final String store;
  private final Map<String, Count> byTopic = new HashMap<>();
  private final Count inPunctuators = new Count();

  WaitWarning(WorkerPrefetch worker, String store) {
    this.worker = worker;
    this.store = store;
  }

  void noteWait(RecordMetadata input, Cause cause) {
    var count = byTopic.computeIfAbsent(input.topic(), topic -> new Count());
    long records = count.add(input.offset(), cause);
    if (records > 0 && isDue()) {
      LOG.warn(
          "The store {} waited for a node {} times in {} records of {}, which limits a thread to"
              + " about one record for each round trip. {}",
          store,
          WAITS_TO_WARN,
          records,
          input.topic(),
          cure(count.mainCause(), cureForKeys()));
    }
  }

  /** The thread has so far polled {@code polled} records. */
  void notePunctuatorsWait(long polled, Cause cause) {
    if (inPunctuators.add(polled, cause) > 0 && isDue()) {
      LOG.warn(
          "The store {} waited for a node {} times in punctuators, one key at a time. {}",
          store,
          WAITS_TO_WARN,
          cure(
              inPunctuators.mainCause(),
              "Tidemark cannot find its keys in the rows that they scan. Put each key there as it"
                  + " is, or keep all that a punctuator needs in the row that it scans"));
    }
  }

  /** For all of the instance's tasks together. */
  private boolean isDue() {
    Long now = System.nanoTime();
    return now.equals(
        worker
            .warnedOfWaits()
            .merge(
                store, now, (last, next) -> next - last < WARN_OF_WAITS_EVERY_NANOS ? last : next));
  }

  private String cure(Cause cause, String forKeys) {
    if (!worker.settings().prefetches()) {
      return "Remove " + JobSettings.PREFETCH + "=false";
    }
    return switch (cause) {
      case UNKNOWN_KEYS -> forKeys;
      case MISSING_ROWS ->
          "Tidemark finds its keys, but the rows were not in memory in time. If prefetch-used-total is far below prefetch-total, raise "
              + JobSettings.MEMORY_BYTES
              + ". Otherwise the nodes are slow, or the reads go further into a key's history than is prefetched";
      case UNREAD_PREFETCHES ->
          "Tidemark found its keys, but has paused prefetching since few of the rows were then read. Raise "
              + JobSettings.MEMORY_BYTES
              + " if they were evicted first";
    };
  }

  private String cureForKeys() {
    if (worker.settings().rehearsed() != null) {
      return "Its rehearsal does not find the keys, or their rows are evicted before they are read. Name the keys with "
          + JobSettings.PREFETCH_KEYS
          + ", or raise "
          + JobSettings.MEMORY_BYTES;
    }
    return "Tidemark cannot find its keys in the records. Call Tidemark.rehearse(props, topology)"
        + " if the job's code has no side effects, or name the keys with "
        + JobSettings.PREFETCH_KEYS;
  }
}

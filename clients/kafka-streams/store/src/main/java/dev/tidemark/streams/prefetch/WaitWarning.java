package dev.tidemark.streams.prefetch;

import static dev.tidemark.streams.prefetch.Constants.RECORDS_PER_WARNED_WAIT;
import static dev.tidemark.streams.prefetch.Constants.WAITS_TO_WARN;
import static dev.tidemark.streams.prefetch.Constants.WARN_OF_WAITS_EVERY_NANOS;

import dev.tidemark.streams.config.JobSettings;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.streams.processor.api.RecordMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a job's owner when one store makes most of a topic's records wait for a node. */
public final class WaitWarning {
  private static final Logger LOG = LoggerFactory.getLogger(WaitWarning.class);

  /** The waits since an offset. */
  private static final class Count {
    long offset;
    int waits;

    /** Adds a wait. If that makes too many, returns in how many records they came, and else 0. */
    long add(long at) {
      if (waits++ == 0) {
        offset = at;
      } else if (waits == WAITS_TO_WARN) {
        waits = 0;
        long records = at - offset + 1;
        return records < WAITS_TO_WARN * RECORDS_PER_WARNED_WAIT ? records : 0;
      }
      return 0;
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

  void noteWait(RecordMetadata input) {
    long records = byTopic.computeIfAbsent(input.topic(), topic -> new Count()).add(input.offset());
    if (records > 0 && isDue()) {
      LOG.warn(
          "The store {} waited for a node {} times in {} records of {}, which limits a thread to"
              + " about one record for each round trip. {}",
          store,
          WAITS_TO_WARN,
          records,
          input.topic(),
          cure());
    }
  }

  /** The thread has so far polled {@code polled} records. */
  void notePunctuatorsWait(long polled) {
    if (inPunctuators.add(polled) > 0 && isDue()) {
      LOG.warn(
          "The store {} waited for a node {} times in punctuators, one key at a time. {}",
          store,
          WAITS_TO_WARN,
          worker.settings().prefetches()
              ? "Tidemark cannot find its keys in the rows that they scan. Put each key there as it"
                  + " is, or keep all that a punctuator needs in the row that it scans"
              : cure());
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

  private String cure() {
    if (!worker.settings().prefetches()) {
      return "Remove " + JobSettings.PREFETCH + "=false";
    }
    if (worker.settings().rehearsed() != null) {
      return "Its rehearsal does not find the keys: name them with " + JobSettings.PREFETCH_KEYS;
    }
    return "Tidemark cannot find its keys in the records. Call Tidemark.rehearse(props, topology)"
        + " if the job's code has no side effects, or name the keys with "
        + JobSettings.PREFETCH_KEYS;
  }
}

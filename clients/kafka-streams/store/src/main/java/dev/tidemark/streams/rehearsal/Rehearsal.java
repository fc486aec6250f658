package dev.tidemark.streams.rehearsal;

import static dev.tidemark.streams.rehearsal.Constants.MAX_OVERRUNS_PER_POLL;
import static dev.tidemark.streams.rehearsal.Constants.MAX_REHEARSAL_ROUNDS;
import static dev.tidemark.streams.rehearsal.Constants.POLLS_PER_EXTRA_ROUND;
import static dev.tidemark.streams.rehearsal.Constants.REHEARSAL_SAMPLE;
import static dev.tidemark.streams.rehearsal.Constants.REHEARSED_PER_PREFETCH;
import static dev.tidemark.streams.rehearsal.Constants.WAITS_FOR_EXTRA_ROUND;

import dev.tidemark.client.Lookahead;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Runs one task's polled records through a copy of its processors, to prefetch whatever keys they
 * read. The copy's reads never wait, and its writes and output go nowhere.
 *
 * <p>A key may depend on a row that was missing. So the records that missed something run again
 * once it has come, for as many rounds as have lately found more to fetch, or as a sample of them
 * finds more now.
 */
final class Rehearsal {
  private final TaskCopy copy;
  private final RehearsalThread thread;
  private final List<Lookahead> stores;
  private int rounds = MAX_REHEARSAL_ROUNDS;

  /** The most rounds that have fetched something, since {@link #rounds} was set. */
  private int usefulRounds = 1;

  private long polls;

  /** The records of this poll for which the copy made too many calls. */
  private int overruns;

  /** The task's own, up to the last poll. */
  private long waits;

  Rehearsal(TaskCopy copy, RehearsalThread thread) {
    this.thread = thread;
    this.copy = copy;
    stores = copy.lookaheads();
  }

  TaskCopy copy() {
    return copy;
  }

  void run(List<ConsumerRecord<byte[], byte[]>> records) {
    overruns = 0;
    long waitsBefore = waits;
    waits = stores.stream().mapToLong(Lookahead::realMisses).sum();
    boolean probes =
        polls++ % POLLS_PER_EXTRA_ROUND == 0 || waits - waitsBefore >= WAITS_FOR_EXTRA_ROUND;
    int limit = probes ? MAX_REHEARSAL_ROUNDS : rounds;
    for (int round = 1;
        round <= MAX_REHEARSAL_ROUNDS && !records.isEmpty() && !thread.isLate();
        round++) {
      if (round > 1) {
        stores.forEach(Lookahead::expectAnswers);
      }
      if (round > limit) {
        // The rows of the first records have come, so this seldom waits.
        if (runOnce(records.subList(0, Math.min(records.size(), REHEARSAL_SAMPLE))).isEmpty()) {
          break;
        }
        rounds = round;
      }
      records = runOnce(records);
      usefulRounds = records.isEmpty() ? usefulRounds : Math.max(usefulRounds, round);
    }
    stores.forEach(Lookahead::expectNothing);
    if (probes) {
      rounds = usefulRounds;
      usefulRounds = 1;
    }
  }

  /** Returns the records that missed something. */
  private List<ConsumerRecord<byte[], byte[]>> runOnce(
      List<ConsumerRecord<byte[], byte[]>> records) {
    var missed = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    for (var record : records) {
      if (overruns == MAX_OVERRUNS_PER_POLL || thread.isLate()) {
        break;
      }
      int before = misses();
      overruns += copy.process(record) ? 0 : 1;
      if (misses() > before) {
        missed.add(record);
        if (missed.size() % REHEARSED_PER_PREFETCH == 0) {
          prefetch();
        }
      }
    }
    prefetch();
    return missed;
  }

  private void prefetch() {
    if (!thread.isAbandoned()) {
      stores.forEach(Lookahead::prefetch);
    }
  }

  private int misses() {
    int misses = 0;
    for (var store : stores) {
      misses += store.misses();
    }
    return misses;
  }
}

package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.MAX_PREFETCH_REACH;
import static dev.tidemark.streams.Constants.MIN_PREFETCH_REACH;
import static dev.tidemark.streams.Constants.REACH_GROWTH_DIVISOR;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * How far ahead of the task one input partition is prefetched. That is all of a poll, unless most
 * rows are evicted before they are read. Then the window is halved, and slides on as the task
 * reads.
 */
final class PrefetchWindow {
  private int reach = MAX_PREFETCH_REACH;

  /** The offset behind the last record that was prefetched. */
  private long end;

  /** A read for this offset or a later one slides the window on. */
  private long trigger = Long.MAX_VALUE;

  long end() {
    return end;
  }

  /** Returns whether the polled records are due now. If not, the window will come to them. */
  boolean notePoll() {
    reach = Math.min(reach + reach / REACH_GROWTH_DIVISOR, MAX_PREFETCH_REACH);
    return trigger == Long.MAX_VALUE;
  }

  /** Those of {@code records} that have been prefetched. */
  List<ConsumerRecord<byte[], byte[]>> within(List<ConsumerRecord<byte[], byte[]>> records) {
    return records.stream().takeWhile(record -> record.offset() < end).toList();
  }

  /**
   * So many keys of so many records had to be fetched again. A short reach costs more than a few.
   */
  void noteRefetched(long keys, int records) {
    if (keys >= MIN_PREFETCH_REACH / 2 && keys > records / 2) {
      reach = Math.max(reach / 2, MIN_PREFETCH_REACH);
    }
  }

  boolean isDue(long offset) {
    return offset >= trigger;
  }

  /** Those of {@code records} to prefetch, which start with the one in hand or with a poll. */
  List<ConsumerRecord<byte[], byte[]>> start(List<ConsumerRecord<byte[], byte[]>> records) {
    return take(records, reach);
  }

  /** The same for the records from {@link #end} on. */
  List<ConsumerRecord<byte[], byte[]>> slide(List<ConsumerRecord<byte[], byte[]>> records) {
    return take(records, reach / 2);
  }

  private List<ConsumerRecord<byte[], byte[]>> take(
      List<ConsumerRecord<byte[], byte[]>> records, int most) {
    int count = Math.min(most, records.size());
    boolean mayHaveMore = count > 0 && (count < records.size() || reach < MAX_PREFETCH_REACH / 2);
    trigger = mayHaveMore ? records.get(Math.max(0, count - reach / 2)).offset() : Long.MAX_VALUE;
    end = count > 0 ? records.get(count - 1).offset() + 1 : end;
    return records.subList(0, count);
  }
}

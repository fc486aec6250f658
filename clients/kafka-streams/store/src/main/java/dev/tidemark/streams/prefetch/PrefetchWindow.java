package dev.tidemark.streams.prefetch;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * How far ahead of the task one input partition has been prefetched. It slides on as the task
 * reads, and stops behind the last polled record. So rows are not evicted before their reads, even
 * if a poll's are too many, or its records wait for a join's other input.
 */
final class PrefetchWindow {
  /** The offset behind the last record that was prefetched. */
  private long end;

  /** A read for this offset or a later one slides the window on. */
  private long trigger = Long.MAX_VALUE;

  long end() {
    return end;
  }

  /** Whether it will come to newly polled records by itself. */
  boolean isSliding() {
    return trigger != Long.MAX_VALUE;
  }

  boolean isDue(long offset) {
    return offset >= trigger;
  }

  /** Those of {@code records} to prefetch, which start with the one in hand or with a poll. */
  List<ConsumerRecord<byte[], byte[]>> start(
      List<ConsumerRecord<byte[], byte[]>> records, int reach) {
    return take(records, reach, reach);
  }

  /** The same for the records from {@link #end} on. Those of a later poll may follow them. */
  List<ConsumerRecord<byte[], byte[]>> slide(
      List<ConsumerRecord<byte[], byte[]>> records, int reach) {
    return take(records, reach / 2, reach);
  }

  private List<ConsumerRecord<byte[], byte[]>> take(
      List<ConsumerRecord<byte[], byte[]>> records, int most, int reach) {
    int count = Math.min(most, records.size());
    trigger = count > 0 ? records.get(Math.max(0, count - reach / 2)).offset() : Long.MAX_VALUE;
    end = count > 0 ? records.get(count - 1).offset() + 1 : end;
    return records.subList(0, count);
  }
}

package dev.tidemark.streams.prefetch;

import static dev.tidemark.streams.prefetch.Constants.POLLED_BYTES_KEPT;
import static dev.tidemark.streams.prefetch.Constants.POLLED_RECORDS_KEPT;

import dev.tidemark.streams.keyrules.Excerpts;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.streams.processor.api.RecordMetadata;

/**
 * What one thread has polled lately. Streams tells a store the offset of its input, but not the
 * bytes.
 *
 * <p>It keeps all that is in Streams' own queues, and shares those records' bytes. The bounds are
 * for records that have been processed, to which a record cache or a buffer may go back.
 */
public final class RecentPolls {
  /** A record's objects. */
  private static final int RECORD_BYTES = 160;

  private record Batch(List<ConsumerRecord<byte[], byte[]>> records, long sizeBytes) {
    long lastOffset() {
      return records.get(records.size() - 1).offset();
    }
  }

  private static final class Kept {
    final Deque<Batch> batches = new ArrayDeque<>();
    long sizeBytes;
    int records;

    /** The offset of the last record that was looked up as a store's input. */
    long inHand;

    /** One was looked up after a later one, as when {@code suppress()} lets a record go. */
    boolean goesBack;

    /** Streams has processed the records below this. */
    long buffered;

    boolean hasProcessedPoll() {
      return records > 0 && batches.getLast().lastOffset() < buffered;
    }
  }

  private final Map<TopicPartition, Kept> partitions = new HashMap<>();
  private long sizeBytes;

  /** {@code buffered} has the first offset in each of Streams' queues that has records. */
  public void add(ConsumerRecords<byte[], byte[]> polled, Map<TopicPartition, Long> buffered) {
    partitions.forEach(
        (source, kept) -> kept.buffered = buffered.getOrDefault(source, Long.MAX_VALUE));
    while (sizeBytes > POLLED_BYTES_KEPT) {
      var largest =
          partitions.values().stream()
              .filter(Kept::hasProcessedPoll)
              .max(Comparator.comparing(it -> it.sizeBytes));
      if (largest.isEmpty()) {
        break;
      }
      dropOldest(largest.get());
    }
    for (var source : polled.partitions()) {
      var records = polled.records(source);
      if (records.isEmpty()) {
        continue;
      }
      long bytes = 0;
      for (var record : records) {
        bytes += RECORD_BYTES + length(record.key()) + length(record.value());
        for (var header : record.headers()) {
          // Until both have been read, a header also pins the whole buffer that it came in.
          bytes += Excerpts.HEADER_BYTES + header.key().length() + length(header.value());
        }
      }
      var kept = partitions.computeIfAbsent(source, none -> new Kept());
      // A task that starts again goes back to its committed offset.
      kept.inHand = Math.min(kept.inHand, records.get(0).offset());
      while (kept.records > POLLED_RECORDS_KEPT && kept.hasProcessedPoll()) {
        dropOldest(kept);
      }
      kept.batches.addFirst(new Batch(records.stream().map(RecentPolls::copy).toList(), bytes));
      kept.records += records.size();
      kept.sizeBytes += bytes;
      sizeBytes += bytes;
    }
  }

  /** With a list of headers of its own, since a deserializer may add to the record's. */
  private static ConsumerRecord<byte[], byte[]> copy(ConsumerRecord<byte[], byte[]> record) {
    return new ConsumerRecord<>(
        record.topic(),
        record.partition(),
        record.offset(),
        record.timestamp(),
        record.timestampType(),
        record.serializedKeySize(),
        record.serializedValueSize(),
        record.key(),
        record.value(),
        new RecordHeaders(record.headers()),
        record.leaderEpoch());
  }

  /** A record's own sizes are stale, or -1, if an interceptor has replaced it. */
  private static int length(byte[] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  /** Forgets the polls that their tasks have passed. Each garbage collection would copy them. */
  void dropPassed() {
    for (var kept : partitions.values()) {
      while (!kept.goesBack
          && kept.records > 0
          && kept.batches.getLast().lastOffset() < kept.inHand) {
        dropOldest(kept);
      }
    }
  }

  private void dropOldest(Kept kept) {
    var oldest = kept.batches.removeLast();
    kept.records -= oldest.records.size();
    kept.sizeBytes -= oldest.sizeBytes;
    sizeBytes -= oldest.sizeBytes;
  }

  /** The record at {@code input}, and those that were polled behind it. Empty if it is not here. */
  List<ConsumerRecord<byte[], byte[]>> from(RecordMetadata input) {
    var source = new TopicPartition(input.topic(), input.partition());
    var kept = partitions.get(source);
    if (kept != null) {
      kept.goesBack |= input.offset() < kept.inHand;
      kept.inHand = input.offset();
    }
    var records = since(source, input.offset());
    return records.isEmpty() || records.get(0).offset() == input.offset() ? records : List.of();
  }

  /** The same from the first record at or above {@code offset}. */
  public List<ConsumerRecord<byte[], byte[]>> since(TopicPartition source, long offset) {
    List<ConsumerRecord<byte[], byte[]>> later = List.of();
    for (var batch : batches(source)) {
      var records = batch.records;
      if (offset > batch.lastOffset()) {
        break;
      } else if (offset >= records.get(0).offset()) {
        // Offsets rise by at least one, so the record is no later than this.
        int at = (int) Math.min(offset - records.get(0).offset(), records.size() - 1);
        while (at > 0 && records.get(at - 1).offset() >= offset) {
          at--;
        }
        return records.subList(at, records.size());
      }
      later = records;
    }
    return later;
  }

  /** The newest first. None is empty. */
  private Iterable<Batch> batches(TopicPartition source) {
    var kept = partitions.get(source);
    return kept == null ? List.of() : kept.batches;
  }

  /** A record of {@code sources} with {@code key}, and those that were polled behind it. */
  List<ConsumerRecord<byte[], byte[]>> fromKey(Set<TopicPartition> sources, byte[] key) {
    for (var source : sources) {
      for (var batch : batches(source)) {
        for (int at = 0; at < batch.records.size(); at++) {
          if (Arrays.equals(batch.records.get(at).key(), key)) {
            return batch.records.subList(at, batch.records.size());
          }
        }
      }
    }
    return List.of();
  }
}

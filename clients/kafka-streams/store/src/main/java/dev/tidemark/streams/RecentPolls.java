package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.POLLS_KEPT;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.api.RecordMetadata;

/**
 * One thread's last four polls. Streams tells a store the offset of its input, but not the bytes.
 */
final class RecentPolls {

  private final Deque<ConsumerRecords<byte[], byte[]>> polls = new ArrayDeque<>();

  void add(ConsumerRecords<byte[], byte[]> records) {
    polls.add(records);
    if (polls.size() > POLLS_KEPT) {
      polls.remove();
    }
  }

  /** The record at {@code input}, and those that were polled behind it. Empty if it is not here. */
  List<ConsumerRecord<byte[], byte[]>> from(RecordMetadata input) {
    var source = new TopicPartition(input.topic(), input.partition());
    long offset = input.offset();
    for (var poll : polls) {
      var records = poll.records(source);
      if (!records.isEmpty() && offset <= records.get(records.size() - 1).offset()) {
        // Offsets rise by at least one, so the record is no later than this.
        int at = (int) Math.min(offset - records.get(0).offset(), records.size() - 1);
        while (at >= 0 && records.get(at).offset() > offset) {
          at--;
        }
        if (at >= 0 && records.get(at).offset() == offset) {
          return records.subList(at, records.size());
        }
      }
    }
    return List.of();
  }
}

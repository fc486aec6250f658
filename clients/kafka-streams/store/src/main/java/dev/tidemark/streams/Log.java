package dev.tidemark.streams;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** What the stores ask Kafka beside what Streams does. Calls wait, and throw {@code Failure}. */
interface Log extends AutoCloseable {
  /**
   * What Kafka holds of one changelog partition.
   *
   * @param end the start of the oldest open transaction, or else the log's end
   * @param keepsDeletesMs how long compaction keeps a tombstone. {@code Long.MAX_VALUE} without it.
   * @param timeMs the wall clock just before {@code end} was read
   */
  record Extent(Uuid id, long start, long end, long keepsDeletesMs, long timeMs) {
    boolean forgetsDeletes() {
      return keepsDeletesMs != Long.MAX_VALUE;
    }

    /** For a store that is empty at {@code offset} 0, or lacks no record below {@link #end}. */
    Mark mark(long incarnation, long offset) {
      return new Mark(incarnation, offset, timeMs, keepsDeletesMs);
    }
  }

  /** The committed records from some offset up to {@code end}. */
  record Batch(List<ConsumerRecord<byte[], byte[]>> records, long end) {}

  Extent extent(TopicPartition changelog);

  /** Where the oldest open transaction starts, or else the log's end. */
  long decidedEnd(TopicPartition changelog);

  /** The log's end, whether or not all below it is decided. */
  long writtenEnd(TopicPartition changelog);

  /** Reads some way from {@code from} towards {@code until}, and at least one offset. */
  Batch read(TopicPartition changelog, long from, long until);

  /** Whether the job's group had {@code member} at some moment during the call. */
  boolean hasMember(String member);

  /** Null if there is none. */
  Mark mark(TopicPartition changelog);

  void setMark(TopicPartition changelog, Mark mark);

  @Override
  void close();
}

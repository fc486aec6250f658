package dev.tidemark.streams.changelog;

import dev.tidemark.streams.fencing.ProducerIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * The stores' own access to changelogs and to the job's group. Calls block, and throw {@code
 * Failure}.
 */
public interface Changelogs extends AutoCloseable {
  /**
   * The offsets and settings of one changelog partition.
   *
   * @param end the last stable offset: the start of the oldest open transaction, or else the log's
   *     end
   * @param keepsDeletesMs how long log compaction keeps a tombstone. {@code Long.MAX_VALUE} without
   *     it.
   * @param timeMs the wall clock just before {@code end} was read
   */
  record Extent(Uuid id, long start, long end, long keepsDeletesMs, long timeMs) {
    boolean forgetsDeletes() {
      return keepsDeletesMs != Long.MAX_VALUE;
    }

    /** For a store that is empty at {@code offset} 0, or lacks no record below {@link #end}. */
    public RetentionCheckpoint checkpoint(RetentionCheckpoint.Store store, long offset) {
      return new RetentionCheckpoint(store, offset, timeMs, keepsDeletesMs);
    }
  }

  /** The committed records from some offset up to {@code end}. */
  record Batch(List<ConsumerRecord<byte[], byte[]>> records, long end) {}

  /** For errors and warnings. */
  static String openTransaction(TopicPartition changelog, long offset) {
    return "%s has an open transaction at offset %d. If it outlasts transaction.timeout.ms, run `kafka-transactions find-hanging` and abort it"
        .formatted(changelog, offset);
  }

  Extent extent(TopicPartition changelog);

  /** As {@link Extent#keepsDeletesMs}, with fewer requests. */
  default long keepsDeletesMs(TopicPartition changelog) {
    return extent(changelog).keepsDeletesMs();
  }

  /** Throws if the topic's settings have become such that {@link #extent} would. */
  default void checkSettings(String topic) {}

  /**
   * False once those two have seen settings with which Kafka trims the topic, or refuses a record
   * for its age. It does not block.
   */
  default boolean keepsOldOffsets(String topic) {
    return false;
  }

  /** See {@link TopicSettings#hasRetention}. */
  default boolean hasRetention(String topic) {
    return true;
  }

  /** The last stable offset: the start of the oldest open transaction, or else the log's end. */
  long decidedEnd(TopicPartition changelog);

  /** The same of the job's {@code inputs}. It does not block. */
  Map<TopicPartition, CompletionStage<Long>> decidedEnds(List<TopicPartition> inputs);

  /** The log's end, open transactions included. */
  long writtenEnd(TopicPartition changelog);

  /** The addresses of the running brokers that have a replica. None if it has but one replica. */
  default List<String> replicas(TopicPartition changelog) {
    return List.of();
  }

  /**
   * The end at the leader that {@code broker} names. Empty if none comes in time, and 0 if this
   * client cannot ask that broker at all.
   */
  default OptionalLong endThrough(
      String broker, TopicPartition changelog, IsolationLevel isolation, Duration limit) {
    return OptionalLong.of(writtenEnd(changelog));
  }

  /** Reads some way from {@code from} towards {@code until}, and at least one offset. */
  Batch read(TopicPartition changelog, long from, long until);

  /** How many of these offsets still have a record, committed or aborted. A marker is none. */
  default long countWritten(TopicPartition changelog, long from, long until) {
    return 0;
  }

  /** Whether log compaction has removed a record or a marker from any of these offsets. */
  boolean hasHole(TopicPartition changelog, long from, long until);

  /** See {@link ReopenedTransactions}. Only for an owner that has not written yet. */
  default void abortReopenedTransactions(TopicPartition changelog) {}

  /** See {@link OverdueTransactions}. It does not block. */
  default void abortOverdueTransactions() {}

  /** The last epoch of each producer id that has written. Null if the brokers do not tell. */
  default Map<Long, Integer> producerEpochs(TopicPartition changelog) {
    return null;
  }

  /** Saves and returns the {@code next} after the one that was last saved, which may be null. */
  default ProducerIdentity claimIdentity(
      TopicPartition changelog, UnaryOperator<ProducerIdentity> next) {
    return next.apply(null);
  }

  /**
   * A leader has given an old answer. One that is cut off from Kafka's controller names itself as
   * the leader too, so later calls are to ask any broker anew. It does not block.
   */
  default void forgetLeaders() {}

  /** Those of these {@code topics} that exist. */
  default List<String> existing(List<String> topics) {
    return topics;
  }

  /** The addresses of the brokers that run now. */
  default List<String> brokers() {
    return List.of();
  }

  /** Whether the job's group had {@code member} at some moment during the call. */
  boolean hasMember(String member);

  /** What the job's group has committed. */
  default Map<TopicPartition, OffsetAndMetadata> inputOffsets() {
    return Map.of();
  }

  /** Those of these {@code inputs} that have one. A large group's would be megabytes. */
  List<OffsetAndMetadata> offsetsOf(Set<TopicPartition> inputs);

  /** Those that may be of the task of {@code changelog}, whose inputs have its partition number. */
  default List<OffsetAndMetadata> inputOffsets(TopicPartition changelog) {
    return inputOffsets().entrySet().stream()
        .filter(it -> it.getKey().partition() == changelog.partition() && it.getValue() != null)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** What a command has left under this {@code place} in the group of the checkpoints, or null. */
  default OffsetAndMetadata note(TopicPartition place) {
    return null;
  }

  /** All that are kept, the last one last. */
  List<RetentionCheckpoint> checkpoints(TopicPartition changelog);

  void saveCheckpoint(TopicPartition changelog, RetentionCheckpoint checkpoint);

  @Override
  void close();
}

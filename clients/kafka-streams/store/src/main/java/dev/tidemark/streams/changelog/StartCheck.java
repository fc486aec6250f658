package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.streams.fencing.InputHeader;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks that a store is neither behind nor ahead of the input offsets that its task starts from.
 */
record StartCheck(OwnedLog owned, Map<TopicPartition, OffsetAndMetadata> offsets) {
  /**
   * Throws {@link Failure}.
   *
   * @param committedEnd the store's among the {@link CommittedEnds} of those offsets
   */
  void run(long committedEnd) {
    long end = Math.max(owned.next(), owned.opened.end());
    if (end < committedEnd) {
      owned.log.forgetLeaders();
      throw new Failure(
          Kind.REOPEN,
          "%s seems to end at offset %d, but the job has committed it up to %d. Its leader may be cut off from Kafka's controller. If those records are lost for good, drop the store to replay what is left"
              .formatted(owned.changelog, end, committedEnd));
    }
    // Usually only that commit's marker follows.
    if (owned.transactional && end > committedEnd + 1) {
      firstRecords(Math.max(committedEnd, owned.opened.start()), end).stream()
          .flatMap(record -> InputHeader.of(record).stream())
          .forEach(this::checkCommitted);
    }
  }

  private List<ConsumerRecord<byte[], byte[]>> firstRecords(long from, long until) {
    while (from < until) {
      var batch = owned.log.read(owned.changelog, from, until);
      if (!batch.records().isEmpty()) {
        return batch.records();
      }
      from = batch.end();
    }
    return List.of();
  }

  private void checkCommitted(InputHeader cause) {
    offsets.forEach(
        (input, next) -> {
          // An offset that an operator has set has no metadata.
          if (cause.isOf(input)
              && next != null
              && !next.metadata().isEmpty()
              && next.offset() <= cause.offset()) {
            throw new Failure(
                Kind.CORRUPT,
                "Kafka has committed what the task wrote for offset %d of %s, but the job would read that topic again from %d. A broker has lost the offsets of a transaction. Set that offset with kafka-consumer-groups: past the last record that has its output, or to %<d again to count those records twice"
                    .formatted(cause.offset(), input, next.offset()));
          }
        });
  }
}

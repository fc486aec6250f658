package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a crash, a broker may take a transaction for open whose marker log compaction has removed.
 * No coordinator ends it, and no restore gets past it.
 *
 * <p>A marker is removed only after all its transaction's records, so an abort loses nothing. A
 * transaction that still has records is left alone: the marker that it lacks may be a commit.
 */
record ReopenedTransactions(KafkaChangelogs log, TopicPartition changelog) {
  private static final Logger LOG = LoggerFactory.getLogger(ReopenedTransactions.class);

  void abortAll() {
    try {
      log.producers(changelog).stream().filter(this::isReopened).forEach(this::abort);
    } catch (Failure failure) {
      LOG.warn("Cannot look for a reopened transaction in {}: {}", changelog, failure.getMessage());
    }
  }

  private boolean isReopened(ProducerState producer) {
    var start = producer.currentTransactionStartOffset();
    if (start.isEmpty()) {
      return false;
    }
    long end = log.writtenEnd(changelog);
    // It is under way, and a follower still lacks its first record.
    if (start.getAsLong() >= end) {
      return false;
    }
    long from = Math.max(start.getAsLong(), log.extent(changelog).start());
    var hasRecords =
        log.anyBatch(
            changelog,
            from,
            end,
            batch -> batch.producer() == producer.producerId() && batch.records() > 0);
    return !hasRecords.orElse(true) && log.producers(changelog).contains(producer);
  }

  private void abort(ProducerState producer) {
    long start = producer.currentTransactionStartOffset().orElseThrow();
    try {
      log.abort(
          new AbortTransactionSpec(
              changelog,
              producer.producerId(),
              (short) producer.producerEpoch(),
              Math.max(0, producer.coordinatorEpoch().orElse(0))));
      LOG.warn(
          "Aborted the empty transaction that Kafka had reopened in {} at offset {}",
          changelog,
          start);
    } catch (Failure failure) {
      LOG.warn(
          "Kafka has reopened a transaction that has no record left. Run `kafka-transactions abort --topic {} --partition {} --start-offset {}`, which the job could not do: {}",
          changelog.topic(),
          changelog.partition(),
          start,
          failure.getMessage());
    }
  }
}

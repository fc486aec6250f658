package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.streams.fencing.InputHeader;
import java.util.ArrayList;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks that a store is neither behind nor ahead of the input offsets that its task starts from.
 *
 * @param offsets only those that an owner of the store has committed. Any other is obeyed.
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
    if (owned.transactional && owned.openedAt < committedEnd && isAborted(committedEnd - 1)) {
      throw new Failure(
          Kind.CORRUPT,
          "Kafka has committed the input offsets of a transaction, but aborted its records up to offset %d of %s. A broker has lost a transaction marker. Set the task's input offsets with kafka-consumer-groups: back to that transaction's first record, or to where they are to go on without its writes"
              .formatted(committedEnd - 1, owned.changelog));
    }
    // Usually only that commit's marker follows.
    if (owned.transactional && end > committedEnd + 1) {
      checkNotTorn(Math.max(committedEnd, owned.opened.start()), end);
    }
  }

  /**
   * It reads twice, since a new leader may have a record that log compaction took from the last.
   */
  private boolean isAborted(long offset) {
    return offset >= owned.opened.start()
        && owned.readAll(offset, offset + 1).isEmpty()
        && owned.log.countWritten(owned.changelog, offset, offset + 1) > 0
        && owned.readAll(offset, offset + 1).isEmpty();
  }

  /**
   * Kafka tears one transaction, and the next commits later offsets. So offsets that are behind by
   * more than one have been put back by an operator.
   */
  private void checkNotTorn(long from, long until) {
    var causes = new ArrayList<InputHeader>();
    while (from < until && causes.size() < 2) {
      var batch = owned.log.read(owned.changelog, from, until);
      batch.records().forEach(record -> InputHeader.of(record).ifPresent(causes::add));
      // RocksDB and earlier releases name no input.
      from = causes.isEmpty() && !batch.records().isEmpty() ? until : batch.end();
    }
    if (causes.size() == 1) {
      checkCommitted(causes.get(0));
    }
  }

  private void checkCommitted(InputHeader cause) {
    offsets.forEach(
        (input, next) -> {
          if (cause.isOf(input) && next.offset() <= cause.offset()) {
            throw new Failure(
                Kind.CORRUPT,
                "Kafka has committed what the task wrote for offset %d of %s, but the job would read that topic again from %d. A broker has lost the offsets of a transaction. Set that offset with kafka-consumer-groups: past the last record that has its output, or to %<d again to count those records twice"
                    .formatted(cause.offset(), input, next.offset()));
          }
        });
  }
}

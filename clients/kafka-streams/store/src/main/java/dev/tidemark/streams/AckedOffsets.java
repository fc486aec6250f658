package dev.tidemark.streams;

import dev.tidemark.client.Failure;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;

/** The offsets that Kafka acknowledged for one transaction's records in one partition. */
final class AckedOffsets {
  /** Offsets that all have a record of ours. */
  record Run(long from, long until) {}

  private final List<Run> runs = new ArrayList<>();
  private long from;
  private long until;
  private int count;
  private boolean broken;

  /** Why Kafka will never take one of the records, or null. */
  private Exception refusal;

  /** A send has failed. */
  synchronized void fail(Exception error) {
    broken = true;
    if (error instanceof RecordTooLargeException
        || error instanceof RecordBatchTooLargeException
        || error instanceof InvalidRecordException
        || error instanceof InvalidTimestampException
        || error instanceof AuthorizationException) {
      refusal = error;
    }
  }

  /** From the producer's thread, in the order of the sends. Below 0 if there is no offset. */
  synchronized void add(long offset) {
    broken |= offset < until;
    if (count++ == 0 || offset != until) {
      endRun();
      from = offset;
    }
    until = offset + 1;
  }

  private void endRun() {
    if (until > from) {
      runs.add(new Run(from, until));
    }
    from = until;
  }

  /** Removes and returns all, which must be those of {@code sends} records. */
  synchronized List<Run> take(int sends) {
    // Opening again would only send the same record again, for ever.
    if (refusal != null) {
      throw new Failure(Failure.Kind.INVALID, "Kafka has refused a changelog record: " + refusal);
    }
    if (broken || count != sends) {
      throw new Failure(Failure.Kind.REOPEN, "Kafka did not name the offset of every record");
    }
    endRun();
    var taken = List.copyOf(runs);
    runs.clear();
    count = 0;
    return taken;
  }
}

package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.fencing.FencedProducer;
import java.util.ArrayList;
import java.util.List;

/** The offsets that Kafka acknowledged for one transaction's records in one partition. */
final class AckedOffsets {
  /** Consecutive offsets. In those that {@link #take} returns, each has a record of ours. */
  record Run(long from, long until) {}

  private final List<Run> runs = new ArrayList<>();
  private long from;
  private long until;
  private int count;

  /** Whether the changelog may not have just these records, in the order of their sends. */
  private boolean broken;

  /** Why Kafka will never take one of the records, or null. */
  private Failure refusal;

  /** Whether a send has failed, so that a write may be missing from the changelog. */
  private boolean lacksRecord;

  /** The timestamp of the last acknowledgement. */
  private long ackedTime;

  /** Whether no record that was acknowledged with that timestamp was also sent with it. */
  private boolean isTimeUnmatched;

  /** Spans the records that were acknowledged with another timestamp than their own. Or null. */
  private Run otherTimes;

  /** A send has failed. */
  synchronized void fail(Exception error) {
    lacksRecord = true;
    if (FencedProducer.isRefusal(error)) {
      refusal = new Failure(Failure.Kind.INVALID, "Kafka has refused a changelog record: " + error);
    }
  }

  synchronized Failure refusal() {
    return refusal;
  }

  /**
   * From the producer's thread. Without idempotence, a retry can put a record after later ones.
   *
   * @param send how many of the transaction's records were sent before this one
   * @param offset below 0 if it is not known
   */
  synchronized void add(int send, long offset) {
    broken |= send != count || offset < until;
    if (count++ == 0 || offset != until) {
      endRun();
      from = offset;
    }
    until = offset + 1;
  }

  /**
   * From the producer's thread, before {@link #add}. The broker answers a retry of a batch that it
   * already has with the batch's highest timestamp, for every record. Any other timestamp is the
   * broker's own, and then the record is not the row that we have.
   */
  synchronized void addTime(long offset, long sent, long acked) {
    if (acked != ackedTime) {
      broken |= isTimeUnmatched;
      ackedTime = acked;
      isTimeUnmatched = true;
    }
    broken |= sent > acked;
    isTimeUnmatched &= sent != acked;
    if (sent != acked) {
      otherTimes = new Run(otherTimes == null ? offset : otherTimes.from, offset + 1);
    }
  }

  /** Null unless acknowledgements look like a retry's. The broker's clock could give the same. */
  synchronized Run needsTimestampCheck() {
    return isTimeUnmatched || broken || lacksRecord ? null : otherTimes;
  }

  /** The broker may have replaced a timestamp. */
  synchronized void distrust() {
    broken = true;
  }

  /** Whether the outcome of {@code sends} records is still open. */
  synchronized boolean isWaiting(int sends) {
    return count < sends && !broken && !lacksRecord;
  }

  /** The offset of the first record. Negative if there is none, or it is not known. */
  synchronized long first() {
    return count == 0 ? -1 : runs.isEmpty() ? from : runs.get(0).from;
  }

  /** The offset after the last record that was ever acknowledged. */
  synchronized long end() {
    return until;
  }

  /** Throws if a send has failed, or a write may not count. */
  synchronized void checkSends() {
    // Opening again would only send the same record again, for ever.
    if (refusal != null) {
      throw refusal;
    }
    if (lacksRecord) {
      throw new Failure(Failure.Kind.REOPEN, "a changelog record was not acknowledged");
    }
    if (broken) {
      throw new Failure(Failure.Kind.REOPEN, "Kafka did not confirm every record as it was sent");
    }
  }

  private void endRun() {
    if (until > from) {
      runs.add(new Run(from, until));
    }
    from = until;
  }

  /** Removes and returns all, which must be those of {@code sends} records. */
  synchronized List<Run> take(int sends) {
    broken |= count != sends || isTimeUnmatched;
    checkSends();
    endRun();
    var taken = List.copyOf(runs);
    runs.clear();
    count = 0;
    otherTimes = null;
    return taken;
  }
}

package dev.tidemark.streams;

import dev.tidemark.client.Failure;
import java.util.ArrayList;
import java.util.List;

/** The offsets that Kafka acknowledged for one transaction's records in one partition. */
final class AckedOffsets {
  /** Offsets that all have a record of ours. */
  record Run(long from, long until) {}

  private final List<Run> runs = new ArrayList<>();
  private long from;
  private long until;
  private int count;
  private boolean broken;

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

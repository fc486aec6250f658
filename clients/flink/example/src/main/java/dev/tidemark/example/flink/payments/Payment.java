package dev.tidemark.example.flink.payments;

/**
 * One record of the input.
 *
 * @param earlier how many payments its card has had before it
 */
public record Payment(Kind kind, long card, long earlier) {
  /** What the job does with it. */
  public enum Kind {
    /** Writes a new card's profile and history. */
    OPEN,
    NEW,
    /** A payment that the job has had before. It makes the same reads, and writes nothing. */
    REPEAT,
    /** Only checks the card's state, at the end. */
    CLOSE
  }

  long id() {
    return Workload.mix(Workload.mix(card) + earlier);
  }
}

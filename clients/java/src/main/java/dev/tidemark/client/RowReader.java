package dev.tidemark.client;

/** The reads of one partition. */
public interface RowReader {
  /** The value of {@code key}, or null. It shows the open transaction. */
  byte[] get(byte[] key);

  /** The rows of {@code range}. */
  RowIterator range(Range range, boolean reverse);

  /** The same, for a range within {@code shared}, which is treated as a declared prefix. */
  RowIterator range(Range range, boolean reverse, byte[] shared);

  /** Exact for a small partition. For a large one, from its stored size and its first rows. */
  long estimateRows();

  /** The highest timestamp so far, with the open transaction's. */
  long streamTime();

  /** No row's own timestamp is above this. It is stream time, unless a ceiling has ignored some. */
  long latestTimestamp();
}

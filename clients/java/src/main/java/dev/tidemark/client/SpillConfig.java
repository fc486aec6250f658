package dev.tidemark.client;

import java.nio.file.Path;

/**
 * A worker's temporary file, for the writes that outgrow its memory.
 *
 * @param folder is made when it is first needed
 * @param tailBytes how much of the tails may wait there. A transaction that cannot be split may
 *     take more.
 */
public record SpillConfig(Path folder, long tailBytes) {
  /** Tails stay in memory. */
  public static final SpillConfig NO_TAILS =
      new SpillConfig(Path.of(System.getProperty("java.io.tmpdir")), 0);

  private static final int USUAL_TAILS_PER_MEMORY = 8;

  /** A worker that would get more has memory for seconds of writes, and gains little. */
  private static final long MAX_USUAL_TAIL_BYTES = 1 << 30;

  /** The default of {@link #tailBytes}, for a worker with this much memory. */
  public static long usualTailBytes(long memoryBytes) {
    return Math.min(USUAL_TAILS_PER_MEMORY * memoryBytes, MAX_USUAL_TAIL_BYTES);
  }
}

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
}

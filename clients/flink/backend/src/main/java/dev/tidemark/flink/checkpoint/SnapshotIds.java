package dev.tidemark.flink.checkpoint;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.flink.api.common.JobID;

/**
 * The ids of one Flink job's checkpoints' snapshots. Each has the job's tag in its top 20 bits, and
 * the checkpoint's number in the next 26, so that a snapshot which Flink has lost can be
 * recognized. The rest is random, since numbers repeat after a restore by hand.
 */
public record SnapshotIds(int jobTag) {
  private static final int TAG_BITS = 20;
  private static final int NUMBER_BITS = 26;
  private static final int RANDOM_BITS = Long.SIZE - TAG_BITS - NUMBER_BITS;
  private static final long MAX_NUMBER = (1L << NUMBER_BITS) - 1;

  /** Two checkpoints with the same tag and number would also have the same folder. */
  public static SnapshotIds of(JobID job, String checkpointDirectory) {
    var folder = (checkpointDirectory + "/" + job).getBytes(StandardCharsets.UTF_8);
    long hash = UUID.nameUUIDFromBytes(folder).getMostSignificantBits();
    return new SnapshotIds((int) (hash >>> (Long.SIZE - TAG_BITS)));
  }

  /** A number that does not fit is written as 0. */
  long next(long checkpoint) {
    long number = checkpoint < 0 || checkpoint > MAX_NUMBER ? 0 : checkpoint;
    long random = ThreadLocalRandom.current().nextLong(1, 1L << RANDOM_BITS);
    return ((long) jobTag << NUMBER_BITS | number) << RANDOM_BITS | random;
  }

  /** The number of the checkpoint that took the snapshot. 0 if it is not one of this job's. */
  long checkpoint(long id) {
    return id >>> (Long.SIZE - TAG_BITS) == jobTag ? id >>> RANDOM_BITS & MAX_NUMBER : 0;
  }
}

package dev.tidemark.flink.checkpoint;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.flink.api.common.JobID;

/**
 * The checkpoints between the one that a subtask restored and the first that it took. None of them
 * can complete any more, but a TaskManager that died may have taken their snapshots without telling
 * Flink.
 *
 * <p>To find those, a checkpoint's snapshot id has the job's tag in its top 20 bits, and the
 * checkpoint's number in the next 26. The rest is random, since numbers repeat after a manual
 * restore.
 */
record AbandonedCheckpoints(int jobTag, long after, long before) {
  private static final int TAG_BITS = 20;
  private static final int NUMBER_BITS = 26;
  private static final int RANDOM_BITS = Long.SIZE - TAG_BITS - NUMBER_BITS;
  private static final long MAX_NUMBER = (1L << NUMBER_BITS) - 1;

  /** Two checkpoints with the same tag and number would also have the same folder. */
  static int jobTag(JobID job, String checkpointDirectory) {
    var folder = (checkpointDirectory + "/" + job).getBytes(StandardCharsets.UTF_8);
    return (int)
        (UUID.nameUUIDFromBytes(folder).getMostSignificantBits() >>> (Long.SIZE - TAG_BITS));
  }

  /** A number that does not fit is written as 0, which is never abandoned. */
  static long newSnapshotId(int jobTag, long checkpoint) {
    long number = checkpoint < 0 || checkpoint > MAX_NUMBER ? 0 : checkpoint;
    long random = ThreadLocalRandom.current().nextLong(1, 1L << RANDOM_BITS);
    return ((long) jobTag << NUMBER_BITS | number) << RANDOM_BITS | random;
  }

  boolean isEmpty() {
    return before <= after + 1;
  }

  boolean took(long snapshotId) {
    long number = snapshotId >>> RANDOM_BITS & MAX_NUMBER;
    return snapshotId >>> (Long.SIZE - TAG_BITS) == jobTag && after < number && number < before;
  }
}

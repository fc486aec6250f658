package dev.tidemark.flink.cluster;

import dev.tidemark.client.Snapshots;
import dev.tidemark.flink.config.Settings;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.HighAvailabilityOptions;
import org.apache.flink.configuration.JobManagerOptions;
import org.apache.flink.configuration.RestOptions;
import org.apache.flink.runtime.jobmanager.HighAvailabilityMode;

/**
 * The ids of one Flink job's checkpoints' snapshots. Each has the job's tag in its top 24 bits, and
 * the checkpoint's number in the next 26, so that a sweep can find its checkpoint. The rest is
 * random, since numbers repeat after a restore by hand. Two numbers are no checkpoint's.
 */
public record SnapshotIds(int jobTag) {
  /** Equals no job's. */
  public static final SnapshotIds NONE = new SnapshotIds(-1);

  private static final int TAG_BITS = 24;
  private static final int NUMBER_BITS = 26;
  private static final int RANDOM_BITS = Long.SIZE - TAG_BITS - NUMBER_BITS;
  private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;
  private static final long TEMPORARY = NUMBER_MASK;

  /** A job's id is not enough: Flink's application mode gives every submission the same one. */
  public static SnapshotIds of(JobID job, Settings settings) {
    return hash(job + " " + settings.checkpointFolder(job));
  }

  /** Also tells apart two submissions of one job from different savepoints. */
  public static SnapshotIds ofSubmission(JobID job, Settings settings) {
    return hash(job + " " + settings.checkpointFolder(job) + " " + settings.savepointPath);
  }

  /**
   * For a lock's holder, which must differ between two Flink clusters that run one submission. With
   * high availability a cluster's addresses change, and its id does not.
   */
  SnapshotIds onCluster(Configuration job) {
    Stream<ConfigOption<?>> options =
        HighAvailabilityMode.isHighAvailabilityModeActivated(job)
            ? Stream.of(
                HighAvailabilityOptions.HA_CLUSTER_ID, HighAvailabilityOptions.HA_STORAGE_PATH)
            : Stream.of(
                JobManagerOptions.ADDRESS,
                JobManagerOptions.PORT,
                RestOptions.ADDRESS,
                RestOptions.PORT);
    return hash(jobTag + " " + options.map(job::getValue).toList());
  }

  private static SnapshotIds hash(String identity) {
    long hash =
        UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
    return new SnapshotIds((int) (hash >>> (Long.SIZE - TAG_BITS)));
  }

  /**
   * A random id with the number 0, which only an operator releases once its savepoint is complete.
   */
  public static long forSavepoint() {
    return Snapshots.newId() & ~(NUMBER_MASK << RANDOM_BITS) | 1;
  }

  /** A random id for a snapshot that only its taker reads, and that no handle ever names. */
  public static long temporary() {
    return Snapshots.newId() | TEMPORARY << RANDOM_BITS;
  }

  static boolean isOfSavepoint(long id) {
    return number(id) == 0;
  }

  static boolean isTemporary(long id) {
    return number(id) == TEMPORARY;
  }

  static long number(long id) {
    return id >>> RANDOM_BITS & NUMBER_MASK;
  }

  /** Those of the job whose checkpoint has this id. */
  public static SnapshotIds containing(long id) {
    return new SnapshotIds((int) (id >>> (Long.SIZE - TAG_BITS)));
  }

  /** A number that does not fit starts again at 1. */
  public long next(long checkpoint) {
    long number = Math.floorMod(checkpoint - 1, TEMPORARY - 1) + 1;
    long random = ThreadLocalRandom.current().nextLong(1, 1L << RANDOM_BITS);
    return ((long) jobTag << NUMBER_BITS | number) << RANDOM_BITS | random;
  }

  @Override
  public String toString() {
    return "(tag %06x)".formatted(jobTag);
  }
}

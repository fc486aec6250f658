package dev.tidemark.streams.fencing;

import static dev.tidemark.streams.fencing.Constants.FIRST_PRODUCER_ID;
import static dev.tidemark.streams.fencing.Constants.PRODUCER_EPOCHS_PER_OWNER;

import java.util.Map;
import java.util.function.LongPredicate;

/**
 * The producer id and epoch under which an owner writes its changelog without transactions. Once a
 * partition has a record with some id and epoch, the broker refuses that id's lower epochs. So all
 * owners use one id, and each a higher epoch than the last.
 */
public record ProducerIdentity(long id, short epoch) {
  private static final int OWNERS_PER_ID = (Short.MAX_VALUE + 1) / PRODUCER_EPOCHS_PER_OWNER;

  /** A restore makes a store's epoch leap by a multiple of this, which must not change the id. */
  private static final long RESTORE_EPOCH_STEP = 1 << 16;

  /**
   * No two owners may get the same, or the broker could take one's record for a repeat of the
   * other's. A copy of the bucket issues the same store epochs again, so the last owner's id is
   * kept only if Kafka shows that this epoch is new. Any other id depends on the {@code cluster}.
   *
   * @param written the last epoch of each id in the changelog, before the owner confirmed that it
   *     has the task
   * @param last what the last owner has claimed, whether or not it has written. Or null.
   */
  public static ProducerIdentity of(
      long cluster, long storeEpoch, Map<Long, Integer> written, ProducerIdentity last) {
    short epoch = (short) (storeEpoch % OWNERS_PER_ID * PRODUCER_EPOCHS_PER_OWNER);
    LongPredicate isTaken =
        id ->
            written.getOrDefault(id, -1) >= epoch
                || (last != null && last.id == id && last.epoch >= epoch);
    if (last != null && !isTaken.test(last.id)) {
      return new ProducerIdentity(last.id, epoch);
    }
    long id = FIRST_PRODUCER_ID + (cluster >>> 3) + storeEpoch % RESTORE_EPOCH_STEP / OWNERS_PER_ID;
    // The store's epochs have started over, as they do if its folder in the bucket is deleted.
    while (isTaken.test(id)) {
      id++;
    }
    return new ProducerIdentity(id, epoch);
  }
}

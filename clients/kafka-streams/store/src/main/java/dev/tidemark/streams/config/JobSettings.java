package dev.tidemark.streams.config;

import dev.tidemark.client.ClientConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.streams.Topology;

/**
 * What {@code TidemarkConfig} has read from a job's properties, for the packages below it.
 *
 * @param zone the instance's, as nodes spell it, or null
 * @param transactional exactly-once. Otherwise a record is committed once Kafka has acknowledged it
 * @param maxPollInterval that of a stream thread's consumer
 * @param memberTimeout how long the whole process can stand still, and its threads stay in the
 *     group
 * @param maxStall how long a stream thread can stand still, and keep its tasks and its transaction
 * @param guardsWindows the job has not set {@code maxTimestampAheadMs}, so a smaller lead is
 *     refused if it does harm
 * @param keepsBuffers those of {@code suppress()} live in Tidemark
 * @param rehearsed null unless the job has opted in to rehearsals
 * @param stateFolder has a folder for each task
 * @param tailFileBytes how much of the tails may wait in a temporary file there
 * @param wipesFolders whether Streams deletes a task's folder when it cannot tell that all in it is
 *     committed
 * @param acceptedLoss the stores with logging off whose rows the job can do without
 */
public record JobSettings(
    String job,
    String zone,
    ClientConfig client,
    boolean transactional,
    Duration maxPollInterval,
    Duration memberTimeout,
    Duration maxStall,
    long maxTimestampAheadMs,
    boolean guardsWindows,
    boolean prefetches,
    boolean keepsBuffers,
    Topology rehearsed,
    Path stateFolder,
    long tailFileBytes,
    boolean wipesFolders,
    List<String> acceptedLoss) {
  // The properties that errors and warnings name.
  public static final String MEMORY_BYTES = ClientConfig.MEMORY_BYTES;
  public static final String PREFETCH = "tidemark.prefetch";
  public static final String PREFETCH_KEYS = "tidemark.prefetch.keys";
  public static final String MAX_TIMESTAMP_AHEAD_MS = "tidemark.max.timestamp.ahead.ms";
  public static final String ALLOW_UNLOGGED_LOSS = "tidemark.allow.unlogged.loss";

  /** Ends the errors of a job whose clients Tidemark cannot see. */
  public static final String HOW_TO_CONFIGURE =
      "Call Tidemark.configure on the job's properties, and pass KafkaStreams no"
          + " KafkaClientSupplier but one from TidemarkClientSupplier.around";

  /** The topic that Streams makes for a store. */
  public String changelog(String store) {
    return job + "-" + store + "-changelog";
  }
}

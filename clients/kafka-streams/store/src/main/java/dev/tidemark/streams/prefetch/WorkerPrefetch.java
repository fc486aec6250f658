package dev.tidemark.streams.prefetch;

import dev.tidemark.streams.config.JobSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What the prefetch of all of an instance's threads shares.
 *
 * @param namedKeys gives a store's keys for a record. Null if the job names none
 * @param warnedOfWaits when the log last said of each store that it waits on most records
 */
public record WorkerPrefetch(
    JobSettings settings,
    BiFunction<String, ConsumerRecord<byte[], byte[]>, List<byte[]>> namedKeys,
    Map<String, Long> warnedOfWaits) {
  public WorkerPrefetch(
      JobSettings settings,
      BiFunction<String, ConsumerRecord<byte[], byte[]>, List<byte[]>> namedKeys) {
    this(settings, namedKeys, new ConcurrentHashMap<>());
  }
}

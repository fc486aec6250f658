package dev.tidemark.streams;

import static org.apache.kafka.clients.consumer.ConsumerConfig.DEFAULT_FETCH_MAX_BYTES;
import static org.apache.kafka.clients.consumer.ConsumerConfig.FETCH_MAX_BYTES_CONFIG;

import dev.tidemark.client.DirectMemory;
import dev.tidemark.client.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.streams.StreamsConfig;

/**
 * Fits an instance's fetches from Kafka into the direct memory that its cache leaves. The JDK reads
 * each fetch through a direct buffer of its size, which the reading thread then keeps.
 */
final class FetchMemory {
  private static final int MIN_FETCH_BYTES = 2 << 20;

  /** If they fit nowhere else, fetches may take this half of what is always left for sockets. */
  private static final long SPARE_BYTES = 16 << 20;

  /** What all of the instance's consumers may take. */
  final long bytes;

  /** For the consumers whose {@code fetch.max.bytes} the job has not set. */
  private final int fittingBytes;

  /**
   * Throws a {@link ConfigException} that names the JVM's flag if even small fetches do not fit.
   */
  FetchMemory(Map<String, ?> props, long cacheBytes) {
    int threads =
        Objects.requireNonNullElse(number(props, StreamsConfig.NUM_STREAM_THREADS_CONFIG), 1);
    var main = fetchBytes(props, StreamsConfig.MAIN_CONSUMER_PREFIX);
    if (main == null && TidemarkConfig.usesStreamsProtocol(props)) {
      // Streams makes that consumer itself.
      main = DEFAULT_FETCH_MAX_BYTES;
    }
    long setBytes = 0;
    long unset = 0;
    for (var each :
        new Integer[] {main, fetchBytes(props, StreamsConfig.RESTORE_CONSUMER_PREFIX)}) {
      setBytes += each == null ? 0 : (long) each * threads;
      unset += each == null ? threads : 0;
    }
    // Most is left for a global store's consumer, and for threads and instances that come later.
    long roomBytes = (DirectMemory.freeBytes() - cacheBytes - setBytes) / 4 / Math.max(1, unset);
    fittingBytes = (int) Math.max(MIN_FETCH_BYTES, Math.min(roomBytes, DEFAULT_FETCH_MAX_BYTES));
    long wantedBytes = setBytes + unset * fittingBytes;
    long lackingBytes = Math.max(0, cacheBytes + wantedBytes - DirectMemory.freeBytes());
    bytes =
        Math.max(0, wantedBytes - Math.min(lackingBytes, Math.min(SPARE_BYTES, cacheBytes / 2)));
    try {
      DirectMemory.check(cacheBytes + bytes);
    } catch (Failure failure) {
      throw new ConfigException(
          failure.getMessage() + ". A lower " + FETCH_MAX_BYTES_CONFIG + " needs less for sockets");
    }
  }

  private static Integer fetchBytes(Map<String, ?> props, String ownPrefix) {
    return Stream.of(ownPrefix, StreamsConfig.CONSUMER_PREFIX, "")
        .map(prefix -> number(props, prefix + FETCH_MAX_BYTES_CONFIG))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static Integer number(Map<String, ?> props, String name) {
    return (Integer) ConfigDef.parseType(name, props.get(name), ConfigDef.Type.INT);
  }

  /** A consumer's settings, with fetches that fit. */
  Map<String, Object> limit(Map<String, Object> consumer) {
    var limited = new HashMap<>(consumer);
    limited.putIfAbsent(FETCH_MAX_BYTES_CONFIG, fittingBytes);
    return limited;
  }
}

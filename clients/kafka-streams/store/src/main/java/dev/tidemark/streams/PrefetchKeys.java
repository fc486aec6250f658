package dev.tidemark.streams;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Names the keys that a polled record will need, where Tidemark cannot learn them from its bytes,
 * as with Avro or a hash. Name the class in {@code tidemark.prefetch.keys}. All stream threads call
 * it.
 */
public interface PrefetchKeys {
  /**
   * The serialized keys of {@code store} that processing {@code record} is likely to read. For a
   * window or session store, they are without their times. A wrong guess or an exception costs only
   * time.
   */
  List<byte[]> keys(String store, ConsumerRecord<byte[], byte[]> record);
}

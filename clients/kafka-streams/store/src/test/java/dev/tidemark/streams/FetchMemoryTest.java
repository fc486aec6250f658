package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DirectMemory;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.api.Test;

/** The cache and Kafka's fetches together fit the JVM's direct memory. */
class FetchMemoryTest {
  /** The fetch size that a consumer gets, in a job of two threads whose cache leaves this much. */
  private static int fetchMib(int leftMib, Map<String, Object> more) {
    var props = new Properties();
    props.put("application.id", "fetches");
    props.put("processing.guarantee", "exactly_once_v2");
    props.put("num.stream.threads", "2");
    props.put(TidemarkConfig.NODES, "127.0.0.1:1");
    props.put(TidemarkConfig.MEMORY_BYTES, DirectMemory.freeBytes() - (leftMib << 20));
    props.putAll(more);
    var given = new HashMap<String, Object>();
    var clients =
        new DefaultKafkaClientSupplier() {
          @Override
          public Consumer<byte[], byte[]> getGlobalConsumer(Map<String, Object> config) {
            given.putAll(config);
            return null;
          }
        };
    TidemarkClientSupplier.around(clients, props).getGlobalConsumer(Map.of());
    return (int) given.getOrDefault("fetch.max.bytes", ConsumerConfig.DEFAULT_FETCH_MAX_BYTES)
        >> 20;
  }

  @Test
  void fetchesAreLoweredOnlyIfTheyWouldNotFit() {
    assertEquals(50, fetchMib(400, Map.of("num.stream.threads", 1)));
    assertEquals(5, fetchMib(80, Map.of()));
  }

  @Test
  void theSmallestFetchesOfAFewThreadsFitWhatIsSpareForSockets() {
    assertEquals(2, fetchMib(0, Map.of()));
  }

  @Test
  void aJobWhoseOwnFetchSizeDoesNotFitIsToldTheFlag() {
    var refusal =
        assertThrows(
            ConfigException.class,
            () -> fetchMib(40, Map.of("consumer.fetch.max.bytes", " 30000000")));
    assertTrue(refusal.getMessage().contains("-XX:MaxDirectMemorySize="), refusal.getMessage());
  }
}

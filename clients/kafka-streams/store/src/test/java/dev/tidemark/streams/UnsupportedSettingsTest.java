package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each fails at the start, and says what to change. */
class UnsupportedSettingsTest {
  private final String job = DevCluster.newJob();
  private final StreamsBuilder builder = new StreamsBuilder();

  static void assertSays(String advice, Throwable thrown) {
    var said = new StringBuilder();
    for (; thrown != null; thrown = thrown.getCause()) {
      said.append(thrown.getMessage());
    }
    assertTrue(said.toString().contains(advice), said.toString());
  }

  private void assertDies(String advice, Properties props) {
    Broker.create(1, job);
    try (var instance = new Instance(builder.build(props), props)) {
      DevCluster.await("the failure", () -> instance.death != null);
      assertSays(advice, instance.death);
    } catch (KafkaException e) {
      assertSays(advice, e);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "processing.guarantee, at_least_once, set it to exactly_once_v2",
    "group.protocol, streams, set it to classic",
    "upgrade.from, 4.1, finish the upgrade",
    "default.interactive.query.isolation.level, READ_COMMITTED, see the open transaction",
    "dsl.store.format, HEADERS, stores no headers",
    "tidemark.nodes, http://a, host:port",
    "tidemark.memory, 1, is not one of",
    "tidemark.token.file, /no/such/file, cannot be read"
  })
  void aSettingThatWouldBeUnsafe(String name, String value, String advice) {
    builder.table(job, Materialized.as("s"));
    var props = Instance.onTidemark(job, Map.of());
    props.put(name, value);
    assertSays(
        advice, assertThrows(KafkaException.class, () -> new KafkaStreams(builder.build(), props)));
  }

  @Test
  void aStoreWithoutLogging() {
    var named = Materialized.<Object, Object>as(TidemarkStores.persistentKeyValueStore("s"));
    builder.table(job, named.withLoggingDisabled());
    assertDies("its logging is off", Instance.onTidemark(job, Map.of()));
  }

  @Test
  void aJobThatHasNotAskedForExactlyOnce() {
    builder.table(job, Materialized.as("s"));
    var props = Instance.onRocksDb(job, Map.of());
    props.remove("processing.guarantee");
    Tidemark.configure(props, "localhost:1");
    assertSays(
        "set it to exactly_once_v2",
        assertThrows(KafkaException.class, () -> new KafkaStreams(builder.build(), props)));
  }

  @Test
  void aGlobalTable() {
    builder.globalTable(job, Materialized.as("s"));
    assertDies("it is global", Instance.onTidemark(job, Map.of()));
  }

  @Test
  void aJobThatWasNotConfigured() {
    builder.table(job, Materialized.as(TidemarkStores.persistentKeyValueStore("s")));
    assertDies("Call Tidemark.configure", Instance.onRocksDb(job, Map.of()));
  }
}

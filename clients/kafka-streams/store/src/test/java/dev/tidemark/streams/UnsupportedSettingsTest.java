package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.stores.LocalFallbackStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.common.utils.LogCaptureAppender;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.WindowStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    "group.protocol, streams, call Tidemark.configure last",
    "upgrade.from, 4.1, finish the upgrade",
    "default.interactive.query.isolation.level, READ_COMMITTED, see the open transaction",
    "tidemark.nodes, http://a, host:port",
    "tidemark.memory, 1, is not one of",
    "\uFEFFprocessing.guarantee, at_least_once, processing.guarantee follows a byte order mark",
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
  void aProducerThatWaitsForTheLeaderAlone() {
    builder.table(job, Materialized.as("s"));
    var settings = Map.<String, Object>of("processing.guarantee", "at_least_once", "acks", "1");
    assertDies("set it to all", Instance.onTidemark(job, settings));
  }

  @Test
  void aChangelogThatAllowsUncleanElections() throws Exception {
    builder.table(job, Materialized.as("s"));
    var setting = "unclean.leader.election.enable";
    var props = Instance.onTidemark(job, Map.of("topic." + setting, "true"));
    // An instance that dies does not leave its group.
    props.put("session.timeout.ms", 6000);
    assertDies("set the topic's " + setting + " to false", props);

    Broker.set(ConfigResource.Type.TOPIC, job + "-s-changelog", setting, "false");
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "v"));
    var advised = Instance.onTidemark(job, Map.of("topic." + setting, "false"));
    var again = new StreamsBuilder();
    again.table(job, Materialized.as("s"));
    try (var instance = new Instance(again.build(advised), advised)) {
      instance.await("the record", () -> instance.total("applied-offset") > 0);
    }
  }

  /** A flush inside a transaction would pass for a commit. */
  @ParameterizedTest
  @CsvSource({"at_least_once, exactly_once_v2", "exactly_once_v2, at_least_once"})
  void aGuaranteeThatChangesAfterTheSupplierWasMade(String before, String after) {
    builder.table(job, Materialized.as("s"));
    var props = Instance.onTidemark(job, Map.of("processing.guarantee", before));
    var supplier = TidemarkClientSupplier.around(new DefaultKafkaClientSupplier(), props);
    props.put("processing.guarantee", after);
    assertSays(
        "set it before",
        assertThrows(
            KafkaException.class, () -> new KafkaStreams(builder.build(), props, supplier)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Tidemark.configure", "a properties file", "its own supplier"})
  void aJobThatChoosesNoGuaranteeIsToldBothChoices(String way) {
    builder.table(job, Materialized.as("s"));
    var props = Instance.onRocksDb(job, Map.of(TidemarkConfig.NODES, "a:1"));
    props.remove("processing.guarantee");
    Executable start = () -> new KafkaStreams(builder.build(), props).close();
    switch (way) {
      case "a properties file" ->
          props.put("default.client.supplier", TidemarkClientSupplier.class.getName());
      case "its own supplier" ->
          start = () -> TidemarkClientSupplier.around(new DefaultKafkaClientSupplier(), props);
      default -> Tidemark.configure(props);
    }
    var stop = assertThrows(KafkaException.class, start);
    List.of("Set processing.guarantee", "With exactly_once_v2", "With at_least_once")
        .forEach(advice -> assertSays(advice, stop));
  }

  /** Only 3.9 would take it. */
  @Test
  void theFirstVersionOfExactlyOnce() {
    var props = Map.of(TidemarkConfig.NODES, "a:1", "processing.guarantee", "exactly_once");
    assertSays(
        "upgrade to exactly_once_v2",
        assertThrows(KafkaException.class, () -> new TidemarkClientSupplier().configure(props)));
  }

  @Test
  void cachedWindowsWithoutLoggingThatEmitOnClose() {
    var store = Materialized.<Object, Long, WindowStore<Bytes, byte[]>>as("s");
    builder.stream(job)
        .groupByKey()
        .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofMinutes(1)))
        .emitStrategy(EmitStrategy.onWindowClose())
        .count(store.withLoggingDisabled());
    assertDies("its logging is off. Keep it local", Instance.onTidemark(job, Map.of()));
  }

  /** These do not fail, but stay local and say so. */
  @ParameterizedTest
  @CsvSource({
    "dsl.store.format, HEADERS, asks for headers",
    "topology.optimization, all, its source topic is its changelog"
  })
  void aSettingThatNeedsRocksDb(String name, String value, String why) {
    Broker.create(1, job);
    builder.table(job, Materialized.as("s"));
    var props = Instance.onTidemark(job, Map.of(name, value));
    try (var logs = LogCaptureAppender.createAndRegister(LocalFallbackStore.class);
        var instance = new Instance(builder.build(props), props)) {
      instance.await("the start", () -> instance.streams.state() == KafkaStreams.State.RUNNING);
      assertEquals(1, logs.getMessages().stream().filter(line -> line.contains(why)).count());
    }
  }

  @Test
  void aJobThatWasNotConfigured() {
    builder.table(job, Materialized.as(TidemarkStores.persistentKeyValueStore("s")));
    assertDies("Call Tidemark.configure", Instance.onRocksDb(job, Map.of()));
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.TopologyConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** On the real jars of older versions, what cannot work fails and says why. */
class StreamsVersionTest {
  @Test
  void anOlderKafkaStreamsIsRefusedAtTheStart() throws Exception {
    runOn("3.8.1", Job.class);
  }

  @Test
  void theStreamsProtocolIsRefusedWhereItsThreadsCannotJoinAgain() throws Exception {
    runOn("4.2.2", StreamsProtocolJob.class);
  }

  @SuppressWarnings("unchecked")
  private static void runOn(String version, Class<?> type) throws Exception {
    var jars = new ArrayList<URL>();
    for (var name : List.of("kafka-clients-", "kafka-streams-")) {
      jars.add(Path.of("target", "older-kafka", name + version + ".jar").toUri().toURL());
    }
    for (var entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      if (!Path.of(entry).getFileName().toString().startsWith("kafka")) {
        jars.add(Path.of(entry).toUri().toURL());
      }
    }
    var thread = Thread.currentThread();
    var own = thread.getContextClassLoader();
    try (var older =
        new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      thread.setContextClassLoader(older);
      var job = older.loadClass(type.getName()).getConstructor().newInstance();
      ((Consumer<String>) job).accept(version);
    } finally {
      thread.setContextClassLoader(own);
    }
  }

  public static final class StreamsProtocolJob implements Consumer<String> {
    @Override
    public void accept(String version) {
      var props = new Properties();
      props.put("processing.guarantee", "exactly_once_v2");
      props.putAll(
          Map.of("application.id", "job", "bootstrap.servers", "a:1", "group.protocol", "streams"));
      var config = new StreamsConfig(Tidemark.configure(props, "localhost:1"));
      UnsupportedSettingsTest.assertSays(
          "upgrade to 4.3", assertThrows(RuntimeException.class, config::getKafkaClientSupplier));
    }
  }

  /** Runs on the older jars. */
  public static final class Job implements Consumer<String> {
    private static final Duration HOUR = Duration.ofHours(1);

    @Override
    public void accept(String version) {
      List<Executable> ways =
          List.of(
              () -> Tidemark.configure(new Properties(), "localhost:1"),
              () -> start("default.client.supplier", TidemarkClientSupplier.class),
              () -> start("dsl.store.suppliers.class", TidemarkDslStores.class),
              TidemarkDslStores::new,
              () -> TidemarkStores.persistentKeyValueStore("s"),
              () -> TidemarkStores.persistentTimestampedKeyValueStore("s"),
              () -> TidemarkStores.persistentWindowStore("s", HOUR, HOUR, false),
              () -> TidemarkStores.persistentTimestampedWindowStore("s", HOUR, HOUR, false),
              () -> TidemarkStores.persistentSessionStore("s", HOUR));
      var advice = "4.4], but the class path has " + version;
      assertAll(
          ways.stream()
              .map(
                  way ->
                      () ->
                          UnsupportedSettingsTest.assertSays(
                              advice, assertThrows(RuntimeException.class, way))));
    }

    /** As a properties file would set it. */
    private static void start(String name, Class<?> value) {
      var config =
          new StreamsConfig(
              Map.of(
                  "application.id",
                  "job",
                  "bootstrap.servers",
                  "localhost:1",
                  "processing.guarantee",
                  "exactly_once_v2",
                  "tidemark.nodes",
                  "localhost:1",
                  name,
                  value.getName()));
      var builder = new StreamsBuilder(new TopologyConfig(config));
      builder.stream("in").groupByKey().count();
      new KafkaStreams(builder.build(), config).close();
    }
  }
}

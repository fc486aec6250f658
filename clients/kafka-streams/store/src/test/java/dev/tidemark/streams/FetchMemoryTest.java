package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.StreamsVersion;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's fetches take none of the direct memory that the cache needs. */
class FetchMemoryTest {
  private static final int TASKS = 12;
  private static final String VALUE = "v".repeat(900_000);

  private final String job = DevCluster.newJob();

  /** As a Spring proxy does, its consumer has no field that holds Kafka's. */
  private static final class Opaque extends DefaultKafkaClientSupplier {
    @Override
    @SuppressWarnings("unchecked")
    public Consumer<byte[], byte[]> getConsumer(Map<String, Object> config) {
      var hidden = List.of(super.getConsumer(config));
      return (Consumer<byte[], byte[]>)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Consumer.class},
              (proxy, method, args) -> {
                try {
                  return method.invoke(hidden.get(0), args);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });
    }
  }

  /** Runs a job until it has seen one record of each task. */
  public static void main(String[] words) throws InterruptedException {
    var props = new Properties();
    props.putAll(
        Map.of(
            "bootstrap.servers",
            words[0],
            "application.id",
            words[1],
            "group.protocol",
            words[2],
            "state.dir",
            words[3],
            "processing.guarantee",
            "exactly_once_v2",
            "fetch.max.bytes",
            Integer.MAX_VALUE,
            "global.consumer.max.partition.fetch.bytes",
            Integer.MAX_VALUE,
            TidemarkConfig.MEMORY_BYTES,
            1 << 20));
    var unseen = new CountDownLatch(TASKS);
    var builder = new StreamsBuilder();
    builder.stream(words[1], Consumed.with(Serdes.String(), Serdes.String()))
        .filter((key, value) -> VALUE.equals(value))
        .foreach((key, value) -> unseen.countDown());
    // Its consumer is another one, and the job starts only once that has read all.
    builder.globalTable(
        words[1] + "-global",
        Consumed.with(Serdes.String(), Serdes.String()),
        Materialized.as(Stores.inMemoryKeyValueStore("global")));
    var configured = Tidemark.configure(props, words[4]);
    var streams =
        new KafkaStreams(
            builder.build(), configured, TidemarkClientSupplier.around(new Opaque(), configured));
    streams.setUncaughtExceptionHandler(
        thrown -> {
          thrown.printStackTrace();
          Runtime.getRuntime().halt(1);
          return null;
        });
    streams.start();
    Runtime.getRuntime().halt(unseen.await(DevCluster.LIMIT.toSeconds(), TimeUnit.SECONDS) ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "streams"})
  void aFetchMayBeLargerThanAllDirectMemory(String protocol, @TempDir Path folder)
      throws Exception {
    assumeTrue(protocol.equals("classic") || StreamsVersion.hasStableStreamsProtocol());
    Broker.create(TASKS, job);
    Broker.create(1, job + "-global");
    for (int task = 0; task < TASKS; task++) {
      Broker.PRODUCER.send(new ProducerRecord<>(job, task, "k", VALUE)).get();
      Broker.PRODUCER.send(new ProducerRecord<>(job + "-global", "k", VALUE)).get();
    }
    var log = folder.resolve("log");
    var process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:MaxDirectMemorySize=2m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                Broker.ADDRESS,
                job,
                protocol,
                folder.toString(),
                DevCluster.shared().nodes().get(0))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    assertEquals(0, process.waitFor(), Files.readString(log));
  }

  @Test
  void aCacheThatDoesNotFitIsToldTheFlag() {
    var props =
        Map.of(
            "application.id",
            job,
            "processing.guarantee",
            "exactly_once_v2",
            TidemarkConfig.NODES,
            "127.0.0.1:1",
            TidemarkConfig.MEMORY_BYTES,
            1L << 40);
    var refusal =
        assertThrows(ConfigException.class, () -> new TidemarkClientSupplier().configure(props));
    assertTrue(refusal.getMessage().contains("-XX:MaxDirectMemorySize="), refusal.getMessage());
  }
}

package dev.tidemark.streams;

import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.junit.jupiter.api.Test;

/** Stores whose names differ in Kafka are different stores in Tidemark. */
class StoreNamesTest {
  private final String job = DevCluster.newJob();

  @Test
  void keyValueStoresMayBeNamedLikeWindowsAndSessionsAndTheToolsFindThem() throws Exception {
    Broker.create(1, job + "-in", job + "-out");
    var builder = new StreamsBuilder();
    var keys = builder.<String, String>stream(job + "-in").groupByKey();
    keys.windowedBy(TimeWindows.ofSizeWithNoGrace(ofMinutes(1))).count(Materialized.as("a"));
    keys.windowedBy(SessionWindows.ofInactivityGapWithNoGrace(ofMinutes(1)))
        .count(Materialized.as("b"));
    for (var name : List.of("a.window", "a.window.kv", "b.session")) {
      keys.reduce(String::concat, Materialized.as(name)).toStream().to(job + "-out");
    }
    Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", "k", "v"));
    try (var instance = new Instance(builder.build(), Instance.onTidemark(job, Map.of()))) {
      instance.await("five records and markers", () -> instance.total("applied-offset") == 10);
    }
    var nodes = "--nodes=" + DevCluster.shared().nodes().get(0);
    var verify =
        new ProcessBuilder(DevCluster.binary(), "verify", job, nodes, "--kafka=" + Broker.ADDRESS)
            .redirectErrorStream(true)
            .start();
    var said = new String(verify.getInputStream().readAllBytes());
    assertEquals(0, verify.waitFor(), said);
    assertEquals(5, said.lines().filter(line -> line.contains(" ok: 1 rows")).count(), said);
  }
}

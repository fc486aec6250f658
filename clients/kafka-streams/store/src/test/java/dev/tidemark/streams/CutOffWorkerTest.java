package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.NodeProxies;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.junit.jupiter.api.Test;

/** A job whose worker cannot reach a primary that the standby reaches. */
class CutOffWorkerTest {
  private static final int KEYS = 50;

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";
  private int sent;

  private Instance start(List<String> nodes) {
    var builder = new StreamsBuilder();
    var counts = builder.<String, String>stream(in).groupByKey().count(Materialized.as("counts"));
    counts.toStream().mapValues(count -> Long.toString(count)).to(out);
    var props = Instance.onRocksDb(job, Map.of("statestore.cache.max.bytes", 0));
    return new Instance(builder.build(), Tidemark.configure(props, String.join(",", nodes)));
  }

  /** Waits until the output is committed, and the primary has the counts. */
  private void countEveryKey(Instance instance) {
    IntStream.range(0, KEYS)
        .forEach(key -> Broker.PRODUCER.send(new ProducerRecord<>(in, "k" + key, "v")));
    sent += KEYS;
    instance.await("the output", () -> Broker.committed(out).size() >= sent);
    instance.await(
        "the primary",
        () ->
            instance.total("applied-offset") >= sent
                && instance.total("applied-offset") == instance.total("committed-offset"));
  }

  @Test
  void itsTaskGoesOnAndOpensAgainWithEveryCountRight() throws IOException {
    Broker.create(1, in, out);
    try (var dev = new DevCluster("--nodes=2", "--", "--threads=2");
        var proxies = new NodeProxies(dev);
        var client = new Client(proxies.config(1 << 20))) {
      try (var instance = start(proxies.seeds())) {
        countEveryKey(instance);
        DevCluster.await("a route", () -> !client.primaries(job, List.of(0)).isEmpty());
        proxies.cutOff(client.primaries(job, List.of(0)).get(0));
        countEveryKey(instance);
      }
      for (var nodes : List.of(proxies.seeds(), dev.nodes())) {
        try (var instance = start(nodes)) {
          countEveryKey(instance);
        }
      }
    }
    assertEquals(
        IntStream.range(0, sent).mapToObj(at -> "k" + at % KEYS + "=" + (at / KEYS + 1)).toList(),
        Broker.committed(out).stream().map(it -> it.key() + "=" + it.value()).toList());
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.GroupSession;
import dev.tidemark.streams.thread.ThreadContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.errors.InvalidSessionTimeoutException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which session timeout a job joins its group with. */
class SessionTimeoutTest {
  private final String job = DevCluster.newJob();
  private final Hooks hooks = new Hooks();
  private final Topology topology = hooks.topology(job, job + "-out");

  /** Names the timeout where Streams cannot see it. */
  public static final class Clients extends DefaultKafkaClientSupplier {
    @Override
    public Consumer<byte[], byte[]> getConsumer(Map<String, Object> config) {
      var own = new HashMap<>(config);
      own.put("session.timeout.ms", 30_000);
      return super.getConsumer(own);
    }
  }

  /** That of the join which has brought the task. */
  private GroupSession joined(Properties props) {
    var session = new CompletableFuture<GroupSession>();
    hooks.init =
        store -> session.complete(GroupSession.of(ThreadContext.current().consumer).orElseThrow());
    try (var instance = new Instance(topology, props)) {
      instance.await("the task", session::isDone);
    }
    return session.join();
  }

  private int joinedMs(Map<String, Object> settings) {
    return joined(Instance.onTidemark(job, settings)).timeoutMs();
  }

  @Test
  void heartbeatsAreFrequentUnlessTheJobNamesTheirInterval() {
    Broker.create(1, job);
    var props = Instance.onTidemark(job, Map.of("heartbeat.interval.ms", 3000));
    assertEquals(3000, joined(props).heartbeatMs());
    props.remove("heartbeat.interval.ms");
    assertEquals(500, joined(props).heartbeatMs());
  }

  @ParameterizedTest
  @CsvSource({
    "heartbeat.interval.ms, 3000, 10000",
    "consumer.heartbeat.interval.ms, 12000, 36000",
    "heartbeat.interval.ms, 20000, 45000",
    "main.consumer.session.timeout.ms, 45000, 45000",
    "group.instance.id, one, 45000",
    "processing.guarantee, at_least_once, 45000",
    "default.client.supplier, dev.tidemark.streams.SessionTimeoutTest$Clients, 30000"
  })
  void itIsShortUnlessTheJobReliesOnAnother(String name, String value, int expectedMs) {
    Broker.create(1, job);
    assertEquals(expectedMs, joinedMs(Map.of(name, value)));
  }

  @Test
  void aJobWhoseRowsWouldStayBehindKeepsKafkas() {
    Broker.create(1, job);
    var supplier = Stores.persistentKeyValueStore("local");
    var store = Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String());
    topology.addStateStore(store.withLoggingDisabled(), "work");
    assertEquals(45_000, joinedMs(Map.of(TidemarkConfig.ALLOW_UNLOGGED_LOSS, "local")));
  }

  @Test
  void aBrokerThatRefusesOursGetsKafkasButOneThatTheJobNamesIsAnError() throws Exception {
    try (var strict = Broker.start(Map.of("group.min.session.timeout.ms", "20000"));
        var admin = Admin.create(Map.of("bootstrap.servers", strict.bootstrapServers()))) {
      admin.createTopics(List.of(new NewTopic(job, 1, (short) 1))).all().get();
      DevCluster.await("the topic", () -> admin.listTopics().names().get().contains(job));
      var settings = new HashMap<String, Object>();
      settings.put("bootstrap.servers", strict.bootstrapServers());
      assertEquals(45_000, joinedMs(settings));

      settings.put("session.timeout.ms", 10_000);
      try (var instance = new Instance(topology, Instance.onTidemark(job, settings))) {
        DevCluster.await("the refusal", () -> instance.death != null);
        assertTrue(instance.death.getCause() instanceof InvalidSessionTimeoutException);
      }
    }
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Wire;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.KeyValueStore;
import org.junit.jupiter.api.Test;

/** A changelog's setting that would let it differ from its store stops the job, also later. */
class ChangelogSettingsTest {
  private static final String TIMESTAMP_TYPE = "message.timestamp.type";

  private final String job = DevCluster.newJob();

  private Instance start(Map<String, String> topicSettings) {
    Broker.create(1, job);
    var builder = new StreamsBuilder();
    var store = Materialized.<String, String, KeyValueStore<Bytes, byte[]>>as("s");
    builder.table(job, store.withLoggingEnabled(topicSettings));
    Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 5000L, "k", "v"));
    return new Instance(builder.build(), Instance.onTidemark(job, Map.of()));
  }

  private void set(String setting, String value) throws Exception {
    Broker.set(ConfigResource.Type.TOPIC, job + "-s-changelog", setting, value);
  }

  private static void assertDies(String advice, Instance instance) {
    DevCluster.await("the failure", () -> instance.death != null);
    UnsupportedSettingsTest.assertSays(advice, instance.death);
  }

  @Test
  void uncleanElectionsThatAreAllowedLaterOnAChangelogWithoutCompaction() throws Exception {
    try (var instance = start(Map.of("cleanup.policy", "delete"))) {
      instance.await("the row", () -> instance.total("applied-offset") > 0);
      set("unclean.leader.election.enable", "true");
      assertDies("unclean.leader.election.enable to false", instance);
    }
  }

  @Test
  void theBrokersTimestamps() {
    try (var instance = start(Map.of(TIMESTAMP_TYPE, "LogAppendTime"))) {
      assertDies(TIMESTAMP_TYPE + " to CreateTime", instance);
    }
  }

  @Test
  void noRecordThatTheBrokerHasStampedReachesTheStoreWithTheTimeThatWasSent() throws Exception {
    try (var instance = start(Map.of());
        var client = new Client(DevCluster.shared().config(1 << 20))) {
      var id = Wire.Partition.newBuilder().setJob(job).setStore("s").build();
      instance.await("the row and its marker", () -> client.describe(id).getApplied() == 2);
      set(TIMESTAMP_TYPE, "LogAppendTime");
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, job + "-s-changelog");
      DevCluster.await(
          "the setting",
          () -> {
            var config = Broker.ADMIN.describeConfigs(List.of(topic)).all().get();
            return config.get(topic).get(TIMESTAMP_TYPE).value().equals("LogAppendTime");
          });
      Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 6000L, "k", "w"));
      assertDies(TIMESTAMP_TYPE + " to CreateTime", instance);
      var stamped = Broker.committed(job + "-s-changelog").stream();
      long applied = client.describe(id).getApplied();
      assertEquals(0, stamped.filter(r -> r.timestamp() > 6000 && r.offset() < applied).count());
    }
  }
}

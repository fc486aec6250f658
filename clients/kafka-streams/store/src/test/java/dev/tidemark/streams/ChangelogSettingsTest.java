package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Wire;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.TimestampedKeyValueStore;
import org.apache.kafka.streams.state.ValueAndTimestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aNewChangelogKeepsAKilledJobsLastCommitsThroughALongWeekend() throws Exception {
    Broker.create(1, job);
    var builder = new StreamsBuilder();
    builder.<String, String>stream(job)
        .groupByKey()
        .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofMinutes(1)))
        .count(Materialized.as("s"));
    try (var instance = new Instance(builder.build(), Instance.onTidemark(job, Map.of()))) {
      instance.await("the start", () -> instance.streams.state() == State.RUNNING);
    }
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, job + "-s-changelog");
    var settings = Broker.ADMIN.describeConfigs(List.of(topic)).all().get().get(topic);
    long weekendMs = Duration.ofDays(4).toMillis();
    assertTrue(Long.parseLong(settings.get("retention.ms").value()) > weekendMs);
    assertTrue(Long.parseLong(settings.get("delete.retention.ms").value()) >= 2 * weekendMs);
  }

  @Test
  void theBrokersTimestamps() {
    try (var instance = start(Map.of(TIMESTAMP_TYPE, "LogAppendTime"))) {
      assertDies(TIMESTAMP_TYPE + " to CreateTime", instance);
    }
  }

  /** Acknowledges each record with 6000, as for the retry of a batch with that highest time. */
  public static final class AnswersAsForARetry extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback done) {
          var changelog = new TopicPartition(record.topic(), 0);
          return super.send(
              record,
              (acked, error) ->
                  done.onCompletion(
                      new RecordMetadata(changelog, acked.offset(), 0, 6000, 0, 0), error));
        }
      };
    }
  }

  private static final class PutsTwoRows extends ContextualProcessor<String, String, Void, Void> {
    @Override
    public void process(Record<String, String> record) {
      TimestampedKeyValueStore<String, String> store = context().getStateStore("s");
      store.put("a", ValueAndTimestamp.make("v", 5000));
      store.put("b", ValueAndTimestamp.make("v", 6000));
    }
  }

  /** A task that was given up would replay both records. */
  @ParameterizedTest
  @ValueSource(strings = {"at_least_once", "exactly_once_v2"})
  void theAnswerToARetryIsNotTakenForThem(String guarantee) {
    Broker.create(1, job);
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "v"));
    var builder = new StreamsBuilder();
    var supplier = TidemarkStores.persistentTimestampedKeyValueStore("s");
    builder.addStateStore(
        Stores.timestampedKeyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()));
    builder.<String, String>stream(job).process(PutsTwoRows::new, "s");
    var settings = Instance.onTidemark(job, Map.of("processing.guarantee", guarantee));
    settings.put(TidemarkConfig.CLIENT_SUPPLIER, AnswersAsForARetry.class);
    try (var instance = new Instance(builder.build(), settings)) {
      instance.await("both rows", () -> instance.total("applied-offset") >= 2);
      assertEquals(0, instance.restored.sum());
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

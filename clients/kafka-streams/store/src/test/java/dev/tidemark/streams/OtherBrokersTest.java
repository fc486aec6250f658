package dev.tidemark.streams;

import static dev.tidemark.streams.UnsupportedSettingsTest.assertSays;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.streams.changelog.KafkaChangelogs;
import dev.tidemark.streams.changelog.TopicSettings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Brokers that describe their topics otherwise than Apache Kafka, or refuse to. */
class OtherBrokersTest {
  private static final int ROWS = 5000;
  private static volatile Function<KafkaFuture<Config>, KafkaFuture<Config>> answers;
  private static volatile boolean hasTopicIds;
  private static final Set<String> FETCH_WAITS = ConcurrentHashMap.newKeySet();

  private final String job = DevCluster.newJob();

  /** Changes what Tidemark's own admin client hears of topics. */
  public static final class Clients extends DefaultKafkaClientSupplier {
    private static boolean isTidemarks(Map<String, Object> config) {
      return config.get("client.id").toString().endsWith("-tidemark");
    }

    @Override
    public Admin getAdmin(Map<String, Object> config) {
      if (!isTidemarks(config)) {
        return super.getAdmin(config);
      }
      return new ForwardingAdmin(config) {
        @Override
        public DescribeConfigsResult describeConfigs(
            Collection<ConfigResource> topics, DescribeConfigsOptions options) {
          var described = new HashMap<>(super.describeConfigs(topics, options).values());
          described.replaceAll((topic, real) -> answers.apply(real));
          return new DescribeConfigsResult(described) {};
        }

        @Override
        public DescribeTopicsResult describeTopics(
            TopicCollection topics, DescribeTopicsOptions options) {
          var described = new HashMap<>(super.describeTopics(topics, options).topicNameValues());
          described.replaceAll(
              (name, real) ->
                  real.thenApply(
                      it -> hasTopicIds ? it : new TopicDescription(name, false, it.partitions())));
          return new DescribeTopicsResult(null, described) {};
        }
      };
    }

    @Override
    public Consumer<byte[], byte[]> getRestoreConsumer(Map<String, Object> config) {
      if (isTidemarks(config)) {
        FETCH_WAITS.add(config.get("fetch.max.wait.ms").toString());
      }
      return super.getRestoreConsumer(config);
    }
  }

  @BeforeEach
  void answerAsKafkaDoes() {
    hasTopicIds = true;
    answers = real -> real;
  }

  private Topology topology() {
    var builder = new StreamsBuilder();
    builder.stream(job).groupByKey().count(Materialized.as("s"));
    return builder.build();
  }

  private Instance start(Map<String, Object> more) {
    var props = Instance.onTidemark(job, more);
    props.put(TidemarkConfig.CLIENT_SUPPLIER, Clients.class);
    return new Instance(topology(), props);
  }

  private static void describe(UnaryOperator<Config> change) {
    answers = real -> real.thenApply(change::apply);
  }

  @Test
  void aJobReplaysItsChangelogOnABrokerThatDescribesTopicsAsRedpandaDoes() {
    Broker.create(1, job, job + "-s-changelog");
    for (int row = 0; row < ROWS; row++) {
      Broker.PRODUCER.send(new ProducerRecord<>(job + "-s-changelog", "k" + row, "8 bytes."));
    }
    Broker.PRODUCER.flush();
    describe(real -> config("cleanup.policy=compact delete.retention.ms=-1"));
    try (var instance = start(Map.of())) {
      instance.await("the replay", () -> instance.total("applied-offset") >= ROWS);
    }
  }

  private void assertDies(String advice) {
    try (var instance = start(Map.of())) {
      DevCluster.await("the failure", () -> instance.death != null);
      assertSays(advice, instance.death);
    }
  }

  private static void refuse(RuntimeException refusal) {
    describe(
        real -> {
          throw refusal;
        });
  }

  @Test
  void aMissingRightStopsTheJobAndIsNamed() {
    Broker.create(1, job);
    refuse(new TopicAuthorizationException("Topic authorization failed."));
    assertDies("needs DescribeConfigs on the topic " + job + "-s-changelog");
  }

  @Test
  void aRefusedLoginStopsTheJobAndIsNamed() {
    Broker.create(1, job);
    refuse(new SaslAuthenticationException("Invalid username or password"));
    assertDies("refused the job's login");
  }

  @Test
  void aRequestThatTheBrokerLacksStopsTheJob() {
    Broker.create(1, job);
    refuse(new UnsupportedVersionException("The node does not support DESCRIBE_CONFIGS"));
    assertDies("DESCRIBE_CONFIGS");
  }

  /** A changelog that was deleted and made again would be taken for the old one. */
  @Test
  void aBrokerWithoutTopicIdsStopsTheJob() {
    Broker.create(1, job);
    hasTopicIds = false;
    assertDies("gives no id");
  }

  @Test
  void anUnexpectedExceptionInAnOpenStopsTheJob() {
    Broker.create(1, job);
    answers =
        real -> {
          throw new IllegalStateException("nobody has foreseen this");
        };
    assertDies("nobody has foreseen this");
  }

  @ParameterizedTest
  @CsvSource({"restore.consumer.fetch.max.wait.ms, 700", "consumer.fetch.max.wait.ms, 10"})
  void onlyTheRestoreConsumersOwnSettingLengthensAFetchFromAChangelog(String name, String wait) {
    var supplier = new Clients();
    var props = Instance.onRocksDb(job, Map.of(name, "700"));
    var restore = new StreamsConfig(props).getRestoreConsumerConfigs("c");
    Broker.create(1, job);
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "v"));
    FETCH_WAITS.clear();
    try (var log =
        new KafkaChangelogs(job, false, supplier, Broker.config(), restore, DevCluster.LIMIT)) {
      assertEquals(1, log.read(new TopicPartition(job, 0), 0, 1).records().size());
    }
    assertEquals(Set.of(wait), FETCH_WAITS);
  }

  private static Config config(String settings) {
    var entries = new ArrayList<ConfigEntry>();
    for (var setting : settings.isEmpty() ? List.<String>of() : List.of(settings.split(" "))) {
      var parts = setting.split("=");
      entries.add(new ConfigEntry(parts[0], parts.length > 1 ? parts[1] : null));
    }
    return new Config(entries);
  }

  private static TopicSettings settings(String settings) {
    return new TopicSettings("topic", config(settings));
  }

  @Test
  void aSettingThatIsLeftOutOrHasNoValueHasKafkasDefault() {
    for (var none : List.of("", "cleanup.policy unclean.leader.election.enable")) {
      settings(none).check();
      assertTrue(settings(none).hasAgeLimit());
      assertEquals(Long.MAX_VALUE, settings(none).keepsDeletesMs());
    }
    assertEquals(86_400_000, settings("cleanup.policy=compact").keepsDeletesMs());
    assertFalse(settings("cleanup.policy=compact message.timestamp.before.max.ms").hasAgeLimit());
  }

  @Test
  void aTimeBelowZeroIsForEver() {
    var compacted = "cleanup.policy=compact ";
    assertEquals(Long.MAX_VALUE, settings(compacted + "delete.retention.ms=-1").keepsDeletesMs());
    assertEquals(0, settings(compacted + "delete.retention.ms=0").keepsDeletesMs());
    assertFalse(settings(compacted + "message.timestamp.before.max.ms=-1").hasAgeLimit());
    assertTrue(settings(compacted + "message.timestamp.before.max.ms=5").hasAgeLimit());
    var words = settings(compacted + "delete.retention.ms=1d");
    assertSays("delete.retention.ms", assertThrows(Failure.class, words::keepsDeletesMs));
  }
}

package dev.tidemark.streams;

import dev.tidemark.client.DevCluster;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.apache.kafka.common.test.TestKitNodes;
import org.apache.kafka.common.utils.Utils;

/** A real broker for all tests: in this process, unless scripts/kafka-matrix names one. */
final class Broker {
  static final String ADDRESS =
      System.getProperty("tidemark.kafka") == null
          ? startShared()
          : System.getProperty("tidemark.kafka");
  static final Admin ADMIN = Admin.create(config());
  static final KafkaProducer<String, String> PRODUCER = producer(Map.of());

  private Broker() {}

  private static String startShared() {
    var cluster = start(Map.of());
    AutoCloseable closing = cluster;
    Runtime.getRuntime().addShutdownHook(new Thread(() -> Utils.closeQuietly(closing, "broker")));
    return cluster.bootstrapServers();
  }

  /** Another one, for a test that restarts it or needs other {@code settings}. */
  static KafkaClusterTestKit start(Map<String, String> settings) {
    return start(1, settings);
  }

  /** The first of the {@code brokers} is the controller too. */
  static KafkaClusterTestKit start(int brokers, Map<String, String> settings) {
    try {
      // The kit's own folder is deleted at exit while the broker runs, which then halts the JVM.
      var folder = Files.createTempDirectory("tidemark-broker");
      var nodes = new TestKitNodes.Builder().setCombined(true).setBaseDirectory(folder);
      var builder =
          new KafkaClusterTestKit.Builder(
              nodes.setNumBrokerNodes(brokers).setNumControllerNodes(1).build());
      for (var one :
          List.of(
              "offsets.topic.replication.factor",
              "offsets.topic.num.partitions",
              "transaction.state.log.replication.factor",
              "transaction.state.log.min.isr",
              "transaction.state.log.num.partitions")) {
        builder.setConfigProp(one, "1");
      }
      builder.setConfigProp("group.initial.rebalance.delay.ms", "0");
      builder.setConfigProp("group.streams.initial.rebalance.delay.ms", "0");
      builder.setConfigProp("group.streams.min.session.timeout.ms", "6000");
      builder.setConfigProp("group.streams.min.heartbeat.interval.ms", "200");
      builder.setConfigProp("group.streams.heartbeat.interval.ms", "200");
      builder.setConfigProp("log.retention.ms", "-1");
      // The tests' records are of 1970, and window changelogs must not lose them.
      builder.setConfigProp("log.initial.task.delay.ms", "86400000");
      // It is the log cleaner that trims the compacted ones.
      builder.setConfigProp("log.cleaner.backoff.ms", "86400000");
      settings.forEach(builder::setConfigProp);
      var cluster = builder.build();
      cluster.format();
      cluster.startup();
      cluster.waitForReadyBrokers();
      return cluster;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  static Map<String, Object> config() {
    return new HashMap<>(Map.of("bootstrap.servers", ADDRESS));
  }

  static KafkaProducer<String, String> producer(Map<String, Object> more) {
    var config = config();
    // A new partition may refuse the first batch and take the second, and then never take the
    // first.
    config.put("max.in.flight.requests.per.connection", 1);
    config.putAll(more);
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  static void create(int partitions, String... topics) {
    var wanted = Arrays.stream(topics).map(topic -> new NewTopic(topic, partitions, (short) 1));
    var created = ADMIN.createTopics(wanted.toList()).all();
    DevCluster.await("the topics", () -> created.get() == null);
    // The controller answers before the broker knows of them, and a job would die of that.
    DevCluster.await(
        "the broker's metadata",
        () -> ADMIN.listTopics().names().get().containsAll(List.of(topics)));
  }

  /** Of a topic, or with the name "" of the broker. */
  static void set(ConfigResource.Type type, String name, String setting, String value)
      throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    ADMIN
        .incrementalAlterConfigs(Map.of(new ConfigResource(type, name), List.of(change)))
        .all()
        .get();
  }

  /** What is committed to a topic's first partition so far. */
  static List<ConsumerRecord<String, String>> committed(String topic) {
    return committed(topic, 0);
  }

  static List<ConsumerRecord<String, String>> committed(String topic, int number) {
    var config = config();
    config.putAll(Map.of("isolation.level", "read_committed", "fetch.max.wait.ms", 10));
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      var partition = new TopicPartition(topic, number);
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      var records = new ArrayList<ConsumerRecord<String, String>>();
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < end) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
      return records;
    }
  }

  /** Removes the members of a group of the classic protocol. */
  static void emptyGroup(String group) {
    DevCluster.await(
        "an empty group",
        () -> {
          if (!ADMIN
              .describeConsumerGroups(List.of(group))
              .all()
              .get()
              .get(group)
              .members()
              .isEmpty()) {
            ADMIN
                .removeMembersFromConsumerGroup(group, new RemoveMembersFromConsumerGroupOptions())
                .all()
                .get();
          }
          return true;
        });
  }
}

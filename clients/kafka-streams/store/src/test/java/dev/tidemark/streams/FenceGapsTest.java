package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.fencing.FencedProducer;
import dev.tidemark.streams.fencing.ProducerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Where {@link BrokerFenceTest}'s fence does not hold, though both owners use it. {@link
 * ZombieTest} has what can follow. These tests have a broker of their own, which they restart.
 */
class FenceGapsTest {
  /** Two ids of Tidemark clusters. */
  private static final long CLUSTER = 1 << 20;

  private static final long NEXT_CLUSTER = 2 << 20;

  private static KafkaClusterTestKit kafka;
  private static Admin admin;

  private final TopicPartition changelog = new TopicPartition(DevCluster.newJob(), 0);
  private final List<FencedProducer> producers = new ArrayList<>();

  @BeforeAll
  static void startKafka() {
    kafka = Broker.start(Map.of("producer.id.expiration.check.interval.ms", "100"));
    admin = kafka.admin();
  }

  @AfterAll
  static void stopKafka() throws Exception {
    admin.close();
    kafka.close();
  }

  @BeforeEach
  void create() throws Exception {
    admin.createTopics(List.of(new NewTopic(changelog.topic(), 1, (short) 1))).all().get();
    // The controller answers before the broker knows of the topic.
    DevCluster.await(
        "the topic", () -> admin.listTopics().names().get().contains(changelog.topic()));
    DevCluster.await("its leader", () -> end() == 0);
  }

  @AfterEach
  void stop() {
    producers.forEach(FencedProducer::close);
  }

  private long end() throws Exception {
    var offsets = admin.listOffsets(Map.of(changelog, OffsetSpec.latest()));
    return offsets.partitionResult(changelog).get().offset();
  }

  @SuppressWarnings("unchecked")
  private Producer<byte[], byte[]> open(long cluster, long storeEpoch) {
    var config = new HashMap<String, Object>(Map.of("bootstrap.servers", kafka.bootstrapServers()));
    var kafkas = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    var fenced = new FencedProducer(kafkas, ProducerIdentity.of(cluster, storeEpoch, Map.of()));
    producers.add(fenced);
    fenced.takeIdentity(System.nanoTime() + DevCluster.LIMIT.toNanos());
    return fenced.as(Producer.class);
  }

  /** Sends a record whose timestamp is that old. */
  private String log(Producer<byte[], byte[]> producer, Duration age) {
    long time = System.currentTimeMillis() - age.toMillis();
    var outcome = new CompletableFuture<String>();
    producer.send(
        new ProducerRecord<>(changelog.topic(), 0, time, new byte[1], new byte[1]),
        (sent, error) -> outcome.complete(error == null ? "taken" : "refused"));
    return outcome.join();
  }

  private void expectToFailToRefuse(Producer<byte[], byte[]> zombie) {
    var outcome = log(zombie, Duration.ZERO);
    var failure = assertThrows(AssertionError.class, () -> assertEquals("refused", outcome));
    assertEquals("expected: <refused> but was: <taken>", failure.getMessage());
  }

  private void restartBroker() throws Exception {
    var broker = kafka.brokers().values().iterator().next();
    broker.shutdown();
    broker.startup();
    kafka.waitForReadyBrokers();
    DevCluster.await("its leader", () -> end() == 1);
  }

  @Test
  void aZombieIsRefusedAfterTheBrokerHasRestarted() throws Exception {
    var zombie = open(CLUSTER, 1);
    assertEquals("taken", log(open(CLUSTER, 2), Duration.ZERO));
    restartBroker();
    assertEquals("refused", log(zombie, Duration.ZERO));
  }

  @Test
  void soItIsAfterARestoreHasMadeTheStoresEpochLeap() {
    var zombie = open(CLUSTER, 1);
    assertEquals("taken", log(open(CLUSTER, (1L << 38) + 3), Duration.ZERO));
    assertEquals("refused", log(zombie, Duration.ZERO));
  }

  /** Expected to fail: see docs/known-issues.md. The broker has no record to go by. */
  @Test
  void soItIsIfTheChangelogWasTrimmedToItsEndBeforeThat() throws Exception {
    var zombie = open(CLUSTER, 1);
    assertEquals("taken", log(open(CLUSTER, 2), Duration.ZERO));
    admin.deleteRecords(Map.of(changelog, RecordsToDelete.beforeOffset(-1))).all().get();
    restartBroker();
    expectToFailToRefuse(zombie);
  }

  /** Expected to fail. The broker goes by the record's timestamp, which is the row's. */
  @Test
  void soItIsIfTheOwnersLastRecordIsOverADayOld() {
    var zombie = open(CLUSTER, 1);
    assertEquals("taken", log(open(CLUSTER, 2), Duration.ofDays(2)));
    DevCluster.await(
        "the broker's check",
        () -> {
          var state = admin.describeProducers(List.of(changelog)).partitionResult(changelog);
          return state.get().activeProducers().isEmpty();
        });
    expectToFailToRefuse(zombie);
  }

  /** Expected to fail. With one id for both clusters, the next test would. */
  @Test
  void soItIsIfAllNodesHaveRestartedBetweenTheTwoOpens() {
    var zombie = open(CLUSTER, 1);
    assertEquals("taken", log(open(NEXT_CLUSTER, 2), Duration.ZERO));
    expectToFailToRefuse(zombie);
  }

  /** The copy issues the epoch that the zombie has. */
  @Test
  void theRecordOfAnOwnerOnACopyOfTheBucketIsNotTakenForARepeat() throws Exception {
    var zombie = open(CLUSTER, 1);
    var owner = open(NEXT_CLUSTER, 1);
    assertEquals("taken", log(zombie, Duration.ZERO));
    assertEquals("taken", log(owner, Duration.ZERO));
    assertEquals(2, end());
  }
}

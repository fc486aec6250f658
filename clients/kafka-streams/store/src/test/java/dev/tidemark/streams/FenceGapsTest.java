package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.streams.changelog.KafkaChangelogs;
import dev.tidemark.streams.fencing.FencedProducer;
import dev.tidemark.streams.fencing.Membership;
import dev.tidemark.streams.fencing.ProducerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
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
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What may lift {@link BrokerFenceTest}'s fence, though both owners use it. {@link ZombieTest} has
 * what can follow. These tests have a broker of their own, which they restart.
 */
class FenceGapsTest {
  /** Two ids of Tidemark clusters. */
  private static final long CLUSTER = 1 << 20;

  private static final long NEXT_CLUSTER = 2 << 20;

  private static KafkaClusterTestKit kafka;
  private static Admin admin;
  private static KafkaChangelogs changelogs;

  private final TopicPartition changelog = new TopicPartition(DevCluster.newJob(), 0);
  private final List<FencedProducer> producers = new ArrayList<>();

  @BeforeAll
  static void startKafka() {
    kafka = Broker.start(Map.of("producer.id.expiration.check.interval.ms", "100"));
    admin = kafka.admin();
    changelogs =
        new KafkaChangelogs(
            "job", false, new DefaultKafkaClientSupplier(), config(), config(), DevCluster.LIMIT);
  }

  private static Map<String, Object> config() {
    return new HashMap<>(Map.of("bootstrap.servers", kafka.bootstrapServers()));
  }

  @AfterAll
  static void stopKafka() throws Exception {
    changelogs.close();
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

  /** Its records are as those that left a zombie before the group had dropped that. */
  private Producer<byte[], byte[]> open(long cluster, long storeEpoch) {
    return open(cluster, storeEpoch, () -> true);
  }

  @SuppressWarnings("unchecked")
  private Producer<byte[], byte[]> open(long cluster, long storeEpoch, BooleanSupplier isInGroup) {
    var config = config();
    config.put("linger.ms", 60_000);
    var kafkas = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    var identity =
        changelogs.claimIdentity(
            changelog, last -> ProducerIdentity.of(cluster, storeEpoch, Map.of(), last));
    var fenced = new FencedProducer(kafkas, identity);
    fenced.writeOnlyDuring(new Membership(Duration.ZERO, isInGroup));
    producers.add(fenced);
    fenced.takeIdentity(System.nanoTime() + DevCluster.LIMIT.toNanos());
    return fenced.as(Producer.class);
  }

  /** Sends a record whose timestamp is that old. */
  private String log(Producer<byte[], byte[]> producer, Duration age) {
    var outcome = buffer(producer, age);
    producer.flush();
    return outcome.join();
  }

  private CompletableFuture<String> buffer(Producer<byte[], byte[]> producer, Duration age) {
    long time = System.currentTimeMillis() - age.toMillis();
    var outcome = new CompletableFuture<String>();
    producer.send(
        new ProducerRecord<>(changelog.topic(), 0, time, new byte[1], new byte[1]),
        (sent, error) -> outcome.complete(error == null ? "taken" : "refused"));
    return outcome;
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

  @Test
  void whatAZombieHasBufferedStaysWithItThoughTheBrokerKnowsNoSuccessor() throws Exception {
    var isInGroup = new AtomicBoolean(true);
    var zombie = open(CLUSTER, 1, isInGroup::get);
    assertEquals("taken", log(zombie, Duration.ZERO));
    var outcome = buffer(zombie, Duration.ZERO);
    isInGroup.set(false);
    zombie.flush();
    assertEquals("refused", outcome.join());
    assertEquals(1, end());
  }

  @Test
  void anOwnersRecordWaitsWhileTheGroupDoesNotAnswer() {
    var asked = new AtomicInteger();
    BooleanSupplier answersLate =
        () -> {
          if (asked.incrementAndGet() == 1) {
            throw new Failure(Failure.Kind.RETRY, "on purpose");
          }
          return true;
        };
    assertEquals("taken", log(open(CLUSTER, 1, answersLate), Duration.ZERO));
    assertTrue(asked.get() > 1);
  }

  @Test
  void soItIsIfAllNodesHaveRestartedBetweenTheTwoOpens() {
    var zombie = open(CLUSTER, 1);
    assertEquals("taken", log(open(NEXT_CLUSTER, 2), Duration.ZERO));
    assertEquals("refused", log(zombie, Duration.ZERO));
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

package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.streams.Tidemark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.AbortTransactionOptions;
import org.apache.kafka.clients.admin.AbortTransactionResult;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.StateRestoreListener;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A bug of Kafka's in docs/known-issues.md. After a crash, a broker loads an earlier snapshot of
 * its open transactions, and replays its log from there. If the log cleaner has removed an abort
 * marker meanwhile, nothing ends that transaction.
 */
class ReopenedTransactionTest {
  private static final TopicPartition CHANGELOG = new TopicPartition("job-rows-changelog", 0);
  private static final String ZOMBIE = "zombie";
  private static final int SEGMENT_BYTES = 1 << 20;

  private ProcessGroup processes;
  private ChildProcess broker;
  private String kafka;
  private Admin admin;

  @BeforeEach
  void startBroker(@TempDir Path dir) throws Exception {
    processes = new ProcessGroup(dir);
    kafka = PortReservations.reserve();
    String words =
        "broker --dir {dir} --listen %s --controllers %s"
                .formatted(kafka, PortReservations.reserve())
            + " log.cleaner.backoff.ms=100 log.flush.offset.checkpoint.interval.ms=86400000"
            + " log.initial.task.delay.ms=0";
    broker =
        processes.java(
            "broker", ProcessGroup.SMALL_JVM, ProcessGroup.CLASS_PATH, Main.class.getName(), words);
    broker.await(ProcessGroup.LISTENING);
    admin = Admin.create(Map.of("bootstrap.servers", kafka));
    var settings =
        Map.of(
            "cleanup.policy", "compact",
            "delete.retention.ms", "0",
            "min.cleanable.dirty.ratio", "0",
            "segment.bytes", String.valueOf(SEGMENT_BYTES));
    var topic = new NewTopic(CHANGELOG.topic(), 1, (short) 1).configs(settings);
    admin.createTopics(List.of(topic)).all().get();
  }

  @AfterEach
  void stopBroker() {
    admin.close(Duration.ZERO);
    processes.close();
  }

  @Test
  void aBrokerThatCrashesReopensAnAbortedTransactionWhoseMarkerWasCompactedAway() throws Exception {
    var zombie = transactionalProducer();
    zombie.beginTransaction();
    zombie.send(new ProducerRecord<>(CHANGELOG.topic(), ZOMBIE, "aborted")).get();
    zombie.close(Duration.ZERO);
    long firstRow = fillSegment();
    // The snapshot at this segment's start has the transaction. The restart makes it the point
    // from which the broker recovers.
    Path segment = segmentFile(fillSegment());
    broker.stop();
    startAgain();

    transactionalProducer().close();
    awaitStable();
    long bytesWithMarker = Files.size(segment);
    Wait.until(
        "the cleaner to remove the abort marker",
        () -> {
          fillSegment();
          // The length is 0 while the cleaner swaps the file.
          long bytes = segment.toFile().length();
          return bytes > 0 && bytes < bytesWithMarker;
        });
    awaitStable();

    broker.kill();
    startAgain();
    var transaction = admin.describeTransactions(List.of(ZOMBIE)).description(ZOMBIE).get();
    assertEquals(TransactionState.EMPTY, transaction.state(), "so no timeout will abort it");
    var producers = admin.describeProducers(List.of(CHANGELOG)).partitionResult(CHANGELOG).get();
    assertTrue(
        producers.activeProducers().stream()
            .map(ProducerState::currentTransactionStartOffset)
            .anyMatch(OptionalLong.of(0)::equals));
    assertTrue(end(IsolationLevel.READ_COMMITTED) <= firstRow, "so a restore gets no row");
    assertTrue(endOfRestoreOnRocksDb() > firstRow, "and waits for an offset that it cannot reach");

    // No replay is safe from a topic that keeps no delete.
    var usual = new AlterConfigOp(new ConfigEntry("delete.retention.ms", ""), OpType.DELETE);
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, CHANGELOG.topic());
    admin.incrementalAlterConfigs(Map.of(topic, List.of(usual))).all().get();
    var nodes = PortReservations.reserve();
    var storage = processes.tidemark("s3", "s3 --dir {dir} --listen 127.0.0.1:0");
    var words = "node --storage %s --listen %s --cache-dir none";
    processes
        .tidemark("node", words.formatted(ProcessGroup.createBucket(storage, "tidemark"), nodes))
        .await(ProcessGroup.LISTENING);
    expectToWaitWithoutClusterAction(nodes);
    try (var streams = new KafkaStreams(table(), Tidemark.configure(settings("moved"), nodes))) {
      streams.start();
      Wait.until("its task", () -> streams.state() == KafkaStreams.State.RUNNING);
    }
    awaitStable();
  }

  /** Its admin clients answer an abort as a broker does if the job lacks {@code ClusterAction}. */
  public static final class MayNotAbort extends DefaultKafkaClientSupplier {
    static final AtomicInteger REFUSALS = new AtomicInteger();

    @Override
    public Admin getAdmin(Map<String, Object> config) {
      return new ForwardingAdmin(config) {
        @Override
        public AbortTransactionResult abortTransaction(
            AbortTransactionSpec transaction, AbortTransactionOptions options) {
          REFUSALS.incrementAndGet();
          var refused = new KafkaFutureImpl<Void>();
          refused.completeExceptionally(new ClusterAuthorizationException("on purpose"));
          var result = AbortTransactionResult.class.getDeclaredConstructors()[0];
          result.setAccessible(true);
          return (AbortTransactionResult)
              assertDoesNotThrow(() -> result.newInstance(Map.of(CHANGELOG, refused)));
        }
      };
    }
  }

  /** Expected to fail: see docs/known-issues.md. The job waits for an operator, and stays up. */
  private void expectToWaitWithoutClusterAction(String nodes) throws Exception {
    var props = settings("waits");
    props.put("default.client.supplier", MayNotAbort.class);
    try (var streams = new KafkaStreams(table(), Tidemark.configure(props, nodes))) {
      streams.start();
      Wait.until("the refusal", () -> MayNotAbort.REFUSALS.get() > 0);
      Wait.pause(Duration.ofSeconds(1));
      var state = streams.state();
      var failure =
          assertThrows(AssertionError.class, () -> assertEquals(KafkaStreams.State.RUNNING, state));
      assertEquals("expected: <RUNNING> but was: <REBALANCING>", failure.getMessage());
    }
  }

  private static Topology table() {
    var builder = new StreamsBuilder();
    builder.table(
        "input", Consumed.with(Serdes.String(), Serdes.String()), Materialized.as("rows"));
    return builder.build();
  }

  private Properties settings(String folder) {
    var props = new Properties();
    props.put("application.id", "job");
    props.put("bootstrap.servers", kafka);
    props.put("processing.guarantee", "exactly_once_v2");
    props.put("state.dir", processes.dir.resolve(folder).toString());
    // The first instance does not leave its group in all versions.
    props.put("session.timeout.ms", 10_000);
    return props;
  }

  /** The offset up to which a stock job sets out to restore the changelog. */
  private long endOfRestoreOnRocksDb() throws Exception {
    admin.createTopics(List.of(new NewTopic("input", 1, (short) 1))).all().get();
    var end = new CompletableFuture<Long>();
    try (var streams = new KafkaStreams(table(), settings("stock"))) {
      streams.setGlobalStateRestoreListener(
          new StateRestoreListener() {
            @Override
            public void onRestoreStart(TopicPartition log, String store, long from, long until) {
              end.complete(until);
            }

            @Override
            public void onBatchRestored(TopicPartition log, String store, long until, long rows) {}

            @Override
            public void onRestoreEnd(TopicPartition log, String store, long rows) {}
          });
      streams.start();
      return end.get(Wait.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private void startAgain() throws Exception {
    int earlier = broker.starts();
    broker.start();
    broker.await(ProcessGroup.LISTENING, earlier);
  }

  private Producer<String, String> producer(Map<String, Object> more) {
    var settings = new HashMap<>(more);
    settings.put("bootstrap.servers", kafka);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  /** It fences the last one, which aborts that one's transaction. */
  private Producer<String, String> transactionalProducer() {
    var producer = producer(Map.of("transactional.id", ZOMBIE, "transaction.timeout.ms", 900_000));
    producer.initTransactions();
    return producer;
  }

  /** Writes a record so large that the next one starts a new segment. Returns its offset. */
  private long fillSegment() throws Exception {
    try (var producer = producer(Map.of("enable.idempotence", false))) {
      String key = UUID.randomUUID().toString();
      var record = new ProducerRecord<>(CHANGELOG.topic(), key, "x".repeat(SEGMENT_BYTES * 2 / 3));
      return producer.send(record).get().offset();
    }
  }

  private Path segmentFile(long offset) {
    return processes.dir.resolve("broker/logs/%s/%020d.log".formatted(CHANGELOG, offset));
  }

  private void awaitStable() throws Exception {
    Wait.until(
        "no transaction to be open",
        () -> end(IsolationLevel.READ_COMMITTED) == end(IsolationLevel.READ_UNCOMMITTED));
  }

  private long end(IsolationLevel level) throws Exception {
    var latest = Map.of(CHANGELOG, OffsetSpec.latest());
    var ends = admin.listOffsets(latest, new ListOffsetsOptions(level));
    return ends.partitionResult(CHANGELOG).get().offset();
  }
}

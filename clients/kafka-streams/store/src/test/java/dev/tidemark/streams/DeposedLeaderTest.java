package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.CommittedEnds;
import dev.tidemark.streams.changelog.StoreOpener;
import dev.tidemark.streams.changelog.TaskInputs;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.thread.ThreadContext;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.loader.MetadataLoader;
import org.apache.kafka.image.publisher.MetadataPublisher;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that is cut off from Kafka's controller goes on giving the end that it knew last. */
class DeposedLeaderTest {
  /** Its admin clients ask a leader that was deposed before the first record. */
  public static class OldEnds extends DefaultKafkaClientSupplier {
    @Override
    public Admin getAdmin(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getAdmin(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("listOffsets")) {
            var asked = new HashMap<Object, Object>((Map<?, ?>) args[0]);
            asked.replaceAll((partition, spec) -> OffsetSpec.earliest());
            args[0] = asked;
          }
          return forward(method, args);
        }
      }.as(Admin.class);
    }
  }

  /** Only the two admin clients that an instance starts with have connected to that leader. */
  public static final class OldEndsAtFirst extends OldEnds {
    private final AtomicInteger made = new AtomicInteger();

    @Override
    public Admin getAdmin(Map<String, Object> config) {
      return made.incrementAndGet() <= 2 ? super.getAdmin(config) : Admin.create(config);
    }
  }

  /** {@code onRow} runs on the stream thread. */
  private static Topology joining(String job, Runnable onRow, Consumer<String> onOutput) {
    var builder = new StreamsBuilder();
    var table = builder.<String, String>table(job + "-table", Materialized.as("s"));
    table.toStream().foreach((key, row) -> onRow.run());
    var input = builder.<String, String>stream(job);
    input
        .leftJoin(table, (event, row) -> row == null ? "absent" : row)
        .peek((key, row) -> onOutput.accept(row))
        .to(job + "-out");
    return builder.build();
  }

  @ParameterizedTest
  @CsvSource({"exactly_once_v2,unsent", "at_least_once,unsent", "exactly_once_v2,sent"})
  void aTaskThatOnlyReadsWaitsForTheRowsThatItsLastOwnerHasCommitted(String guarantee, String row)
      throws Exception {
    String job = DevCluster.newJob();
    String out = job + "-out";
    Broker.create(1, job, job + "-table", out);
    Runnable keepBack =
        () -> ThreadContext.current().stores.feeders().forEach(it -> it.partition.limitSending(0));
    var topology = joining(job, row.equals("unsent") ? keepBack : () -> {}, output -> {});
    var settings = new HashMap<String, Object>(Map.of("processing.guarantee", guarantee));
    Broker.PRODUCER.send(new ProducerRecord<>(job + "-table", 0, 1L, "k", "committed")).get();
    for (int outputs : List.of(1, 2)) {
      Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "")).get();
      try (var instance = new Instance(topology, Instance.onTidemark(job, settings))) {
        instance.await("its output", () -> Broker.committed(out).size() >= outputs);
      }
      settings.put("default.client.supplier", OldEndsAtFirst.class);
    }
    assertEquals("committed", Broker.committed(out).get(1).value());
  }

  /** What the true leader answers in the deposed one's place. An admin client asks any broker. */
  enum TrueLeader {
    IS_NOT_ASKED,
    DESCRIBES,
    GIVES_THE_WRITTEN_END_TOO
  }

  /** The two admin clients that an instance starts with happen to ask the deposed leader. */
  public static class MeetsTheDeposed extends DefaultKafkaClientSupplier {
    static volatile String deposed;
    static volatile TopicPartition changelog;

    /** It has connected to the true leader. */
    static volatile Admin describing;

    static volatile TrueLeader trueLeader;

    private static boolean isForTheTrueLeader(String call, Object[] args) {
      return (trueLeader != TrueLeader.IS_NOT_ASKED && call.equals("describeTopics"))
          || (trueLeader == TrueLeader.GIVES_THE_WRITTEN_END_TOO
              && call.equals("listOffsets")
              && args.length > 1
              && ((ListOffsetsOptions) args[1]).isolationLevel()
                  == IsolationLevel.READ_UNCOMMITTED);
    }

    private final AtomicInteger made = new AtomicInteger();

    @Override
    public Admin getAdmin(Map<String, Object> config) {
      if (made.incrementAndGet() > 2) {
        return Admin.create(config);
      }
      var found = new AtomicReference<Admin>();
      DevCluster.await(
          "an old end",
          () -> {
            Utils.closeQuietly(
                found.getAndSet(Admin.create(Map.of("bootstrap.servers", deposed))), "admin");
            var ends = found.get().listOffsets(Map.of(changelog, OffsetSpec.latest()));
            return ends.partitionResult(changelog).get().offset() == 0;
          });
      return new ForwardingProxy<>(found.get()) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          boolean isOurs = config.get("client.id").toString().endsWith("tidemark");
          return isOurs && isForTheTrueLeader(method.getName(), args)
              ? method.invoke(describing, args)
              : forward(method, args);
        }
      }.as(Admin.class);
    }
  }

  /** So does the first consumer with which the library reads committed records. */
  public static final class ReadsFromTheDeposed extends MeetsTheDeposed {
    static final AtomicInteger READERS = new AtomicInteger();

    @Override
    public org.apache.kafka.clients.consumer.Consumer<byte[], byte[]> getRestoreConsumer(
        Map<String, Object> config) {
      var own = new HashMap<>(config);
      if (config.get("client.id").toString().endsWith("tidemark")
          && READERS.incrementAndGet() == 1) {
        own.put("bootstrap.servers", deposed);
      }
      return super.getRestoreConsumer(own);
    }
  }

  /** RocksDB commits no ends of changelogs. */
  @ParameterizedTest
  @EnumSource
  void soItDoesAfterAnOwnerOnRocksDb(TrueLeader trueLeader) throws Exception {
    joinAfterRocksDb(trueLeader, MeetsTheDeposed.class);
  }

  @Test
  void aReadOfTheChangelogLeavesTheDeposedLeader() throws Exception {
    joinAfterRocksDb(TrueLeader.DESCRIBES, ReadsFromTheDeposed.class);
    assertTrue(ReadsFromTheDeposed.READERS.get() > 1);
  }

  /** The second of two real brokers is cut off. */
  private static void joinAfterRocksDb(TrueLeader trueLeader, Class<?> clients) throws Exception {
    MeetsTheDeposed.trueLeader = trueLeader;
    String job = DevCluster.newJob();
    var changelog = new TopicPartition(job + "-s-changelog", 0);
    var kafka = Broker.start(2, Map.of("controlled.shutdown.enable", "false"));
    var isOver = new CompletableFuture<Void>();
    try (var admin = kafka.admin()) {
      var topics =
          new ArrayList<>(List.of(new NewTopic(changelog.topic(), Map.of(0, List.of(1, 0)))));
      for (var name : List.of(job, job + "-table", job + "-out", "__consumer_offsets")) {
        topics.add(new NewTopic(name, Map.of(0, List.of(0))));
      }
      admin.createTopics(topics).all().get();
      var addresses = new HashMap<Integer, String>();
      admin
          .describeCluster()
          .nodes()
          .get()
          .forEach(it -> addresses.put(it.id(), it.host() + ":" + it.port()));
      awaitLeader(kafka, 1, changelog);
      stopMetadata(kafka.brokers().get(1).sharedServer().loader(), isOver);
      admin.unregisterBroker(1).all().get();
      awaitLeader(kafka, 0, changelog);
      MeetsTheDeposed.deposed = addresses.get(1);
      MeetsTheDeposed.changelog = changelog;

      var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", addresses.get(0)));
      try (var producer = Broker.producer(settings)) {
        producer.send(new ProducerRecord<>(changelog.topic(), "k", "committed")).get();
        producer.send(new ProducerRecord<>(job, "k", "")).get();
      }
      settings.put("default.client.supplier", clients);
      var joined = new CompletableFuture<String>();
      var topology = joining(job, () -> {}, joined::complete);
      try (var ofLeader = Admin.create(Map.of("bootstrap.servers", addresses.get(0)));
          var instance = start(topology, job, settings, ofLeader)) {
        instance.await("its output", joined::isDone);
      }
      assertEquals("committed", joined.join());
    } finally {
      isOver.complete(null);
      kafka.close();
    }
  }

  /** The stores of two tasks have one topic id, and mostly one incarnation. */
  @Test
  void anotherTasksOffsetsDoNotSpareAnOpenTheQuestionToTheReplicas() {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    var stores = Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String());
    try (var first = new FakeStreamThread();
        var next = first.next()) {
      var log = first.log;
      var store = first.start(stores.build());
      var open = List.of(first.ownership().openFeeder());
      var offset = CommittedEnds.addTo(new OffsetAndMetadata(1), open, Map.of(), List.of());
      log.inputOffsets = Map.of(new TopicPartition("in", 1), offset);
      store.close();
      first.threadContext.worker.close();

      var onRocksDb = log.new Writer();
      onRocksDb.send(new ProducerRecord<>("t", 0, 0L, "k".getBytes(), "committed".getBytes()));
      onRocksDb.commitTransaction();
      log.replicas = List.of("the true leader");
      log.setStaleAnswers(1);
      store = stores.build();
      next.init(store, FakeStreamThread.mockContext());
      assertEquals("committed", store.get("k"));
    }
  }

  /**
   * An owner on Tidemark commits the offsets of two inputs, and one on RocksDB then logs a row, and
   * moves the offsets of {@code movedInputs}. Gives how far the next open takes the changelog to
   * go.
   */
  private static long endAfterRocksDb(int movedInputs, Consumer<MemoryChangelog> brokers) {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    var inputs = List.of(new TopicPartition("a", 0), new TopicPartition("b", 0));
    try (var thread = new FakeStreamThread()) {
      var log = thread.log;
      var store =
          thread.start(
              Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()).build());
      var owner = thread.ownership();
      var named =
          CommittedEnds.addTo(
              new OffsetAndMetadata(1), List.of(owner.openFeeder()), Map.of(), List.of());
      store.close();
      var onRocksDb = log.new Writer();
      onRocksDb.send(new ProducerRecord<>("t", 0, 0L, "k".getBytes(), "committed".getBytes()));
      onRocksDb.commitTransaction();
      var offsets = new HashMap<>(Map.of(inputs.get(0), named, inputs.get(1), named));
      inputs.subList(0, movedInputs).forEach(it -> offsets.put(it, new OffsetAndMetadata(2)));
      log.inputOffsets = offsets;
      log.replicas = List.of(MemoryChangelog.DEPOSED, "the true leader");
      brokers.accept(log);
      var id =
          Wire.Partition.newBuilder().setJob(owner.context.applicationId()).setStore("s").build();
      var opener =
          new StoreOpener(
              thread.threadContext.worker.changelogs,
              owner.spec,
              id,
              owner.changelog,
              new TaskInputs(Set.copyOf(inputs)),
              () -> true,
              new PartitionCounters());
      log.setStaleAnswers(1);
      var feeder = opener.run();
      feeder.partition.close();
      return feeder.opened.end();
    }
  }

  private static final long TRUE_END = 2;

  @Test
  void norDoesAnOffsetThatRocksDbHasLeftAsItWas() {
    assertEquals(TRUE_END, endAfterRocksDb(1, log -> {}));
  }

  @Test
  void anOpenWaitsForATrueLeaderThatIsSilent() {
    var asked = new AtomicInteger();
    assertEquals(
        TRUE_END, endAfterRocksDb(2, log -> log.isSilent = broker -> asked.incrementAndGet() <= 2));
    var failure =
        assertThrows(Failure.class, () -> endAfterRocksDb(2, log -> log.isSilent = broker -> true));
    assertEquals(Failure.Kind.RETRY, failure.kind());
  }

  @Test
  void butNotForAThirdReplicaOrOneThatTheControllerHasDropped() {
    assertEquals(
        TRUE_END,
        endAfterRocksDb(
            2,
            log -> {
              log.replicas = List.of("dead", "the true leader", "a follower");
              log.isSilent = "dead"::equals;
            }));
    assertEquals(
        TRUE_END,
        endAfterRocksDb(
            2,
            log -> {
              log.replicas = List.of("dead", "the true leader");
              log.isSilent =
                  broker -> {
                    log.replicas = List.of("the true leader");
                    return broker.equals("dead");
                  };
            }));
  }

  /** Expected to fail: see docs/known-issues.md. Its punctuator has written the row. */
  @Test
  void anOpenLearnsTheTrueEndAfterAnOwnerThatHasMovedNoOffset() {
    long end = endAfterRocksDb(0, log -> {});
    var failure = assertThrows(AssertionError.class, () -> assertEquals(TRUE_END, end));
    UnsupportedSettingsTest.assertSays("but was: <0>", failure);
  }

  private static Instance start(
      Topology topology, String job, Map<String, Object> settings, Admin describing) {
    MeetsTheDeposed.describing = describing;
    return new Instance(topology, Instance.onTidemark(job, settings));
  }

  /** The broker hears nothing more from its controller. */
  private static void stopMetadata(MetadataLoader loader, CompletableFuture<Void> until) {
    var hasStopped = new CompletableFuture<Void>();
    var blocking =
        new MetadataPublisher() {
          @Override
          public String name() {
            return "blocking";
          }

          @Override
          public void onMetadataUpdate(
              MetadataDelta delta, MetadataImage image, LoaderManifest manifest) {
            hasStopped.complete(null);
            until.join();
          }
        };
    loader.installPublishers(List.of(blocking));
    DevCluster.await("the cut", hasStopped::isDone);
  }

  private static void awaitLeader(KafkaClusterTestKit kafka, int broker, TopicPartition changelog) {
    DevCluster.await(
        "its leader",
        () ->
            kafka
                .brokers()
                .get(broker)
                .replicaManager()
                .onlinePartition(changelog)
                .exists(it -> it.isLeader()));
  }

  /** What a new task commits for a key whose row an owner on RocksDB has logged. */
  private static String lookUp(String engine, Map<String, Object> settings) throws Exception {
    String job = DevCluster.newJob();
    String changelog = job + "-s-changelog";
    String out = job + "-out";
    Broker.create(1, job, job + "-table", changelog, out);
    Broker.PRODUCER.send(new ProducerRecord<>(changelog, "k", "committed")).get();
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "")).get();

    var props =
        engine.equals("RocksDB")
            ? Instance.onRocksDb(job, settings)
            : Instance.onTidemark(job, settings);
    try (var instance = new Instance(joining(job, () -> {}, output -> {}), props)) {
      instance.await("its output", () -> !Broker.committed(out).isEmpty());
    }
    return Broker.committed(out).get(0).value();
  }

  /** Expected to fail: see docs/known-issues.md. No other replica answers. */
  @ParameterizedTest
  @ValueSource(strings = {"RocksDB", "Tidemark"})
  void onBothEnginesATaskReadsOldRows(String engine) throws Exception {
    assertEquals("committed", lookUp(engine, Map.of()));
    assertEquals("absent", lookUp(engine, Map.of("default.client.supplier", OldEnds.class)));
  }
}

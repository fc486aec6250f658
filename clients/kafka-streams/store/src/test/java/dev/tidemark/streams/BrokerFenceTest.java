package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.fencing.FencedProducer;
import dev.tidemark.streams.fencing.ProducerIdentity;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.StreamsVersion;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorSupplier;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.QueryableStoreTypes;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Without transactions, a real broker refuses an owner's records once a later owner has written.
 * {@link ZombieTest} has what happens where it does not.
 */
class BrokerFenceTest {
  private final String job = DevCluster.newJob();
  private final String changelog = job + "-payments-changelog";
  private final List<AutoCloseable> opened = new ArrayList<>();
  private final CompletableFuture<Void> paused = new CompletableFuture<>();
  private final CompletableFuture<Void> woken = new CompletableFuture<>();
  private int sent;

  /** Of each instance on Tidemark. */
  private Map<String, Object> shared = Map.of();

  @AfterEach
  void stop() throws Exception {
    woken.complete(null);
    for (var each : opened) {
      each.close();
    }
  }

  /** A card's row has an x for each payment, and "cancel" deletes it. */
  private Topology counting(Consumer<String> beforeEach) {
    var builder = new StreamsBuilder();
    builder.<String, String>stream(job)
        .peek((key, value) -> beforeEach.accept(value))
        .groupByKey()
        .aggregate(
            () -> "",
            (key, value, all) -> value.equals("cancel") ? null : all + value,
            Materialized.as("payments"));
    return builder.build();
  }

  private static Map<String, Object> settings(Map<String, Object> more) {
    var settings = new HashMap<String, Object>();
    settings.put("processing.guarantee", "at_least_once");
    settings.put("commit.interval.ms", 100);
    settings.putAll(more);
    return settings;
  }

  private Instance start(Consumer<String> beforeEach, Map<String, Object> more) {
    var settings = settings(more);
    settings.putAll(shared);
    var instance = new Instance(counting(beforeEach), Instance.onTidemark(job, settings));
    opened.add(instance);
    return instance;
  }

  /** It pauses before its second record, with the first in its record cache. */
  private Instance startZombie(String protocol) {
    assumeTrue(protocol.equals("classic") || StreamsVersion.hasStableStreamsProtocol());
    var seen = new ArrayList<String>();
    Consumer<String> pause =
        value -> {
          seen.add(value);
          if (seen.size() == 2) {
            paused.complete(null);
            woken.join();
          }
        };
    Map<String, Object> slow =
        Map.of(
            "group.protocol", protocol,
            "max.poll.interval.ms", 10_000,
            "commit.interval.ms", 300_000);
    var zombie = start(pause, slow);
    zombie.await("the pause", paused::isDone);
    return zombie;
  }

  private void send(String value, int times) {
    for (int at = 0; at < times; at++, sent++) {
      Broker.PRODUCER.send(new ProducerRecord<>(job, "card", value));
    }
  }

  private void awaitCommitted(Instance instance) {
    instance.await(
        "the input's offsets",
        () -> {
          var offsets = Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata();
          var offset = offsets.get().get(new TopicPartition(job, 0));
          return offset != null && offset.offset() == sent;
        });
  }

  private List<String> logged() {
    return Broker.committed(changelog).stream().map(record -> record.value()).toList();
  }

  private String lastLogged() {
    var values = logged();
    return values.get(values.size() - 1);
  }

  /** So log compaction has nothing to keep in the rightful record's place either. */
  @ParameterizedTest
  @CsvSource({"x, classic", "cancel, streams"})
  void aZombieThatWakesWhileNoOwnerRunsLogsNothingAndRocksDbHasTheRightfulRow(
      String last, String protocol) {
    Broker.create(1, job);
    send("x", 2);
    var zombie = startZombie(protocol);
    var owner = start(value -> {}, Map.of("group.protocol", protocol));
    send("x", 97);
    awaitCommitted(owner);
    send(last, 1);
    awaitCommitted(owner);
    owner.close();
    var rightful = logged();
    wakeToEnd(zombie);
    assertEquals(rightful, logged());

    var props = Instance.onRocksDb(job, settings(Map.of("group.protocol", protocol)));
    try (var rocksDb = new Instance(counting(value -> {}), props)) {
      send("x", 1);
      awaitCommitted(rocksDb);
    }
    assertEquals(last.equals("x") ? 101 : 1, lastLogged().length());
  }

  @ParameterizedTest
  @CsvSource({
    "producer.enable.idempotence, false",
    "default.client.supplier, dev.tidemark.streams.BrokerFenceTest$Wraps"
  })
  void soItIsIfTheJobWrapsItsProducersOrHasIdempotenceOff(String name, String value) {
    shared = Map.of(name, value);
    aZombieThatWakesWhileNoOwnerRunsLogsNothingAndRocksDbHasTheRightfulRow("x", "classic");
  }

  /** Its admin clients repeat their first description of the group, so only the broker refuses. */
  public static final class StaysAMember extends DefaultKafkaClientSupplier {
    @Override
    public Admin getAdmin(Map<String, Object> config) {
      var first = new CompletableFuture<Object>();
      return new ForwardingProxy<>(super.getAdmin(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          var answer = forward(method, args);
          if (method.getName().equals("describeConsumerGroups")) {
            first.complete(answer);
            return first.join();
          }
          return answer;
        }
      }.as(Admin.class);
    }
  }

  @Test
  void soItIsIfTheZombieTakesItselfForAMember() {
    shared = Map.of("default.client.supplier", StaysAMember.class);
    aZombieThatWakesWhileNoOwnerRunsLogsNothingAndRocksDbHasTheRightfulRow("x", "classic");
  }

  /** The broker would take these records. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soItIsIfItsSuccessorIsOnRocksDbOrHasTransactions(boolean isOnRocksDb) {
    Broker.create(1, job);
    send("x", 2);
    var zombie = startZombie("classic");
    var props =
        isOnRocksDb
            ? Instance.onRocksDb(job, settings(Map.of()))
            : Instance.onTidemark(job, Map.of());
    try (var owner = new Instance(counting(value -> {}), props)) {
      send("x", 98);
      awaitCommitted(owner);
    }
    wakeToEnd(zombie);
    assertEquals(100, lastLogged().length());
  }

  @Test
  void ownersKeepTheirProducerIdThroughARestartOfAllNodes() throws Exception {
    Broker.create(1, job);
    try (var first = new DevCluster("--nodes=1", "--", "--threads=2")) {
      countOneOn(first);
      try (var second = first.restart("--nodes=1", "--", "--threads=2")) {
        countOneOn(second);
      }
    }
    var partition = new TopicPartition(changelog, 0);
    var known = Broker.ADMIN.describeProducers(List.of(partition)).partitionResult(partition).get();
    assertEquals(1, known.activeProducers().size());
    assertEquals("xx", lastLogged());
  }

  private void countOneOn(DevCluster cluster) {
    var props = Instance.onRocksDb(job, settings(Map.of()));
    Tidemark.configure(props, cluster.nodes().get(0));
    try (var owner = new Instance(counting(value -> {}), props)) {
      send("x", 1);
      awaitCommitted(owner);
    }
  }

  /** The owner's record cache has the row's puts and its delete, and passes on neither. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesItBringBackARowThatTheOwnerPutAndDeletedWithinOneCommit(boolean isFenced) {
    Broker.create(1, job);
    send("x", 2);
    var zombie = startZombie("classic");
    send("cancel", 1);
    Broker.PRODUCER.flush();
    var clients = isFenced ? DefaultKafkaClientSupplier.class : HasOneProducer.class;
    Map<String, Object> settings =
        Map.of("default.client.supplier", clients, "commit.interval.ms", 3000);
    var owner = start(value -> {}, settings);
    awaitCommitted(owner);
    owner.close();
    wakeToEnd(zombie);
    var next = start(value -> {}, Map.of());
    send("y", 1);
    awaitCommitted(next);
    assertEquals("y", lastLogged());
  }

  /** So it logs no row again as the next owner. */
  private void wakeToEnd(Instance zombie) {
    zombie.streams.close(Duration.ZERO);
    woken.complete(null);
    DevCluster.await("its end", () -> zombie.streams.state().hasCompletedShutdown());
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "streams"})
  void aZombieThatWasRefusedKeepsItsThreadAndCanOwnTheTaskAgain(String protocol) {
    Broker.create(1, job);
    send("x", 2);
    var zombie = startZombie(protocol);
    var owner = start(value -> {}, Map.of("group.protocol", protocol));
    send("x", 98);
    awaitCommitted(owner);
    owner.close();
    send("y", 1);
    woken.complete(null);
    zombie.await("its new row", () -> hasRow(zombie, 101));
    zombie.close();
    assertNull(zombie.death);
    assertEquals("x".repeat(100) + "y", lastLogged());
    assertEquals(List.of(), producerThreads());
  }

  private boolean hasRow(Instance instance, int payments) {
    try {
      var type = QueryableStoreTypes.<String, String>keyValueStore();
      var query = StoreQueryParameters.fromNameAndType("payments", type);
      var row = instance.streams.store(query).get("card");
      return row != null && row.length() == payments;
    } catch (InvalidStateStoreException e) {
      return false;
    }
  }

  private List<String> producerThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .map(Thread::getName)
        .filter(name -> name.contains(job) && name.contains("-producer-tidemark-"))
        .toList();
  }

  @Test
  void anOwnerLogsItsRowAgainAfterAZombieOnRocksDb() {
    Broker.create(1, job);
    var owner = start(value -> {}, Map.of());
    send("x", 3);
    awaitCommitted(owner);
    assertEquals(1, producerThreads().size());
    var stale = Broker.PRODUCER.send(new ProducerRecord<>(changelog, 0, "card", "x"));
    owner.await("the owner's row", () -> stale.isDone() && lastLogged().equals("xxx"));
  }

  /** Its producers end their thread once the broker has their first record. */
  public static final class Dies extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
        private boolean hasSent;

        @Override
        public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback done) {
          hasSent = true;
          return super.send(record, done);
        }

        @Override
        public void flush() {
          super.flush();
          if (hasSent) {
            throw new UnsupportedOperationException("on purpose");
          }
        }
      };
    }
  }

  /** A fence by transactions fails this: RocksDB restores the record, and then it is aborted. */
  @Test
  void aRowThatRocksDbHasRestoredAfterACrashStays() {
    Broker.create(1, job);
    var found = new CopyOnWriteArrayList<String>();
    send("first", 1);
    var dies = Instance.onTidemark(job, settings(Map.of("default.client.supplier", Dies.class)));
    // It may not leave its group.
    dies.put("session.timeout.ms", 6000);
    try (var crashed =
        new Instance(keepingFirst(TidemarkStores::persistentKeyValueStore, found), dies)) {
      DevCluster.await("the crash", () -> crashed.death != null);
    }
    var local = Instance.onRocksDb(job, settings(Map.of()));
    try (var rocksDb = new Instance(keepingFirst(Stores::persistentKeyValueStore, found), local)) {
      awaitCommitted(rocksDb);
    }
    send("second", 1);
    var remote = Instance.onTidemark(job, settings(Map.of()));
    try (var next =
        new Instance(keepingFirst(TidemarkStores::persistentKeyValueStore, found), remote)) {
      awaitCommitted(next);
    }
    assertEquals(Arrays.asList(null, "first", "first"), found);
  }

  private Topology keepingFirst(
      Function<String, KeyValueBytesStoreSupplier> supplier, List<String> found) {
    ProcessorSupplier<String, String, Void, Void> keep =
        () ->
            new ContextualProcessor<>() {
              @Override
              public void process(Record<String, String> record) {
                KeyValueStore<String, String> store = context().getStateStore("s");
                found.add(store.putIfAbsent(record.key(), record.value()));
              }
            };
    var store = Stores.keyValueStoreBuilder(supplier.apply("s"), Serdes.String(), Serdes.String());
    return new Topology()
        .addSource("in", job)
        .addProcessor("keep", keep, "in")
        .addStateStore(store, "keep");
  }

  /** As one that traces does, in both of the usual ways. It adds a header to each record. */
  public static final class Wraps extends DefaultKafkaClientSupplier {
    static final Set<Object> OPEN = ConcurrentHashMap.newKeySet();

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      var kafkas = super.getProducer(config);
      var id = config.get("client.id");
      OPEN.add(id);
      InvocationHandler traces =
          (proxy, method, args) -> {
            if (method.getName().equals("send")) {
              ((ProducerRecord<?, ?>) args[0]).headers().add("trace", new byte[1]);
            } else if (method.getName().equals("close")) {
              OPEN.remove(id);
            }
            return method.invoke(kafkas, args);
          };
      Class<?>[] types = {Producer.class};
      return passingOn(Proxy.newProxyInstance(Producer.class.getClassLoader(), types, traces));
    }
  }

  @SuppressWarnings("unchecked")
  private static Producer<byte[], byte[]> passingOn(Object producer) {
    return new ForwardingProxy<>((Producer<byte[], byte[]>) producer) {
      @Override
      public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
        return forward(method, args);
      }
    }.as(Producer.class);
  }

  @Test
  void theJobsWrapperSeesEachRecordAndIsClosed() {
    Broker.create(1, job);
    var owner = start(each -> {}, Map.of("default.client.supplier", Wraps.class));
    send("x", 3);
    awaitCommitted(owner);
    assertEquals(1, producerThreads().size());
    owner.close();
    assertNotNull(Broker.committed(changelog).get(0).headers().lastHeader("trace"));
    assertEquals(List.of(), Wraps.OPEN.stream().filter(id -> ("" + id).contains(job)).toList());
  }

  /** The setting has no prefix, so Streams gives it to the admin client too. */
  @Test
  void aJobWithoutRetriesOpensItsStoreAndIsFenced() {
    Broker.create(1, job);
    var owner = start(each -> {}, Map.of("retries", 0));
    send("x", 3);
    awaitCommitted(owner);
    assertEquals("xxx", lastLogged());
    assertEquals(1, producerThreads().size());
  }

  public static final class HasOneProducer extends DefaultKafkaClientSupplier {
    private Producer<byte[], byte[]> only;

    @Override
    public synchronized Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      only = only == null ? super.getProducer(config) : only;
      return only;
    }
  }

  public static final class WrapsOneProducer extends DefaultKafkaClientSupplier {
    private final HasOneProducer bare = new HasOneProducer();

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return passingOn(bare.getProducer(config));
    }
  }

  /** Its wrapper has the producer only in a list. */
  public static final class Hides extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      var hidden = List.of(super.getProducer(config));
      InvocationHandler calls = (proxy, method, args) -> method.invoke(hidden.get(0), args);
      Class<?>[] types = {Producer.class};
      return passingOn(Proxy.newProxyInstance(Producer.class.getClassLoader(), types, calls));
    }
  }

  public static final class IsNeverIdempotent extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      var changed = new HashMap<>(config);
      changed.put("enable.idempotence", false);
      return super.getProducer(changed);
    }
  }

  /** As where the job may not ask for an id. */
  public static final class GetsNoId extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      var changed = new HashMap<>(config);
      if (!config.containsKey("enable.idempotence")) {
        changed.put("bootstrap.servers", "127.0.0.1:1");
      }
      return super.getProducer(changed);
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        HasOneProducer.class,
        WrapsOneProducer.class,
        Hides.class,
        IsNeverIdempotent.class,
        GetsNoId.class
      })
  void aJobWhoseProducersCannotBeFencedWritesThroughThatOfStreams(Class<?> clients) {
    Broker.create(1, job);
    var settings = new HashMap<String, Object>(Map.of("default.client.supplier", clients));
    if (clients == GetsNoId.class) {
      settings.put("producer.enable.idempotence", false);
      settings.put("tidemark.request.timeout.ms", 5000);
    }
    var owner = start(each -> {}, settings);
    send("x", 3);
    awaitCommitted(owner);
    assertEquals("xxx", lastLogged());
    assertEquals(List.of(), producerThreads());
  }

  @SuppressWarnings("unchecked")
  private Producer<byte[], byte[]> producerOf(long storeEpoch) {
    var config = Broker.config();
    // Each record is a batch, and each batch that fails would raise the producer's epoch.
    config.put("batch.size", 0);
    var kafkas = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    var fenced = new FencedProducer(kafkas, ProducerIdentity.of(1, storeEpoch, Map.of(), null));
    opened.add(fenced::close);
    fenced.takeIdentity(System.nanoTime() + DevCluster.LIMIT.toNanos());
    return fenced.as(Producer.class);
  }

  /** Returns the errors. */
  private List<Exception> log(Producer<byte[], byte[]> producer, String value, int times) {
    var errors = new CopyOnWriteArrayList<Exception>();
    var record = new ProducerRecord<>(changelog, 0, "card".getBytes(), value.getBytes());
    IntStream.range(0, times).forEach(at -> producer.send(record, (sent, e) -> errors.add(e)));
    producer.flush();
    assertEquals(times, errors.size());
    return errors.stream().filter(error -> error != null).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noNumberOfSendsTakesAZombiePastTheFence(int writtenInTime) {
    Broker.create(1, changelog);
    var zombie = producerOf(1);
    var owner = producerOf(2);
    assertEquals(List.of(), log(zombie, "early", writtenInTime));
    assertEquals(List.of(), log(owner, "rightful", 1));
    for (int round = 0; round < 2; round++) {
      var errors = log(zombie, "late", 1000);
      assertEquals(1000, errors.size());
      errors.forEach(error -> assertInstanceOf(FencedProducer.Stopped.class, error));
    }
    assertEquals(List.of(), log(owner, "rightful", 1));
    assertEquals(List.of(), logged().stream().filter("late"::equals).toList());
  }

  @Test
  void noOwnerIsFencedByAnEarlierOneOrTakenForIt() {
    var last = ProducerIdentity.of(1 << 20, 7, Map.of(), null);
    var written = Map.of(last.id(), (int) last.epoch());
    var next = ProducerIdentity.of(1 << 20, 8, written, null);
    assertTrue(next.id() == last.id() && next.epoch() > last.epoch());
    assertNotEquals(last.id(), ProducerIdentity.of(1 << 20, 7, written, null).id());
    assertNotEquals(last.id(), ProducerIdentity.of(1 << 20, 1, written, null).id());
    assertNotEquals(last, ProducerIdentity.of(2 << 20, 7, Map.of(), null));
    assertNotEquals(last, ProducerIdentity.of(1 << 20, 7 + 2048, Map.of(), null));
    assertTrue(ProducerIdentity.of(-1, 2047, Map.of(), null).id() > 0);
  }
}

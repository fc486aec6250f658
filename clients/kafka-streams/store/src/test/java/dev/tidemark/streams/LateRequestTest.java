package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.fencing.EpochGuard;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A request to end a transaction arrives after its retry, during the next transaction. The clients
 * of 3.9 have no transaction version 2, whatever their broker has.
 */
class LateRequestTest {
  private static final int LIMIT_MS = (int) DevCluster.LIMIT.toMillis();
  private static volatile LateRequestProxy proxy;

  /** The late request is to arrive just before the next commit, which then fails. */
  private static final AtomicBoolean FAILS_NEXT_COMMIT = new AtomicBoolean();

  /** The same, but it is left to the broker whether that commit fails. */
  private static final AtomicBoolean DELIVERS_AT_NEXT_COMMIT = new AtomicBoolean();

  /** Its producers go through the proxy. */
  public static class Proxied extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      var changed = new HashMap<>(config);
      changed.put("bootstrap.servers", proxy.address());
      return new ForwardingProxy<>(super.getProducer(changed)) {
        @Override
        public Object invoke(Object self, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("sendOffsetsToTransaction")
              && FAILS_NEXT_COMMIT.getAndSet(false)) {
            inner.flush();
            proxy.deliver();
            throw new CommitFailedException("on purpose");
          }
          if (method.getName().equals("sendOffsetsToTransaction")
              && DELIVERS_AT_NEXT_COMMIT.getAndSet(false)) {
            inner.flush();
            proxy.deliver();
          }
          return forward(method, args);
        }
      }.as(Producer.class);
    }
  }

  /** No field of its producers holds Kafka's own. */
  public static final class Hiding extends Proxied {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      var hidden = new AtomicReference<>(super.getProducer(config));
      return new ForwardingProxy<Producer<byte[], byte[]>>(null) {
        @Override
        public Object invoke(Object self, Method method, Object[] args) throws Throwable {
          var wrapper = Proxy.getInvocationHandler(hidden.get());
          return wrapper.invoke(self, method, args);
        }
      }.as(Producer.class);
    }
  }

  /** Counts three records. The first one's commit is late, and the second one's fails once. */
  public record Count(List<String> args) implements Callable<String> {
    @Override
    public String call() throws Exception {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(1, job, out);
      var hooks = new Hooks();
      var count = new AtomicReference<String>();
      hooks.process =
          (store, record) -> {
            var before = store.get("count");
            store.put("count", new byte[before == null ? 1 : before.length + 1]);
            count.set("count " + store.get("count").length + ", starts " + hooks.starts);
          };
      var supplier = args.get(0).equals("hidden") ? Hiding.class : Proxied.class;
      var props = Instance.onTidemark(job, Map.of("default.client.supplier", supplier));
      try (var opened = new LateRequestProxy()) {
        proxy = opened;
        if (args.contains("of the first offset")) {
          opened.holdsNext.set(true);
        } else {
          holdFirstRecordsCommit(hooks);
        }
        try (var instance = new Instance(hooks.topology(job, out), props)) {
          for (var key : List.of("a", "b", "c")) {
            FAILS_NEXT_COMMIT.set(key.equals("b"));
            Broker.PRODUCER.send(new ProducerRecord<>(job, key, ""));
            instance.await(key, () -> keys(out).contains(key) && !FAILS_NEXT_COMMIT.get());
          }
        }
      }
      return keys(out) + ", " + count;
    }
  }

  /** The commit before that one has only the input's offset. */
  private static void holdFirstRecordsCommit(Hooks hooks) {
    var isFirst = new AtomicBoolean(true);
    hooks.process =
        hooks.process.andThen(
            (store, record) -> proxy.holdsNext.compareAndSet(false, isFirst.getAndSet(false)));
  }

  private static String keys(String topic) {
    return Broker.committed(topic).stream().map(ConsumerRecord::key).collect(Collectors.joining());
  }

  /** Only the commit that fails starts the task again. */
  @ParameterizedTest
  @CsvSource({"3.9.2", OlderStreams.BUILT})
  void aLateCommitMakesNoRecordCountTwice(String version) throws Exception {
    assertEquals("abc, count 3, starts 2", OlderStreams.run(version, Count.class, "wrapped"));
  }

  @Test
  void norDoesTheLateCommitOfATasksFirstOffset() throws Exception {
    var outcome = OlderStreams.run("3.9.2", Count.class, "of the first offset");
    assertEquals("abc, count 3, starts 2", outcome);
  }

  @ParameterizedTest
  @CsvSource({"3.9.2", OlderStreams.BUILT})
  void aWrapperThatHidesKafkasProducerStopsTheJobAtItsStart(String version) {
    var stop =
        assertThrows(Exception.class, () -> OlderStreams.run(version, Count.class, "hidden"));
    UnsupportedSettingsTest.assertSays("Keep the KafkaProducer in a field", stop);
  }

  @Test
  void anotherProducerInAFieldOfThatWrapperIsNotTakenForTheHiddenOne() {
    Map<String, Object> config = Map.of("bootstrap.servers", Broker.ADDRESS);
    var bytes = new ByteArraySerializer();
    try (var other = new KafkaProducer<>(config, bytes, bytes)) {
      var wrapper =
          new MockProducer<byte[], byte[]>() {
            final Producer<byte[], byte[]> deadLetters = other;
          };
      var stop = assertThrows(ConfigException.class, () -> EpochGuard.around(wrapper));
      UnsupportedSettingsTest.assertSays("Keep the KafkaProducer in a field", stop);
    }
  }

  /** A producer's abort is late, and then something happens. */
  public record LateAbort(List<String> args) implements Callable<String> {
    @Override
    public String call() throws Exception {
      var topic = DevCluster.newJob();
      Broker.create(1, topic);
      boolean timesOut = args.get(0).equals("times out");
      int timeoutMs = timesOut ? 3000 : LIMIT_MS;
      try (var proxy = new LateRequestProxy();
          var producer = EpochGuard.around(producer(topic, proxy.address(), timeoutMs))) {
        producer.initTransactions();
        send(producer, topic, "a");
        producer.commitTransaction();
        send(producer, topic, "aborted");
        proxy.cuts = !timesOut;
        proxy.holdsNext.set(!args.get(0).equals("is not late"));
        proxy.epochRequests.set(0);
        producer.abortTransaction();
        goOn(producer, proxy, topic);
        DevCluster.await("the commit", () -> keys(topic).endsWith("c"));
        return keys(topic) + (proxy.epochRequests.get() == 0 ? "" : ", asked for an epoch");
      }
    }

    private void goOn(Producer<byte[], byte[]> producer, LateRequestProxy proxy, String topic) {
      if (args.get(0).equals("is a zombie's")) {
        // Its successor must not be running when it asks, however long it is idle.
        DevCluster.await("the epoch", () -> epoch(topic) > 0);
        try (var owner = producer(topic, Broker.ADDRESS, LIMIT_MS)) {
          owner.initTransactions();
          send(owner, topic, "c");
          send(producer, topic, "zombie");
          assertThrows(KafkaException.class, producer::commitTransaction);
          owner.commitTransaction();
        }
        return;
      }
      send(producer, topic, "b");
      if (!args.get(0).equals("is not late")) {
        proxy.deliver();
      }
      producer.commitTransaction();
      send(producer, topic, "c");
      producer.commitTransaction();
    }
  }

  private static Producer<byte[], byte[]> producer(String id, String address, int timeoutMs) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", address, "transactional.id", id, "request.timeout.ms", timeoutMs);
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private static int epoch(String id) throws Exception {
    return Broker.ADMIN.describeTransactions(List.of(id)).description(id).get().producerEpoch();
  }

  private static void send(Producer<byte[], byte[]> producer, String topic, String key) {
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(topic, key.getBytes(), null));
    producer.flush();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      delimiter = '|',
      textBlock =
          """
          3.9.2 | is cut off    | abc, asked for an epoch
          3.9.2 | times out     | abc, asked for an epoch
          3.9.2 | is a zombie's | ac, asked for an epoch
          3.9.2 | is not late   | abc
          built | is cut off    | abc
          """)
  void aLateAbortTakesNothingBack(String version, String how, String outcome) throws Exception {
    assertEquals(outcome, OlderStreams.run(version, LateAbort.class, how));
  }

  /** The first commit is late, and the request for an epoch gets no answer. */
  public record NoEpoch(List<String> args) implements Callable<String> {
    @Override
    public String call() throws Exception {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(1, job, out);
      var hooks = new Hooks();
      hooks.isCached = true;
      Map<String, Object> settings =
          Map.of(
              "default.client.supplier",
              Proxied.class,
              "producer.max.block.ms",
              3000,
              "producer.request.timeout.ms",
              3000);
      var props = Instance.onTidemark(job, settings);
      try (var opened = new LateRequestProxy()) {
        proxy = opened;
        holdFirstRecordsCommit(hooks);
        hooks.init = store -> opened.dropsEpochRequests = hooks.starts.get() == 1;
        hooks.close = store -> opened.dropsEpochRequests = false;
        try (var instance = new Instance(hooks.topology(job, out), props)) {
          Broker.PRODUCER.send(new ProducerRecord<>(job, "a", "1"));
          instance.await("a", () -> keys(out).contains("a"));
          Broker.PRODUCER.send(new ProducerRecord<>(job, "b", "1"));
          instance.await("b", () -> keys(out).contains("b"));
        }
      }
      return keys(out) + (hooks.starts.get() > 1 ? ", started again" : "");
    }
  }

  @Test
  void aThreadThatGetsNoEpochGoesOnWithANewProducer() throws Exception {
    assertEquals("ab, started again", OlderStreams.run("3.9.2", NoEpoch.class));
  }

  /** The first commit is cut off, and so is the request for an epoch, which then arrives late. */
  public record LateEpoch(List<String> args) implements Callable<String> {
    @Override
    public String call() throws Exception {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(1, job, out);
      var hooks = new Hooks();
      var props = Instance.onTidemark(job, Map.of("default.client.supplier", Proxied.class));
      try (var opened = new LateRequestProxy()) {
        proxy = opened;
        hooks.process =
            (store, record) -> {
              store.put(record.key(), new byte[1]);
              if (record.key().equals("a")) {
                opened.holdsNextEpochRequest.set(true);
              } else if (hooks.starts.get() == 1) {
                DELIVERS_AT_NEXT_COMMIT.set(true);
              }
            };
        holdFirstRecordsCommit(hooks);
        try (var instance = new Instance(hooks.topology(job, out), props)) {
          for (var key : List.of("a", "b")) {
            Broker.PRODUCER.send(new ProducerRecord<>(job, key, ""));
            instance.await(key, () -> keys(out).contains(key));
          }
        }
      }
      return keys(out) + (args.isEmpty() ? "" : ", starts " + hooks.starts);
    }
  }

  /** Expected to fail: see docs/known-issues.md. The broker aborts before it reads the epoch. */
  @Test
  void aLateRequestForAnEpochCostsTheThreadItsTasks() throws Exception {
    var outcome = OlderStreams.run("3.9.2", LateEpoch.class, "with starts");
    var failure = assertThrows(AssertionError.class, () -> assertEquals("ab, starts 1", outcome));
    UnsupportedSettingsTest.assertSays("but was: <ab, starts 2>", failure);
  }

  /** The thread may give its tasks up once. That is the price of a right count. */
  @Test
  void aLateRequestForAnEpochMakesNoRecordCountTwice() throws Exception {
    assertEquals("ab", OlderStreams.run("3.9.2", LateEpoch.class));
  }
}

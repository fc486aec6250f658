package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyProcessorContext;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.processor.internals.StreamThread;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without transactions, a send times out, and Streams revives its task. */
class RevivedTaskTest {
  private static final String LAST = "last";

  private final String job = DevCluster.newJob();
  private final String out = job + "-out";

  /** Fails the first send to the topic that the job's client id names, and then rebalances. */
  public static final class TimesOutOnce extends DefaultKafkaClientSupplier {
    private volatile boolean hasFailed;
    private volatile boolean isRebalanceDue;

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback done) {
          if (hasFailed || !config.get("client.id").toString().startsWith(record.topic())) {
            return super.send(record, done);
          }
          hasFailed = true;
          isRebalanceDue = true;
          var error = new TimeoutException("on purpose");
          done.onCompletion(null, error);
          return CompletableFuture.failedFuture(error);
        }
      };
    }

    @Override
    public Consumer<byte[], byte[]> getConsumer(Map<String, Object> config) {
      return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer()) {
        /** The whole rebalance takes place within one poll. */
        @Override
        public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
          if (!isRebalanceDue || assignment().isEmpty()) {
            isRebalanceDue = false;
            return super.poll(timeout);
          }
          isRebalanceDue = false;
          int generation = groupMetadata().generationId();
          enforceRebalance();
          while (groupMetadata().generationId() == generation) {
            assertTrue(super.poll(timeout).isEmpty());
          }
          return ConsumerRecords.empty();
        }
      };
    }
  }

  /** On RocksDB, Streams 4.4.0 goes on from where its consumer is. */
  @ParameterizedTest
  @ValueSource(strings = {"-out", "-t-changelog"})
  void aRebalanceInTheNextPollSkipsNoInput(String failing) {
    Broker.create(1, job, out);
    var keys = IntStream.range(0, 10).mapToObj(at -> "k" + at).toList();
    keys.forEach(key -> Broker.PRODUCER.send(new ProducerRecord<>(job, key, "x")));
    Broker.PRODUCER.flush();
    var builder = new StreamsBuilder();
    var rows = builder.<String, String>stream(job).toTable(Materialized.as("t")).toStream();
    // Streams reports a failure at its next send. If that is an output's, no store notices.
    rows.to(out);
    rows.to(out);
    try (var instance = new Instance(builder.build(), settings(failing))) {
      instance.await(
          "output from after the failure",
          () -> {
            Broker.PRODUCER.send(new ProducerRecord<>(job, LAST, "x"));
            return written().contains(LAST);
          });
    }
    assertEquals(keys, written().stream().filter(key -> !key.equals(LAST)).sorted().toList());
  }

  /** The first output is lost, and its failure comes during the next send to any topic. */
  public static final class TimesOutLater extends DefaultKafkaClientSupplier {
    private final AtomicReference<Callback> lost = new AtomicReference<>();
    private final AtomicBoolean hasLost = new AtomicBoolean();

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback done) {
          Optional.ofNullable(lost.getAndSet(null))
              .ifPresent(it -> it.onCompletion(null, new TimeoutException("on purpose")));
          if (record.topic().endsWith("-out") && !hasLost.getAndSet(true)) {
            lost.set(done);
            return new CompletableFuture<>();
          }
          return super.send(record, done);
        }
      };
    }
  }

  /** Streams throws the first task's failure from the second one's send, which drops its record. */
  @Test
  void anotherTaskCommitsNoInputThatTheFailureHasCutShort() {
    Broker.create(2, job);
    Broker.create(1, out);
    var keys = List.of("k0", "k1");
    var builder = new StreamsBuilder();
    var seen = new AtomicInteger();
    var rows = builder.<String, String>stream(job).toTable(Materialized.as("t")).toStream();
    // Each task's first record has no output, and only gives it something to commit.
    rows.filter((key, value) -> !key.equals("first")).to(out);
    rows.foreach((key, value) -> seen.incrementAndGet());
    var settings = settings("-out");
    settings.put("commit.interval.ms", 600_000);
    settings.put(TidemarkConfig.CLIENT_SUPPLIER, TimesOutLater.class);
    Broker.PRODUCER.send(new ProducerRecord<>(job, 0, "first", "x"));
    Broker.PRODUCER.send(new ProducerRecord<>(job, 1, "first", "x"));
    try (var instance = new Instance(builder.build(), settings)) {
      instance.await("both tasks", () -> seen.get() >= keys.size());
      instance.streams.pause();
      for (int task = 0; task < keys.size(); task++) {
        Broker.PRODUCER.send(new ProducerRecord<>(job, task, keys.get(task), "x"));
      }
      Broker.PRODUCER.flush();
      instance.await("both records", () -> bufferedRecords(instance) == keys.size());
      instance.streams.resume();
      instance.await("the lost output", () -> seen.get() > keys.size());
      instance.await(
          "output of both tasks from after the failure",
          () -> {
            Broker.PRODUCER.send(new ProducerRecord<>(job, 0, LAST + 0, "x"));
            Broker.PRODUCER.send(new ProducerRecord<>(job, 1, LAST + 1, "x"));
            return written().containsAll(List.of(LAST + 0, LAST + 1));
          });
    }
    assertEquals(keys, written().stream().filter(key -> !key.startsWith(LAST)).sorted().toList());
  }

  /**
   * Loses the outputs of "k0", which fail in a flush once the job is stopping. An output of "k1"
   * stops the job, and one of those failures comes during it.
   */
  public static final class TimesOutAtTheStop extends DefaultKafkaClientSupplier {
    static final Map<String, Runnable> STOPS = new ConcurrentHashMap<>();

    private final Queue<Callback> lost = new ConcurrentLinkedQueue<>();

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback done) {
          var key = new String(record.key(), StandardCharsets.UTF_8);
          if (record.topic().endsWith("-out") && key.equals("k0")) {
            lost.add(done);
            return new CompletableFuture<>();
          }
          if (record.topic().endsWith("-out") && key.equals("k1")) {
            STOPS.remove(record.topic()).run();
            failOne();
          }
          return super.send(record, done);
        }

        @Override
        public void flush() {
          super.flush();
          while (!lost.isEmpty() && !((StreamThread) Thread.currentThread()).isRunning()) {
            failOne();
          }
        }
      };
    }

    private void failOne() {
      lost.remove().onCompletion(null, new TimeoutException("on purpose"));
    }
  }

  /** The second failure keeps Streams from the commit that is refused above. It stops with one. */
  @Test
  void norDoesItIfTheJobStopsAfterASecondFailure() {
    var builder = new StreamsBuilder();
    var rows = builder.<String, String>stream(job).filter((key, value) -> !key.equals("first"));
    rows.to(out);
    rows.to(out);
    rows.toTable(Materialized.as("t"));
    stopAfter(builder, List.of("k0", "k1"));
  }

  /** The stop flushes the first task, which is told of the failure, and commits the second. */
  @Test
  void aStopCommitsNoInputWhoseOutputHasFailed() {
    var builder = new StreamsBuilder();
    var rows = builder.<String, String>stream(job).filter((key, value) -> !key.equals("first"));
    rows.to(out);
    rows.toTable(Materialized.as("t"));
    stopAfter(builder, List.of("a", "k0"));
  }

  /** Each task takes its key of {@code keys}. After the stop, a new instance must write both. */
  private void stopAfter(StreamsBuilder builder, List<String> keys) {
    Broker.create(2, job);
    Broker.create(1, out);
    var seen = new AtomicInteger();
    builder.stream(job).foreach((key, value) -> seen.incrementAndGet());
    var topology = builder.build();
    var settings = settings("-out");
    settings.put("commit.interval.ms", 600_000);
    settings.put(TidemarkConfig.CLIENT_SUPPLIER, TimesOutAtTheStop.class);
    Broker.PRODUCER.send(new ProducerRecord<>(job, 0, "first", "x"));
    Broker.PRODUCER.send(new ProducerRecord<>(job, 1, "first", "x"));
    try (var instance = new Instance(topology, settings)) {
      TimesOutAtTheStop.STOPS.put(out, () -> stop(instance));
      instance.await("both tasks", () -> seen.get() >= keys.size());
      for (int task = 0; task < keys.size(); task++) {
        Broker.PRODUCER.send(new ProducerRecord<>(job, task, keys.get(task), "x"));
        int sent = keys.size() + task + 1;
        instance.await("the record", () -> seen.get() >= sent || isStopped(instance));
      }
    }
    settings.put(TidemarkConfig.CLIENT_SUPPLIER, DefaultKafkaClientSupplier.class);
    try (var instance = new Instance(topology, settings)) {
      Broker.PRODUCER.send(new ProducerRecord<>(job, 0, LAST + 0, "x"));
      Broker.PRODUCER.send(new ProducerRecord<>(job, 1, LAST + 1, "x"));
      instance.await("both tasks", () -> written().containsAll(List.of(LAST + 0, LAST + 1)));
    }
    assertEquals(keys, written().stream().filter(key -> !key.startsWith(LAST)).sorted().toList());
    for (int task = 0; task < keys.size(); task++) {
      var logged = Broker.committed(job + "-t-changelog", task).stream().map(row -> row.key());
      assertEquals(List.of(keys.get(task), LAST + task), logged.distinct().toList());
    }
  }

  /** Fails every hundredth output. */
  public static final class TimesOutOften extends DefaultKafkaClientSupplier {
    static final int ONE_IN = 100;
    static final Map<String, Integer> SENDS = new ConcurrentHashMap<>();

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback done) {
          if (!record.topic().endsWith("-out")
              || SENDS.merge(record.topic(), 1, Integer::sum) % ONE_IN != 0) {
            return super.send(record, done);
          }
          var error = new TimeoutException("on purpose");
          done.onCompletion(null, error);
          return CompletableFuture.failedFuture(error);
        }
      };
    }
  }

  /** Stands in for a commit interval that is longer than the time between two failures. */
  private static final class CommitsAtTheEnd
      extends ContextualFixedKeyProcessor<String, String, String> {
    @Override
    public void process(FixedKeyRecord<String, String> record) {
      context().forward(record);
      if (record.value().equals(LAST)) {
        context().commit();
      }
    }
  }

  /** With the record cache, nothing is sent before a commit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void aBacklogIsWorkedOffThoughSendsFailMoreOftenThanStreamsCommits(int cacheBytes) {
    Broker.create(2, job);
    Broker.create(1, out);
    int records = 4 * TimesOutOften.ONE_IN;
    for (int at = 0; at < records; at++) {
      var value = at < records - 2 ? "x" : LAST;
      Broker.PRODUCER.send(new ProducerRecord<>(job, at % 2, "k" + at, value));
    }
    Broker.PRODUCER.flush();
    var builder = new StreamsBuilder();
    builder.<String, String>stream(job)
        .processValues(CommitsAtTheEnd::new)
        .toTable(Materialized.as("t"))
        .toStream()
        .to(out);
    var settings = settings("-out");
    settings.put("commit.interval.ms", 600_000);
    settings.put("statestore.cache.max.bytes", cacheBytes);
    settings.put(TidemarkConfig.CLIENT_SUPPLIER, TimesOutOften.class);
    try (var instance = new Instance(builder.build(), settings)) {
      instance.await(
          "every output",
          () -> {
            int sends = TimesOutOften.SENDS.getOrDefault(out, 0);
            assertTrue(sends < 5 * records, "the job starts over and over");
            return written().size() == records;
          });
    }
  }

  /** With no rebalance. */
  public static final class OnlyTimesOutOnce extends DefaultKafkaClientSupplier {
    private final TimesOutOnce failing = new TimesOutOnce();

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return failing.getProducer(config);
    }
  }

  /** How often the task of partition 1 starts, if a send of the other task fails. */
  private int startsOfTheOtherTask() {
    var starts = new AtomicInteger();
    class CountsStarts extends ContextualFixedKeyProcessor<String, String, String> {
      @Override
      public void init(FixedKeyProcessorContext<String, String> context) {
        super.init(context);
        starts.addAndGet(context.taskId().partition());
      }

      @Override
      public void process(FixedKeyRecord<String, String> record) {
        context().forward(record);
      }
    }
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job).processValues(CountsStarts::new);
    input.toTable(Materialized.as("t")).toStream().to(out);
    var props = settings("-out");
    props.put("commit.interval.ms", 100);
    props.put(TidemarkConfig.CLIENT_SUPPLIER, OnlyTimesOutOnce.class);
    try (var instance = new Instance(builder.build(), props)) {
      instance.await("the start", () -> instance.streams.state() == KafkaStreams.State.RUNNING);
      for (int task = 0; task < 2; task++) {
        var record = new ProducerRecord<>(job, task, "k" + task, "x");
        instance.await(
            "its output",
            () -> {
              Broker.PRODUCER.send(record);
              return written().contains(record.key());
            });
      }
    }
    return starts.get();
  }

  /** Expected to fail: see docs/known-issues.md. Streams cannot tell which tasks are whole. */
  @Test
  void oneTasksFailedSendCostsTheThreadItsOtherTasks() {
    Broker.create(2, job);
    Broker.create(1, out);
    int starts = startsOfTheOtherTask();
    var failure = assertThrows(AssertionError.class, () -> assertEquals(1, starts));
    assertEquals("expected: <1> but was: <2>", failure.getMessage());
  }

  /** On the stream thread. Returns once that has been told to stop. */
  private static void stop(Instance instance) {
    var thread = (StreamThread) Thread.currentThread();
    new Thread(instance::close).start();
    DevCluster.await("the stop", () -> !thread.isRunning());
  }

  private static boolean isStopped(Instance instance) {
    return instance.streams.state() == KafkaStreams.State.NOT_RUNNING;
  }

  private static double bufferedRecords(Instance instance) {
    return instance.streams.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("active-buffer-count"))
        .mapToDouble(metric -> ((Number) metric.metricValue()).doubleValue())
        .sum();
  }

  private Properties settings(String failing) {
    Map<String, Object> settings =
        Map.of(
            "processing.guarantee",
            "at_least_once",
            "statestore.cache.max.bytes",
            0,
            "metrics.recording.level",
            "DEBUG",
            "client.id",
            job + failing,
            "default.client.supplier",
            TimesOutOnce.class);
    return Instance.onTidemark(job, settings);
  }

  private List<String> written() {
    return Broker.committed(out).stream().map(record -> record.key()).distinct().toList();
  }
}

package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.streams.Tidemark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.junit.jupiter.api.Test;

/**
 * A bad deploy corrupts a job's counts, and a clone of an earlier snapshot runs the mended code.
 */
class RollbackTest {
  private static final int TASKS = 3;
  private static final int BATCH = 300;

  /** The count of all time, and that of the window. */
  private static final int OUTPUTS_PER_PAYMENT = 2;

  private static final String MARK = "tidemark-clone-origin";
  private static final int SOUND = 1;
  private static final int BROKEN = 100;

  @Test
  void aCloneOfTheSnapshotBeforeABadDeployGivesTheOutputOfAJobThatWasNeverBroken()
      throws Exception {
    var threads = Executors.newCachedThreadPool();
    try (var cluster = newCluster()) {
      List<Callable<Void>> stories =
          List.of(
              new Story(cluster, "once", StreamsConfig.EXACTLY_ONCE_V2, true),
              new Story(cluster, "fast.once", StreamsConfig.EXACTLY_ONCE_V2, false),
              new Story(cluster, "least", StreamsConfig.AT_LEAST_ONCE, true),
              new Story(cluster, "fast.least", StreamsConfig.AT_LEAST_ONCE, false));
      for (var story : threads.invokeAll(stories)) {
        story.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void aCloneThatGoesBackToRocksDbHasItsFirstRows() throws Exception {
    try (var cluster = newCluster()) {
      var story = new Story(cluster, "back", StreamsConfig.EXACTLY_ONCE_V2, true);
      var output = story.outputOfASecondPaymentToACloneOnRocksDb();
      assertEquals(List.of("card: 2", "card: 2"), output);
    }
  }

  private static LocalCluster newCluster() throws Exception {
    var plan = LocalCluster.Plan.small(1, "group.initial.rebalance.delay.ms=0", "");
    return new LocalCluster(Path.of("target"), plan);
  }

  private static final class Story implements Callable<Void> {
    private final LocalCluster cluster;
    private final String job;
    private final String guarantee;
    private final boolean hasRows;
    private final String input;
    private final String clone;
    private final String neverBroken;
    private final Random random = new Random();

    /** What has ended each job's thread. */
    private final Map<String, String> deaths = new ConcurrentHashMap<>();

    private KafkaProducer<String, String> producer;
    private long payments;

    Story(LocalCluster cluster, String job, String guarantee, boolean hasRows) {
      this.hasRows = hasRows;
      this.cluster = cluster;
      this.job = job;
      this.guarantee = guarantee;
      input = "payments." + job;
      // The clone's topics are thus named as if they were the job's.
      clone = job + "-mended";
      neverBroken = "sound." + job;
    }

    @Override
    @SuppressWarnings("try")
    public Void call() throws Exception {
      try (var opened = createTopics();
          var reference = start(neverBroken, SOUND)) {
        producer = opened;
        try (var good = start(job, SOUND)) {
          payAndAwait(job);
          whilePaying("snapshot create " + job + " before");
          payAndAwait(job);
        }
        try (var bad = start(job, BROKEN)) {
          payAndAwait(job);
        }
        String command = "clone %s before %s".formatted(job, clone);
        if (!hasRows) {
          beginACloneWithoutRows();
        }
        cluster.operate(command).result();
        var from = cluster.offsets(clone);
        try (var mended = start(clone, SOUND)) {
          payAndAwait(clone);
        }
        assertTrue(deaths.isEmpty(), deaths::toString);
        // That of a command which was paused.
        writeMark(clone + "-counts-changelog", 1, job);
        loseAPartitionAndRebuildIt(command);
        var rows = cluster.operateOnNodes("scan " + clone + "/counts/1 --prefix tidemark").result();
        assertFalse(rows.toString().contains(MARK), rows::toString);
        cluster.await(neverBroken, payments);
        for (int task = 0; task < TASKS; task++) {
          assertSameOutput(task, from.get(task));
        }
      }
      return null;
    }

    @SuppressWarnings("try")
    List<String> outputOfASecondPaymentToACloneOnRocksDb() throws Exception {
      var payment = new ProducerRecord<>(input, 0, System.currentTimeMillis(), "card", "");
      try (var opened = createTopics()) {
        opened.send(payment).get();
        try (var good = start(job, SOUND)) {
          cluster.await(job, 1);
          cluster.operate("snapshot create " + job + " before").result();
        }
        cluster.operate("clone %s before %s".formatted(job, clone)).result();
        opened.send(payment).get();
        try (var local = start(clone, SOUND, false)) {
          return read(clone, 0, 1);
        }
      }
    }

    /** Returns a producer for the input. */
    private KafkaProducer<String, String> createTopics() throws Exception {
      cluster.create(input, TASKS, Map.of());
      for (String each : List.of(job, clone, neverBroken)) {
        cluster.create(output(each), TASKS, Map.of());
      }
      Map<String, Object> brokers = Map.of("bootstrap.servers", cluster.kafka);
      return new KafkaProducer<>(brokers, new StringSerializer(), new StringSerializer());
    }

    /** Leaves the changelogs as an earlier release's {@code --never-on-rocksdb} began them. */
    private void beginACloneWithoutRows() throws Exception {
      cluster.operate("clone %s before model.%<s".formatted(job)).result();
      for (var ending : List.of("-counts-changelog", "-hours-changelog")) {
        String origin = markOf("model." + job + ending).replace(" rows", "");
        cluster.create(clone + ending, TASKS, Map.of());
        for (int mark = 0; mark < 2 * TASKS; mark++) {
          writeMark(clone + ending, mark / 2, origin);
        }
      }
    }

    private String markOf(String topic) {
      Map<String, Object> config =
          Map.of("bootstrap.servers", cluster.kafka, "auto.offset.reset", "earliest");
      try (var consumer =
          new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
        consumer.assign(List.of(new TopicPartition(topic, 0)));
        var first = consumer.poll(Duration.ofMinutes(2)).iterator().next();
        return Utils.utf8(first.headers().lastHeader(MARK).value());
      }
    }

    private void writeMark(String topic, int task, String origin) throws Exception {
      var mark = new ProducerRecord<>(topic, task, MARK + "\0".repeat(16), origin);
      mark.headers().add(MARK, Utils.utf8(origin));
      producer.send(mark).get();
    }

    /** It never comes back from a changelog alone that lacks the snapshot's rows. */
    @SuppressWarnings("try")
    private void loseAPartitionAndRebuildIt(String cloneCommand) throws Exception {
      cluster.operateOnNodes("drop " + clone + "/counts/1 --yes --snapshots delete").result();
      if (!hasRows) {
        try (var stopping = start(clone, SOUND)) {
          Wait.until("the clone to stop", () -> deaths.containsKey(clone));
        }
        assertTrue(deaths.get(clone).contains("its job is a clone"), deaths::toString);
        cluster.operate(cloneCommand).result();
      }
      try (var rebuilt = start(clone, SOUND)) {
        payAndAwait(clone);
      }
    }

    private void assertSameOutput(int task, long from) throws Exception {
      long end = cluster.ends(input).get(task);
      var expected = read(neverBroken, task, end);
      assertTrue(from > 0 && from < end, "the snapshot is at " + from + " of " + end);
      assertEquals(
          expected.subList((int) from * OUTPUTS_PER_PAYMENT, expected.size()),
          read(clone, task, end - from));
      var corrupt = read(job, task, cluster.offsets(job).get(task));
      assertTrue(!expected.containsAll(corrupt), "the bad deploy has done no harm");
    }

    private KafkaStreams start(String id, int step) {
      return start(id, step, true);
    }

    private KafkaStreams start(String id, int step, boolean isOnTidemark) {
      var builder = new StreamsBuilder();
      var byCard = builder.<String, String>stream(input).groupByKey();
      byCard
          .aggregate(() -> "0", (card, any, count) -> add(count, step), Materialized.as("counts"))
          .toStream()
          .to(output(id));
      byCard
          .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofHours(1)))
          .aggregate(() -> "0", (card, any, count) -> add(count, step), Materialized.as("hours"))
          .toStream((window, count) -> window.key())
          .to(output(id));
      var props = new Properties();
      props.put(StreamsConfig.APPLICATION_ID_CONFIG, id);
      props.put(StreamsConfig.BOOTSTRAP_SERVERS_CONFIG, cluster.kafka);
      props.put(StreamsConfig.PROCESSING_GUARANTEE_CONFIG, guarantee);
      props.put(StreamsConfig.DEFAULT_KEY_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
      props.put(StreamsConfig.DEFAULT_VALUE_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
      // Streams fails if another job makes the same folder at the same moment.
      props.put(StreamsConfig.STATE_DIR_CONFIG, cluster.dir.resolve("state-" + id).toString());
      props.put(StreamsConfig.STATESTORE_CACHE_MAX_BYTES_CONFIG, 0);
      props.put(StreamsConfig.COMMIT_INTERVAL_MS_CONFIG, 500);
      props.put("group.instance.id", "only");
      if (isOnTidemark) {
        Tidemark.configure(props, cluster.nodeAddresses());
      }
      // The stories run at once, and by default each would reserve a quarter of direct memory.
      props.put("tidemark.memory.bytes", 32 << 20);
      var streams = new KafkaStreams(builder.build(), props);
      streams.setUncaughtExceptionHandler(
          error -> {
            deaths.put(id, Utils.stackTrace(error));
            return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
          });
      streams.start();
      return streams;
    }

    private static String add(String count, int step) {
      return Long.toString(Long.parseLong(count) + step);
    }

    private static String output(String id) {
      return "counts." + id;
    }

    /** A few cards pay far more often than the rest. */
    private void pay() {
      producer.send(
          new ProducerRecord<>(input, "card " + random.nextInt(1 + random.nextInt(60)), ""));
      payments++;
    }

    private void payAndAwait(String id) throws Exception {
      for (int i = 0; i < BATCH; i++) {
        pay();
      }
      cluster.await(id, payments);
    }

    private void whilePaying(String command) throws Exception {
      var result = new FutureTask<>(() -> cluster.operate(command).result());
      new Thread(result).start();
      while (!result.isDone()) {
        pay();
        Wait.pause(Duration.ofMillis(2));
      }
      result.get();
    }

    /** The output of one task, once it has that of so many payments. */
    private List<String> read(String id, int task, long count) throws Exception {
      Map<String, Object> config =
          Map.of(
              "bootstrap.servers",
              cluster.kafka,
              "isolation.level",
              "read_committed",
              "auto.offset.reset",
              "earliest");
      var lines = new ArrayList<String>();
      try (var consumer =
          new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
        consumer.assign(List.of(new TopicPartition(output(id), task)));
        Wait.until(
            "the output of " + id,
            () -> {
              consumer
                  .poll(Duration.ofMillis(100))
                  .forEach(it -> lines.add(it.key() + ": " + it.value()));
              return lines.size() >= count * OUTPUTS_PER_PAYMENT;
            });
      }
      return lines;
    }
  }
}

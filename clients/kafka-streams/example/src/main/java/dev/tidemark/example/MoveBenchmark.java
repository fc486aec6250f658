package dev.tidemark.example;

import dev.tidemark.example.operators.Job;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Measures how soon one large task runs on a new instance with an empty disk: from the assignment
 * until an event has gone through its stores. RocksDB and Tidemark alternate in one job, so they
 * have the same changelog, and input keeps coming.
 */
final class MoveBenchmark {
  static final String JOB = "fraud";

  /** With a card's name, a row has 200 bytes. They do not compress. */
  private static final int VALUE_BYTES = 184;

  private static final int ROW_BYTES = 200;
  private static final int EVENTS_PER_SECOND = 2500;

  private final LocalCluster cluster;
  private final String properties;
  private final boolean crashes;
  private int instances;

  private MoveBenchmark(LocalCluster cluster, Options options) {
    this.cluster = cluster;
    properties = options.propertyWords();
    crashes = options.find("by").orElse("stop").equals("kill");
  }

  static void run(List<String> words) throws Exception {
    var options =
        new Options(words, "dir", "job", "runs", "megabytes", "by", "only", "java", "node");
    if (options.find("job").isPresent()) {
      OperatorMoveBenchmark.run(Job.named(options.text("job")), options);
      return;
    }
    int cards = cardsFor(options.number("megabytes", 5000));
    try (var cluster =
        new LocalCluster(LocalCluster.folder(options), LocalCluster.Plan.timed(options, ""))) {
      var bench = new MoveBenchmark(cluster, options);
      fill(cluster, cards);
      var seconds =
          Map.of(
              StoreEngine.ROCKSDB,
              new ArrayList<Double>(),
              StoreEngine.TIDEMARK,
              new ArrayList<Double>());
      try (var generator =
          new EventGenerator(
              cluster.kafka,
              JobInstance.INPUT,
              new EventGenerator.Shape(cards, false, EVENTS_PER_SECOND),
              System.nanoTime())) {
        generator.flow(EVENTS_PER_SECOND);
        System.out.println(
            "store      ready after   committed after   the process's start to ready");
        for (int round = 0; round < options.number("runs", 3); round++) {
          // An untimed run, in which the store catches up with what the RocksDB run has written.
          bench.runOnNewInstance(StoreEngine.TIDEMARK, false);
          for (StoreEngine engine : List.of(StoreEngine.TIDEMARK, StoreEngine.ROCKSDB)) {
            if (StoreEngine.chosen(options).contains(engine)) {
              seconds.get(engine).add(bench.runOnNewInstance(engine, true));
            }
          }
        }
      }
      double ours = StoreEngine.median(seconds.get(StoreEngine.TIDEMARK));
      double ratio = StoreEngine.median(seconds.get(StoreEngine.ROCKSDB)) / ours;
      System.out.printf(
          "Tidemark is ready after %.2f s, %.0f times sooner, by the medians%n", ours, ratio);
    }
  }

  static int cardsFor(int megabytes) {
    return (int) (megabytes * 1_000_000L / ROW_BYTES);
  }

  /** Writes the changelog that a job would have left, with nothing for log compaction to remove. */
  static void fill(LocalCluster cluster, int cards) throws Exception {
    String changelog = JOB + "-" + FraudTopology.CARDS + "-changelog";
    cluster.create(changelog, 1, Map.of("cleanup.policy", "compact"));
    cluster.create(JobInstance.INPUT, 1, Map.of());
    cluster.create(FraudTopology.output(JOB), 1, Map.of());
    Map<String, Object> config = Map.of("bootstrap.servers", cluster.kafka, "batch.size", 1 << 19);
    var random = new SplittableRandom();
    Future<?> last = null;
    try (var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int rank = 1; rank <= cards; rank++) {
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        byte[] card = EventGenerator.card(rank).getBytes(StandardCharsets.UTF_8);
        last = producer.send(new ProducerRecord<>(changelog, 0, card, value));
      }
    }
    last.get();
    long began = System.nanoTime();
    cluster.operate("import " + JOB).result();
    double seconds = (System.nanoTime() - began) / 1e9;
    System.out.printf(
        "imported %,d rows in %.1f s: %.0f MB/s%n",
        cards, seconds, cards / 1e6 * ROW_BYTES / seconds);
  }

  /** Runs the task on a new instance for some seconds of events. Returns its time to ready. */
  private double runOnNewInstance(StoreEngine engine, boolean isShown) throws Exception {
    String name = engine + "-" + instances++;
    long before = cluster.committed(JOB);
    long startedMs = System.currentTimeMillis();
    ChildProcess instance = cluster.instance(name, JOB, engine == StoreEngine.TIDEMARK, properties);
    long assignedMs = Long.parseLong(instance.await(FaultyClientSupplier.ASSIGNED));
    long readyMs = Long.parseLong(instance.await(Deduplicator.READY));
    cluster.await(JOB, before + 1);
    long committedMs = System.currentTimeMillis();
    if (isShown) {
      System.out.printf(
          "%-8s %11.2f s %15.2f s %28.2f s%n",
          engine,
          (readyMs - assignedMs) / 1e3,
          (committedMs - assignedMs) / 1e3,
          (readyMs - startedMs) / 1e3);
    }
    cluster.await(JOB, before + (isShown ? 1 : 4) * EVENTS_PER_SECOND);
    if (crashes) {
      instance.kill();
    } else {
      instance.stop();
    }
    instance.showWarnings();
    cluster.wipe(name);
    return (readyMs - assignedMs) / 1e3;
  }
}

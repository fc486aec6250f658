package dev.tidemark.example;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Measures committed events a second on RocksDB and on Tidemark. Each run is a new job that
 * processes the same backlog, and is timed over the same events after a warm-up.
 */
final class ThroughputBenchmark {
  private static final int EVENT_TIME_RATE = 25_000;

  private final LocalCluster cluster;
  private final String properties;
  private final int events;
  private final int warmUp;

  /** The CPU time is in microseconds for each event. */
  private record Run(double perSecond, double instanceCpu, double nodesCpu) {}

  private record Reading(long nanos, long events, Duration instanceCpu, Duration nodesCpu) {}

  private ThroughputBenchmark(LocalCluster cluster, Options options) {
    this.cluster = cluster;
    properties =
        "--sessions %s num.stream.threads=%d %s"
            .formatted(
                options.find("sessions").orElse("yes"),
                options.number("threads", 2),
                options.propertyWords());
    events = options.number("events", 750_000);
    warmUp = options.number("warm-up", events / 3);
  }

  static void run(List<String> words) throws Exception {
    var options =
        new Options(
            words,
            "dir",
            "runs",
            "events",
            "warm-up",
            "cards",
            "keys",
            "sessions",
            "threads",
            "only",
            "java",
            "node");
    var plan = LocalCluster.Plan.timed(options, "--cache-dir {dir} --cache-size 2GiB");
    try (var cluster = new LocalCluster(LocalCluster.folder(options), plan)) {
      var bench = new ThroughputBenchmark(cluster, options);
      cluster.create(JobInstance.INPUT, 4, Map.of());
      boolean isEven = options.find("keys").orElse("uneven").equals("even");
      var shape =
          new EventGenerator.Shape(options.number("cards", 1_000_000), isEven, EVENT_TIME_RATE);
      long seed = System.nanoTime();
      try (var generator = new EventGenerator(cluster.kafka, JobInstance.INPUT, shape, seed)) {
        // No task runs dry before the end of the timed part.
        generator.send(bench.events + bench.events / 2);
      }
      System.out.println("seed " + seed);
      System.out.println("store      events/s   CPU for each event: instance     nodes");
      var rates =
          Map.of(
              StoreEngine.ROCKSDB,
              new ArrayList<Double>(),
              StoreEngine.TIDEMARK,
              new ArrayList<Double>());
      for (int round = 0; round < options.number("runs", 3); round++) {
        for (StoreEngine engine : StoreEngine.chosen(options)) {
          Run run = bench.time(engine, engine + "-" + round);
          rates.get(engine).add(run.perSecond);
          System.out.printf(
              "%-8s %,10d %27.1f us %6.1f us%n",
              engine, (long) run.perSecond, run.instanceCpu, run.nodesCpu);
        }
      }
      double ratio =
          StoreEngine.median(rates.get(StoreEngine.TIDEMARK))
              / StoreEngine.median(rates.get(StoreEngine.ROCKSDB));
      System.out.printf("Tidemark has %.2f times RocksDB's throughput, by the medians%n", ratio);
    }
  }

  private Run time(StoreEngine engine, String job) throws Exception {
    cluster.create(FraudTopology.output(job), 4, Map.of());
    ChildProcess instance = cluster.instance(job, job, engine == StoreEngine.TIDEMARK, properties);
    Reading from = read(job, instance, warmUp);
    Reading to = read(job, instance, events);
    instance.stop();
    instance.showWarnings();
    cluster.wipe(job);
    Set<String> topics = cluster.admin.listTopics().names().get();
    cluster
        .admin
        .deleteTopics(topics.stream().filter(topic -> topic.startsWith(job + "-")).toList())
        .all()
        .get();
    double count = to.events - from.events;
    return new Run(
        count * 1e9 / (to.nanos - from.nanos),
        to.instanceCpu.minus(from.instanceCpu).toNanos() / 1e3 / count,
        to.nodesCpu.minus(from.nodesCpu).toNanos() / 1e3 / count);
  }

  private Reading read(String job, ChildProcess instance, long atLeast) throws Exception {
    cluster.await(job, atLeast);
    return new Reading(
        System.nanoTime(), cluster.committed(job), instance.cpu(), cluster.nodesCpu());
  }
}

package dev.tidemark.example;

import dev.tidemark.example.payments.PaymentsJob;
import dev.tidemark.example.payments.PaymentsJob.Engine;
import dev.tidemark.example.payments.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Times the {@link PaymentsJob} on RocksDB and on Tidemark with {@link EqualMemory}, and in memory
 * as the floor. All build their state and warm up at once. Then they take turns, and in each turn
 * one job works off a backlog, and is then fed at half of RocksDB's rate.
 */
final class PaymentsBenchmark {
  private static final String HEAD =
      """
                   records a second for     CPU, us a record   GC's   p99   last third
      store      each thread  each core   instance     nodes  share    ms   over first
      """;

  /**
   * Kafka keeps only the end of each topic, or its logs would be most of the disk's use. All
   * threads join before the first assignment.
   */
  private static final String BROKER =
      "log.retention.ms=-1 log.retention.bytes=67108864 log.segment.bytes=33554432"
          + " log.retention.check.interval.ms=1000 log.initial.task.delay.ms=0"
          + " log.segment.delete.delay.ms=0 log.cleaner.backoff.ms=1000"
          + " group.initial.rebalance.delay.ms=3000";

  /** A task that was given up on a busy machine could not be restored from those ends. */
  private static final String STREAMS =
      "topic.retention.ms=-1 transaction.timeout.ms=60000 session.timeout.ms=45000";

  /** How long a backlog takes to build up before a timed part. */
  private static final Duration RAMP = Duration.ofSeconds(2);

  /** CPU time is in microseconds for each record. */
  record Turn(
      double perThread,
      double instanceCpu,
      double nodesCpu,
      double gcShare,
      double p99Ms,
      double lateOverFirst) {
    double perCore() {
      return 1e6 / (instanceCpu + nodesCpu);
    }
  }

  /** What one store did, and how many of its scores were checked. */
  record Result(List<Turn> turns, long checked) {}

  private record Side(Engine engine, ChildProcess instance, PaymentsFeed feed, List<Turn> turns) {}

  private record Reading(
      long nanos, long records, Duration instanceCpu, Duration gcCpu, Duration nodesCpu) {
    double perSecondSince(Reading from) {
      return (records - from.records) * 1e9 / (nanos - from.nanos);
    }
  }

  private final Options options;
  private final EqualMemory memory;
  private final long stateBytes;
  private final Workload workload;
  private final int threads;
  private final List<Side> sides = new ArrayList<>();

  private PaymentsBenchmark(Options options) {
    this.options = options;
    int megabytes = options.number("megabytes", 512);
    memory = EqualMemory.ofMegabytes(megabytes, LocalCluster.Plan.timedNodeCount(options));
    stateBytes =
        (long) options.number("state-megabytes", EqualMemory.STATE_PER_MEMORY * megabytes) << 20;
    threads = options.number("threads", 2);
    workload =
        Workload.ofSize(
            stateBytes,
            options.number("seed", (int) (System.nanoTime() & Integer.MAX_VALUE)),
            options.number("tasks", 4),
            options.number("depth", 100),
            options.number("event-bytes", 300),
            options.number("newest", 10));
  }

  /** Throws if any score is wrong. */
  static Map<Engine, Result> run(List<String> words) throws Exception {
    String known =
        "dir on megabytes state-megabytes depth newest event-bytes tasks threads turns warm-up"
            + " seconds paced-seconds round-trip-us seed java node node-count remote-dir";
    return new PaymentsBenchmark(new Options(words, known.split(" "))).run();
  }

  private Map<Engine, Result> run() throws Exception {
    var engines =
        Stream.of(options.find("on").orElse("rocksdb,tidemark,memory").split(","))
            .map(name -> Engine.valueOf(name.toUpperCase(Locale.ROOT)))
            .sorted()
            .distinct()
            .toList();
    System.out.printf(
        "seed %d; %,d cards with %,d events each; %,d MiB of state and %,d of memory%n",
        workload.seed(),
        (long) workload.cards() * workload.tasks(),
        workload.depth(),
        stateBytes >> 20,
        memory.totalBytes() >> 20);
    var plan = LocalCluster.Plan.timed(options, memory.nodeFlags()).withBroker(BROKER);
    var roundTrip = Duration.ofNanos(1000L * options.number("round-trip-us", 1000));
    var folder = LocalCluster.folder(options);
    EqualMemory.requireDisk(folder);
    var remoteFolder = options.find("remote-dir").map(Path::of);
    try (var cluster = new LocalCluster(folder, remoteFolder, plan, roundTrip)) {
      for (Engine engine : engines) {
        sides.add(start(cluster, engine));
      }
      atOnce(PaymentsFeed::loadHistory);
      atOnce(
          feed -> {
            feed.saturate(seconds("warm-up", 30));
            feed.drain();
          });
      System.out.print(HEAD);
      for (int turn = 0; turn < options.number("turns", 3); turn++) {
        for (Side side : sides) {
          time(cluster, side);
        }
      }
      return finish();
    } finally {
      sides.forEach(side -> side.feed.close());
    }
  }

  private Side start(LocalCluster cluster, Engine engine) throws Exception {
    String job = name(engine);
    cluster.create(
        PaymentsJob.input(job), workload.tasks(), Map.of("retention.bytes", "268435456"));
    cluster.create(FraudTopology.output(job), workload.tasks(), Map.of());
    long heapBytes = EqualMemory.JOB_HEAP_BYTES + 2 * stateBytes;
    String store = "";
    if (engine != Engine.MEMORY) {
      var measured = StoreEngine.valueOf(engine.name());
      heapBytes = EqualMemory.JOB_HEAP_BYTES;
      store = memory.properties(measured);
    }
    String words =
        "--payments %s --engine %s num.stream.threads=%d %s %s=%d %s %s"
            .formatted(
                workload.word(),
                engine,
                threads,
                STREAMS,
                BoundedRocksDb.KEY_BYTES,
                Workload.KEY_BYTES,
                store,
                options.propertyWords());
    String java = "-Xmx" + heapBytes + options.find("java").map(more -> " " + more).orElse("");
    var instance = cluster.instance(job, job, engine == Engine.TIDEMARK, java, words);
    var feed = new PaymentsFeed(cluster.kafka, job, instance, workload);
    return new Side(engine, instance, feed, new ArrayList<>());
  }

  private interface Step {
    void take(PaymentsFeed feed) throws Exception;
  }

  private void atOnce(Step step) throws Exception {
    var steps = new ArrayList<Callable<Void>>();
    for (Side side : sides) {
      steps.add(
          () -> {
            step.take(side.feed);
            return null;
          });
    }
    var pool = Executors.newCachedThreadPool();
    try {
      for (var taken : pool.invokeAll(steps)) {
        taken.get();
      }
    } finally {
      pool.shutdown();
    }
  }

  private void time(LocalCluster cluster, Side side) throws Exception {
    side.feed.saturate(RAMP);
    var readings = new ArrayList<>(List.of(read(cluster, side)));
    for (int third = 0; third < 3; third++) {
      saturate(cluster, side, seconds("seconds", 30).dividedBy(3));
      readings.add(read(cluster, side));
    }
    side.feed.drain();
    Reading from = readings.get(0);
    Reading to = readings.get(3);
    double lateOverFirst =
        to.perSecondSince(readings.get(2)) / readings.get(1).perSecondSince(from);
    var turn = turn(from, to, p99Ms(side, to.perSecondSince(from)), lateOverFirst);
    side.turns.add(turn);
    print(name(side.engine), turn);
  }

  private Turn turn(Reading from, Reading to, double p99Ms, double lateOverFirst) {
    double records = to.records - from.records;
    double instanceNanos = to.instanceCpu.minus(from.instanceCpu).toNanos();
    return new Turn(
        to.perSecondSince(from) / threads,
        instanceNanos / 1e3 / records,
        to.nodesCpu.minus(from.nodesCpu).toNanos() / 1e3 / records,
        to.gcCpu.minus(from.gcCpu).toNanos() / instanceNanos,
        p99Ms,
        lateOverFirst);
  }

  private static void print(String name, Turn turn) {
    System.out.printf(
        "%-10s %,11.0f %,10.0f %10.1f %9.1f %5.1f%% %5.0f %12.2f%n",
        name,
        turn.perThread,
        turn.perCore(),
        turn.instanceCpu,
        turn.nodesCpu,
        turn.gcShare * 100,
        turn.p99Ms,
        turn.lateOverFirst);
  }

  /** Prints each whole minute, which shows what grows in a long run. */
  private void saturate(LocalCluster cluster, Side side, Duration time) throws Exception {
    for (; time.toMinutes() > 0; time = time.minusMinutes(1)) {
      Reading from = read(cluster, side);
      side.feed.saturate(Duration.ofMinutes(1));
      print(" a minute", turn(from, read(cluster, side), Double.NaN, Double.NaN));
    }
    side.feed.saturate(time);
  }

  /** At half of the rate of RocksDB's turn, which comes first. Not a number if it has none. */
  private double p99Ms(Side side, double ownRate) throws Exception {
    Side first = sides.get(0);
    if (first.engine != Engine.ROCKSDB) {
      return Double.NaN;
    }
    double topRate =
        side == first ? ownRate : first.turns.get(first.turns.size() - 1).perThread * threads;
    long[] nanos = side.feed.pace(topRate / 2, seconds("paced-seconds", 15));
    return nanos.length == 0 ? Double.NaN : nanos[(int) (nanos.length * 0.99)] / 1e6;
  }

  private static Reading read(LocalCluster cluster, Side side) throws Exception {
    return new Reading(
        System.nanoTime(),
        side.feed.checked(),
        side.instance.cpu(),
        side.instance.garbageCollectionCpu(),
        side.engine == Engine.TIDEMARK ? cluster.nodesCpu() : Duration.ZERO);
  }

  private Map<Engine, Result> finish() throws Exception {
    var results = new EnumMap<Engine, Result>(Engine.class);
    for (Side side : sides) {
      side.instance.stop();
      side.instance.showWarnings();
      side.instance.said(JobInstance.STORE).forEach(line -> System.out.println("  " + line));
      if (!side.instance.said(JobInstance.DIED).isEmpty()) {
        throw new IllegalStateException(side.instance.output());
      }
      System.out.printf("%s: all %,d scores are right%n", name(side.engine), side.feed.checked());
      results.put(side.engine, new Result(side.turns, side.feed.checked()));
    }
    Result local = results.get(Engine.ROCKSDB);
    Result remote = results.get(Engine.TIDEMARK);
    if (local != null && remote != null) {
      System.out.printf(
          "Tidemark over RocksDB, by the medians: %.2f for each thread, %.2f for each core, %.2f in"
              + " p99%n",
          median(remote, Turn::perThread) / median(local, Turn::perThread),
          median(remote, Turn::perCore) / median(local, Turn::perCore),
          median(remote, Turn::p99Ms) / median(local, Turn::p99Ms));
    }
    return results;
  }

  private static double median(Result result, ToDoubleFunction<Turn> figure) {
    return StoreEngine.median(result.turns.stream().map(figure::applyAsDouble).toList());
  }

  private Duration seconds(String option, int otherwise) {
    return Duration.ofSeconds(options.number(option, otherwise));
  }

  private static String name(Engine engine) {
    return engine.name().toLowerCase(Locale.ROOT);
  }
}

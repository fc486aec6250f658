package dev.tidemark.example;

import dev.tidemark.example.operators.Input;
import dev.tidemark.example.operators.Job;
import dev.tidemark.example.operators.TunedRocksDb;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Times each kind of stateful job on tuned RocksDB and on Tidemark, and compares their output. A
 * run is timed from when its state has been built until it has processed all of its input.
 */
final class OperatorBenchmark {
  private static final String HEAD =
      """
                         thousands of events/s         CPU for each event, us      waits for  tails  file,
      job                RocksDB Tidemark  ratio   RocksDB Tidemark and nodes   1,000 events   full    MiB  output
      """;

  /** Unless memory is equal. RocksDB then has far more than the state needs. */
  private static final int STATE_PER_CLIENT_MEMORY = 4;

  /**
   * With equal memory, RocksDB builds this much of its state with the page cache's help, or a join
   * would take most of an hour. It then restarts with direct reads, and the rest warms it up.
   */
  private static final int PRELOADED_PERCENT = 90;

  private final LocalCluster cluster;
  private final Options options;
  private final Job job;
  private final Input input;

  /** CPU time is in microseconds for each event. */
  private record Run(
      double perSecond,
      double instanceCpu,
      double nodesCpu,
      double waits,
      double stalled,
      double fileBytes,
      List<Long> output) {
    static final Run NONE =
        new Run(Double.NaN, Double.NaN, Double.NaN, Double.NaN, Double.NaN, Double.NaN, null);
  }

  private record Reading(long nanos, long events, Duration instanceCpu, Duration nodesCpu) {}

  private OperatorBenchmark(LocalCluster cluster, Options options, Job job, long seed) {
    this.cluster = cluster;
    this.options = options;
    this.job = job;
    long stateBytes =
        equalMemory(options)
            .map(memory -> EqualMemory.STATE_PER_MEMORY * memory.totalBytes())
            .orElse(STATE_PER_CLIENT_MEMORY * memoryBytes());
    stateBytes =
        options.find("state-megabytes").map(it -> Long.parseLong(it) << 20).orElse(stateBytes);
    input = Input.forState(stateBytes, options.number("timed-percent", 150), seed);
  }

  static void run(List<String> words) throws Exception {
    var options =
        new Options(
            words,
            "dir",
            "remote-dir",
            "jobs",
            "megabytes",
            "equal-megabytes",
            "state-megabytes",
            "timed-percent",
            "round-trip-us",
            "storage-latency",
            "seed",
            "stores",
            "only",
            "java",
            "node-count",
            "node");
    var jobs =
        options.find("jobs").map(names -> Stream.of(names.split(",")).map(Job::named).toList());
    long seed = options.number("seed", (int) (System.nanoTime() & Integer.MAX_VALUE));
    var equal = equalMemory(options);
    var node = equal.map(EqualMemory::nodeFlags).orElse("--cache-dir {dir} --cache-size 4GiB");
    var plan = LocalCluster.Plan.timed(options, node);
    var folder = LocalCluster.folder(options);
    var remoteFolder = options.find("remote-dir").map(Path::of);
    if (equal.isPresent()) {
      EqualMemory.requireDisk(folder);
    }
    var roundTrip = Duration.ofNanos(1000L * options.number("round-trip-us", 1000));
    System.out.print("seed " + seed + "\n" + HEAD);
    var ratios = new ArrayList<Double>();
    boolean isSame = true;
    for (Job job : jobs.orElse(Job.ALL)) {
      try (var cluster = new LocalCluster(folder, remoteFolder, plan, roundTrip)) {
        var runs = new OperatorBenchmark(cluster, options, job, seed).timeBoth();
        Run local = runs.getOrDefault(StoreEngine.ROCKSDB, Run.NONE);
        Run remote = runs.getOrDefault(StoreEngine.TIDEMARK, Run.NONE);
        isSame &= print(job, local, remote);
        if (!job.isOptIn()) {
          ratios.add(remote.perSecond / local.perSecond);
        }
      }
    }
    System.out.printf(
        "The median ratio is %.2f, without those that opt in (*)%n", StoreEngine.median(ratios));
    if (!isSame) {
      throw new IllegalStateException("the outputs differ");
    }
  }

  /** Returns false if the outputs differ. */
  private static boolean print(Job job, Run local, Run remote) {
    boolean isCompared = local.output != null && remote.output != null;
    boolean isSame = isCompared && local.output.equals(remote.output) && local.output.get(0) > 0;
    System.out.printf(
        "%-18s %7.1f %8.1f %6.2f %9.1f %8.1f %9.1f %14.1f %5.0f%% %6.0f  %s%n",
        job.name() + (job.isOptIn() ? " *" : ""),
        local.perSecond / 1e3,
        remote.perSecond / 1e3,
        remote.perSecond / local.perSecond,
        local.instanceCpu,
        remote.instanceCpu,
        remote.nodesCpu,
        remote.waits * 1e3,
        remote.stalled * 100,
        remote.fileBytes / (1 << 20),
        isSame ? "same " + local.output.get(0) + " keys" : isCompared ? "DIFFERS" : "");
    return isSame || !isCompared;
  }

  private static Optional<EqualMemory> equalMemory(Options options) {
    int nodeCount = LocalCluster.Plan.timedNodeCount(options);
    return options
        .find("equal-megabytes")
        .map(it -> EqualMemory.ofMegabytes(Integer.parseInt(it), nodeCount));
  }

  private long memoryBytes() {
    return (long) options.number("megabytes", 32) << 20;
  }

  private Map<StoreEngine, Run> timeBoth() throws Exception {
    for (String topic : job.topics()) {
      cluster.create(topic, Input.PARTITIONS, Map.of("retention.ms", "-1"));
    }
    input.send(cluster.kafka, job);
    var runs = new EnumMap<StoreEngine, Run>(StoreEngine.class);
    for (StoreEngine engine : StoreEngine.chosen(options)) {
      runs.put(engine, time(engine));
      freeDisk(engine.toString());
    }
    return runs;
  }

  private void freeDisk(String name) throws Exception {
    var topics = cluster.admin.listTopics().names().get().stream();
    cluster.admin.deleteTopics(topics.filter(it -> it.startsWith(name)).toList()).all().get();
    cluster.wipe(name);
  }

  private Run time(StoreEngine engine) throws Exception {
    String name = engine.toString();
    cluster.create(FraudTopology.output(name), Input.PARTITIONS, Map.of("retention.ms", "-1"));
    String store =
        engine == StoreEngine.TIDEMARK
            ? "tidemark.memory.bytes=" + memoryBytes()
            : "rocksdb.config.setter=" + TunedRocksDb.class.getName();
    String java = options.find("java").orElse(LocalCluster.TIMED_JVM);
    var equal = equalMemory(options);
    if (equal.isPresent()) {
      store = equal.get().properties(engine);
      java = options.find("java").orElse("-Xmx" + EqualMemory.JOB_HEAP_BYTES);
    }
    String more =
        "--operator %s num.stream.threads=2 topic.retention.ms=-1 %s %s"
            .formatted(job.name(), store, options.propertyWords());
    long topics = job.topics().size();
    if (equal.isPresent() && engine == StoreEngine.ROCKSDB) {
      String cached = "%s %s=true".formatted(more, BoundedRocksDb.USES_PAGE_CACHE);
      ChildProcess loader = cluster.instance(name, name, false, java, cached);
      await(name, loader, topics * input.cards() * PRELOADED_PERCENT / 100);
      loader.stop();
    }
    ChildProcess instance =
        cluster.instance(name, name, engine == StoreEngine.TIDEMARK, java, more);
    long startedNanos = System.nanoTime();
    await(name, instance, topics * input.cards());
    Reading from = read(name, instance);
    await(name, instance, topics * input.events());
    Wait.until(name + "'s repartitions", () -> isDrained(name));
    Reading to = read(name, instance);
    instance.stop();
    if (options.find("stores").orElse("no").equals("yes")) {
      instance.said(JobInstance.STORE).forEach(line -> System.out.println("  " + line));
    }
    double count = to.events - from.events;
    return new Run(
        count * 1e9 / (to.nanos - from.nanos),
        to.instanceCpu.minus(from.instanceCpu).toNanos() / 1e3 / count,
        to.nodesCpu.minus(from.nodesCpu).toNanos() / 1e3 / count,
        Double.parseDouble(instance.await(JobInstance.WAITS)) / to.events,
        Double.parseDouble(instance.await(JobInstance.STALLED)) * 1e6 / (to.nanos - startedNanos),
        Double.parseDouble(instance.await(JobInstance.FILE)),
        digest(FraudTopology.output(name)));
  }

  /** Waits for as long as the job gets on. */
  private void await(String name, ChildProcess instance, long events) throws Exception {
    for (long done; (done = read(name, instance).events) < events; ) {
      long before = done;
      Wait.until(name + "'s next commit", () -> read(name, instance).events > before);
    }
  }

  private Reading read(String name, ChildProcess instance) throws Exception {
    long events =
        cluster.committedOffsets(name).entrySet().stream()
            .filter(it -> job.topics().contains(it.getKey().topic()))
            .mapToLong(Map.Entry::getValue)
            .sum();
    if (!instance.said(JobInstance.DIED).isEmpty() || !instance.isAlive()) {
      throw new IllegalStateException(instance.output());
    }
    return new Reading(System.nanoTime(), events, instance.cpu(), cluster.nodesCpu());
  }

  /** Whether only transaction markers, one for each thread, follow what has been committed. */
  private boolean isDrained(String name) throws Exception {
    var committed = cluster.committedOffsets(name);
    var wanted = new HashMap<TopicPartition, OffsetSpec>();
    committed.keySet().forEach(partition -> wanted.put(partition, OffsetSpec.latest()));
    return cluster.admin.listOffsets(wanted).all().get().entrySet().stream()
        .allMatch(end -> end.getValue().offset() <= committed.get(end.getKey()) + 2);
  }

  /** How many keys the topic has, and a hash of their last values. */
  private List<Long> digest(String topic) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", cluster.kafka, "isolation.level", "read_committed");
    var last = new HashMap<String, Integer>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new IntegerDeserializer())) {
      var partitions =
          consumer.partitionsFor(topic).stream()
              .map(it -> new TopicPartition(topic, it.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      var ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(it -> consumer.position(it) < ends.get(it))) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          if (record.timestamp() <= input.settledMs(job)) {
            last.put(record.key(), record.value());
          }
        }
      }
    }
    // That is the hash of null. A join may or may not have had a result that it then took back.
    last.values().removeIf(hash -> hash == 0);
    long sum = 0;
    for (var entry : last.entrySet()) {
      sum += (2L * entry.getKey().hashCode() + 1) * entry.getValue();
    }
    return List.of((long) last.size(), sum);
  }
}

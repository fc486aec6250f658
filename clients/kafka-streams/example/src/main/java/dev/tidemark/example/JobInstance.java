package dev.tidemark.example;

import dev.tidemark.example.operators.Job;
import dev.tidemark.example.payments.PaymentsJob;
import dev.tidemark.example.payments.Workload;
import dev.tidemark.example.pipeline.Pipeline;
import dev.tidemark.streams.Tidemark;
import dev.tidemark.streams.TidemarkConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.LongStream;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;

/** One instance of the job: on Tidemark if it is given nodes, and otherwise on RocksDB. */
final class JobInstance {
  static final String INPUT = "events";
  static final String DIED = "a thread has died: ";
  static final String WAITS = "reads that waited for a node: ";
  static final String STALLED = "milliseconds with full tails: ";
  static final String FILE = "the most bytes in the temporary file: ";
  static final String STORE = "store: ";

  private static final Set<String> SHOWN_METRICS =
      Set.of("cache-miss-total", "read-wait-ms-total", "prefetch-total", "prefetch-used-total");

  private static final long SAMPLE_MS = 250;
  private static final LongAccumulator MOST_FILE_BYTES = new LongAccumulator(Math::max, 0);

  private JobInstance() {}

  /** Whether a job with these {@code property=value} words runs with exactly-once. */
  static boolean isTransactional(String properties) {
    return !properties.contains("processing.guarantee=at_least_once");
  }

  static void run(List<String> words) throws InterruptedException {
    var options =
        new Options(
            words,
            "job",
            "kafka",
            "nodes",
            "input",
            "sessions",
            "repeats",
            "operator",
            "payments",
            "engine",
            "probe",
            "topology",
            "fail-one-commit-in",
            "delay-one-commit-in",
            "then");
    String job = options.text("job");
    var props = new Properties();
    props.put(StreamsConfig.APPLICATION_ID_CONFIG, job);
    props.put(StreamsConfig.BOOTSTRAP_SERVERS_CONFIG, options.text("kafka"));
    props.put(StreamsConfig.PROCESSING_GUARANTEE_CONFIG, StreamsConfig.EXACTLY_ONCE_V2);
    props.put(StreamsConfig.DEFAULT_KEY_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
    props.put(StreamsConfig.DEFAULT_VALUE_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
    props.put(StreamsConfig.DEFAULT_CLIENT_SUPPLIER_CONFIG, FaultyClientSupplier.class);
    boolean isPipeline = options.find("topology").filter(Pipeline.NAME::equals).isPresent();
    if (!isPipeline) {
      props.put("session.timeout.ms", "6000");
      props.put("heartbeat.interval.ms", "500");
    } else {
      props.put(TidemarkConfig.SPLIT_RULES, Pipeline.SPLIT_RULES);
    }
    // Before 4.2, only this makes an instance leave its group when it closes.
    props.put("internal.leave.group.on.close", true);
    props.putAll(options.properties());
    Deduplicator.keepsRepeats = options.find("repeats").orElse("").equals("kept");
    FailingCommitProducer.oneIn = options.number("fail-one-commit-in", 0);
    FailingCommitProducer.lateOneIn = options.number("delay-one-commit-in", 0);
    FailingCommitProducer.rebalances = options.find("then").orElse("").equals("rebalance");

    // This is all that the DSL's stores need.
    Optional<String> nodes = options.find("nodes");
    nodes.ifPresent(addresses -> Tidemark.configure(props, addresses));

    boolean hasSprees = options.find("sessions").orElse("yes").equals("yes");
    String input = options.find("input").orElse(INPUT);
    var probe =
        options
            .find("probe")
            .map(dir -> RecordingProcessor.topology(Path.of(dir), nodes.isPresent()));
    var operator = options.find("operator").map(Job::named);
    if (operator.isPresent()) {
      props.put(StreamsConfig.DEFAULT_VALUE_SERDE_CLASS_CONFIG, Serdes.ByteArraySerde.class);
    }
    var topology =
        probe
            .or(() -> operator.map(it -> it.topology(FraudTopology.output(job), nodes.isPresent())))
            .or(
                () ->
                    options
                        .find("payments")
                        .map(
                            workload ->
                                PaymentsJob.topology(
                                    job,
                                    FraudTopology.output(job),
                                    Workload.parse(workload),
                                    PaymentsJob.Engine.valueOf(options.text("engine")))))
            .or(() -> options.find("topology").map(name -> named(name, job, options)))
            .orElseGet(() -> FraudTopology.topology(job, input, nodes.isPresent(), hasSprees));
    if (nodes.isPresent() && operator.filter(Job::isOptIn).isPresent()) {
      Tidemark.rehearse(props, topology);
    }
    var streams = new KafkaStreams(topology, props);
    streams.setUncaughtExceptionHandler(
        error -> {
          System.out.println(DIED + error + ", for " + error.getCause());
          return StreamThreadExceptionResponse.REPLACE_THREAD;
        });
    Runtime.getRuntime().addShutdownHook(new Thread(() -> close(streams)));
    streams.setGlobalStateRestoreListener(RecordingProcessor.RESTORES);
    streams.start();
    while (operator.isPresent()) {
      Thread.sleep(SAMPLE_MS);
      metric(streams, "worker-file-bytes").forEach(MOST_FILE_BYTES::accumulate);
    }
    new CountDownLatch(1).await();
  }

  private static Topology named(String name, String job, Options options) {
    boolean inTidemark = options.find("nodes").isPresent();
    String output = FraudTopology.output(job);
    return switch (name) {
      case Pipeline.NAME -> Pipeline.topology(options.find("input").orElse(""), output, inTidemark);
      case TallyTopology.NAME -> TallyTopology.topology(options.text("input"), output);
      default -> BasketTopology.topology(job, inTidemark);
    };
  }

  private static LongStream metric(KafkaStreams streams, String name) {
    return streams.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals(name))
        .mapToLong(metric -> (Long) metric.metricValue());
  }

  @SuppressWarnings("deprecation") // Its replacement came with 4.2.
  private static void close(KafkaStreams streams) {
    System.out.println(WAITS + metric(streams, "cache-miss-total").sum());
    System.out.println(STALLED + metric(streams, "blocked-ms-total").max().orElse(0));
    System.out.println(FILE + MOST_FILE_BYTES);
    var byStore = new TreeMap<String, Map<String, Long>>();
    streams
        .metrics()
        .forEach(
            (name, metric) -> {
              if (SHOWN_METRICS.contains(name.name())) {
                var sums =
                    byStore.computeIfAbsent(
                        name.tags().get("tidemark-state-id"), none -> new TreeMap<>());
                sums.merge(name.name(), (Long) metric.metricValue(), Long::sum);
              }
            });
    byStore.forEach((store, sums) -> System.out.println(STORE + store + " " + sums));
    FailingCommitProducer.isClosing = true;
    streams.close(new KafkaStreams.CloseOptions().leaveGroup(true));
  }
}

package dev.tidemark.example.flink;

import dev.tidemark.example.Options;
import dev.tidemark.example.ProcessGroup;
import dev.tidemark.example.Wait;
import dev.tidemark.example.flink.payments.PaymentSource;
import dev.tidemark.example.flink.payments.PaymentsJob;
import dev.tidemark.example.flink.payments.Progress;
import dev.tidemark.example.flink.payments.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;

/** Runs the payments job at full speed on each backend in turn, each time on a new cluster. */
final class PaymentsBenchmark {
  private static final long RATE_WINDOW_MS = 1000;
  private static final int RAMP_WINDOWS = 10;

  /** A job that is not back at its rate by then is reported with this time. */
  private static final long MAX_RESCALE_MS = 120_000;

  /** From here on, the node's half has 2 MiB for each partition of two stores with 128 shards. */
  private static final int DEFAULT_SHARDS_MEMORY_MIB = 1024;

  private static final String ROW = "%-14s %8s %9s %9s %13s %16s %18s%n";

  private record Result(double perCore, long slowestCheckpointMs, long rescaleMs) {}

  /**
   * From the request, until the first payment and until the start of a second at 90% of the rate.
   */
  private record Rescale(long startMs, long firstMs, long recoveredMs) {}

  private PaymentsBenchmark() {}

  static void run(List<String> words, List<Backend> usual, int usualRuns) throws Exception {
    var options =
        new Options(
            words,
            "on",
            "runs",
            "seconds",
            "state-mib",
            "memory-mib",
            "parallelism",
            "load-seconds",
            "seed",
            "dir");
    var backends = Names.list(options, "on", Backend.class, usual);
    System.out.printf(
        ROW,
        "",
        "loaded",
        "payments",
        "for each",
        "cores: Flink",
        "checkpoint, s:",
        "rescale, s: first");
    System.out.printf(
        ROW, "", "in, s", "a second", "core", "+ nodes", "median, slowest", "payment, 90% rate");
    var results = new LinkedHashMap<Backend, List<Result>>();
    for (int run = 0; run < options.number("runs", usualRuns); run++) {
      for (var backend : backends) {
        run(backend, options, options.number("seed", 1) + run)
            .ifPresent(it -> results.computeIfAbsent(backend, unused -> new ArrayList<>()).add(it));
      }
    }
    printRatios(results);
  }

  private static void printRatios(Map<Backend, List<Result>> results) {
    var own = results.remove(Backend.preferred());
    if (own != null) {
      results.forEach(
          (other, its) ->
              System.out.printf(
                  "tidemark / %s, by medians: for each core %.2f, slowest checkpoint %.2f, rescale %.2f%n",
                  other,
                  median(own, Result::perCore) / median(its, Result::perCore),
                  median(own, Result::slowestCheckpointMs)
                      / median(its, Result::slowestCheckpointMs),
                  median(own, Result::rescaleMs) / median(its, Result::rescaleMs)));
    }
  }

  private static double median(List<Result> results, ToDoubleFunction<Result> figure) {
    return results.stream().mapToDouble(figure).sorted().toArray()[results.size() / 2];
  }

  private static Optional<Result> run(Backend backend, Options options, int seed) throws Exception {
    int stateMib = options.number("state-mib", 1024);
    int memoryMib = options.number("memory-mib", Math.max(256, stateMib / 8));
    int parallelism = options.number("parallelism", 2);
    var plan = FlinkCluster.Plan.timed(2 * parallelism, backend.needsNodes(), memoryMib, stateMib);
    try (var cluster = new FlinkCluster(ProcessGroup.folder(options), plan)) {
      var source = new PaymentSource(Workload.ofSize(seed, (long) stateMib << 20), 0, false);
      var shards = memoryMib < DEFAULT_SHARDS_MEMORY_MIB ? plan.fewShards() : new Configuration();
      // At full speed the job is always backed up, and an aligned barrier would time the queues.
      var unaligned = shards.set(CheckpointingOptions.ENABLE_UNALIGNED, true);
      var settings = FlinkJob.settings(unaligned, options, parallelism, Duration.ofSeconds(10));
      var job =
          FlinkJob.submit(
              cluster,
              backend,
              settings,
              env -> PaymentsJob.define(env, source, backend.isAsync, false));
      long submittedMs = System.currentTimeMillis();
      int limit = options.number("load-seconds", 600);
      if (!job.awaitLoaded(Duration.ofSeconds(limit))) {
        System.out.printf("%-14s has not loaded the state in %d s%n", backend, limit);
        return Optional.empty();
      }
      long loadMs = System.currentTimeMillis() - submittedMs;
      return Optional.of(
          measure(backend, job, loadMs, Duration.ofSeconds(options.number("seconds", 60))));
    }
  }

  private static Result measure(Backend backend, FlinkJob job, long loadMs, Duration length)
      throws Exception {
    var cluster = job.cluster();
    job.awaitHealthy();
    Wait.pause(length.dividedBy(2));

    long startMs = System.currentTimeMillis();
    var flinkCpu = FlinkCluster.cpu(cluster.taskManagers);
    var nodesCpu = FlinkCluster.cpu(cluster.nodes);
    Wait.pause(length);
    long endMs = System.currentTimeMillis();
    double ms = endMs - startMs;
    double flinkCores = FlinkCluster.cpu(cluster.taskManagers).minus(flinkCpu).toMillis() / ms;
    double nodeCores = FlinkCluster.cpu(cluster.nodes).minus(nodesCpu).toMillis() / ms;
    double rate = rate(job.progressSince(startMs), startMs, endMs);

    job.await("a checkpoint", () -> !job.checkpointsMsSince(endMs).isEmpty());
    var checkpointsMs = job.checkpointsMsSince(startMs);
    var rescale = timeRescale(job, 0.9 * rate);
    job.checkRunning();
    var result =
        new Result(
            rate / (flinkCores + nodeCores), Collections.max(checkpointsMs), rescale.recoveredMs);
    System.out.printf(
        ROW,
        backend,
        loadMs / 1000,
        "%,.0f".formatted(rate),
        "%,.0f".formatted(result.perCore),
        "%.1f + %.1f".formatted(flinkCores, nodeCores),
        seconds(checkpointsMs.get(checkpointsMs.size() / 2), result.slowestCheckpointMs),
        seconds(rescale.firstMs, rescale.recoveredMs));
    printRamp(job, rescale.startMs, rate);
    return result;
  }

  /** One good second does not show that the rate lasts. */
  private static void printRamp(FlinkJob job, long startMs, double before) throws Exception {
    long endMs = startMs + RAMP_WINDOWS * RATE_WINDOW_MS;
    job.await("more payments", () -> !job.progressSince(endMs).isEmpty());
    var progress = job.progressSince(startMs);
    var line = new StringBuilder("  % of that rate in each second of the rescale:");
    for (long ms = startMs; ms < endMs; ms += RATE_WINDOW_MS) {
      line.append(" %.0f".formatted(100 * rate(progress, ms, ms + RATE_WINDOW_MS) / before));
    }
    System.out.println(line);
  }

  /** Doubles the parallelism, which then takes all slots. */
  private static Rescale timeRescale(FlinkJob job, double wanted) throws Exception {
    long startMs = System.currentTimeMillis();
    int parallelism = job.cluster().plan.slots();
    job.rescale(parallelism);
    long firstMs =
        job.progressSince(startMs).stream()
            .filter(it -> it.parallelism() == parallelism)
            .findFirst()
            .orElseThrow()
            .timeMs();
    Callable<OptionalLong> recoveredMs =
        () -> {
          var progress = job.progressSince(firstMs);
          return progress.stream()
              .mapToLong(Progress::timeMs)
              .filter(ms -> rate(progress, ms, ms + RATE_WINDOW_MS) >= wanted)
              .findFirst();
        };
    long lastMs = Math.max(firstMs, startMs + MAX_RESCALE_MS);
    job.await(
        "the earlier rate",
        () -> recoveredMs.call().isPresent() || System.currentTimeMillis() > lastMs);
    return new Rescale(startMs, firstMs - startMs, recoveredMs.call().orElse(lastMs) - startMs);
  }

  private static double rate(List<Progress> progress, long fromMs, long toMs) {
    return progress.stream()
            .filter(it -> it.timeMs() > fromMs && it.timeMs() <= toMs)
            .mapToLong(Progress::payments)
            .sum()
        * 1000.0
        / (toMs - fromMs);
  }

  private static String seconds(long oneMs, long otherMs) {
    return "%.1f, %.1f".formatted(oneMs / 1000.0, otherMs / 1000.0);
  }
}

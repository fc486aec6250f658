package dev.tidemark.example.flink;

import dev.tidemark.example.Options;
import dev.tidemark.example.ProcessGroup;
import dev.tidemark.example.Wait;
import dev.tidemark.example.flink.payments.PaymentSource;
import dev.tidemark.example.flink.payments.PaymentsJob;
import dev.tidemark.example.flink.payments.Progress;
import dev.tidemark.example.flink.payments.Workload;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;

/** Runs the payments job at full speed on each backend in turn, each time on a new cluster. */
final class PaymentsBenchmark {
  private static final int PARALLELISM = 2;
  private static final long RATE_WINDOW_MS = 1000;
  private static final String ROW = "%-14s %10s %9s %14s %18s %18s%n";

  private PaymentsBenchmark() {}

  static void run(List<String> words, List<Backend> usual, int usualRuns) throws Exception {
    var options =
        new Options(words, "on", "runs", "seconds", "state-mib", "memory-mib", "seed", "dir");
    var backends = Names.list(options, "on", Backend.class, usual);
    System.out.printf(
        ROW, "", "payments", "for each", "cores: Flink", "checkpoint, s:", "rescale, s: first");
    System.out.printf(
        ROW, "", "a second", "core", "+ nodes", "median, slowest", "payment, 90% rate");
    for (int run = 0; run < options.number("runs", usualRuns); run++) {
      for (var backend : backends) {
        int stateMib = options.number("state-mib", 2048);
        var plan =
            FlinkCluster.Plan.timed(
                backend.needsNodes(),
                options.number("memory-mib", Math.max(256, stateMib / 8)),
                stateMib);
        try (var cluster = new FlinkCluster(ProcessGroup.folder(options), plan)) {
          var source =
              new PaymentSource(
                  Workload.ofSize(options.number("seed", 1) + run, (long) stateMib << 20),
                  0,
                  false);
          // At full speed the job is always backed up, and an aligned barrier would time the
          // queues.
          var unaligned = new Configuration().set(CheckpointingOptions.ENABLE_UNALIGNED, true);
          var settings = FlinkJob.settings(unaligned, options, PARALLELISM, Duration.ofSeconds(10));
          var job =
              FlinkJob.submit(
                  cluster,
                  backend,
                  settings,
                  env -> PaymentsJob.define(env, source, backend.isAsync, false));
          measure(backend, job, Duration.ofSeconds(options.number("seconds", 60)));
        }
      }
    }
  }

  private static void measure(Backend backend, FlinkJob job, Duration length) throws Exception {
    var cluster = job.cluster();
    job.awaitLoaded();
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
    System.out.printf(
        ROW,
        backend,
        "%,.0f".formatted(rate),
        "%,.0f".formatted(rate / (flinkCores + nodeCores)),
        "%.1f + %.1f".formatted(flinkCores, nodeCores),
        seconds(checkpointsMs.get(checkpointsMs.size() / 2), Collections.max(checkpointsMs)),
        rescale);
  }

  /** From the request to twice the parallelism, until the start of a second with this rate. */
  private static String timeRescale(FlinkJob job, double wanted) throws Exception {
    long startMs = System.currentTimeMillis();
    job.rescale(2 * PARALLELISM);
    long firstMs =
        job.progressSince(startMs).stream()
            .filter(it -> it.parallelism() > PARALLELISM)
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
    job.await("the earlier rate", () -> recoveredMs.call().isPresent());
    return seconds(firstMs - startMs, recoveredMs.call().getAsLong() - startMs);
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

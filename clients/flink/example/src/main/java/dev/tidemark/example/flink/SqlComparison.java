package dev.tidemark.example.flink;

import dev.tidemark.example.Options;
import dev.tidemark.example.ProcessGroup;
import dev.tidemark.example.flink.sql.AuctionJob;
import dev.tidemark.example.flink.sql.Query;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs each SQL query on each backend, and fails unless all give the result of the first. */
final class SqlComparison {
  private static final int PARALLELISM = 2;
  private static final String ROW = "%-14s %10s%s%n";
  private static final String COLUMN = " %22s";

  /** {@code output} is the result's number of rows, and its checksum. */
  private record Result(List<Long> output, long perSecond, long perCore) {}

  private SqlComparison() {}

  static void run(List<String> words) throws Exception {
    run(words, memoryMib -> FlinkCluster.Plan.timed(PARALLELISM, true, memoryMib, 16 * memoryMib));
  }

  static void run(List<String> words, IntFunction<FlinkCluster.Plan> plans) throws Exception {
    var options = new Options(words, "on", "queries", "events", "memory-mib", "kills", "dir");
    var backends = Names.list(options, "on", Backend.class, Backend.available());
    var queries = Names.list(options, "queries", Query.class, List.of(Query.values()));
    var plan =
        options.number("kills", 0) > 0
            ? FlinkCluster.Plan.small()
            : plans.apply(options.number("memory-mib", 512));
    try (var cluster = new FlinkCluster(ProcessGroup.folder(options), plan)) {
      System.out.println(
          "Thousands of events a second / for each core (against " + backends.get(0) + ")");
      System.out.printf(
          ROW, "", "rows", backends.stream().map(COLUMN::formatted).collect(Collectors.joining()));
      for (var query : queries) {
        var results = new LinkedHashMap<Backend, Result>();
        for (var backend : backends) {
          results.put(backend, run(cluster, options, query, backend));
        }
        var first = results.get(backends.get(0));
        if (!results.values().stream().allMatch(it -> it.output.equals(first.output))
            || first.output.get(0) == 0) {
          throw new AssertionError(
              "the rows and checksums of " + Names.of(query) + " are " + results);
        }
        var columns =
            results.values().stream()
                .map(
                    it ->
                        "%d / %d (%.2f)"
                            .formatted(
                                it.perSecond / 1000,
                                it.perCore / 1000,
                                (double) it.perCore / first.perCore))
                .map(COLUMN::formatted);
        System.out.printf(
            ROW,
            Names.of(query),
            "%,d".formatted(first.output.get(0)),
            columns.collect(Collectors.joining()));
      }
    }
    System.out.println("All backends gave the same results.");
  }

  private static Result run(FlinkCluster cluster, Options options, Query query, Backend backend)
      throws Exception {
    int events = options.number("events", 2_000_000);
    var processes =
        Stream.concat(
                cluster.taskManagers.stream(),
                backend.needsNodes() ? cluster.nodes.stream() : Stream.empty())
            .toList();
    var before = FlinkCluster.cpu(processes);
    int kills = backend.needsNodes() ? options.number("kills", 0) : 0;
    var interval = Duration.ofSeconds(kills > 0 ? 1 : 10);
    var settings = FlinkJob.settings(cluster.plan.fewShards(), options, PARALLELISM, interval);
    var brake = kills > 0 ? Files.createFile(cluster.dir.resolve("brake")).toFile() : null;
    var job =
        FlinkJob.submit(
            cluster,
            backend,
            settings,
            env -> AuctionJob.define(env, query, events, backend.isAsync, brake));
    if (kills > 0) {
      kill(job, kills);
      Files.delete(brake.toPath());
    }
    var result = job.result();
    // A process that was killed has started again from zero.
    long cpuMs = Math.max(1, FlinkCluster.cpu(processes).minus(before).toMillis());
    List<Long> output =
        List.of(
            result.getAccumulatorResult(AuctionJob.ROWS),
            result.getAccumulatorResult(AuctionJob.CHECKSUM));
    return new Result(output, events * 1000L / result.getNetRuntime(), events * 1000L / cpuMs);
  }

  /** In turn a node, the TaskManagers and the JobManager. Throws if the job ends first. */
  private static void kill(FlinkJob job, int kills) throws Exception {
    var cluster = job.cluster();
    for (int kill = 0; ; kill++) {
      long startMs = System.currentTimeMillis();
      job.await("two checkpoints", () -> job.checkpointsMsSince(startMs).size() >= 2);
      if (kill == kills) {
        return;
      }
      cluster.restart(
          switch (kill % 3) {
            case 0 -> List.of(cluster.nodes.get(kill / 3 % cluster.nodes.size()));
            case 1 -> cluster.taskManagers;
            default -> List.of(cluster.jobManager);
          });
    }
  }
}

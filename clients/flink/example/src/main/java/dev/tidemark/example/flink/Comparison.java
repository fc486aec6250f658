package dev.tidemark.example.flink;

import dev.tidemark.example.Options;
import dev.tidemark.example.ProcessGroup;
import dev.tidemark.example.flink.compare.Checksum;
import dev.tidemark.example.flink.compare.ComparedJob;
import dev.tidemark.example.flink.compare.Input;
import dev.tidemark.example.flink.patterns.Pattern;
import dev.tidemark.example.flink.sql.Query;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/**
 * Runs each SQL query or pattern on each backend, and fails unless all give the result of the
 * first.
 */
final class Comparison {
  private static final int PARALLELISM = 2;
  private static final String ROW = "%-14s %10s%s%n";
  private static final String COLUMN = " %22s";

  /** {@code output} is the result's number of rows, and its checksum. */
  private record Result(List<Long> output, long perSecond, long perCore) {}

  private Comparison() {}

  /** Each backend gets {@code memoryMib} in all. */
  static FlinkCluster.Plan timed(int memoryMib) {
    return FlinkCluster.Plan.timed(PARALLELISM, true, memoryMib, 16 * memoryMib);
  }

  static void sql(List<String> words, IntFunction<FlinkCluster.Plan> plans) throws Exception {
    var options = new Options(words, "on", "queries", "events", "memory-mib", "kills", "dir");
    var queries = Names.list(options, "queries", Query.class, List.of(Query.values()));
    run(options, queries, Backend.available(), plans);
  }

  static void patterns(List<String> words, IntFunction<FlinkCluster.Plan> plans) throws Exception {
    var options =
        new Options(words, "on", "patterns", "events", "size", "memory-mib", "kills", "dir");
    var patterns = Names.list(options, "patterns", Pattern.class, List.of(Pattern.values()));
    run(options, patterns, List.of(Backend.ROCKSDB, Backend.TIDEMARK_SYNC), plans);
  }

  private static <J extends Enum<J> & ComparedJob> void run(
      Options options, List<J> jobs, List<Backend> usual, IntFunction<FlinkCluster.Plan> plans)
      throws Exception {
    var backends = Names.list(options, "on", Backend.class, usual);
    var plan =
        options.number("kills", 0) > 0
            ? FlinkCluster.Plan.small()
            : plans.apply(options.number("memory-mib", 512));
    try (var cluster = new FlinkCluster(ProcessGroup.folder(options), plan)) {
      System.out.println(
          "Thousands of events a second / for each core (against " + backends.get(0) + ")");
      System.out.printf(
          ROW, "", "rows", backends.stream().map(COLUMN::formatted).collect(Collectors.joining()));
      for (var job : jobs) {
        var results = new LinkedHashMap<Backend, Result>();
        for (var backend : backends) {
          results.put(backend, run(cluster, options, job, backend));
        }
        var first = results.get(backends.get(0));
        if (!results.values().stream().allMatch(it -> it.output.equals(first.output))
            || first.output.get(0) == 0) {
          throw new AssertionError(
              "the rows and checksums of " + Names.of(job) + " are " + results);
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
            Names.of(job),
            "%,d".formatted(first.output.get(0)),
            columns.collect(Collectors.joining()));
      }
    }
    System.out.println("All backends gave the same results.");
  }

  private static Result run(
      FlinkCluster cluster, Options options, ComparedJob compared, Backend backend)
      throws Exception {
    int events = options.number("events", compared.usualEvents());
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
    var input = new Input(events, options.number("size", 1), brake);
    var job =
        FlinkJob.submit(
            cluster,
            backend,
            settings,
            env ->
                compared
                    .define(env, input, backend.isAsync)
                    .map(new Checksum())
                    .sinkTo(new DiscardingSink<>()));
    if (kills > 0) {
      kill(job, kills);
      Files.delete(brake.toPath());
    }
    var result = job.result();
    // A process that was killed has started again from zero.
    long cpuMs = Math.max(1, FlinkCluster.cpu(processes).minus(before).toMillis());
    List<Long> output =
        List.of(
            result.getAccumulatorResult(Checksum.ROWS),
            result.getAccumulatorResult(Checksum.CHECKSUM));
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

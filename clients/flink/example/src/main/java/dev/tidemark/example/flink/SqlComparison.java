package dev.tidemark.example.flink;

import dev.tidemark.example.Options;
import dev.tidemark.example.ProcessGroup;
import dev.tidemark.example.flink.sql.AuctionJob;
import dev.tidemark.example.flink.sql.Query;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.flink.configuration.Configuration;

/** Runs each SQL query on each backend, and fails unless all give the result of the first. */
final class SqlComparison {
  private static final String ROW = "%-14s %-14s %10s %16s %16s%n";

  private SqlComparison() {}

  static void run(List<String> words) throws Exception {
    run(words, FlinkCluster.Plan.timed(true, 512, 1024));
  }

  static void run(List<String> words, FlinkCluster.Plan plan) throws Exception {
    var options = new Options(words, "on", "queries", "events", "dir");
    var backends = Names.list(options, "on", Backend.class, List.of(Backend.values()));
    var queries = Names.list(options, "queries", Query.class, List.of(Query.values()));
    try (var cluster = new FlinkCluster(ProcessGroup.folder(options), plan)) {
      System.out.printf(ROW, "", "", "rows", "events a second", "for each core");
      for (var query : queries) {
        var results = new LinkedHashMap<Backend, List<Long>>();
        for (var backend : backends) {
          results.put(backend, run(cluster, options, query, backend));
        }
        if (Set.copyOf(results.values()).size() > 1 || results.get(backends.get(0)).get(0) == 0) {
          throw new AssertionError(
              "the rows and checksums of " + Names.of(query) + " are " + results);
        }
      }
    }
    System.out.println("All backends gave the same results.");
  }

  /** Returns the result's number of rows and its checksum. */
  private static List<Long> run(FlinkCluster cluster, Options options, Query query, Backend backend)
      throws Exception {
    int events = options.number("events", 2_000_000);
    var processes =
        Stream.concat(
                cluster.taskManagers.stream(),
                backend.needsNodes() ? cluster.nodes.stream() : Stream.empty())
            .toList();
    var before = FlinkCluster.cpu(processes);
    var settings = FlinkJob.settings(new Configuration(), options, 2, Duration.ofSeconds(10));
    var result =
        FlinkJob.submit(
                cluster,
                backend,
                settings,
                env -> AuctionJob.define(env, query, events, backend.isAsync))
            .result();
    long cpuMs = FlinkCluster.cpu(processes).minus(before).toMillis();
    long rows = result.getAccumulatorResult(AuctionJob.ROWS);
    System.out.printf(
        ROW,
        Names.of(query),
        backend,
        "%,d".formatted(rows),
        "%,d".formatted(events * 1000L / result.getNetRuntime()),
        "%,d".formatted(events * 1000L / cpuMs));
    return List.of(rows, result.getAccumulatorResult(AuctionJob.CHECKSUM));
  }
}

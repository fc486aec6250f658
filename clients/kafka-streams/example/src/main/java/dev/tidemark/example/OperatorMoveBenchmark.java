package dev.tidemark.example;

import dev.tidemark.example.operators.Input;
import dev.tidemark.example.operators.Job;
import java.time.Duration;
import java.util.Map;

/**
 * Measures how soon one of {@link OperatorBenchmark}'s jobs commits on a new instance with an empty
 * disk. The job builds its state itself, on Tidemark.
 */
final class OperatorMoveBenchmark {
  private static final String NAME = "moved";
  private static final int EVENTS_PER_MOVE = 1000;

  private OperatorMoveBenchmark() {}

  static void run(Job job, Options options) throws Exception {
    var input =
        Input.forState(options.number("megabytes", 5000) * 1_000_000L, 5, System.nanoTime());
    var plan = LocalCluster.Plan.timed(options, "--cache-dir {dir} --cache-size 1TiB");
    String words =
        "--operator %s topic.retention.ms=-1 %s".formatted(job.name(), options.propertyWords());
    try (var cluster = new LocalCluster(LocalCluster.folder(options), plan, Duration.ofMillis(1))) {
      for (String topic : job.topics()) {
        cluster.create(topic, Input.PARTITIONS, Map.of("retention.ms", "-1"));
      }
      cluster.create(FraudTopology.output(NAME), Input.PARTITIONS, Map.of());
      // The first instance builds the state, and runs until its first windows have closed.
      for (int move = 0, sent = 0; move <= options.number("runs", 3); move++) {
        int until = move == 0 ? input.events() : sent + EVENTS_PER_MOVE;
        input.send(cluster.kafka, job, sent, until);
        sent = until;
        long before = cluster.committed(NAME);
        var instance = cluster.instance(NAME + move, NAME, true, words);
        long assignedMs = Long.parseLong(instance.await(FaultyClientSupplier.ASSIGNED));
        while (before < (long) job.topics().size() * sent) {
          cluster.await(NAME, before + 1);
          before = cluster.committed(NAME);
        }
        double seconds = (System.currentTimeMillis() - assignedMs) / 1e3;
        instance.stop();
        instance.showWarnings();
        System.out.printf(
            "%s after %.2f s, with %s requests that it waited for%n",
            move == 0
                ? "The state was built"
                : "A new instance had committed " + EVENTS_PER_MOVE + " events",
            seconds,
            instance.await(JobInstance.WAITS));
      }
    }
  }
}

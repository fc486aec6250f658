package dev.tidemark.flink.comparison;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.FlushesReleases;
import dev.tidemark.flink.Neighbours;
import dev.tidemark.flink.SuiteBackend;
import dev.tidemark.flink.TestFlink;
import dev.tidemark.flink.TestJob;
import dev.tidemark.flink.TidemarkStateBackendFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ExternalizedCheckpointRetention;
import org.apache.flink.configuration.RestartStrategyOptions;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.testutils.CommonTestUtils;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A real job's output equals RocksDB's, though it is restored again and again, so that its caches
 * are cold. Restores change the parallelism, a TTL and a serializer at random. From half way on,
 * its write-back caches have next to no memory.
 *
 * <p>For a longer run, set {@code -Dcomparison.seed} and {@code -Dcomparison.parts}.
 */
class RocksDbComparisonTest implements FlushesReleases {
  private static final long SEED = Long.getLong("comparison.seed", 1);
  private static final int PARTS = Integer.getInteger("comparison.parts", 3);
  private static final long PART_PAYMENTS = 1000;

  @AutoClose private static MiniCluster flink;
  private static Map<String, Long> expected;

  @AutoClose private final Neighbours neighbours = new Neighbours();

  @BeforeAll
  static void runOnRocksDb() throws Exception {
    flink = TestFlink.start(new Configuration(), 3);
    var rocksDb = new Configuration().set(StateBackendOptions.STATE_BACKEND, "rocksdb");
    var all = new Payments(0, PARTS * PART_PAYMENTS, true);
    flink.executeJobBlocking(graph(rocksDb, 1, all, new Pipelines(new StateApi(), false, 0)));
    expected = Map.copyOf(Pipelines.OUTPUT);
  }

  @SuppressWarnings("deprecation")
  private static JobGraph graph(
      Configuration config, int parallelism, Payments input, Pipelines pipelines) {
    var env =
        new StreamExecutionEnvironment(config).setParallelism(parallelism).setMaxParallelism(3);
    pipelines.addTo(env.addSource(input, Types.LONG));
    return env.getStreamGraph().getJobGraph();
  }

  @ParameterizedTest
  @MethodSource("dev.tidemark.flink.comparison.StateApis#all")
  void theOutputEqualsRocksDbsThroughRandomRestores(StateApi api, @TempDir Path folder)
      throws Exception {
    var config =
        SuiteBackend.newJob()
            .set(StateBackendOptions.STATE_BACKEND, TidemarkStateBackendFactory.class.getName())
            .set(RestartStrategyOptions.RESTART_STRATEGY, "none")
            .set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, folder.toUri().toString())
            .set(CheckpointingOptions.CHECKPOINTING_INTERVAL, Duration.ofDays(1000))
            .set(
                CheckpointingOptions.EXTERNALIZED_CHECKPOINT_RETENTION,
                ExternalizedCheckpointRetention.RETAIN_ON_CANCELLATION);
    var random = new SplittableRandom(SEED);
    neighbours.add(1);
    int lostPart = random.nextInt(2, PARTS + 1);
    Pipelines.OUTPUT.clear();
    long from = 0;
    for (int part = 1; part <= PARTS; part++) {
      long until = part * PART_PAYMENTS - (part == PARTS ? 0 : random.nextLong(PART_PAYMENTS / 2));
      if (part == PARTS / 2 + 1) {
        neighbours.join(config);
      }
      if (part == lostPart) {
        // It migrates and writes all the rest, and leaves no checkpoint that is used.
        var before = Map.copyOf(Pipelines.OUTPUT);
        run(config, new Payments(from, PARTS * PART_PAYMENTS, true), api, random);
        Pipelines.OUTPUT.clear();
        Pipelines.OUTPUT.putAll(before);
      }
      run(config, new Payments(from, until, part == PARTS), api, random);
      from = until;
    }
    assertEquals(Map.of(), wrongRowsByPipeline(), "with the seed " + SEED);
  }

  /** Unless the input is the last, {@code config} then names the job's checkpoint. */
  private static void run(
      Configuration config, Payments input, StateApi api, SplittableRandom random)
      throws Exception {
    var pipelines =
        new Pipelines(api, random.nextBoolean() || !TestJob.MIGRATES_TTL, random.nextInt(3));
    // With one subtask Flink would chain other operators, and so give them other ids.
    var graph = graph(config, random.nextInt(2, 4), input, pipelines);
    if (input.isLast()) {
      flink.executeJobBlocking(graph);
      return;
    }
    var job = flink.submitJob(graph).get().getJobID();
    CommonTestUtils.waitForAllTaskRunning(flink, job, false);
    DevCluster.await("the input", Payments.SENT::tryAcquire);
    config.set(StateRecoveryOptions.SAVEPOINT_PATH, flink.triggerCheckpoint(job).get());
    flink.cancelJob(job).get();
    flink.requestJobResult(job).get();
  }

  private static Map<String, Long> wrongRowsByPipeline() {
    var surplus = new HashMap<>(Pipelines.OUTPUT);
    expected.forEach((row, times) -> surplus.merge(row, -times, Long::sum));
    surplus.values().removeIf(times -> times == 0);
    var wrong = new TreeMap<String, Long>();
    surplus.keySet().forEach(row -> wrong.merge(row.split(" ")[0], 1L, Long::sum));
    return wrong;
  }

  @Test
  void eachPipelineHasOutputToCompare() {
    assertEquals(19, expected.keySet().stream().map(row -> row.split(" ")[0]).distinct().count());
  }
}

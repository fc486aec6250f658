package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.TidemarkOptions;
import dev.tidemark.flink.prefetch.Prefetcher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFilterFunction;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ExternalizedCheckpointRetention;
import org.apache.flink.configuration.RestartStrategyOptions;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.metrics.Gauge;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.testutils.InMemoryReporter;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.RichCoMapFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A real job, whose state is several times its memory. Each key comes twice. */
class SyncPrefetchTest implements FlushesReleases {
  private static final long KEYS = 30_000;
  private static final CountDownLatch BACKED_UP = new CountDownLatch(1);
  private static final AtomicBoolean HAS_THROWN = new AtomicBoolean();

  private final InMemoryReporter metrics = InMemoryReporter.createWithRetainedMetrics();
  @AutoClose private MiniCluster flink;

  /** Counts the keys of which it finds all state again. */
  private static final class Rereader extends RichCoMapFunction<Long, Long, Long>
      implements MapFunction<Long, Long> {
    private static final long serialVersionUID = 1;
    private transient ValueState<byte[]> value;
    private transient MapState<Long, byte[]> iterated;
    private transient MapState<Long, byte[]> lookedUp;

    @Override
    public void open(OpenContext context) {
      var states = getRuntimeContext();
      value = states.getState(new ValueStateDescriptor<>("value", byte[].class));
      iterated = states.getMapState(new MapStateDescriptor<>("iterated", Long.class, byte[].class));
      lookedUp =
          states.getMapState(new MapStateDescriptor<>("looked up", Long.class, byte[].class));
    }

    @Override
    public Long map(Long number) throws Exception {
      if (value.value() != null
          && iterated.keys().iterator().next() == key(number)
          && lookedUp.contains(key(number))) {
        getRuntimeContext().getLongCounter("found").add(1);
      }
      value.update(new byte[500]);
      for (var map : List.of(iterated, lookedUp)) {
        map.put(key(number), new byte[500]);
      }
      return number;
    }

    @Override
    public Long map1(Long number) throws Exception {
      return map(number);
    }

    @Override
    public Long map2(Long number) throws Exception {
      return map(number);
    }
  }

  private static long key(long number) {
    return new SplittableRandom(number % KEYS).nextLong();
  }

  /** With the usual settings it could get an earlier test's memory, in which its state fits. */
  private static Configuration newJob() {
    return new Neighbours()
        .join(SuiteBackend.newJob())
        .set(StateBackendOptions.STATE_BACKEND, TidemarkStateBackendFactory.class.getName())
        .set(TidemarkOptions.SHARDS, 4);
  }

  @BeforeEach
  void startFlink() throws Exception {
    flink = TestFlink.start(metrics.addToConfiguration(new Configuration()), 2);
  }

  private void assertFewReadsHaveWaited(JobID job) {
    assertFewReadsHaveWaited(job, KEYS / 2);
  }

  private void assertFewReadsHaveWaited(JobID job, long limit) {
    var gauge = (Gauge<?>) metrics.findMetric(job, "nodeRequests").orElseThrow();
    assertTrue((long) gauge.getValue() > 0, "its state has fitted its memory");
    assertTrue((long) gauge.getValue() < limit, gauge.getValue() + " reads have waited");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mostRecordsWaitForNoReadOfTheirOwn(boolean hasTwoInputs) throws Exception {
    var env = new StreamExecutionEnvironment(newJob());
    var first = env.fromSequence(0, (hasTwoInputs ? KEYS / 2 : KEYS) * 2 - 1);
    if (hasTwoInputs) {
      first
          .map(it -> 2 * it)
          .connect(first.map(it -> 2 * it + 1))
          .keyBy(SyncPrefetchTest::key, SyncPrefetchTest::key)
          .map(new Rereader(), Types.LONG)
          .sinkTo(new DiscardingSink<>());
    } else {
      first
          .keyBy(SyncPrefetchTest::key)
          .map(new Rereader(), Types.LONG)
          .sinkTo(new DiscardingSink<>());
    }
    var result = flink.executeJobBlocking(env.getStreamGraph().getJobGraph());
    assertEquals(KEYS, result.<Long>getAccumulatorResult("found"));
    assertFewReadsHaveWaited(result.getJobID());
  }

  @Test
  void norDoThoseOfAValueInPieces() throws Exception {
    int keys = 1000;
    var env = new StreamExecutionEnvironment(newJob()).setParallelism(1);
    env.fromSequence(0, 4 * keys - 1)
        .map(number -> "%0500d".formatted(number % keys), Types.STRING)
        .keyBy(event -> key(Long.parseLong(event)), Types.LONG)
        .filter(new CountsInALargeValue())
        .sinkTo(new DiscardingSink<>());
    var result = flink.executeJobBlocking(env.getStreamGraph().getJobGraph());
    assertEquals((0 + 1 + 2 + 3L) * keys, result.<Long>getAccumulatorResult("found"));
    assertFewReadsHaveWaited(result.getJobID(), keys);
  }

  private static final class CountsInALargeValue extends RichFilterFunction<String> {
    private static final long serialVersionUID = 1;

    @Override
    public boolean filter(String event) throws Exception {
      var state = getRuntimeContext().getState(new ValueStateDescriptor<>("large", byte[].class));
      var value = Objects.requireNonNullElseGet(state.value(), () -> new byte[70_000]);
      getRuntimeContext().getLongCounter("found").add(value[value.length - 1]++);
      state.update(value);
      return false;
    }
  }

  @Test
  void norDoThoseOfASlidingWindow() throws Exception {
    sumPairs(SlidingEventTimeWindows.of(Duration.ofDays(4), Duration.ofDays(1)), 4);
  }

  @Test
  void norThoseOfASession() throws Exception {
    sumPairs(EventTimeSessionWindows.withGap(Duration.ofDays(1)), 1);
  }

  private void sumPairs(WindowAssigner<Object, TimeWindow> windows, int panes) throws Exception {
    var env = new StreamExecutionEnvironment(newJob()).setParallelism(1);
    env.fromSequence(0, 2 * KEYS - 1)
        .map(number -> Tuple3.of(key(number), 1, new byte[1200 / panes]))
        .returns(Types.TUPLE(Types.LONG, Types.INT, Types.PRIMITIVE_ARRAY(Types.BYTE)))
        .assignTimestampsAndWatermarks(
            WatermarkStrategy.<Tuple3<Long, Integer, byte[]>>noWatermarks()
                .withTimestampAssigner((event, none) -> event.f0 >>> 48))
        .keyBy(event -> event.f0, Types.LONG)
        .window(windows)
        .sum(1)
        .filter(new CountsPairs())
        .sinkTo(new DiscardingSink<>());
    var result = flink.executeJobBlocking(env.getStreamGraph().getJobGraph());
    assertEquals(panes * KEYS, result.<Long>getAccumulatorResult("found"));
    assertFewReadsHaveWaited(result.getJobID());
  }

  private static final class CountsPairs extends RichFilterFunction<Tuple3<Long, Integer, byte[]>> {
    private static final long serialVersionUID = 1;

    @Override
    public boolean filter(Tuple3<Long, Integer, byte[]> sum) {
      getRuntimeContext().getLongCounter("found").add(sum.f1 == 2 ? 1 : 0);
      return false;
    }
  }

  /** The first two have a few keys with large maps, of which each record needs one row. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "false | 20000 | SELECT CAST(CHAR_LENGTH(p.note) / 960 AS BIGINT) FROM p JOIN (SELECT k FROM p WHERE n = 59999) b ON p.k = b.k",
        "false | 30000 | SELECT COUNT(*) - COUNT(DISTINCT note) FROM p GROUP BY k",
        "true | 60000 | SELECT COUNT(*) FROM p GROUP BY note"
      })
  void norThoseOfAJoinADistinctCountOrAMiniBatch(boolean hasMiniBatch, long sum, String query)
      throws Exception {
    var env = new StreamExecutionEnvironment(newJob()).setParallelism(1);
    var tables = StreamTableEnvironment.create(env);
    tables
        .getConfig()
        .set("table.exec.mini-batch.enabled", String.valueOf(hasMiniBatch))
        .set("table.exec.mini-batch.allow-latency", "1 h")
        .set("table.exec.mini-batch.size", "1000")
        .set("table.optimizer.agg-phase-strategy", "ONE_PHASE");
    tables.createTemporaryView("numbers", env.fromSequence(0, 2 * KEYS - 1));
    tables.executeSql(
        "CREATE VIEW p AS SELECT f0 AS n, MOD(f0, 3) AS k, REPEAT(MD5(CAST(MOD(f0, %d) AS STRING)), 30) AS note FROM numbers"
            .formatted(KEYS));
    tables
        .toChangelogStream(tables.sqlQuery(query))
        .filter(new Sums())
        .sinkTo(new DiscardingSink<>());
    var result = flink.executeJobBlocking(env.getStreamGraph().getJobGraph());
    assertEquals(sum, result.<Long>getAccumulatorResult("found"));
    assertFewReadsHaveWaited(result.getJobID());
  }

  /** Of a changelog's first column. */
  private static final class Sums extends RichFilterFunction<Row> {
    private static final long serialVersionUID = 1;

    @Override
    public boolean filter(Row row) {
      long sign = row.getKind() == RowKind.UPDATE_BEFORE ? -1 : 1;
      getRuntimeContext().getLongCounter("found").add(sign * row.<Long>getFieldAs(0));
      return false;
    }
  }

  @Test
  void theRecordsOfAnUnalignedCheckpointArePrefetchedAfterARescale(@TempDir Path folder)
      throws Exception {
    var config =
        newJob()
            .set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, folder.toUri().toString())
            .set(CheckpointingOptions.CHECKPOINTING_INTERVAL, Duration.ofDays(1000))
            .set(CheckpointingOptions.ENABLE_UNALIGNED, true)
            .set(
                CheckpointingOptions.EXTERNALIZED_CHECKPOINT_RETENTION,
                ExternalizedCheckpointRetention.RETAIN_ON_CANCELLATION);
    var first = flink.submitJob(threePasses(config, 1)).get().getJobID();
    assertTrue(BACKED_UP.await(DevCluster.LIMIT.toSeconds(), TimeUnit.SECONDS));
    config.set(StateRecoveryOptions.SAVEPOINT_PATH, flink.triggerCheckpoint(first).get());
    flink.cancelJob(first).get();
    assertFewReadsHaveWaited(flink.executeJobBlocking(threePasses(config, 2)).getJobID());
  }

  /** With one subtask it slows down after the first pass, so that its network buffers are full. */
  private static JobGraph threePasses(Configuration config, int parallelism) {
    var env = new StreamExecutionEnvironment(config).setParallelism(parallelism);
    env.fromSequence(0, 3 * KEYS)
        .keyBy(SyncPrefetchTest::key)
        .map(new Rereader(), Types.LONG)
        .map(
            number -> {
              if (parallelism == 1 && number > KEYS) {
                BACKED_UP.countDown();
                Thread.sleep(10);
              }
              return number;
            })
        .sinkTo(new DiscardingSink<>());
    return env.getStreamGraph().getJobGraph();
  }

  /** As one might that looks its key up in a table which earlier records fill. */
  @Test
  void aSelectorThatThrowsInALookAheadDoesNotFailTheTask() throws Exception {
    var env =
        new StreamExecutionEnvironment(
            newJob().set(RestartStrategyOptions.RESTART_STRATEGY, "none"));
    env.fromSequence(0, 2 * KEYS - 1)
        .keyBy(SyncPrefetchTest::keyUnlessAhead)
        .map(new Rereader(), Types.LONG)
        .sinkTo(new DiscardingSink<>());
    var result = flink.executeJobBlocking(env.getStreamGraph().getJobGraph());
    assertEquals(KEYS, result.<Long>getAccumulatorResult("found"));
    assertTrue(HAS_THROWN.get());
  }

  private static long keyUnlessAhead(long number) {
    if (number % 100 == 0
        && StackWalker.getInstance()
            .walk(
                frames ->
                    frames.anyMatch(it -> it.getClassName().equals(Prefetcher.class.getName())))
        && !HAS_THROWN.getAndSet(true)) {
      throw new IllegalStateException("too early");
    }
    return key(number);
  }
}

package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.TidemarkOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.RestartStrategyOptions;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.client.JobExecutionException;
import org.apache.flink.runtime.jobgraph.SavepointRestoreSettings;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.StateBackendLoader;
import org.apache.flink.runtime.util.EnvironmentInformation;
import org.apache.flink.state.api.OperatorIdentifier;
import org.apache.flink.state.api.OperatorTransformation;
import org.apache.flink.state.api.SavepointReader;
import org.apache.flink.state.api.SavepointWriter;
import org.apache.flink.state.api.functions.KeyedStateBootstrapFunction;
import org.apache.flink.state.api.functions.KeyedStateReaderFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ExceptionUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Flink's State Processor API reads a job's savepoints, and writes its first. */
class StateProcessorTest implements FlushesReleases {
  private static final int KEYS = 100;
  private static final String UID = "amounts";
  private static final OperatorIdentifier OPERATOR = OperatorIdentifier.forUid(UID);
  private static final Queue<String> OUTPUT = new ConcurrentLinkedQueue<>();

  @AutoClose private final MiniCluster flink = TestFlink.start(new Configuration(), 4);
  @TempDir private Path folder;

  StateProcessorTest() throws Exception {}

  private record States(ValueState<String> text, ListState<Long> list, MapState<Long, Long> map) {
    static States of(RuntimeContext context) {
      var expiring = new MapStateDescriptor<>("map", Types.LONG, Types.LONG);
      expiring.enableTimeToLive(StateTtlConfig.newBuilder(Sample.TTL).build());
      return new States(
          context.getState(new ValueStateDescriptor<>("text", Types.STRING)),
          context.getListState(new ListStateDescriptor<>("list", Types.LONG)),
          context.getMapState(expiring));
    }

    void add(long number) throws Exception {
      text.update(textOf(number));
      list.add(number);
      if (hasMap(number)) {
        map.put(number, -number);
      }
    }
  }

  /** That of one key is stored in pieces. */
  private static String textOf(long number) {
    return (number + " ").repeat(number % KEYS == 1 ? 50_000 : 1);
  }

  private static boolean hasMap(long number) {
    return number % 2 == 0;
  }

  private static String show(
      long key, String text, List<Long> list, Collection<Long> negated, Collection<Long> timers) {
    var sets = List.of(new TreeSet<>(negated), new TreeSet<>(timers));
    return "%03d %d %s %s".formatted(key, Objects.hashCode(text), list, sets);
  }

  private static final class Bootstrap extends KeyedStateBootstrapFunction<Long, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(Long number, Context context) throws Exception {
      States.of(getRuntimeContext()).add(number);
      context.timerService().registerEventTimeTimer(number);
    }
  }

  private static final class Job extends KeyedProcessFunction<Long, Long, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(Long number, Context context, Collector<Long> out) throws Exception {
      States.of(getRuntimeContext()).add(number);
      context.timerService().registerEventTimeTimer(number);
      OUTPUT.add("");
    }
  }

  /** Gives each key up to two numbers, and then stays open. */
  private static final class Numbers implements TestSource<Long> {
    private static final long serialVersionUID = 1;
    private final int first;
    private volatile boolean isCancelled;

    Numbers(int first) {
      this.first = first;
    }

    @Override
    public void run(SourceContext<Long> context) {
      LongStream.range(first, 2 * KEYS).forEach(context::collect);
      DevCluster.await("the job's end", () -> isCancelled);
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }

  private static final class Reader extends KeyedStateReaderFunction<Long, String> {
    private static final long serialVersionUID = 1;
    private transient States states;

    @Override
    public void open(OpenContext context) {
      states = States.of(getRuntimeContext());
    }

    @Override
    public void readKey(Long key, Context context, Collector<String> out) throws Exception {
      var list = new ArrayList<Long>();
      states.list.get().forEach(list::add);
      var negated = new ArrayList<Long>();
      states.map.values().forEach(negated::add);
      OUTPUT.add(
          show(key, states.text.value(), list, negated, context.registeredEventTimeTimers()));
    }
  }

  /** With a {@code tidemark.job} of its own. */
  private static Configuration newJob(String backend) {
    var type = backend.equals("tidemark") ? TidemarkStateBackendFactory.class.getName() : backend;
    return SuiteBackend.newJob()
        .set(StateBackendOptions.STATE_BACKEND, type)
        .set(RestartStrategyOptions.RESTART_STRATEGY, "none")
        .set(TidemarkOptions.SHARDS, 4);
  }

  private StateBackend backend(Configuration config) throws Exception {
    return StateBackendLoader.loadStateBackendFromConfig(config, getClass().getClassLoader(), null);
  }

  private String bootstrap(Configuration config) throws Exception {
    var env = new StreamExecutionEnvironment(config).setParallelism(2);
    env.setRuntimeMode(RuntimeExecutionMode.AUTOMATIC);
    var numbers =
        OperatorTransformation.bootstrapWith(env.fromSequence(0, KEYS - 1))
            .keyBy(number -> number % KEYS, Types.LONG)
            .transform(new Bootstrap());
    var path = folder.resolve("first").toUri().toString();
    SavepointWriter.newSavepoint(env, backend(config), TestJob.KEY_GROUPS)
        .withOperator(OPERATOR, numbers)
        .write(path);
    flink.executeJobBlocking(env.getStreamGraph().getJobGraph());
    return path;
  }

  private List<String> read(String savepoint, Configuration config) throws Exception {
    OUTPUT.clear();
    var env = new StreamExecutionEnvironment(config).setParallelism(2);
    SavepointReader.read(env, savepoint, backend(config))
        .readKeyedState(OPERATOR, new Reader(), Types.LONG, Types.STRING)
        .sinkTo(new DiscardingSink<>());
    flink.executeJobBlocking(env.getStreamGraph().getJobGraph());
    return OUTPUT.stream().sorted().toList();
  }

  private static String expected(long key) {
    var numbers = List.of(key, key + KEYS);
    var negated = numbers.stream().filter(StateProcessorTest::hasMap).map(it -> -it).toList();
    return show(key, textOf(key + KEYS), numbers, negated, numbers);
  }

  private static List<String> expected() {
    return LongStream.range(0, KEYS).mapToObj(StateProcessorTest::expected).toList();
  }

  /** Returns once the job has processed its numbers from {@code first} on. */
  private JobID start(Configuration config, int first, SavepointRestoreSettings restore)
      throws Exception {
    var env = new StreamExecutionEnvironment(config).setParallelism(2);
    env.setMaxParallelism(TestJob.KEY_GROUPS)
        .addSource(new Numbers(first))
        .keyBy(number -> number % KEYS, Types.LONG)
        .process(new Job())
        .uid(UID)
        .sinkTo(new DiscardingSink<>());
    var graph = env.getStreamGraph().getJobGraph();
    graph.setSavepointRestoreSettings(restore);
    OUTPUT.clear();
    var job = flink.submitJob(graph).get().getJobID();
    var result = flink.requestJobResult(job);
    DevCluster.await("the records", () -> OUTPUT.size() == 2 * KEYS - first || result.isDone());
    return job;
  }

  private String savepoint(JobID job, SavepointFormatType type) throws Exception {
    return flink.triggerSavepoint(job, folder.toUri().toString(), false, type).get();
  }

  @ParameterizedTest
  @CsvSource({"canonical,hashmap", "canonical,tidemark", "snapshot,tidemark"})
  void everyKeyIsReadWhileTheJobRuns(String format, String reader) throws Exception {
    var config = newJob("tidemark");
    config.setString(TidemarkOptions.NATIVE_SAVEPOINTS.key(), format);
    var job = start(config, 0, SavepointRestoreSettings.none());
    assertEquals(expected(), read(savepoint(job, SavepointFormatType.NATIVE), newJob(reader)));
    // The reader has left the job alone.
    assertEquals(
        expected(), read(savepoint(job, SavepointFormatType.CANONICAL), newJob("rocksdb")));
  }

  @Test
  void aReaderWithTheRunningJobsNameIsRefused() throws Exception {
    var config = newJob("tidemark");
    var job = start(config, 0, SavepointRestoreSettings.none());
    var savepoint = savepoint(job, SavepointFormatType.NATIVE);
    var thrown = assertThrows(JobExecutionException.class, () -> read(savepoint, config));
    assertTrue(ExceptionUtils.stringifyException(thrown).contains("another tidemark.job"));
    assertEquals(expected(), read(savepoint(job, SavepointFormatType.NATIVE), newJob("hashmap")));
  }

  /** Flink's writer hangs if its task fails. */
  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES)
  void aJobStartsFromASavepointThatWasWrittenThroughTidemark() throws Exception {
    assumeTrue(
        SavepointWriter.class
            .getPackage()
            .getImplementationVersion()
            .equals(EnvironmentInformation.getVersion()),
        "the writer needs the runtime of its own patch release");
    var first = SavepointRestoreSettings.forPath(bootstrap(newJob("tidemark")));
    var job = start(newJob("tidemark"), KEYS, first);
    assertEquals(expected(), read(savepoint(job, SavepointFormatType.NATIVE), newJob("rocksdb")));
  }
}

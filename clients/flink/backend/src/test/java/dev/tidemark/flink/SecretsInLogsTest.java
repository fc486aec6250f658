package dev.tidemark.flink;

import static dev.tidemark.client.Secrets.KEY;
import static dev.tidemark.client.Secrets.VALUE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Secrets;
import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.StringWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.RestartStrategyOptions;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ExceptionUtils;
import org.apache.logging.log4j.Level;
import org.apache.logging.log4j.LogManager;
import org.apache.logging.log4j.core.Logger;
import org.apache.logging.log4j.core.appender.WriterAppender;
import org.apache.logging.log4j.core.config.Configurator;
import org.apache.logging.log4j.core.layout.PatternLayout;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Real jobs fail in several ways. Flink's log and their errors show no key, value or token. */
class SecretsInLogsTest {
  @AutoClose
  private static final DevCluster DEV =
      new DevCluster("--nodes=1", "--secure", "--", "--threads=2");

  private final Configuration config = SuiteBackend.newJob();
  private final StringWriter log = new StringWriter();
  private MiniCluster flink;

  /** Writes each record as a key, a timer, a map's key and, repeated, its value. */
  private static final class Writer extends KeyedProcessFunction<String, String, Integer> {
    private static final long serialVersionUID = 1;
    private final int repeats;

    Writer(int repeats) {
      this.repeats = repeats;
    }

    @Override
    public void processElement(String key, Context context, Collector<Integer> out)
        throws Exception {
      var map =
          getRuntimeContext()
              .getMapState(new MapStateDescriptor<>("map", Types.STRING, Types.STRING));
      map.put(key, VALUE.repeat(repeats));
      // Only a list refuses a long key.
      getRuntimeContext().getListState(new ListStateDescriptor<>("list", Types.STRING)).add(VALUE);
      context.timerService().registerEventTimeTimer(1);
      out.collect(map.get(key).length());
    }
  }

  /** Logs the job's error, and returns that or "". */
  private String run(String key, int repeats) throws Exception {
    var env = new StreamExecutionEnvironment(config).setParallelism(1);
    env.fromData(key)
        .keyBy(it -> it, Types.STRING)
        .process(new Writer(repeats))
        .sinkTo(new DiscardingSink<>());
    var job = flink.submitJob(env.getStreamGraph().getJobGraph()).get().getJobID();
    var error =
        flink
            .requestJobResult(job)
            .get()
            .getSerializedThrowable()
            .map(ExceptionUtils::stringifyException)
            .orElse("");
    log.write(error);
    return error;
  }

  private void assertFails(String words, String key, int repeats) throws Exception {
    var error = run(key, repeats);
    assertTrue(error.contains(words), error);
  }

  private void runAll(String tokenFile) throws Exception {
    assertEquals("", run(KEY, 1));
    assertFails("the state list", KEY.repeat(1_000), 1);
    assertEquals("", run(KEY, 400_000));

    var wrong = Files.writeString(DEV.folder.resolve("wrong.token"), Secrets.WRONG_TOKEN);
    config.set(TidemarkOptions.TOKEN_FILE, wrong.toString());
    assertFails("token", KEY, 1);
    Files.writeString(wrong, Secrets.WRONG_TOKEN + " " + Secrets.WRONG_TOKEN);
    assertFails("token", KEY, 1);

    config.set(TidemarkOptions.TOKEN_FILE, tokenFile);
    config.set(TidemarkOptions.REQUEST_TIMEOUT, Duration.ofSeconds(2));
    DEV.signalNode("STOP", DEV.nodes().get(0));
    try {
      assertFails("in time", KEY, 1);
    } finally {
      DEV.signalNode("CONT", DEV.nodes().get(0));
    }
  }

  @Test
  void noKeyValueOrTokenIsLogged() throws Exception {
    var secrets = DEV.folder.resolve("secrets");
    var token = secrets.resolve("admin.token");
    config
        .set(StateBackendOptions.STATE_BACKEND, TidemarkStateBackendFactory.class.getName())
        .set(RestartStrategyOptions.RESTART_STRATEGY, "none")
        .set(TidemarkOptions.SHARDS, 1)
        .set(TidemarkOptions.NODES, DEV.nodes())
        .set(TidemarkOptions.TLS_CA_FILE, secrets.resolve("ca.pem").toString())
        .set(TidemarkOptions.TOKEN_FILE, token.toString());
    var layout = PatternLayout.newBuilder().withPattern("%p %c %m%n").build();
    var appender = WriterAppender.createAppender(layout, null, log, "secrets", false, true);
    var root = (Logger) LogManager.getRootLogger();
    var usual = root.getLevel();
    appender.start();
    root.addAppender(appender);
    Configurator.setLevel(Map.of("", Level.INFO, "dev.tidemark", Level.TRACE));
    try (var started = TestFlink.start(new Configuration(), 1)) {
      flink = started;
      runAll(token.toString());
      Releases.flush();
    } finally {
      Configurator.setLevel(Map.of("", usual, "dev.tidemark", usual));
      root.removeAppender(appender);
    }
    assertTrue(log.toString().contains("INFO org.apache.flink"), "nothing was logged");
    assertEquals(List.of(), Secrets.linesThatShowAny(log.toString(), Files.readString(token)));
  }
}

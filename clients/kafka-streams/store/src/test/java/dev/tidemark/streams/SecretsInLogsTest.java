package dev.tidemark.streams;

import static dev.tidemark.client.Secrets.KEY;
import static dev.tidemark.client.Secrets.VALUE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Credentials;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Secrets;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.logging.log4j.LogManager;
import org.apache.logging.log4j.core.Logger;
import org.apache.logging.log4j.core.appender.WriterAppender;
import org.apache.logging.log4j.core.layout.PatternLayout;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A real job meets several faults. Its log and its errors show no key, value or token. */
class SecretsInLogsTest {
  @AutoClose
  private final DevCluster dev = new DevCluster("--nodes=1", "--secure", "--", "--threads=2");

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";
  private final StringWriter log = new StringWriter();
  private final Map<String, Object> settings =
      new HashMap<>(Map.of("statestore.cache.max.bytes", 0));

  private Instance start() {
    var builder = new StreamsBuilder();
    builder.<String, String>stream(in)
        .groupByKey()
        .reduce((old, last) -> last, Materialized.as("last"))
        .toStream()
        .to(out);
    return new Instance(
        builder.build(), Tidemark.configure(Instance.onRocksDb(job, settings), dev.nodes().get(0)));
  }

  private void send(String key) {
    Broker.PRODUCER.send(new ProducerRecord<>(in, key, VALUE));
  }

  private void awaitOutput(Instance instance, int records) {
    instance.await("the output", () -> Broker.committed(out).size() == records);
  }

  /** At its start, or later. */
  private void assertFails(String words) {
    var error = new StringWriter();
    try (var instance = start()) {
      DevCluster.await("its end", () -> instance.death != null);
      instance.death.printStackTrace(new PrintWriter(error));
    } catch (RuntimeException refused) {
      refused.printStackTrace(new PrintWriter(error));
    }
    assertTrue(error.toString().contains(words), error::toString);
    log.write(error.toString());
  }

  private void runAll(String tokenFile) throws Exception {
    send(KEY);
    try (var instance = start()) {
      awaitOutput(instance, 1);
      instance.await("the primary", () -> instance.total("applied-offset") > 0);
    }
    settings.put(TidemarkConfig.REQUEST_TIMEOUT_MS, 2000);
    try (var instance = start()) {
      send(KEY + 1);
      awaitOutput(instance, 2);
      dev.signalNode("STOP", dev.nodes().get(0));
      send(KEY);
      Thread.sleep(5000);
      dev.signalNode("CONT", dev.nodes().get(0));
      awaitOutput(instance, 3);
    }
    settings.remove(TidemarkConfig.REQUEST_TIMEOUT_MS);

    var wrong = Files.writeString(dev.folder.resolve("wrong.token"), Secrets.WRONG_TOKEN);
    for (var file : List.of(wrong.toString(), Secrets.WRONG_TOKEN)) {
      settings.put(Credentials.TOKEN_FILE, file);
      assertFails("token");
    }
    settings.put(Credentials.TOKEN_FILE, tokenFile);
    send(KEY.repeat(1000));
    assertFails("key");
  }

  @Test
  void noKeyValueOrTokenIsLogged() throws Exception {
    Broker.create(1, in, out);
    var secrets = dev.folder.resolve("secrets");
    var token = secrets.resolve("admin.token");
    settings.put("tidemark.tls.ca.file", secrets.resolve("ca.pem").toString());
    settings.put(Credentials.TOKEN_FILE, token.toString());
    var layout = PatternLayout.newBuilder().withPattern("%p %c %m%n").build();
    var appender = WriterAppender.createAppender(layout, null, log, job, false, true);
    var root = (Logger) LogManager.getRootLogger();
    appender.start();
    root.addAppender(appender);
    try {
      runAll(token.toString());
    } finally {
      root.removeAppender(appender);
    }
    assertTrue(log.toString().contains("ERROR org.apache.kafka"), "nothing was logged");
    assertEquals(List.of(), Secrets.linesThatShowAny(log.toString(), Files.readString(token)));
  }
}

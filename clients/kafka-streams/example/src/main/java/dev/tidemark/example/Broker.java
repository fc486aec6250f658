package dev.tidemark.example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;

/** A real Kafka broker that is its own controller. Started again in its folder, it recovers. */
final class Broker {
  private Broker() {}

  static void run(List<String> words) throws IOException {
    Options options = new Options(words, "dir", "listen", "also-listen");
    Path dir = Files.createDirectories(Path.of(options.text("dir")));
    String address = options.find("listen").orElse("127.0.0.1:9092");
    String listeners =
        "PLAINTEXT://" + address + options.find("also-listen").map(more -> "," + more).orElse("");
    Properties properties = properties(dir.resolve("logs"), listeners);
    properties.putAll(options.properties());
    if (!Files.exists(dir.resolve("logs/meta.properties"))) {
      format(dir.resolve("server.properties"), properties);
    }
    KafkaRaftServer server = new KafkaRaftServer(KafkaConfig.fromProps(properties), Time.SYSTEM);
    server.startup();
    Runtime.getRuntime().addShutdownHook(new Thread(server::shutdown));
    System.out.println("listening on " + address);
    server.awaitShutdown();
  }

  /** Kafka's defaults, but for one machine and for starting quickly. */
  private static Properties properties(Path logs, String listeners) throws IOException {
    String controller = Addresses.reserve();
    Properties properties = new Properties();
    properties.put("process.roles", "broker,controller");
    properties.put("node.id", "1");
    properties.put("controller.quorum.voters", "1@" + controller);
    properties.put("controller.listener.names", "CONTROLLER");
    properties.put("listeners", listeners + ",CONTROLLER://" + controller);
    properties.put("advertised.listeners", listeners);
    properties.put(
        "listener.security.protocol.map",
        "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL,SASL_SSL:SASL_SSL");
    properties.put("log.dirs", logs.toString());
    properties.put("auto.create.topics.enable", "false");
    properties.put("group.initial.rebalance.delay.ms", "0");
    properties.put("log.cleaner.dedupe.buffer.size", String.valueOf(16 << 20));
    properties.put("offsets.topic.num.partitions", "1");
    properties.put("offsets.topic.replication.factor", "1");
    properties.put("transaction.state.log.min.isr", "1");
    properties.put("transaction.state.log.num.partitions", "1");
    properties.put("transaction.state.log.replication.factor", "1");
    return properties;
  }

  private static void format(Path file, Properties properties) throws IOException {
    try (var out = Files.newBufferedWriter(file)) {
      properties.store(out, null);
    }
    String[] words = {"format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + file};
    if (StorageTool.execute(words, System.err) != 0) {
      throw new IOException("cannot format the broker's folder");
    }
  }
}

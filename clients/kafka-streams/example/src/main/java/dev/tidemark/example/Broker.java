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

/**
 * A real Kafka broker that is also a controller, alone or in a cluster that replicates every topic
 * to all its brokers. Started again in its folder, it recovers.
 */
final class Broker {
  private Broker() {}

  static void run(List<String> words) throws IOException {
    Started started = start(words);
    Runtime.getRuntime().addShutdownHook(new Thread(started.server::shutdown));
    System.out.println("listening on " + started.address);
    started.server.awaitShutdown();
  }

  record Started(KafkaRaftServer server, String address) {}

  /** In this process. */
  static Started start(List<String> words) throws IOException {
    Options options = new Options(words, "dir", "listen", "also-listen", "id", "controllers");
    Path dir = Files.createDirectories(Path.of(options.text("dir")));
    String listen = options.find("listen").orElse("127.0.0.1:9092");
    String address = listen.equals("any") ? PortReservations.reserve() : listen;
    String listeners =
        "PLAINTEXT://" + address + options.find("also-listen").map(more -> "," + more).orElse("");
    var given = options.find("controllers");
    var controllers =
        List.of((given.isPresent() ? given.get() : PortReservations.reserve()).split(","));
    Properties properties =
        properties(dir.resolve("logs"), listeners, options.number("id", 1), controllers);
    properties.putAll(options.properties());
    if (!Files.exists(dir.resolve("logs/meta.properties"))) {
      // All brokers of a cluster must be formatted with the same id.
      format(dir.resolve("server.properties"), properties, new Uuid(1, controllers.hashCode()));
    }
    KafkaRaftServer server = new KafkaRaftServer(KafkaConfig.fromProps(properties), Time.SYSTEM);
    server.startup();
    return new Started(server, address);
  }

  /** Kafka's defaults, but for one machine and for starting quickly. */
  private static Properties properties(
      Path logs, String listeners, int id, List<String> controllers) {
    String controller = controllers.get(id - 1);
    var voters = controllers.stream().map(it -> controllers.indexOf(it) + 1 + "@" + it).toList();
    String replicas = String.valueOf(controllers.size());
    String majority = String.valueOf(controllers.size() / 2 + 1);
    Properties properties = new Properties();
    properties.put("process.roles", "broker,controller");
    properties.put("node.id", String.valueOf(id));
    properties.put("controller.quorum.voters", String.join(",", voters));
    properties.put("controller.listener.names", "CONTROLLER");
    properties.put("listeners", listeners + ",CONTROLLER://" + controller);
    properties.put("advertised.listeners", listeners);
    properties.put(
        "listener.security.protocol.map",
        "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL,SASL_SSL:SASL_SSL");
    properties.put("log.dirs", logs.toString());
    properties.put("auto.create.topics.enable", "false");
    properties.put("group.initial.rebalance.delay.ms", "0");
    // With group.protocol=streams, these are the broker's to set and not the job's.
    properties.put("group.streams.initial.rebalance.delay.ms", "0");
    properties.put("group.streams.min.session.timeout.ms", "1000");
    properties.put("group.streams.session.timeout.ms", "6000");
    properties.put("group.streams.min.heartbeat.interval.ms", "500");
    properties.put("group.streams.heartbeat.interval.ms", "500");
    properties.put("log.cleaner.dedupe.buffer.size", String.valueOf(16 << 20));
    properties.put("default.replication.factor", replicas);
    properties.put("min.insync.replicas", majority);
    properties.put("offsets.topic.num.partitions", "1");
    properties.put("offsets.topic.replication.factor", replicas);
    properties.put("transaction.state.log.min.isr", majority);
    properties.put("transaction.state.log.num.partitions", "1");
    properties.put("transaction.state.log.replication.factor", replicas);
    return properties;
  }

  private static void format(Path file, Properties properties, Uuid cluster) throws IOException {
    try (var out = Files.newBufferedWriter(file)) {
      properties.store(out, null);
    }
    String[] words = {"format", "--cluster-id=" + cluster, "--config=" + file};
    if (StorageTool.execute(words, System.err) != 0) {
      throw new IOException("cannot format the broker's folder");
    }
  }
}

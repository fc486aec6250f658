package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** Runs the module {@code spring-example}, on the Kafka Streams that Spring Boot brings. */
class SpringBootTest {
  private static final Path BUILD = Path.of("..", "spring-example", "target");

  /** A file that lists the job's jars. scripts/kafka-matrix has one for each version. */
  private static final Path JARS =
      Path.of(System.getProperty("tidemark.spring.classpath", BUILD + "/classpath"));

  @Test
  void aDependencyAndAPropertyMoveAJobToTidemark() throws Exception {
    var plan = LocalCluster.Plan.small(1, "", "--tree-memory 32MiB --threads 1");
    try (var cluster = new LocalCluster(Path.of("target", "trials"), plan);
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", cluster.kafka),
                new StringSerializer(),
                new StringSerializer())) {
      cluster.isKept = true;
      cluster.create(JobInstance.INPUT, 1, Map.of());
      for (int count = 1; count <= 2; count++) {
        producer.send(new ProducerRecord<>(JobInstance.INPUT, "card", "payment")).get();
        ChildProcess job = start(cluster, "spring-" + count);
        job.await("counted card " + count);
        cluster.await("counting", count);
        job.stop();
      }
      String said = cluster.operate("verify counting").result();
      assertTrue(said.contains("1 agree with the log, 0 not compared"), said);
      cluster.isKept = false;
    }
  }

  private static ChildProcess start(LocalCluster cluster, String name) throws Exception {
    String words =
        """
        --spring.kafka.bootstrap-servers=%s --spring.kafka.streams.state-dir={dir} \
        --spring.kafka.streams.properties.tidemark.nodes=%s \
        --spring.kafka.streams.properties.processing.guarantee=exactly_once_v2 \
        --spring.kafka.streams.properties.commit.interval.ms=100 \
        --spring.kafka.streams.properties.session.timeout.ms=6000"""
            .formatted(cluster.kafka, cluster.nodeAddresses());
    String classPath = BUILD.resolve("classes") + File.pathSeparator + Files.readString(JARS);
    String main = "dev.tidemark.example.spring.CountingJob";
    return cluster.java(name, LocalCluster.SMALL_JVM, classPath, main, words);
  }
}

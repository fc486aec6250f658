package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the module {@code spring-example}, on the Kafka Streams that Spring Boot brings. */
class SpringBootTest {
  private static final String MAIN = "dev.tidemark.example.spring.CountingJob";
  private static final Path BUILD =
      Path.of("..", "spring-example", System.getProperty("tidemark.target", "target"));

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

  @Test
  void aJobThatChoosesNoGuaranteeStopsAtItsStart(@TempDir Path dir) throws Exception {
    Path none = Files.createFile(dir.resolve("none.properties"));
    var command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            classPath(),
            MAIN,
            "--spring.config.location=" + none,
            "--spring.application.name=counting",
            "--spring.kafka.bootstrap-servers=127.0.0.1:1",
            "--spring.kafka.streams.state-dir=" + dir,
            "--spring.kafka.streams.properties.tidemark.nodes=127.0.0.1:1");
    Path output = dir.resolve("output");
    Process job =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertTrue(job.waitFor(3, TimeUnit.MINUTES), "the job has not stopped");
    } finally {
      job.destroyForcibly();
    }
    String said = Files.readString(output);
    assertTrue(job.exitValue() != 0 && said.contains("Set processing.guarantee"), said);
  }

  private static String classPath() throws Exception {
    return BUILD.resolve("classes") + File.pathSeparator + Files.readString(JARS);
  }

  private static ChildProcess start(LocalCluster cluster, String name) throws Exception {
    String words =
        """
        --spring.kafka.bootstrap-servers=%s --spring.kafka.streams.state-dir={dir} \
        --spring.kafka.streams.properties.tidemark.nodes=%s \
        --spring.kafka.streams.properties.commit.interval.ms=100 \
        --spring.kafka.streams.properties.session.timeout.ms=6000"""
            .formatted(cluster.kafka, cluster.nodeAddresses());
    return cluster.java(name, LocalCluster.SMALL_JVM, classPath(), MAIN, words);
  }
}

package dev.tidemark.example;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Takes the job from RocksDB to Tidemark while it runs, and then kills an instance and a node. */
final class Demo {
  private static final String JOB = "fraud";
  private static final int PARTITIONS = 2;
  private static final int EVENTS_PER_SECOND = 2000;

  private Demo() {}

  static void run(List<String> words) throws Exception {
    var options = new Options(words, "dir");
    try (var cluster =
        new LocalCluster(LocalCluster.folder(options), LocalCluster.Plan.small(1, "", ""))) {
      System.out.printf(
          "Kafka is at %s, and Tidemark at %s.%n", cluster.kafka, cluster.nodeAddresses());
      System.out.printf("The processes' logs are in %s.%n", cluster.dir);
      cluster.create(JobInstance.INPUT, PARTITIONS, Map.of());
      cluster.create(FraudTopology.output(JOB), PARTITIONS, Map.of());
      try (var generator =
          new EventGenerator(
              cluster.kafka,
              JobInstance.INPUT,
              new EventGenerator.Shape(100_000, false, EVENTS_PER_SECOND),
              System.nanoTime())) {
        generator.flow(EVENTS_PER_SECOND);
        tour(cluster);
      }
      System.out.print(
          "\n$ tidemark verify " + JOB + "\n" + cluster.operate("verify " + JOB).result());
    }
  }

  private static void tour(LocalCluster cluster) throws Exception {
    step("The job starts on RocksDB.");
    ChildProcess old = cluster.instance("rocksdb", JOB, false, "");
    watch(cluster);

    step("Its state is imported while it runs.");
    String command = "import " + JOB + " --follow" + FraudTopology.STORE_FLAGS;
    ChildProcess importer = cluster.operate(command);
    importer.await("caught up");
    System.out.print("$ tidemark " + command + "\n" + importer.output());

    step("It is restarted with Tidemark.configure, and an empty disk.");
    old.stop();
    ChildProcess first = cluster.instance("first", JOB, true, "");
    watch(cluster);
    System.out.println("  the import ends: " + importer.result().lines().reduce("", (a, b) -> b));

    step("The instance is killed. Another takes its tasks, once Kafka has noticed.");
    first.kill();
    ChildProcess second = cluster.instance("second", JOB, true, "");
    watch(cluster);

    step("A store node is killed.");
    cluster.nodes.get(0).kill();
    watch(cluster);
    second.stop();
  }

  private static void step(String text) {
    System.out.println("\n" + text);
  }

  private static void watch(LocalCluster cluster) throws Exception {
    cluster.await(JOB, cluster.committed(JOB) + EVENTS_PER_SECOND);
    for (int second = 0; second < 3; second++) {
      System.out.printf("  %,d events are committed%n", cluster.committed(JOB));
      Wait.pause(Duration.ofSeconds(1));
    }
  }
}

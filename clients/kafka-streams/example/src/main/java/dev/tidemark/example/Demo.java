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
    try (var site = new Site(Site.folder(options), Site.Plan.small(1, "", ""))) {
      System.out.printf("Kafka is at %s, and Tidemark at %s.%n", site.kafka, site.nodeAddresses());
      System.out.printf("The processes' logs are in %s.%n", site.dir);
      site.create(Instance.INPUT, PARTITIONS, Map.of());
      site.create(Fraud.output(JOB), PARTITIONS, Map.of());
      try (var feed =
          new Feed(
              site.kafka,
              Instance.INPUT,
              new Feed.Shape(100_000, false, EVENTS_PER_SECOND),
              System.nanoTime())) {
        feed.flow(EVENTS_PER_SECOND);
        tour(site);
      }
      System.out.print(
          "\n$ tidemark verify " + JOB + "\n" + site.operate("verify " + JOB).result());
    }
  }

  private static void tour(Site site) throws Exception {
    step("The job starts on RocksDB.");
    Child old = site.instance("rocksdb", JOB, false, "");
    watch(site);

    step("Its state is imported while it runs.");
    Child importer = site.operate("import " + JOB + " --follow");
    importer.await("in step");
    System.out.print("$ tidemark import " + JOB + " --follow\n" + importer.output());

    step("It is restarted with Tidemark.configure, and an empty disk.");
    old.stop();
    Child first = site.instance("first", JOB, true, "");
    watch(site);
    System.out.println("  the import ends: " + importer.result().lines().reduce("", (a, b) -> b));

    step("The instance is killed. Another takes its tasks, once Kafka has noticed.");
    first.kill();
    Child second = site.instance("second", JOB, true, "");
    watch(site);

    step("A store node is killed.");
    site.nodes.get(0).kill();
    watch(site);
    second.stop();
  }

  private static void step(String text) {
    System.out.println("\n" + text);
  }

  private static void watch(Site site) throws Exception {
    site.await(JOB, site.committed(JOB) + EVENTS_PER_SECOND);
    for (int second = 0; second < 3; second++) {
      System.out.printf("  %,d events are committed%n", site.committed(JOB));
      Wait.pause(Duration.ofSeconds(1));
    }
  }
}

package dev.tidemark.example;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * How soon one large task runs on a new instance with an empty disk. The clock starts when the task
 * is assigned, and stops when an event has gone through its stores. Both kinds of store take turns
 * in one job, so they have the same changelog, and input keeps coming.
 */
final class Move {
  private static final String JOB = "fraud";

  /** With a card's name, a row has 200 bytes. They do not compress. */
  private static final int VALUE_BYTES = 184;

  private static final int ROW_BYTES = 200;
  private static final int EVENTS_PER_SECOND = 2500;

  private final Site site;
  private final String properties;
  private final boolean crashes;
  private int instances;

  private Move(Site site, Options options) {
    this.site = site;
    properties = options.propertyWords();
    crashes = options.find("by").orElse("stop").equals("kill");
  }

  static void run(List<String> words) throws Exception {
    var options = new Options(words, "dir", "runs", "megabytes", "by", "only", "java", "node");
    int cards = (int) (options.number("megabytes", 5000) * 1_000_000L / ROW_BYTES);
    try (var site = new Site(Site.folder(options), Site.Plan.timed(options, ""))) {
      var bench = new Move(site, options);
      bench.fill(cards);
      var seconds =
          Map.of(Engine.ROCKSDB, new ArrayList<Double>(), Engine.TIDEMARK, new ArrayList<Double>());
      try (var feed =
          new Feed(
              site.kafka,
              Instance.INPUT,
              new Feed.Shape(cards, false, EVENTS_PER_SECOND),
              System.nanoTime())) {
        feed.flow(EVENTS_PER_SECOND);
        System.out.println(
            "store      ready after   committed after   the process's start to ready");
        for (int round = 0; round < options.number("runs", 3); round++) {
          // It has the task while the store catches up with what RocksDB's run has written.
          bench.hold(Engine.TIDEMARK, false);
          for (Engine engine : List.of(Engine.TIDEMARK, Engine.ROCKSDB)) {
            if (Engine.chosen(options).contains(engine)) {
              seconds.get(engine).add(bench.hold(engine, true));
            }
          }
        }
      }
      double ours = Engine.median(seconds.get(Engine.TIDEMARK));
      double ratio = Engine.median(seconds.get(Engine.ROCKSDB)) / ours;
      System.out.printf(
          "Tidemark is ready after %.2f s, %.0f times sooner, by the medians%n", ours, ratio);
    }
  }

  /** Writes the changelog that a job would have left, with nothing for compaction to remove. */
  private void fill(int cards) throws Exception {
    String changelog = JOB + "-" + Fraud.CARDS + "-changelog";
    site.create(changelog, 1, Map.of("cleanup.policy", "compact"));
    site.create(Instance.INPUT, 1, Map.of());
    site.create(Fraud.output(JOB), 1, Map.of());
    Map<String, Object> config = Map.of("bootstrap.servers", site.kafka, "batch.size", 1 << 19);
    var random = new SplittableRandom();
    Future<?> last = null;
    try (var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int rank = 1; rank <= cards; rank++) {
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        byte[] card = Feed.card(rank).getBytes(StandardCharsets.UTF_8);
        last = producer.send(new ProducerRecord<>(changelog, 0, card, value));
      }
    }
    last.get();
    long began = System.nanoTime();
    site.operate("import " + JOB).result();
    double seconds = (System.nanoTime() - began) / 1e9;
    System.out.printf(
        "imported %,d rows in %.1f s: %.0f MB/s%n",
        cards, seconds, cards / 1e6 * ROW_BYTES / seconds);
  }

  /**
   * Lets a new instance have the task for some seconds' worth of events. Gives its time to ready.
   */
  private double hold(Engine engine, boolean isShown) throws Exception {
    String name = engine + "-" + instances++;
    long before = site.committed(JOB);
    long startedMs = System.currentTimeMillis();
    Child instance = site.instance(name, JOB, engine == Engine.TIDEMARK, properties);
    long assignedMs = Long.parseLong(instance.await(Clients.ASSIGNED));
    long readyMs = Long.parseLong(instance.await(Deduplicator.READY));
    site.await(JOB, before + 1);
    long committedMs = System.currentTimeMillis();
    if (isShown) {
      System.out.printf(
          "%-8s %11.2f s %15.2f s %28.2f s%n",
          engine,
          (readyMs - assignedMs) / 1e3,
          (committedMs - assignedMs) / 1e3,
          (readyMs - startedMs) / 1e3);
    }
    site.await(JOB, before + (isShown ? 1 : 4) * EVENTS_PER_SECOND);
    if (crashes) {
      instance.kill();
    } else {
      instance.stop();
    }
    instance.showTroubles();
    site.wipe(name);
    return (readyMs - assignedMs) / 1e3;
  }
}

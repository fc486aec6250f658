package dev.tidemark.example;

import dev.tidemark.streams.TidemarkReader;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serdes;

/** Times a {@link TidemarkReader} on a key-value store, with keys that are drawn evenly. */
final class ReaderBenchmark {
  private static final int BATCH_KEYS = 100;

  private ReaderBenchmark() {}

  static void run(List<String> words) throws Exception {
    var options = new Options(words, "dir", "megabytes", "seconds", "node");
    int cards = MoveBenchmark.cardsFor(options.number("megabytes", 1000));
    var time = Duration.ofSeconds(options.number("seconds", 5));
    var plan =
        LocalCluster.Plan.timed(options, "--memory 256MiB --cache-dir {dir} --cache-size 1TiB");
    try (var cluster = new LocalCluster(LocalCluster.folder(options), plan, Duration.ofMillis(1))) {
      MoveBenchmark.fill(cluster, cards);
      var props = new Properties();
      props.put("application.id", MoveBenchmark.JOB);
      props.put("tidemark.nodes", cluster.nodeAddresses());
      try (var reader = new TidemarkReader(props)) {
        var store =
            reader.keyValueStore(FraudTopology.CARDS, 1, Serdes.String(), Serdes.ByteArray());
        Supplier<String> card =
            () -> EventGenerator.card(1 + ThreadLocalRandom.current().nextInt(cards));
        LongSupplier getAll =
            () ->
                store.getAll(Stream.generate(card).limit(BATCH_KEYS).toList()).stream()
                    .filter(Objects::nonNull)
                    .count();
        LongSupplier first =
            () -> {
              try (var rows = store.range(card.get(), null)) {
                return rows.limit(1).count();
              }
            };
        System.out.println("read            threads   rows a second   median, ms   p99, ms");
        for (int threads : List.of(1, 16)) {
          time("get", threads, time, 1, () -> store.get(card.get()) == null ? 0 : 1);
          time("getAll of " + BATCH_KEYS, threads, time, BATCH_KEYS, getAll);
          time("a range's first", threads, time, 1, first);
        }
        time("all rows", 1, time, cards, () -> store.range(null, null).count());
      }
    }
  }

  /** Each {@code read} must find as many {@code rows}. */
  private static void time(String name, int threads, Duration time, long rows, LongSupplier read)
      throws Exception {
    long began = System.nanoTime();
    Callable<LongStream> work =
        () -> {
          var nanos = LongStream.builder();
          for (long start; (start = System.nanoTime()) - began < time.toNanos(); ) {
            if (read.getAsLong() != rows) {
              throw new IllegalStateException(name + " has not found " + rows + " rows");
            }
            nanos.add(System.nanoTime() - start);
          }
          return nanos.build();
        };
    var pool = Executors.newFixedThreadPool(threads);
    var all = LongStream.empty();
    try {
      for (var done : pool.invokeAll(Collections.nCopies(threads, work))) {
        all = LongStream.concat(all, done.get());
      }
    } finally {
      pool.shutdown();
    }
    double seconds = (System.nanoTime() - began) / 1e9;
    long[] nanos = all.sorted().toArray();
    System.out.printf(
        "%-15s %7d %,15.0f %12.1f %9.1f%n",
        name,
        threads,
        rows * nanos.length / seconds,
        nanos[nanos.length / 2] / 1e6,
        nanos[(int) (nanos.length * 0.99)] / 1e6);
  }
}

package dev.tidemark.streams;

import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.migration.StoreFolders;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Streams trusts the offsets in its {@code .checkpoint} files: before 4.3 always, and since then
 * for a store behind a job's own wrapper. Neither Tidemark nor RocksDB may skip records for that.
 */
class CheckpointFilesTest {
  @ParameterizedTest
  @CsvSource({
    "3.9.2, plain, exactly_once_v2",
    "3.9.2, windows, at_least_once",
    "4.2.2, plain, at_least_once",
    "4.2.2, windows, exactly_once_v2",
    "built, wrapped, exactly_once_v2",
    "built, wrapped, at_least_once"
  })
  void aJobKeepsItsStateOnTheWayToTidemarkAndBack(String version, String store, String guarantee)
      throws Exception {
    assertEquals("11 2 32", OlderStreams.run(version, ThereAndBack.class, store, guarantee));
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.2, dsl, at_least_once",
    "4.2.2, dsl, exactly_once_v2",
    "built, wrapped, exactly_once_v2"
  })
  void rocksDbRestoresAllOfATaskThatRanElsewhereInBetween(
      String version, String store, String guarantee) throws Exception {
    assertEquals("11 2 32", OlderStreams.run(version, Elsewhere.class, store, guarantee));
  }

  /** A kill in between would leave RocksDB a store that lacks files, or segments. */
  @ParameterizedTest
  @CsvSource({"rocksdb/s, rocksdb/s", "s, s/s.60000"})
  void aMovedStoresFolderIsGoneBeforeAnyOfItsFiles(String folder, String files, @TempDir Path task)
      throws Exception {
    Files.createFile(Files.createDirectories(task.resolve(files)).resolve("000010.sst"));
    var parent = task.resolve(folder).getParent();
    try (var watcher = task.getFileSystem().newWatchService()) {
      parent.register(watcher, ENTRY_DELETE);
      task.resolve(files).register(watcher, ENTRY_DELETE);
      new StoreFolders(task.toFile(), "s").setAside();
      assertEquals(parent, watcher.take().watchable());
    }
    try (var left = Files.walk(task)) {
      var kept = task.resolve("tidemark-moved-s/" + files.replace("rocksdb/", "") + "/000010.sst");
      assertEquals(List.of(kept), left.filter(Files::isRegularFile).toList());
    }
  }

  /** One instance with one {@code state.dir}. */
  public static final class ThereAndBack extends Job {
    public ThereAndBack(List<String> args) {
      super(args);
    }

    @Override
    public String call() throws IOException {
      var answers = ask("first", false, "ab") + " " + ask("first", true, "a");
      deleteMovedStore("first");
      return answers + " " + ask("first", false, "ab");
    }
  }

  /** The first instance starts with Tidemark, and is stopped before it has had the task. */
  public static final class Elsewhere extends Job {
    public Elsewhere(List<String> args) {
      super(args);
    }

    @Override
    public String call() throws IOException {
      var answers = ask("first", false, "ab") + " ";
      try (var second = start("second", true)) {
        answers += ask(second, "a");
        try (var first = start("first", true)) {
          first.await("the join", () -> first.streams.state() == KafkaStreams.State.RUNNING);
        }
      }
      deleteMovedStore("first");
      return answers + " " + ask("first", false, "ab");
    }
  }

  /** Joins the values of each key. */
  abstract static class Job implements Callable<String> {
    private static final Duration HOUR = Duration.ofHours(1);

    private final String job = DevCluster.newJob();
    private final String store;
    private final String guarantee;

    Job(List<String> args) {
      store = args.get(0);
      guarantee = args.get(1);
      Broker.create(1, job + "-in", job + "-out");
    }

    String ask(String instance, boolean onTidemark, String keys) {
      try (var running = start(instance, onTidemark)) {
        return ask(running, keys);
      }
    }

    /** Sends a record of each of the letters, and returns how many each has had. */
    String ask(Instance instance, String keys) {
      var counts = new StringBuilder();
      for (var key : keys.split("")) {
        int earlier = Broker.committed(job + "-out").size();
        Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", 0, 1L, key, "v"));
        instance.await("the answer", () -> Broker.committed(job + "-out").size() > earlier);
        counts.append(Broker.committed(job + "-out").get(earlier).value().length());
      }
      return counts.toString();
    }

    /** Step 4 of the guide. */
    void deleteMovedStore(String instance) throws IOException {
      var task = stateDir(instance).resolve(job + "/0_0");
      Utils.delete(task.resolve(store.equals("windows") ? "sums" : "rocksdb/sums").toFile());
    }

    private Path stateDir(String instance) {
      return DevCluster.shared().folder.resolve(instance + "-" + job);
    }

    Instance start(String instance, boolean onTidemark) {
      var builder = new StreamsBuilder();
      var input = builder.<String, String>stream(job + "-in").groupByKey();
      if (store.equals("windows")) {
        var windows =
            onTidemark
                ? TidemarkStores.persistentWindowStore("sums", HOUR, HOUR, false)
                : Stores.persistentWindowStore("sums", HOUR, HOUR, false);
        input
            .windowedBy(TimeWindows.ofSizeWithNoGrace(HOUR))
            .reduce(String::concat, Materialized.as(windows))
            .toStream((window, sum) -> window.key())
            .to(job + "-out");
      } else {
        input.reduce(String::concat, keyValues(onTidemark)).toStream().to(job + "-out");
      }
      var settings =
          Map.<String, Object>of(
              "processing.guarantee",
              guarantee,
              "commit.interval.ms",
              100,
              "state.dir",
              stateDir(instance).toString());
      var props =
          onTidemark ? Instance.onTidemark(job, settings) : Instance.onRocksDb(job, settings);
      return new Instance(builder.build(), props);
    }

    private Materialized<String, String, KeyValueStore<Bytes, byte[]>> keyValues(boolean remote) {
      var plain =
          remote
              ? TidemarkStores.persistentKeyValueStore("sums")
              : Stores.persistentKeyValueStore("sums");
      return switch (store) {
        case "plain" -> Materialized.as(plain);
        case "wrapped" -> Materialized.as(new WrappingSupplier(plain));
        default -> Materialized.as("sums");
      };
    }
  }

  private record WrappingSupplier(KeyValueBytesStoreSupplier inner)
      implements KeyValueBytesStoreSupplier {
    @Override
    public String name() {
      return inner.name();
    }

    @Override
    public KeyValueStore<Bytes, byte[]> get() {
      return new Wrapper(inner.get()).as(KeyValueStore.class);
    }

    @Override
    public String metricsScope() {
      return inner.metricsScope();
    }
  }

  /** As a wrapper that was written before 4.3 is: it knows nothing of offsets. */
  private static final class Wrapper extends ForwardingProxy<KeyValueStore<Bytes, byte[]>> {
    Wrapper(KeyValueStore<Bytes, byte[]> inner) {
      super(inner);
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      return switch (method.getName()) {
        case "managesOffsets" -> false;
        case "committedOffset", "commit" -> null;
        default -> forward(method, args);
      };
    }
  }
}

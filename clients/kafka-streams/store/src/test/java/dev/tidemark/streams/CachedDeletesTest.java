package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.internals.WrappedStateStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The store has a, b, c and d. Its record cache has e, and deletes of b and of f, which is absent.
 */
class CachedDeletesTest {
  private static final Duration HOUR = Duration.ofHours(1);

  private static final class Scanner extends ContextualProcessor<String, String, String, String> {
    @Override
    public void process(Record<String, String> record) {
      KeyValueStore<String, String> rows = context().getStateStore("rows");
      WindowStore<String, String> windows = context().getStateStore("windows");
      // In 3.9, the outermost layer has no backward scans.
      WrappedStateStore<SessionStore<String, String>, ?, ?> outermost =
          context().getStateStore("sessions");
      var sessions = outermost.wrapped();
      for (var write : record.value().split(" ")) {
        var key = write.substring(1);
        var value = write.startsWith("+") ? key : null;
        long time = key.charAt(0);
        rows.put(key, value);
        windows.put("k", value, time);
        sessions.put(new Windowed<>("k", new SessionWindow(time, time)), value);
      }
      var scans =
          Stream.of(
              rows.all(),
              rows.range("a", "z"),
              windows.all(),
              windows.fetch("k", 0, 999),
              sessions.fetch("k"),
              sessions.fetch("a", "z"),
              rows.reverseAll(),
              rows.reverseRange("a", "z"),
              windows.backwardAll(),
              windows.backwardFetch("k", 0, 999),
              sessions.backwardFetch("k"),
              sessions.backwardFetch("a", "z"));
      context().forward(record.withValue(scans.map(Scanner::values).collect(Collectors.joining())));
    }

    private static String values(KeyValueIterator<?, String> scan) {
      try (scan) {
        var values = new StringBuilder();
        scan.forEachRemaining(row -> values.append(row.value));
        return values + " ";
      }
    }
  }

  public record Story(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(1, job, out);
      var text = Serdes.String();
      var builder = new StreamsBuilder();
      Stream.of(
              Stores.keyValueStoreBuilder(
                  TidemarkStores.persistentKeyValueStore("rows"), text, text),
              Stores.windowStoreBuilder(
                  TidemarkStores.persistentWindowStore("windows", HOUR, HOUR, false), text, text),
              Stores.sessionStoreBuilder(
                  TidemarkStores.persistentSessionStore("sessions", HOUR), text, text))
          .forEach(store -> builder.addStateStore(store.withCachingEnabled()));
      builder.<String, String>stream(job)
          .process(Scanner::new, "rows", "windows", "sessions")
          .to(out);
      try (var instance = new Instance(builder.build(), Instance.onTidemark(job, Map.of()))) {
        for (var writes : List.of("+a +b +c +d", "-b +e -f")) {
          int earlier = Broker.committed(out).size();
          Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 1L, "k", writes));
          instance.await("the scans", () -> Broker.committed(out).size() > earlier);
        }
      }
      return Broker.committed(out).get(1).value();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.9.2", OlderStreams.BUILT})
  void noScanShowsARowThatTheRecordCacheHasDeleted(String version) throws Exception {
    assertEquals("acde ".repeat(6) + "edca ".repeat(6), OlderStreams.run(version, Story.class));
  }
}

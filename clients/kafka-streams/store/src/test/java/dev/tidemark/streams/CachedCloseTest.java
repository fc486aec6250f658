package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.tidemark.client.DevCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.ValueTransformerWithKey;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.TimestampedKeyValueStore;
import org.apache.kafka.streams.state.ValueAndTimestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A {@code close} writes three rows to a record cache, which forwards to closed processors. */
class CachedCloseTest {
  private static final class SavesThreeRows
      extends ContextualProcessor<String, String, Void, Void> {
    @Override
    public void process(Record<String, String> record) {}

    @Override
    public void close() {
      TimestampedKeyValueStore<String, Long> store = context().getStateStore("s");
      List.of("x", "y", "z").forEach(key -> store.put(key, ValueAndTimestamp.make(1L, 1)));
    }
  }

  private static final class FreesItsResources
      extends ContextualProcessor<String, String, String, String> {
    private boolean isClosed;

    @Override
    public void process(Record<String, String> record) {
      assertFalse(isClosed);
      context().forward(record);
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private static final class Transformer
      implements ValueTransformerWithKey<String, String, String> {
    @Override
    public void init(org.apache.kafka.streams.processor.ProcessorContext context) {}

    @Override
    public String transform(String key, String value) {
      return value;
    }

    @Override
    public void close() {}
  }

  /** Gives the keys of the changelog, and those of the output. */
  public record Story(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(1, job, job + "-other", out);
      var builder = new StreamsBuilder();
      var input = builder.<String, String>stream(job);
      var table = input.groupByKey().count(Materialized.as("s"));
      var other = builder.<String, String>table(job + "-other");
      if (args.get(2).equals("transformed")) {
        other = other.transformValues(Transformer::new);
      }
      // The DSL's join has a close of its own.
      var counts = table.leftJoin(other, (count, none) -> "" + count).toStream();
      (args.get(2).equals("own") ? counts.process(FreesItsResources::new) : counts).to(out);
      input.process(SavesThreeRows::new, "s");
      Map<String, Object> settings =
          Map.of("processing.guarantee", args.get(1), "commit.interval.ms", 100);
      var props =
          args.get(0).equals("RocksDB")
              ? Instance.onRocksDb(job, settings)
              : Instance.onTidemark(job, settings);
      try (var instance = new Instance(builder.build(), props)) {
        Broker.PRODUCER.send(new ProducerRecord<>(job, "k", ""));
        instance.await("the count", () -> !Broker.committed(out).isEmpty());
      }
      return keys(job + "-s-changelog") + " " + keys(out);
    }

    private static String keys(String topic) {
      return Broker.committed(topic).stream()
          .map(ConsumerRecord::key)
          .collect(Collectors.joining());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "built,exactly_once_v2",
    "built,at_least_once",
    "3.9.2,exactly_once_v2",
    "3.9.2,at_least_once"
  })
  void allRowsOfACloseAreLoggedAndForwarded(String version, String guarantee) throws Exception {
    assertEquals("kxyz kxyz", OlderStreams.run(version, Story.class, "Tidemark", guarantee, "dsl"));
  }

  /** A transaction takes all of a close or nothing. */
  @ParameterizedTest
  @CsvSource({"exactly_once_v2,k k", "at_least_once,kxyz k"})
  void aProcessorOfTheJobsWhoseOwnCloseHasRunGetsNoneOfThem(String guarantee, String keys) {
    assertEquals(keys, new Story(List.of("Tidemark", guarantee, "own")).call());
  }

  @Test
  void norDoesAJoinThatHasClosedATransformerOfTheJobs() {
    assertEquals("k k", new Story(List.of("Tidemark", "exactly_once_v2", "transformed")).call());
  }

  private static final class ForwardsInClose
      extends ContextualFixedKeyProcessor<String, String, String> {
    private final List<FixedKeyRecord<String, String>> batch = new ArrayList<>();

    @Override
    public void process(FixedKeyRecord<String, String> record) {
      batch.add(record);
    }

    @Override
    public void close() {
      batch.forEach(record -> context().forward(record));
    }
  }

  @Test
  void atARebalanceTooACacheForwardsBeforeTheNextProcessorCloses() {
    var job = DevCluster.newJob();
    Broker.create(2, job);
    Broker.create(1, job + "-seen", job + "-out");
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job);
    input.to(job + "-seen");
    input
        .processValues(ForwardsInClose::new)
        .groupByKey()
        .reduce(String::concat)
        .toStream()
        .process(FreesItsResources::new)
        .to(job + "-out");
    List.of(0, 1).forEach(task -> Broker.PRODUCER.send(new ProducerRecord<>(job, task, "k", "")));
    try (var instance = new Instance(builder.build(), Instance.onTidemark(job, Map.of()))) {
      instance.await("the input", () -> Broker.committed(job + "-seen").size() == 2);
      instance.streams.addStreamThread();
      instance.await(
          "a task on each thread",
          () ->
              instance.streams.metadataForLocalThreads().stream()
                  .allMatch(it -> it.activeTasks().size() == 1));
    }
    assertEquals("kk", Story.keys(job + "-out"));
  }

  @Test
  void onRocksDbOnlyTheFirstIsLogged() {
    assertEquals("kx k", new Story(List.of("RocksDB", "at_least_once", "dsl")).call());
  }
}

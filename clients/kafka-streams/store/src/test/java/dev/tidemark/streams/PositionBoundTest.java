package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Suppressed;
import org.apache.kafka.streams.query.KeyQuery;
import org.apache.kafka.streams.query.Position;
import org.apache.kafka.streams.query.PositionBound;
import org.apache.kafka.streams.query.StateQueryRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query can ask for a store that has seen some input, even if it has not been written here. */
class PositionBoundTest {
  /** Asks for the last input and the one after it, before a move and after. */
  public record Story(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      Broker.create(1, job + "-in", job + "-out");
      for (var key : List.of("a", "b")) {
        Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", 0, key, key + "1"));
      }
      var answers = new ArrayList<String>();
      for (int run = 0; run < 2; run++) {
        try (var instance = new Instance(topology(job), Instance.onTidemark(job, Map.of()))) {
          instance.await("the rows", () -> Broker.committed(job + "-out").size() == 2);
          instance.await("the start", () -> instance.streams.state() == KafkaStreams.State.RUNNING);
          answers.add(answer(instance, "s", job + "-in", 1));
          answers.add(answer(instance, "s", job + "-in", 2));
        }
      }
      return answers.toString();
    }

    private static Topology topology(String job) {
      var builder = new StreamsBuilder();
      builder.<String, String>stream(job + "-in")
          .groupByKey()
          .reduce(String::concat, Materialized.as(TidemarkStores.persistentKeyValueStore("s")))
          .toStream()
          .to(job + "-out");
      return builder.build();
    }

    private static String answer(Instance instance, String store, String input, long offset) {
      var bound = PositionBound.at(Position.emptyPosition().withComponent(input, 0, offset));
      var query = StateQueryRequest.inStore(store).withQuery(KeyQuery.<String, String>withKey("b"));
      var result =
          instance.streams.query(query.withPositionBound(bound)).getPartitionResults().get(0);
      return result.isSuccess() ? result.getResult() : result.getFailureReason().name();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.9.2", OlderStreams.BUILT})
  void aMovedStoreIsUpToTheCommittedInputAndNoFurther(String version) throws Exception {
    assertEquals(
        "[b1, NOT_UP_TO_BOUND, b1, NOT_UP_TO_BOUND]", OlderStreams.run(version, Story.class));
  }

  @Test
  void aStoreIsNotUpToInputThatWaitsInABufferBeforeIt() {
    var job = DevCluster.newJob();
    Broker.create(1, job, job + "-out");
    var builder = new StreamsBuilder();
    var table =
        builder.table(
            job, Consumed.with(Serdes.String(), Serdes.String()), Materialized.as("first"));
    table.mapValues(value -> value, Materialized.as("beside")).toStream().to(job + "-out");
    table
        .suppress(
            Suppressed.untilTimeLimit(Duration.ofMinutes(1), Suppressed.BufferConfig.unbounded()))
        .mapValues(value -> value, Materialized.as("s"));
    Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 0L, "b", "open"));
    Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 70_000L, "a", "open"));
    Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 80_000L, "b", "blocked"));
    for (int run = 0; run < 2; run++) {
      var props = Instance.onTidemark(job, Map.of("statestore.cache.max.bytes", 0));
      try (var instance = new Instance(builder.build(), props)) {
        instance.await("the rows", () -> Broker.committed(job + "-out").size() == 3);
        instance.await("the start", () -> instance.streams.state() == KafkaStreams.State.RUNNING);
        assertEquals("blocked", Story.answer(instance, "beside", job, 2));
        assertEquals("open", Story.answer(instance, "s", job, 0));
        assertEquals("NOT_UP_TO_BOUND", Story.answer(instance, "s", job, 2));
      }
    }
  }
}

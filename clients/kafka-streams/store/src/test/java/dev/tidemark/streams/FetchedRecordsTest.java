package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.FetchedRecords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A look into a consumer's buffer shows what it returns next, and moves nothing. */
class FetchedRecordsTest {
  private static final int RECORDS = 1000;
  private static final int PEEKED = 30;

  public record Story(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var input = new TopicPartition(DevCluster.newJob(), 0);
      Broker.create(1, input.topic());
      try (var producer =
          Broker.producer(Map.of("compression.type", args.get(1), "linger.ms", 100))) {
        for (int at = 0; at < RECORDS; at++) {
          var record =
              new ProducerRecord<>(
                  input.topic(), 0, (long) at, "k" + at, at % 7 == 0 ? null : "v" + at);
          record.headers().add("number", new byte[] {(byte) at});
          producer.send(record);
        }
      }
      var config = Broker.config();
      config.putAll(Map.of("group.protocol", args.get(0), "max.poll.records", 70));
      var bytes = new ByteArrayDeserializer();
      var polled = new ArrayList<String>();
      int foretold = 0;
      try (var consumer = new KafkaConsumer<>(config, bytes, bytes)) {
        consumer.assign(List.of(input));
        consumer.seek(input, 0);
        var fetched = FetchedRecords.of(consumer).orElseThrow();
        while (polled.size() < RECORDS) {
          var next = fetched.next(PEEKED).stream().flatMap(List::stream).map(Story::show).toList();
          int before = polled.size();
          assertEquals(before, consumer.position(input));
          while (polled.size() == before) {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> polled.add(show(record)));
          }
          assertEquals(next, polled.subList(before, before + next.size()));
          foretold += next.size();
        }
      }
      assertTrue(foretold >= 10 * PEEKED, foretold + " records");
      return "" + polled.stream().distinct().count();
    }

    private static String show(ConsumerRecord<byte[], byte[]> it) {
      var value = it.value() == null ? null : new String(it.value());
      return "%d %d %s %s %s"
          .formatted(it.offset(), it.timestamp(), new String(it.key()), value, it.headers());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.0, classic, gzip",
    "4.2.2, classic, none",
    "built, classic, lz4",
    "built, consumer, none"
  })
  void itShowsTheNextPollsFirstRecords(String version, String protocol, String compression)
      throws Exception {
    assertEquals("" + RECORDS, OlderStreams.run(version, Story.class, protocol, compression));
  }
}

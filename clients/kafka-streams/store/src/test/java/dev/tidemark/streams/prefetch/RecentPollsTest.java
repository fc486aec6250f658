package dev.tidemark.streams.prefetch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.api.RecordMetadata;
import org.junit.jupiter.api.Test;

/** A thread keeps the polled records that a store may yet be read for. */
class RecentPollsTest {
  private static final TopicPartition SOURCE = new TopicPartition("in", 0);

  private record Input(String topic, int partition, long offset) implements RecordMetadata {}

  private static long firstKeptAfter(long... inHand) {
    var polls = new RecentPolls();
    for (long offset = 0; offset < 10; offset++) {
      var record = new ConsumerRecord<>(SOURCE.topic(), 0, offset, new byte[0], new byte[0]);
      polls.add(new ConsumerRecords<>(Map.of(SOURCE, List.of(record)), Map.of()), Map.of());
    }
    for (long offset : inHand) {
      polls.from(new Input(SOURCE.topic(), 0, offset));
    }
    polls.dropPassed();
    return polls.since(SOURCE, 0).get(0).offset();
  }

  @Test
  void whatStreamsStillBuffersIsKeptWhateverItsSize() {
    var polls = new RecentPolls();
    var value = new byte[(int) Constants.POLLED_BYTES_KEPT];
    for (long offset = 0; offset < 10; offset++) {
      var record = new ConsumerRecord<>(SOURCE.topic(), 0, offset, new byte[0], value);
      polls.add(
          new ConsumerRecords<>(Map.of(SOURCE, List.of(record)), Map.of()), Map.of(SOURCE, 3L));
    }
    assertEquals(3, polls.since(SOURCE, 0).get(0).offset());
  }

  @Test
  void pollsThatTheTaskHasPassedAreDropped() {
    assertEquals(6, firstKeptAfter(2, 6));
  }

  @Test
  void allAreKeptForATaskThatGoesBackToEarlierRecords() {
    assertEquals(0, firstKeptAfter(4, 2, 6));
  }
}

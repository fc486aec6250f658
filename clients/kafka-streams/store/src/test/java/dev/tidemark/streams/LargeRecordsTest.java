package dev.tidemark.streams;

import static dev.tidemark.streams.keyrules.Constants.EXCERPT_BYTES;
import static dev.tidemark.streams.keyrules.Constants.MISSES_TO_ADOPT_RULE;
import static dev.tidemark.streams.keyrules.Constants.SEARCH_STEPS_PER_POLL;
import static dev.tidemark.streams.keyrules.Constants.STEPS_PER_SEARCH;
import static dev.tidemark.streams.prefetch.Constants.POLLED_BYTES_KEPT;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.tidemark.streams.keyrules.Excerpts;
import dev.tidemark.streams.keyrules.KeyRule;
import dev.tidemark.streams.keyrules.KeyRules;
import dev.tidemark.streams.keyrules.WorkBudget;
import dev.tidemark.streams.prefetch.RecentPolls;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

/** Neither the work of prefetching nor its memory grows with the size of the input's records. */
class LargeRecordsTest {
  private final Random random = new Random(1);

  private String word(int length) {
    var letters = random.ints(length, 'a', 'z' + 1);
    return letters.mapToObj(Character::toString).collect(Collectors.joining());
  }

  /** Of JSON whose first field is the key. */
  private KeyRules.Miss<String> miss(int bytes) {
    var id = word(12);
    var json = new StringBuilder("{\"id\":\"" + id + "\",\"items\":[");
    while (json.length() < bytes) {
      json.append("{\"%s\":\"%s\",\"qty\":%d},".formatted(word(4), word(8), random.nextInt(99)));
    }
    return miss((json + "{}]}").getBytes(), id.getBytes());
  }

  private static KeyRules.Miss<String> miss(byte[] value, byte[] key) {
    return new KeyRules.Miss<>(new ConsumerRecord<>("in", 0, 0, null, value), key, Map.of());
  }

  /** A count that the search does not keep itself. Most of its work makes copies. */
  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  @Test
  void aKeyIsLearnedFromLargeDocumentsWithLittleWork() {
    var rules = new KeyRules<String>(false);
    long allocated = 0;
    for (int left = MISSES_TO_ADOPT_RULE; left > 0; left--) {
      var miss = miss(900_000);
      long before = allocatedBytes();
      rules.learn(miss);
      allocated += allocatedBytes() - before;
    }
    assertTrue(allocated < 2 * STEPS_PER_SEARCH, allocated + " bytes");
    var next = miss(900_000);
    var given = rules.adopted.get(0).rule.apply(new KeyRule.Input(next.record(), null));
    assertArrayEquals(next.key(), given);
  }

  @Test
  void headersCountTowardsThePolledRecordsThatAreKept() {
    var polls = new RecentPolls();
    var source = new TopicPartition("in", 0);
    var header = new byte[1 << 20];
    int records = 200;
    for (int offset = 0; offset < records; offset++) {
      var record = new ConsumerRecord<>("in", 0, offset, new byte[1], new byte[1]);
      record.headers().add("stack-trace", header);
      polls.add(new ConsumerRecords<>(Map.of(source, List.of(record)), Map.of()), Map.of());
    }
    long kept = records - polls.since(source, 0).get(0).offset();
    assertTrue(kept <= POLLED_BYTES_KEPT / header.length + 1, kept + " records");
  }

  /** Streams gives a deserializer the polled record's own headers, after they were counted. */
  @Test
  void headersThatADeserializerAddsAreNotKept() {
    var polls = new RecentPolls();
    var source = new TopicPartition("in", 0);
    var record = new ConsumerRecord<>("in", 0, 0, new byte[1], new byte[1]);
    record.headers().add("id", new byte[1]);
    polls.add(new ConsumerRecords<>(Map.of(source, List.of(record)), Map.of()), Map.of());
    record.headers().add("schema", new byte[1 << 20]);
    var kept = polls.since(source, 0).get(0).headers();
    assertEquals(List.of("id"), Stream.of(kept.toArray()).map(Header::key).toList());
  }

  /** As when a consumer's interceptor has fetched them from elsewhere. */
  @Test
  void soDoValuesOfRecordsThatStateNoSize() {
    var polls = new RecentPolls();
    var source = new TopicPartition("in", 0);
    var value = new byte[1 << 20];
    int records = 200;
    for (int offset = 0; offset < records; offset++) {
      var record = new ConsumerRecord<>("in", 0, offset, new byte[1], value);
      polls.add(new ConsumerRecords<>(Map.of(source, List.of(record)), Map.of()), Map.of());
    }
    long kept = records - polls.since(source, 0).get(0).offset();
    assertTrue(kept <= POLLED_BYTES_KEPT / value.length + 1, kept + " records");
  }

  /** Every place of these keys matches at every place of their records. */
  @Test
  void searchesStopWhenThePollsBudgetIsSpent() {
    var budget = new WorkBudget(SEARCH_STEPS_PER_POLL);
    for (int task = 0; task < 100; task++) {
      var rules = new KeyRules<String>(false, budget);
      for (int at = 0; at < MISSES_TO_ADOPT_RULE; at++) {
        rules.learn(miss(":".repeat(50_000).getBytes(), (":".repeat(4000) + word(8)).getBytes()));
      }
      assertEquals(List.of(), rules.adopted);
    }
    assertTrue(budget.isSpent());
    assertTrue(-budget.left() < STEPS_PER_SEARCH / 16, budget.left() + " steps");
  }

  @Test
  void onlyAnExcerptOfAMissIsKept() {
    var miss = miss(900_000);
    miss.record().headers().add("large", new byte[EXCERPT_BYTES]).add("small", new byte[1]);
    var kept = Excerpts.of(miss).record();
    assertEquals(EXCERPT_BYTES, kept.value().length);
    assertTrue(new String(kept.value()).endsWith("{}]}"));
    assertEquals(1, kept.headers().toArray().length);
  }
}

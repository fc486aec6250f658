package dev.tidemark.streams.keyrules;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.streams.keyrules.KeyRule.Input;
import dev.tidemark.streams.rows.Varints;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys are learned from few misses, by few rules. Bytes are written as Latin-1 text. */
class KeyRulesTest {
  private static final int RECORDS = 3000;

  private final Random random = new Random(1);

  /** A record, and what it reads. */
  private record Event(String key, String value, long time, String header, String read) {
    Event(String value, String read) {
      this("k", value, 0, "", read);
    }

    ConsumerRecord<byte[], byte[]> record() {
      var headers = new RecordHeaders().add("trace", bytes(header));
      var type = TimestampType.CREATE_TIME;
      return new ConsumerRecord<>(
          "in", 0, 0, time, type, 0, 0, bytes(key), bytes(value), headers, Optional.empty());
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  private String word(int least, int most) {
    var letters = random.ints(random.nextInt(least, most + 1), 'a', 'z' + 1);
    return letters.mapToObj(Character::toString).collect(Collectors.joining());
  }

  private static String varint(long number, boolean zigzag) {
    return new String(Varints.encode(number, zigzag), ISO_8859_1);
  }

  private static String fixed(long number, int length) {
    return new String(
        ByteBuffer.allocate(8).putLong(number).array(), 8 - length, length, ISO_8859_1);
  }

  private static String avro(String text) {
    return varint(text.length(), true) + text;
  }

  private static String protobuf(int field, String text) {
    return varint(field << 3 | 2, false) + varint(text.length(), false) + text;
  }

  /** A registry's header, a long, a union, a double, an array of records and a map. */
  private String avroStart() {
    int items = random.nextInt(4);
    var array = Stream.generate(() -> avro(word(2, 9)) + varint(random.nextInt(500), true));
    return fixed(7, 5)
        + varint(random.nextLong() >> random.nextInt(64), true)
        + (random.nextBoolean() ? "\0" : "\2" + avro(word(0, 90)))
        + fixed(random.nextLong(), 8)
        + (items == 0 ? "" : varint(items, true) + array.limit(items).collect(Collectors.joining()))
        + "\0"
        + (random.nextInt(8) > 0 ? "\0" : "\2" + avro(word(3, 6)) + avro(word(3, 6)) + "\0");
  }

  private KeyRules<String> assertLearned(boolean isPrefix, int mostRules, Supplier<Event> events) {
    var rules = new KeyRules<String>(isPrefix);
    int misses = misses(rules, events);
    assertTrue(misses < RECORDS / 15, misses + " misses");
    assertTrue(misses(rules, events) < RECORDS / 200);
    assertTrue(rules.adopted.size() <= mostRules, rules.adopted.size() + " rules");
    return rules;
  }

  private static int misses(KeyRules<String> rules, Supplier<Event> events) {
    int misses = 0;
    for (int left = RECORDS; left > 0; left--) {
      var event = events.get();
      var input = new Input(event.record(), null);
      var read = bytes(event.read);
      if (rules.adopted.stream().noneMatch(it -> rules.covers(it.rule.apply(input), read))) {
        rules.learn(new KeyRules.Miss<>(input.record(), read, Map.of()));
        misses++;
      }
    }
    return misses;
  }

  @Test
  void aTextInAvroIsFoundBehindFieldsOfEveryKind() {
    assertLearned(
        false,
        2,
        () -> {
          var id = word(4, 14);
          return new Event(avroStart() + avro(id) + avro(word(0, 200)), id);
        });
  }

  @Test
  void aNumberInAvroBecomesALong() {
    assertLearned(
        false,
        2,
        () -> {
          long id = random.nextInt(1 << 24);
          return new Event(avroStart() + varint(id, true) + avro(word(0, 40)), fixed(id, 8));
        });
  }

  @Test
  void aNestedFieldOfProtobufBecomesAKeyInAvro() {
    assertLearned(
        false,
        1,
        () -> {
          var id = word(4, 14);
          var user = protobuf(1, word(0, 30)) + protobuf(2, id) + protobuf(3, word(0, 9));
          var optional = random.nextBoolean() ? "" : protobuf(2, word(1, 200));
          return new Event(
              fixed(7, 5) + "\0" + optional + protobuf(20, user), fixed(9, 5) + avro(id));
        });
  }

  @Test
  void fieldsOfJsonAreJoinedWithConstantsAndAHeader() {
    assertLearned(
        false,
        1,
        () -> {
          var json = "{\"a\":{\"id\":%d},\"mail\":\"%s\",\"b\":{\"id\":%d},\"z\":\"%s\"}";
          int id = random.nextInt(1 << random.nextInt(3, 30));
          var mail = "A" + word(3, 12);
          var trace = word(8, 8);
          var read = "v1:" + id + "/" + mail.toLowerCase(Locale.ROOT) + "/" + trace;
          return new Event(
              "k", json.formatted(random.nextInt(), mail, id, word(0, 20)), 0, trace, read);
        });
  }

  @Test
  void twoKeysOfOneRecordAreBothLearned() {
    assertLearned(
        false,
        2,
        () -> {
          var from = word(3, 9);
          var to = word(3, 9);
          var line = String.join(",", word(0, 9), from, word(0, 9), to, word(0, 9));
          return new Event(line, random.nextBoolean() ? from : to);
        });
  }

  @Test
  void anOuterJoinsKeyStartsWithTheTime() {
    assertLearned(
        false,
        1,
        () -> {
          long time = 1_700_000_000_000L + random.nextInt(100_000);
          var key = word(3, 9);
          return new Event(key, word(9, 9), time, "", fixed(time, 8) + "\1" + key);
        });
  }

  @Test
  void aTimersKeyIsATimePlusADelay() {
    assertLearned(
        false,
        1,
        () -> {
          long time = 1_700_000_000_000L + random.nextInt(100_000);
          var key = word(3, 9);
          return new Event(key, "v", time, "", "%019d/%s".formatted(time + 900_000, key));
        });
    assertLearned(
        false,
        1,
        () -> {
          long time = 1_700_000_000_000L + random.nextInt(100_000);
          var key = word(3, 9);
          var json = "{\"a\":\"%s\",\"at\":%d}".formatted(word(0, 9), time);
          return new Event(key, json, 0, "", fixed(time + 86_400_000, 8) + key);
        });
  }

  /** Time passes through many buckets, but the first misses are all in one. */
  @ParameterizedTest
  @ValueSource(longs = {5000, 900_000, 3_600_000, 86_400_000})
  void aKeyMayHaveTheNumberOfItsTimesBucket(long widthMs) {
    var clock = new AtomicLong(1_700_000_000_000L / widthMs * widthMs);
    assertLearned(
        false,
        1,
        () -> {
          long time = clock.addAndGet(widthMs / 100);
          var key = word(3, 9);
          return new Event(key, word(0, 20), time, "", key + "@" + time / widthMs);
        });
    assertLearned(
        false,
        1,
        () -> {
          long time = clock.addAndGet(widthMs / 100);
          var key = word(3, 9);
          var json = "{\"a\":\"%s\",\"at\":%d}".formatted(word(0, 9), time);
          return new Event(key, json, 0, "", fixed(time / widthMs, 8) + key);
        });
  }

  @Test
  void aRangeIsPrefetchedUpToTheSeparatorBehindItsField() {
    var rules =
        assertLearned(
            true,
            1,
            () -> {
              var key = word(3, 9);
              return new Event(key, "v", 1_700_000_123_456L, "", "u:" + key + "|17000001");
            });
    var given = rules.adopted.get(0).rule.apply(new Input(new Event("v", "").record(), null));
    assertEquals("u:k|", new String(given, ISO_8859_1));
  }

  @Test
  void aKeyThatIsInNoRecordGetsNoRule() {
    var rules = new KeyRules<String>(false);
    assertEquals(RECORDS, misses(rules, () -> new Event(avroStart() + word(200, 300), word(8, 8))));
    assertEquals(0, rules.adopted.size());
  }
}

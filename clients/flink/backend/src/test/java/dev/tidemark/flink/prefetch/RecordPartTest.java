package dev.tidemark.flink.prefetch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.flink.rows.Codec;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.api.java.typeutils.runtime.TupleSerializer;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.runtime.typeutils.StringDataSerializer;
import org.apache.flink.table.types.logical.BigIntType;
import org.apache.flink.table.types.logical.VarCharType;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;

/** A map's keys are foretold from records as Flink's own serializers write them. */
class RecordPartTest {
  private static final RowDataSerializer ROWS =
      new RowDataSerializer(new VarCharType(99), new BigIntType(), new BigIntType());

  private final Random random = new Random(1);

  private static <T> byte[] bytes(TypeSerializer<T> serializer, T value) {
    return new Codec().key(0, serializer, value).bytes();
  }

  private <R> void assertLearns(
      TypeSerializer<R> records, Supplier<R> next, Function<R, byte[]> mapKey) {
    var guess = new MapKeyGuess();
    for (int sample = 0; sample < 100; sample++) {
      var record = next.get();
      var bytes = bytes(records, record);
      if (sample >= 30) {
        assertArrayEquals(mapKey.apply(record), guess.of(bytes));
      }
      guess.sample(bytes, mapKey.apply(record));
    }
  }

  private String text() {
    return "text of some length".substring(random.nextInt(19));
  }

  /** Its numbers are small, and often equal. */
  private RowData row() {
    var kind = RowKind.values()[random.nextInt(4)];
    return GenericRowData.ofKind(
        kind, StringData.fromString(text()), random.nextLong(4), random.nextLong(4));
  }

  @Test
  void aJoinLooksUpItsRowAsAnInsert() {
    assertLearns(
        ROWS,
        this::row,
        row -> {
          row.setRowKind(RowKind.INSERT);
          return bytes(ROWS, row);
        });
  }

  @Test
  void aDistinctCountLooksUpAField() {
    assertLearns(ROWS, this::row, row -> bytes(LongSerializer.INSTANCE, row.getLong(2)));
    assertLearns(ROWS, this::row, row -> bytes(StringDataSerializer.INSTANCE, row.getString(0)));
  }

  @Test
  @SuppressWarnings("unchecked")
  void anIdMayComeBeforeOrAfterAFieldOfVaryingSize() {
    var tuples =
        new TupleSerializer<>(
            (Class<Tuple3<Long, String, Long>>) (Class<?>) Tuple3.class,
            new TypeSerializer<?>[] {
              LongSerializer.INSTANCE, StringSerializer.INSTANCE, LongSerializer.INSTANCE
            });
    Supplier<Tuple3<Long, String, Long>> next =
        () -> Tuple3.of(random.nextLong(), text(), random.nextLong());
    assertLearns(tuples, next, it -> bytes(LongSerializer.INSTANCE, it.f0));
    assertLearns(tuples, next, it -> bytes(LongSerializer.INSTANCE, it.f2));
  }

  @Test
  void noRuleIsTrustedByChanceAndNoneFailsOnAnyBytes() {
    var guess = new MapKeyGuess();
    for (int sample = 0; sample < 10_000; sample++) {
      var record = new byte[random.nextInt(40)];
      var key = new byte[1 + random.nextInt(9)];
      random.nextBytes(record);
      random.nextBytes(key);
      guess.sample(record, key);
      assertFalse(guess.isTrusted());
      var found = RecordPart.find(record, key, null);
      assertTrue(found == null || key.length < 4);
    }
  }
}

package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.flink.config.TidemarkOptions;
import dev.tidemark.flink.internals.PrivateField;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.flink.api.common.serialization.SerializerConfigImpl;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.base.EnumSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.api.common.typeutils.base.TypeSerializerSingleton;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.typeutils.runtime.PojoSerializer;
import org.apache.flink.api.java.typeutils.runtime.TupleSerializer;
import org.apache.flink.api.java.typeutils.runtime.ValueSerializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.formats.avro.typeutils.AvroSerializer;
import org.apache.flink.formats.avro.typeutils.AvroSerializerSnapshot;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.internal.InternalKvState;
import org.apache.flink.runtime.testutils.statemigration.TestType;
import org.apache.flink.types.StringValue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore that changes a state's serializers gives every row, or fails and changes nothing. */
class SchemaChangeTest {
  /** A key of each of two subtasks. */
  private static final int LEFT = keyOf(0);

  private static final int RIGHT = keyOf(1);

  @AutoClose private final TestJob job = new TestJob();

  public static class Event {
    public int amount;
  }

  public static class Payment extends Event {
    public String shop = "bakery";
  }

  public static class Refund extends Event {
    public long days;
  }

  /** Stands for a class that has changed, so that it cannot read what it wrote. */
  public static class Changing extends StringValue {
    private static final long serialVersionUID = 1;
    static volatile boolean hasChanged;

    @Override
    public void read(DataInputView in) throws IOException {
      super.read(in);
      if (hasChanged) {
        in.readShort();
      }
    }
  }

  /** Writes euros in version 1, and cents in version 2. */
  public static final class Money extends TypeSerializerSingleton<Integer> {
    private static final long serialVersionUID = 1;
    private final int version;

    /** If set, it names version 2 whatever it reads, as Avro's restored serializer does. */
    private boolean namesThePresent;

    Money(int version) {
      this.version = version;
    }

    @Override
    public void serialize(Integer cents, DataOutputView out) throws IOException {
      out.writeInt(version == 1 ? cents / 100 : cents);
    }

    @Override
    public Integer deserialize(DataInputView in) throws IOException {
      return in.readInt() * (version == 1 ? 100 : 1);
    }

    @Override
    public Integer deserialize(Integer reuse, DataInputView in) throws IOException {
      return deserialize(in);
    }

    @Override
    public boolean isImmutableType() {
      return true;
    }

    @Override
    public Integer createInstance() {
      return 0;
    }

    @Override
    public Integer copy(Integer from) {
      return from;
    }

    @Override
    public Integer copy(Integer from, Integer reuse) {
      return from;
    }

    @Override
    public void copy(DataInputView in, DataOutputView out) throws IOException {
      out.writeInt(in.readInt());
    }

    @Override
    public int getLength() {
      return Integer.BYTES;
    }

    @Override
    public TypeSerializerSnapshot<Integer> snapshotConfiguration() {
      var snapshot = new MoneySnapshot();
      snapshot.ofRows = namesThePresent ? 2 : version;
      snapshot.label = snapshot.ofRows;
      return snapshot;
    }
  }

  /** Which snapshot of an old {@link Money} still names its version. */
  enum OldVersion {
    /** As Avro's does. */
    IN_THE_ONE_THAT_WAS_READ,
    IN_THAT_OF_THE_RESTORED_SERIALIZER,
    /** As where {@code getCurrentVersion} is a constant. */
    IN_NEITHER
  }

  /** Only its version tells the format. */
  public static final class MoneySnapshot implements TypeSerializerSnapshot<Integer> {
    static volatile OldVersion oldVersion;
    private int label = 2;
    private int ofRows;

    @Override
    public int getCurrentVersion() {
      return label;
    }

    @Override
    public void writeSnapshot(DataOutputView out) {}

    @Override
    public void readSnapshot(int version, DataInputView in, ClassLoader userCode) {
      ofRows = version;
      label = oldVersion == OldVersion.IN_THE_ONE_THAT_WAS_READ ? version : 2;
    }

    @Override
    public TypeSerializer<Integer> restoreSerializer() {
      var restored = new Money(ofRows);
      restored.namesThePresent = oldVersion != OldVersion.IN_THAT_OF_THE_RESTORED_SERIALIZER;
      return restored;
    }

    @Override
    public TypeSerializerSchemaCompatibility<Integer> resolveSchemaCompatibility(
        TypeSerializerSnapshot<Integer> old) {
      return ((MoneySnapshot) old).ofRows == ofRows
          ? TypeSerializerSchemaCompatibility.compatibleAsIs()
          : TypeSerializerSchemaCompatibility.compatibleAfterMigration();
    }
  }

  private static int keyOf(int subtask) {
    int key = 0;
    while (KeyGroupRangeAssignment.assignKeyToParallelOperator(key, TestJob.KEY_GROUPS, 2)
        != subtask) {
      key++;
    }
    return key;
  }

  private static <S extends State> S state(
      AbstractKeyedStateBackend<Integer> subtask, int key, StateDescriptor<S, ?> descriptor)
      throws Exception {
    subtask.setCurrentKey(key);
    return subtask.getPartitionedState("", StringSerializer.INSTANCE, descriptor);
  }

  private static <D extends StateDescriptor<?, ?>> D withTtl(D descriptor) {
    descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Sample.TTL).build());
    return descriptor;
  }

  /** That of a job whose enum had its constants in the opposite order. */
  @SuppressWarnings("unchecked")
  private static TypeSerializer<DayOfWeek> earlierDays() throws Exception {
    var days = DayOfWeek.values();
    Collections.reverse(Arrays.asList(days));
    var constructor = EnumSerializer.class.getDeclaredConstructor(Class.class, Enum[].class);
    constructor.setAccessible(true);
    return constructor.newInstance(DayOfWeek.class, days);
  }

  @BeforeEach
  void useFewShards() {
    job.config.set(TidemarkOptions.SHARDS, 2);
  }

  @Test
  void aMapKeepsItsNullsWhenATtlIsAddedAndRemoved() throws Exception {
    assumeTrue(TestJob.MIGRATES_TTL);
    var plain = new MapStateDescriptor<>("seen", Long.class, Void.class);
    var subtask = job.sync();
    state(subtask, 1, plain).put(5L, null);
    subtask = job.sync(job.checkpoint(subtask, 1));
    assertTrue(
        state(subtask, 1, withTtl(new MapStateDescriptor<>("seen", Long.class, Void.class)))
            .contains(5L));
    assertTrue(state(job.sync(job.checkpoint(subtask, 2)), 1, plain).contains(5L));
  }

  @Test
  void aValueThatIsAListGainsAndLosesATtl() throws Exception {
    assumeTrue(TestJob.MIGRATES_TTL);
    var plain = new ValueStateDescriptor<>("days", new ListSerializer<>(earlierDays()));
    var subtask = job.sync();
    state(subtask, 1, plain).update(List.of(DayOfWeek.MONDAY));
    int number = 0;
    for (boolean hasTtl : new boolean[] {false, true, false}) {
      subtask = job.sync(job.checkpoint(subtask, ++number));
      var days = new ValueStateDescriptor<>("days", Types.LIST(Types.ENUM(DayOfWeek.class)));
      assertEquals(
          List.of(DayOfWeek.MONDAY), state(subtask, 1, hasTtl ? withTtl(days) : days).value());
    }
    var changed = job.sync(job.checkpoint(subtask, ++number));
    var texts = withTtl(new ValueStateDescriptor<>("days", Types.LIST(Types.STRING)));
    assertFails("is incompatible", () -> state(changed, 1, texts));
  }

  @Test
  void aTtlIsRefusedForANullThatCannotBeWrittenWithIt() throws Exception {
    assumeTrue(TestJob.MIGRATES_TTL);
    var plain = new MapStateDescriptor<>("seen", Long.class, Long.class);
    var subtask = job.sync();
    state(subtask, 1, plain).put(5L, null);
    var checkpoint = job.checkpoint(subtask, 1);
    var changed = job.sync(checkpoint);
    assertFails(
        "the state seen: it has a null",
        () -> state(changed, 1, withTtl(new MapStateDescriptor<>("seen", Long.class, Long.class))));
    assertFails("an earlier call", () -> job.checkpoint(changed, 2));
    assertTrue(state(job.sync(checkpoint), 1, plain).contains(5L));
  }

  @Test
  void aMapsKeysKeepTheirMeaningWhenItsValuesMigrate() throws Exception {
    assumeTrue(TestJob.MIGRATES_TTL);
    var subtask = job.sync();
    state(subtask, 1, new MapStateDescriptor<>("sums", earlierDays(), IntSerializer.INSTANCE))
        .put(DayOfWeek.MONDAY, 5);
    for (int number = 1; number <= 2; number++) {
      subtask = job.sync(job.checkpoint(subtask, number));
      var sums = withTtl(new MapStateDescriptor<>("sums", DayOfWeek.class, Integer.class));
      assertEquals(5, state(subtask, 1, sums).get(DayOfWeek.MONDAY));
    }
  }

  @Test
  void aMapsKeysCannotMigrate() throws Exception {
    var subtask = job.sync();
    state(
            subtask,
            1,
            new MapStateDescriptor<>(
                "sums", new TestType.V1TestTypeSerializer(), IntSerializer.INSTANCE))
        .put(new TestType("a", 1), 5);
    var changed = job.sync(job.checkpoint(subtask, 1));
    var sums =
        new MapStateDescriptor<>(
            "sums", new TestType.V2TestTypeSerializer(), IntSerializer.INSTANCE);
    assertFails("the keys in the map sums", () -> state(changed, 1, sums));
  }

  @Test
  void subtasksThatNumberAnEnumDifferentlyAreJoinedUnlessItIsAKey() throws Exception {
    var left = job.sync(0, 2);
    var right = job.sync(1, 2);
    var day = new ValueStateDescriptor<>("day", DayOfWeek.class);
    var sums = new MapStateDescriptor<>("sums", DayOfWeek.class, Integer.class);
    state(left, LEFT, new ValueStateDescriptor<>("day", earlierDays())).update(DayOfWeek.MONDAY);
    state(right, RIGHT, day).update(DayOfWeek.TUESDAY);
    var ofLeft = job.checkpoint(left, 1);
    var ofRight = job.checkpoint(right, 1);
    state(left, LEFT, new MapStateDescriptor<>("sums", earlierDays(), IntSerializer.INSTANCE))
        .put(DayOfWeek.MONDAY, 1);
    state(right, RIGHT, sums).put(DayOfWeek.MONDAY, 1);

    var withMaps = job.sync(job.checkpoint(left, 2), job.checkpoint(right, 2));
    assertFails("restore at the old parallelism", () -> state(withMaps, LEFT, sums));
    assertFails("restore at the old parallelism", withMaps::savepoint);

    var joined = job.sync(ofLeft, ofRight);
    var savepoint = TestJob.canonicalSavepoint(joined);
    for (int round = 0; round < 2; round++, joined = job.sync(savepoint)) {
      assertEquals(DayOfWeek.MONDAY, state(joined, LEFT, day).value());
      assertEquals(DayOfWeek.TUESDAY, state(joined, RIGHT, day).value());
    }
  }

  @Test
  void aSavepointAfterAScaleInHasAnUnregisteredStateWithSubclasses() throws Exception {
    var left = job.sync(0, 2);
    var right = job.sync(1, 2);
    var refund = new Refund();
    refund.days = 30;
    state(left, LEFT, new ListStateDescriptor<>("events", Event.class)).add(new Payment());
    state(right, RIGHT, new ListStateDescriptor<>("events", Event.class)).add(refund);
    var joined = job.sync(job.checkpoint(left, 1), job.checkpoint(right, 1));
    var savepoints =
        List.of(TestJob.canonicalSavepoint(joined), TestJob.canonicalSavepoint(joined));
    for (var backend : TidemarkOptions.SyncState.values()) {
      job.config.set(TidemarkOptions.SYNC, backend);
      for (var savepoint : savepoints) {
        var restored = job.sync(savepoint);
        var events = new ListStateDescriptor<>("events", Event.class);
        assertEquals(
            Payment.class, state(restored, LEFT, events).get().iterator().next().getClass());
        assertEquals(30, ((Refund) state(restored, RIGHT, events).get().iterator().next()).days);
      }
    }
  }

  @Test
  void aSubclassThatOnlyOneSubtaskHasMetKeepsItsFieldsOverAScaleIn() throws Exception {
    // A job whose class had the fields of Refund in another order.
    var config = new SerializerConfigImpl();
    var earlier = (PojoSerializer<Event>) TypeInformation.of(Event.class).createSerializer(config);
    var fields = new Field[] {Refund.class.getField("days"), Refund.class.getField("amount")};
    var types = new TypeSerializer<?>[] {LongSerializer.INSTANCE, IntSerializer.INSTANCE};
    var subclasses = PojoSerializer.class.getDeclaredField("subclassSerializerCache");
    subclasses.setAccessible(true);
    var left = job.sync(0, 2);
    var right = job.sync(1, 2);
    var last = new ValueStateDescriptor<>("last", earlier);
    state(left, LEFT, last).update(new Payment());
    var ofRight = state(right, RIGHT, last);
    subclasses.set(
        ((InternalKvState<?, ?, ?>) ofRight).getValueSerializer(),
        new HashMap<>(
            Map.of(Refund.class, new PojoSerializer<>(Refund.class, types, fields, config))));
    var refund = new Refund();
    refund.days = 30;
    ofRight.update(refund);

    var joined = job.sync(job.checkpoint(left, 1), job.checkpoint(right, 1));
    assertEquals(
        30,
        ((Refund) state(joined, RIGHT, new ValueStateDescriptor<>("last", Event.class)).value())
            .days);
  }

  @ParameterizedTest
  @EnumSource
  void aStateThatIsSavedBeforeItsFirstUseIsStillMigrated(OldVersion oldVersion) throws Exception {
    MoneySnapshot.oldVersion = oldVersion;
    var subtask = job.sync();
    state(subtask, 1, new ValueStateDescriptor<>("price", new Money(1))).update(500);
    var idle = job.sync(job.checkpoint(subtask, 1));
    for (var saved : savedOnceAndTwice(idle)) {
      assertEquals(
          500,
          state(job.sync(saved), 1, new ValueStateDescriptor<>("price", new Money(2))).value());
    }
  }

  @Test
  void aListThatCannotBeReadIsKeptAsItIsUnlessTheJobRegistersIt() throws Exception {
    var element = new Changing();
    element.setValue(",a,,b,");
    var old = new ListStateDescriptor<>("old", new ValueSerializer<>(Changing.class));
    var subtask = job.sync();
    var expected = new Sample(subtask).write(1).read();
    state(subtask, 1, old).addAll(List.of(element, element));
    var savepoint = TestJob.canonicalSavepoint(subtask);

    Changing.hasChanged = true;
    var upgraded = job.sync(job.checkpoint(job.sync(savepoint), 1));
    assertEquals(expected, new Sample(upgraded).read());
    var later = TestJob.canonicalSavepoint(upgraded);

    Changing.hasChanged = false;
    assertFails("could not read the state old", () -> state(upgraded, 1, old));
    assertIterableEquals(List.of(element, element), state(job.sync(later), 1, old).get());
  }

  private List<KeyedStateHandle> savedOnceAndTwice(AbstractKeyedStateBackend<Integer> idle)
      throws Exception {
    var checkpoint = job.checkpoint(idle, 2);
    var savepoint = TestJob.canonicalSavepoint(idle);
    return List.of(
        checkpoint,
        savepoint,
        job.checkpoint(job.sync(savepoint), 3),
        TestJob.canonicalSavepoint(job.sync(checkpoint)));
  }

  @Test
  void aSavepointDoesNotGiveOneLabelToTwoVersions() throws Exception {
    MoneySnapshot.oldVersion = OldVersion.IN_NEITHER;
    var left = job.sync(0, 2);
    var right = job.sync(1, 2);
    var price = new ValueStateDescriptor<>("price", new Money(2));
    state(left, LEFT, new ValueStateDescriptor<>("price", new Money(1))).update(500);
    state(right, RIGHT, price).update(500);
    var joined = job.sync(job.checkpoint(left, 1), job.checkpoint(right, 1));
    assertFails("only a part of the state price is migrated", joined::savepoint);
    assertEquals(500, state(job.sync(job.checkpoint(joined, 2)), LEFT, price).value());
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private static <T> ValueStateDescriptor<Tuple2<T, Integer>> priced(
      AvroSerializer<T> avro, int version) {
    return new ValueStateDescriptor<>(
        "priced",
        new TupleSerializer(Tuple2.class, new TypeSerializer[] {avro, new Money(version)}));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @SuppressWarnings("serial")
  void anUnusedAvroStateKeepsTheSchemaThatWroteIt(int moneyVersion) throws Exception {
    MoneySnapshot.oldVersion = OldVersion.IN_THAT_OF_THE_RESTORED_SERIALIZER;
    // As a job wrote it whose Refund had one more field.
    var schema =
        SchemaBuilder.record("Refund")
            .fields()
            .requiredLong("hours")
            .requiredLong("days")
            .requiredInt("amount")
            .endRecord();
    var earlier =
        new AvroSerializer<>(GenericRecord.class, schema) {
          @Override
          public TypeSerializer<GenericRecord> duplicate() {
            return this;
          }

          @Override
          public TypeSerializerSnapshot<GenericRecord> snapshotConfiguration() {
            var snapshot = super.snapshotConfiguration();
            new PrivateField(AvroSerializerSnapshot.class, "runtimeType")
                .set(snapshot, Refund.class);
            return snapshot;
          }
        };
    var refund =
        new GenericRecordBuilder(schema).set("hours", 1L).set("days", 30L).set("amount", 7).build();
    var subtask = job.sync();
    state(subtask, 1, priced(earlier, moneyVersion)).update(Tuple2.of(refund, 500));
    for (var saved : savedOnceAndTwice(job.sync(job.checkpoint(subtask, 1)))) {
      var read = state(job.sync(saved), 1, priced(new AvroSerializer<>(Refund.class), 2)).value();
      assertEquals(List.of(30L, 7, 500), List.of(read.f0.days, read.f0.amount, read.f1));
    }
  }
}

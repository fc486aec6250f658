package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.flink.config.TidemarkOptions;
import dev.tidemark.flink.rows.LargeValues;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values that are stored in pieces. */
class LargeValuesTest {
  private static final int MIB = 1 << 20;
  private static final int KEYS = 4;

  @AutoClose private final TestJob job = new TestJob();
  @AutoClose private final Neighbours neighbours = new Neighbours();
  private final Map<Integer, byte[]> values = new HashMap<>();
  private final List<ByteBuffer> elements = new ArrayList<>();
  private final Map<Integer, ByteBuffer> entries = new TreeMap<>();
  private Random random = new Random(0);
  private Duration ttl;
  private AbstractKeyedStateBackend<Integer> subtask;

  @BeforeEach
  void useOneShard() {
    job.config.set(TidemarkOptions.SHARDS, 1);
  }

  private <S extends State> S state(int key, StateDescriptor<S, ?> descriptor) throws Exception {
    if (ttl != null) {
      descriptor.enableTimeToLive(StateTtlConfig.newBuilder(ttl).build());
    }
    subtask.setCurrentKey(key);
    return subtask.getPartitionedState("", StringSerializer.INSTANCE, descriptor);
  }

  private ValueState<byte[]> value(int key) throws Exception {
    return state(key, new ValueStateDescriptor<>("value", byte[].class));
  }

  private ListState<byte[]> list() throws Exception {
    return state(0, new ListStateDescriptor<>("list", byte[].class));
  }

  private MapState<Integer, byte[]> map() throws Exception {
    return state(0, new MapStateDescriptor<>("map", Integer.class, byte[].class));
  }

  private void restore(KeyedStateHandle handle) {
    subtask.dispose();
    subtask = job.sync(handle);
  }

  /** Nearly all zeros, so that pieces are told apart by little. */
  private byte[] changed(byte[] before, int length) {
    var bytes = Arrays.copyOf(before == null ? new byte[0] : before, length);
    for (int changes = random.nextInt(3); changes >= 0; changes--) {
      bytes[random.nextInt(length)]++;
    }
    return bytes;
  }

  @ParameterizedTest
  @CsvSource({"1, false, 0", "2, true, 0", "3, false, 1", "4, false, 2"})
  void theyEqualAModelAndLeaveNoPieceBehind(long seed, boolean hasTtl, int neighbourCount)
      throws Exception {
    random = new Random(seed);
    ttl = hasTtl ? Sample.TTL : null;
    neighbours.add(neighbourCount);
    neighbours.join(job.config);
    subtask = job.sync();
    for (int round = 1; round <= 6; round++) {
      for (int call = 0; call < 150; call++) {
        callValue(random.nextInt(KEYS));
        if (call % 50 == 0) {
          callCollections();
          job.checkpoint(subtask, 1000 * round + call);
        }
      }
      // With other shards, a restore copies the rows.
      job.config.set(TidemarkOptions.SHARDS, round < 3 ? 2 : 1);
      restore(
          round == 4
              ? TestJob.canonicalSavepoint(subtask)
              : job.checkpoint(subtask, 1000 * round + 999));
      checkCollections();
    }
    for (int key = 0; key < KEYS; key++) {
      value(key).clear();
    }
    list().clear();
    entries.keySet().forEach(key -> assertDoesNotThrow(() -> map().remove(key)));
    assertEquals(0, job.storedRows(job.checkpoint(subtask, 10_000)));
  }

  /** Most lengths are within a few bytes of a piece's end, and most writes follow no read. */
  private void callValue(int key) throws Exception {
    var before = values.get(key);
    switch (random.nextInt(8)) {
      case 0 -> {
        values.remove(key);
        value(key).clear();
      }
      case 1, 2 -> assertArrayEquals(before, value(key).value());
      default -> {
        int length = (2 + random.nextInt(7)) * LargeValues.PIECE_BYTES - random.nextInt(16);
        boolean keepsLength = before != null && random.nextBoolean();
        values.put(key, changed(before, keepsLength ? before.length : length));
        value(key).update(values.get(key));
      }
    }
  }

  private byte[] item() {
    return changed(null, random.nextBoolean() ? 10 : (4 + 5 * random.nextInt(2)) * MIB);
  }

  private void callCollections() throws Exception {
    int key = random.nextInt(2);
    entries.put(key, ByteBuffer.wrap(item()));
    map().put(key, entries.get(key).array());
    elements.add(ByteBuffer.wrap(item()));
    if (elements.size() > 2) {
      elements.remove(0);
      list().update(elements.stream().map(ByteBuffer::array).toList());
    } else {
      list().add(elements.get(elements.size() - 1).array());
    }
  }

  private void checkCollections() throws Exception {
    var found = new ArrayList<ByteBuffer>();
    Objects.requireNonNull(list().get()).forEach(it -> found.add(ByteBuffer.wrap(it)));
    assertEquals(elements, found);
    found.clear();
    map().values().forEach(it -> found.add(ByteBuffer.wrap(it)));
    assertEquals(List.copyOf(entries.values()), found);
    for (var entry : entries.entrySet()) {
      assertArrayEquals(entry.getValue().array(), map().get(entry.getKey()));
    }
  }

  @Test
  void aChangeOfOneByteSendsOnePiece() throws Exception {
    subtask = job.sync();
    value(1).update(new byte[10 * MIB]);
    restore(job.checkpoint(subtask, 1));
    var bytes = value(1).value();
    bytes[5 * MIB] = 1;
    value(1).update(bytes);
    var checkpoint = job.checkpoint(subtask, 2);
    long sentBytes = WriteBackTest.writtenBytes(checkpoint);
    assertTrue(sentBytes < LargeValues.PIECE_BYTES + 100, sentBytes + " bytes were sent");

    job.config.set(TidemarkOptions.SYNC, TidemarkOptions.SyncState.ROCKSDB);
    restore(TestJob.canonicalSavepoint(subtask));
    assertArrayEquals(bytes, value(1).value());
  }

  @Test
  void withATtlItsUnchangedPiecesLastAsLongAsTheOthers() throws Exception {
    ttl = Duration.ofMillis(200);
    subtask = job.sync();
    var bytes = new byte[200_000];
    for (int checkpoint = 1; checkpoint <= 3; checkpoint++) {
      job.pass(150);
      value(1).update(bytes);
      job.checkpoint(subtask, checkpoint);
    }
    restore(job.checkpoint(subtask, 4));
    assertArrayEquals(bytes, value(1).value());

    job.pass(200);
    value(2).update(new byte[1]);
    assertEquals(1, job.storedRows(job.checkpoint(subtask, 5)));
    assertNull(value(1).value());
  }
}

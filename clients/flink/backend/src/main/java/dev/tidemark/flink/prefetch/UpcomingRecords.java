package dev.tidemark.flink.prefetch;

import dev.tidemark.flink.internals.PrivateField;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.MemorySegment;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.io.network.api.serialization.SpillingAdaptiveSpanningRecordDeserializer;
import org.apache.flink.runtime.taskmanager.RuntimeEnvironment;
import org.apache.flink.runtime.taskmanager.Task;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.runtime.io.AbstractStreamTaskNetworkInput;
import org.apache.flink.streaming.runtime.io.StreamMultipleInputProcessor;
import org.apache.flink.streaming.runtime.io.StreamOneInputProcessor;
import org.apache.flink.streaming.runtime.io.recovery.RescalingStreamTaskNetworkInput;
import org.apache.flink.streaming.runtime.streamrecord.StreamElementSerializer;
import org.apache.flink.streaming.runtime.tasks.StreamTask;

/**
 * The records that follow the current one in the network buffer which one input of a task is
 * reading. Flink has no API for that, so this reads its private fields. It changes none, and runs
 * on the task's thread.
 */
final class UpcomingRecords<K> {
  private static final PrivateField TASK =
      new PrivateField(RuntimeEnvironment.class, "containingTask");
  private static final PrivateField INVOKABLE = new PrivateField(Task.class, "invokable");
  private static final PrivateField PROCESSOR =
      new PrivateField(StreamTask.class, "inputProcessor");
  private static final PrivateField PROCESSORS =
      new PrivateField(StreamMultipleInputProcessor.class, "inputProcessors");
  private static final PrivateField INPUT =
      new PrivateField(StreamOneInputProcessor.class, "input");
  private static final PrivateField SERIALIZER =
      new PrivateField(AbstractStreamTaskNetworkInput.class, "inputSerializer");
  private static final PrivateField READER =
      new PrivateField(AbstractStreamTaskNetworkInput.class, "currentRecordDeserializer");
  private static final PrivateField OLD_CHANNEL =
      new PrivateField(recoveryClass("DemultiplexingRecordDeserializer"), "currentVirtualChannel");
  private static final PrivateField OLD_CHANNELS_READER =
      new PrivateField(OLD_CHANNEL.type(), "deserializer");
  private static final PrivateField BUFFER =
      new PrivateField(SpillingAdaptiveSpanningRecordDeserializer.class, "nonSpanningWrapper");
  private static final PrivateField SEGMENT = new PrivateField(BUFFER.type(), "segment");
  private static final PrivateField POSITION = new PrivateField(BUFFER.type(), "position");
  private static final PrivateField LIMIT = new PrivateField(BUFFER.type(), "limit");

  /** The first byte of a record in a buffer, if a timestamp follows. */
  private static final int HAS_TIMESTAMP = 0;

  /** Its place among the operator's inputs. */
  final int index;

  private final Object processor;
  private final KeySelector<Object, K> selector;
  private StreamElementSerializer<Object> serializer;

  /** The buffer, and where the task was in it, at the last look. */
  private MemorySegment segment;

  private int position;
  private int limit;

  /**
   * Where the record starts that the task has read since the look before. -1 if that is unknown.
   */
  private int currentStart = -1;

  /** The records that start before this have been taken. */
  private int seenUntil;

  /** More are taken once the task has come this far. */
  private int dueAt;

  private UpcomingRecords(int index, Object processor, KeySelector<Object, K> selector) {
    this.index = index;
    this.processor = processor;
    this.selector = selector;
  }

  /** One for each keyed input. An operator that is chained to another has none. */
  @SuppressWarnings("unchecked")
  static <K> List<UpcomingRecords<K>> of(Environment environment, String operatorId) {
    var config = new StreamConfig(environment.getTaskConfiguration());
    if (!(environment instanceof RuntimeEnvironment)
        || !config.getOperatorID().toHexString().equals(operatorId)) {
      return List.of();
    }
    var all = PROCESSOR.get(INVOKABLE.get(TASK.get(environment)));
    var processors =
        all instanceof StreamMultipleInputProcessor
            ? (Object[]) PROCESSORS.get(all)
            : new Object[] {all};
    var userCode = environment.getUserCodeClassLoader().asClassLoader();
    return IntStream.range(0, processors.length)
        .mapToObj(
            input ->
                new UpcomingRecords<>(
                    input,
                    processors[input],
                    (KeySelector<Object, K>) config.getStatePartitioner(input, userCode)))
        .filter(input -> input.processor != null && input.selector != null)
        .toList();
  }

  /** Looks where the task is. Returns whether it is time to {@link #take} more records. */
  boolean isDue() {
    currentStart = -1;
    var reader = reader();
    if (reader == null) {
      return false;
    }
    var buffer = BUFFER.get(reader);
    int at = (int) POSITION.get(buffer);
    if (at < position || SEGMENT.get(buffer) != segment || (int) LIMIT.get(buffer) != limit) {
      segment = (MemorySegment) SEGMENT.get(buffer);
      limit = (int) LIMIT.get(buffer);
      seenUntil = dueAt = at;
    } else if (position + Integer.BYTES < at) {
      currentStart = position;
    }
    position = at;
    seenUntil = Math.max(seenUntil, at);
    return dueAt <= at && seenUntil < limit;
  }

  /** The record that is being processed, as of the last look. Null if it is not known. */
  byte[] current() {
    var reader = currentStart < 0 ? null : reader();
    if (reader == null
        || (int) POSITION.get(BUFFER.get(reader)) != position
        || SEGMENT.get(BUFFER.get(reader)) != segment) {
      return null;
    }
    var bytes = new byte[position - currentStart];
    segment.get(currentStart, bytes);
    boolean isOne = ByteBuffer.wrap(bytes).getInt() == bytes.length - Integer.BYTES;
    return isOne ? value(bytes, Integer.BYTES, bytes.length) : null;
  }

  /** A record's own bytes, without Flink's tag and timestamp. */
  private static byte[] value(byte[] bytes, int from, int to) {
    int start = from + 1 + (bytes[from] == HAS_TIMESTAMP ? Long.BYTES : 0);
    return Arrays.copyOfRange(bytes, Math.min(start, to), to);
  }

  /** What deserializes the present buffer. Null between buffers, and for a chained source. */
  private Object reader() {
    var input = INPUT.get(processor);
    var reader = input instanceof AbstractStreamTaskNetworkInput ? READER.get(input) : null;
    // After a rescale, the records that an unaligned checkpoint has saved come by their old
    // channels.
    return reader != null && input instanceof RescalingStreamTaskNetworkInput
        ? OLD_CHANNELS_READER.get(OLD_CHANNEL.get(reader))
        : reader;
  }

  /**
   * Gives the keys and the bytes of new records, up to {@code reach} ahead of the task. More are
   * due when the task is half way, so that their rows arrive meanwhile. Each record starts with its
   * length. A selector may reuse its key's object.
   */
  @SuppressWarnings("unchecked")
  void take(long reach, BiConsumer<K, byte[]> records) {
    if (serializer == null) {
      var own = (TypeSerializer<Object>) SERIALIZER.get(INPUT.get(processor));
      serializer = new StreamElementSerializer<>(own.duplicate());
    }
    int start = seenUntil;
    var bytes = new byte[limit - start];
    segment.get(start, bytes);
    long half = (reach + 1) / 2;
    var in = new DataInputDeserializer(bytes);
    try {
      for (long left = start == position ? 2 * half : half; left > 0; left--) {
        dueAt = left == half ? start + in.getPosition() : dueAt;
        if (in.available() < Integer.BYTES || in.readInt() > in.available()) {
          seenUntil = limit;
          return;
        }
        int from = in.getPosition();
        var element = serializer.deserialize(in);
        if (element.isRecord()) {
          var key = selector.getKey(element.asRecord().getValue());
          records.accept(key, value(bytes, from, in.getPosition()));
        }
      }
    } catch (Exception e) {
      // This is only a hint. If the record is bad, the task fails when it comes to it.
      seenUntil = limit;
      return;
    }
    seenUntil = start + in.getPosition();
  }

  private static Class<?> recoveryClass(String name) {
    var sibling = RescalingStreamTaskNetworkInput.class;
    return Class.forName(sibling.getModule(), sibling.getPackageName() + "." + name);
  }
}

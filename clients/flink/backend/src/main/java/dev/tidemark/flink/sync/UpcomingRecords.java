package dev.tidemark.flink.sync;

import java.lang.reflect.Field;
import java.util.List;
import java.util.function.Consumer;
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
import org.apache.flink.util.FlinkRuntimeException;

/**
 * The records that follow the current one in the network buffer which one input of a task is
 * reading. Flink has no API for that, so this reads its private fields. It changes none, and runs
 * on the task's thread.
 */
final class UpcomingRecords<K> {
  private static final Field TASK = field(RuntimeEnvironment.class, "containingTask");
  private static final Field INVOKABLE = field(Task.class, "invokable");
  private static final Field PROCESSOR = field(StreamTask.class, "inputProcessor");
  private static final Field PROCESSORS =
      field(StreamMultipleInputProcessor.class, "inputProcessors");
  private static final Field INPUT = field(StreamOneInputProcessor.class, "input");
  private static final Field SERIALIZER =
      field(AbstractStreamTaskNetworkInput.class, "inputSerializer");
  private static final Field READER =
      field(AbstractStreamTaskNetworkInput.class, "currentRecordDeserializer");
  private static final Field OLD_CHANNEL =
      field(recoveryClass("DemultiplexingRecordDeserializer"), "currentVirtualChannel");
  private static final Field OLD_CHANNELS_READER = field(OLD_CHANNEL.getType(), "deserializer");
  private static final Field BUFFER =
      field(SpillingAdaptiveSpanningRecordDeserializer.class, "nonSpanningWrapper");
  private static final Field SEGMENT = field(BUFFER.getType(), "segment");
  private static final Field POSITION = field(BUFFER.getType(), "position");
  private static final Field LIMIT = field(BUFFER.getType(), "limit");

  private final Object processor;
  private final KeySelector<Object, K> selector;
  private StreamElementSerializer<Object> serializer;

  /** The buffer, and where the task was in it, at the last look. */
  private MemorySegment segment;

  private int position;
  private int limit;

  /** The records that start before this have been taken. */
  private int seenUntil;

  private UpcomingRecords(Object processor, KeySelector<Object, K> selector) {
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
    var all = read(PROCESSOR, read(INVOKABLE, read(TASK, environment)));
    var processors =
        all instanceof StreamMultipleInputProcessor
            ? (Object[]) read(PROCESSORS, all)
            : new Object[] {all};
    var userCode = environment.getUserCodeClassLoader().asClassLoader();
    return IntStream.range(0, processors.length)
        .mapToObj(
            input ->
                new UpcomingRecords<>(
                    processors[input],
                    (KeySelector<Object, K>) config.getStatePartitioner(input, userCode)))
        .filter(input -> input.processor != null && input.selector != null)
        .toList();
  }

  /** Whether the next record is in the buffer, and has not been taken. */
  boolean hasUnseen() {
    var reader = reader();
    if (reader == null) {
      return false;
    }
    var buffer = read(BUFFER, reader);
    int at = (int) read(POSITION, buffer);
    if (at < position || read(SEGMENT, buffer) != segment || (int) read(LIMIT, buffer) != limit) {
      segment = (MemorySegment) read(SEGMENT, buffer);
      limit = (int) read(LIMIT, buffer);
      seenUntil = at;
    }
    position = at;
    return seenUntil <= at && at < limit;
  }

  /** What deserializes the present buffer. Null between buffers, and for a chained source. */
  private Object reader() {
    var input = read(INPUT, processor);
    var reader = input instanceof AbstractStreamTaskNetworkInput ? read(READER, input) : null;
    // After a rescale, the records that an unaligned checkpoint has saved come by their old
    // channels.
    return reader != null && input instanceof RescalingStreamTaskNetworkInput
        ? read(OLD_CHANNELS_READER, read(OLD_CHANNEL, reader))
        : reader;
  }

  /** Gives the keys of the next records, {@code most} at most. Each starts with its length. */
  @SuppressWarnings("unchecked")
  void take(long most, Consumer<K> keys) {
    if (serializer == null) {
      var records = (TypeSerializer<Object>) read(SERIALIZER, read(INPUT, processor));
      serializer = new StreamElementSerializer<>(records.duplicate());
    }
    var bytes = new byte[limit - position];
    segment.get(position, bytes);
    var in = new DataInputDeserializer(bytes);
    try {
      for (; most > 0; most--) {
        if (in.available() < Integer.BYTES || in.readInt() > in.available()) {
          seenUntil = limit;
          return;
        }
        var element = serializer.deserialize(in);
        if (element.isRecord()) {
          keys.accept(selector.getKey(element.asRecord().getValue()));
        }
      }
    } catch (Exception e) {
      throw new FlinkRuntimeException("could not find the key of a record", e);
    }
    seenUntil = position + in.getPosition();
  }

  private static Class<?> recoveryClass(String name) {
    var sibling = RescalingStreamTaskNetworkInput.class;
    return Class.forName(sibling.getModule(), sibling.getPackageName() + "." + name);
  }

  private static Field field(Class<?> owner, String name) {
    try {
      var field = owner.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException("Tidemark does not support this version of Flink", e);
    }
  }

  private static Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}

package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.BUFFER_MEMORY_SHARE;

import dev.tidemark.streams.changelog.BufferIndex.Place;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.internals.BufferValues;
import dev.tidemark.streams.internals.HeapBuffer;
import dev.tidemark.streams.internals.HeapBuffer.Encoded;
import dev.tidemark.streams.internals.Suppression;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.thread.ThreadContext;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.metrics.Sensor;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.kstream.internals.Change;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.ProcessorRecordContext;
import org.apache.kafka.streams.processor.internals.RecordCollector;
import org.apache.kafka.streams.processor.internals.SerdeGetter;
import org.apache.kafka.streams.state.ValueTimestampHeaders;
import org.apache.kafka.streams.state.internals.Maybe;
import org.apache.kafka.streams.state.internals.TimeOrderedKeyValueBuffer;
import org.apache.kafka.streams.state.internals.metrics.StateStoreMetrics;

/**
 * The buffer of a {@code suppress()}. Like Streams' own it logs its changes as its task commits,
 * and in the same format, so either can take over from the other.
 */
public final class RemoteBuffer<K, V> extends RemoteStore
    implements TimeOrderedKeyValueBuffer<K, V, Change<V>> {
  /** That of Streams' own buffer, whose metrics this keeps. */
  private static final String METRICS_SCOPE = "in-memory-suppression";

  private static final ByteArraySerializer BYTES = new ByteArraySerializer();

  private final HeapBuffer<K, V> codec;

  /** The records on their way out, the latest first. Their prior values are still the table's. */
  private final Deque<Encoded> emitting = new ArrayDeque<>();

  private Sensor sizeSensor;
  private Sensor countSensor;

  /** Null until its processor starts, and if that cannot be found. */
  private Suppression processor;

  /** Both are null until the task has used the buffer. */
  private SegmentFeeder opened;

  private BufferedRecords records;

  private RemoteBuffer(TimeOrderedKeyValueBuffer<K, V, Change<V>> stock) {
    super(spec(stock.name()));
    codec = new HeapBuffer<>(stock);
  }

  public static StoreSpec spec(String name) {
    return new StoreSpec(name, RowLayout.BUFFER, false, 0);
  }

  /** The topology may also be built for a test driver, a rehearsal, or a job on RocksDB. */
  @SuppressWarnings("unchecked")
  public static <K, V> TimeOrderedKeyValueBuffer<?, ?, ?> inPlaceOf(
      TimeOrderedKeyValueBuffer<?, ?, ?> stock) {
    var thread = ThreadContext.current();
    return thread != null && thread.worker.settings.keepsBuffers()
        ? new RemoteBuffer<>((TimeOrderedKeyValueBuffer<K, V, Change<V>>) stock)
        : stock;
  }

  @Override
  public void init(StateStoreContext storeContext, StateStore root) {
    super.init(storeContext, root);
    codec.init(context);
    var task = context.taskId().toString();
    var metrics = context.metrics();
    sizeSensor =
        StateStoreMetrics.suppressionBufferSizeSensor(task, METRICS_SCOPE, name(), metrics);
    countSensor =
        StateStoreMetrics.suppressionBufferCountSensor(task, METRICS_SCOPE, name(), metrics);
  }

  /** The processor calls this as it starts. */
  @Override
  public void setSerdesIfNull(SerdeGetter getter) {
    codec.setSerdesIfNull(getter);
    processor = Suppression.of(context.currentNode()).orElse(null);
    var streamTime = context.processorMetadataForKey(name());
    if (processor != null && streamTime != null) {
      // After one record from the future, a restart has it suppress again.
      processor.raiseStreamTime(Math.min(streamTime, System.currentTimeMillis()));
    }
  }

  private BufferedRecords records() {
    var feeder = feeder();
    if (feeder != opened) {
      opened = feeder;
      records = new BufferedRecords(feeder.buffer, new Rows(feeder));
    }
    return records;
  }

  @Override
  public boolean put(long time, Record<K, Change<V>> record, ProcessorRecordContext input) {
    records().put(time, codec.encode(record, input));
    return true;
  }

  @Override
  public void evictWhile(Supplier<Boolean> isDue, Consumer<Eviction<K, Change<V>>> emit) {
    while (isDue.get()) {
      var first = records().first();
      if (first == null) {
        return;
      }
      emit(first, emit);
    }
  }

  /**
   * The record leaves first. A lookup behind this buffer can flush a record cache before it, and so
   * put and evict again within {@code emit} (KAFKA-16355).
   */
  private void emit(Encoded record, Consumer<Eviction<K, Change<V>>> emit) {
    var buffered = records();
    long time = buffered.firstTime();
    var decoded = codec.decode(record);
    buffered.evict(record.key());
    emitting.push(record);
    try {
      emit.accept(decoded);
    } catch (Throwable thrown) {
      // Without transactions, its delete could still be logged.
      buffered.putBack(time, record);
      throw thrown;
    } finally {
      emitting.pop();
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public Maybe<ValueTimestampHeaders<V>> priorValueForBuffered(K key) {
    var encoded = codec.encodeKey(key);
    var inHand = emitting.stream().filter(it -> it.key().equals(encoded)).findFirst();
    var record = inHand.orElseGet(() -> records().get(encoded));
    return record == null
        ? Maybe.undefined()
        : (Maybe<ValueTimestampHeaders<V>>) codec.decodePrior(key, record);
  }

  /** Its only caller compares it with a bound, and up to that it may be too high. */
  @Override
  public int numRecords() {
    long limit = processor == null ? 0 : processor.maxRecords;
    return (int) Math.min(records().count(limit), Integer.MAX_VALUE);
  }

  /** The same holds for this. */
  @Override
  public long bufferSize() {
    return records().sizeBytes(processor == null ? 0 : processor.maxBytes);
  }

  @Override
  public long minTimestamp() {
    return records().firstTime();
  }

  @Override
  void logChanges() {
    if (records == null || !isOpen() || ownership().openFeeder() != opened) {
      return;
    }
    records.flush();
    opened.partition.setIndexBytes(records.heapBytes());
    if (processor != null && processor.streamTime() >= 0) {
      context.addProcessorMetadataKeyValue(name(), processor.streamTime());
    }
    sizeSensor.record(opened.buffer.sizeBytes(), context.currentSystemTimeMs());
    countSensor.record(opened.buffer.records(), context.currentSystemTimeMs());
  }

  /** Called as it closes. No layer above it removes the metrics. */
  @Override
  void dropPrepared() {
    opened = null;
    records = null;
    if (context != null) {
      context.metrics().removeAllStoreLevelSensorsAndMetrics(context.taskId().toString(), name());
    }
  }

  private final class Rows implements BufferedRecords.Rows {
    private final SegmentFeeder feeder;

    Rows(SegmentFeeder feeder) {
      this.feeder = feeder;
    }

    @Override
    public List<byte[]> entries(byte[] start, int limit) {
      return read(rows -> feeder.buffer.entries(start, limit));
    }

    @Override
    public Map<Bytes, byte[]> get(Collection<Bytes> keys) {
      if (keys.size() != 1) {
        return read(rows -> feeder.buffer.rows(keys));
      }
      // A buffer at its bound asks for each key by itself, so the prefetcher is to learn them.
      var key = keys.iterator().next();
      var row = read(key.get(), 0, rows -> rows.get(RowLayout.BUFFER.rowKey(key.get())));
      return row == null ? Map.of() : Map.of(key, row);
    }

    @Override
    public void write(Bytes key, byte[] value, Place before, Place after) {
      long now = System.currentTimeMillis();
      writeStamped(RowLayout.BUFFER.rowKey(key.get()), RowLayout.stamp(now, value));
      read(
          rows -> {
            feeder.buffer.change(key.get(), before, after);
            return null;
          });
      var topic = feeder.changelog.topic();
      int partition = feeder.changelog.partition();
      var headers = BufferValues.headers();
      ((RecordCollector.Supplier) context)
          .recordCollector()
          .send(topic, key.get(), value, headers, partition, now, BYTES, BYTES, null, null);
    }

    @Override
    public long memoryBytes() {
      var thread = ownership().threadContext;
      long stores = (long) thread.worker.threads * Math.max(1, thread.stores.all().size());
      return thread.worker.settings.client().memoryBytes() / BUFFER_MEMORY_SHARE / stores;
    }
  }
}

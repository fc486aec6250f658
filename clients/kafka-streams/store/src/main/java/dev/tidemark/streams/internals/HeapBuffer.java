package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Map;
import java.util.SortedMap;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.Sensor;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.kstream.internals.Change;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorRecordContext;
import org.apache.kafka.streams.processor.internals.SerdeGetter;
import org.apache.kafka.streams.state.internals.BufferValue;
import org.apache.kafka.streams.state.internals.InMemoryTimeOrderedKeyValueChangeBuffer;
import org.apache.kafka.streams.state.internals.Maybe;
import org.apache.kafka.streams.state.internals.TimeOrderedKeyValueBuffer;
import org.apache.kafka.streams.state.internals.TimeOrderedKeyValueBuffer.Eviction;

/**
 * Streams' own buffer of {@code suppress()}, used as a codec: it has one record for the length of a
 * call. Versions differ in which headers a serde gets, and this way each keeps its own rules.
 */
public final class HeapBuffer<K, V> {
  /** A record as the buffer would keep it. */
  public record Encoded(Bytes key, BufferValue value) {}

  private static final Class<?> TYPE = InMemoryTimeOrderedKeyValueChangeBuffer.class;
  private static final Field KEY_SERDE = field(TYPE, "keySerde");
  private static final Method PUT =
      method(TYPE, "cleanPut", long.class, Bytes.class, BufferValue.class);

  /** It is below its registry's level, and so records nothing. */
  private static final Sensor SILENT = new Metrics().sensor("silent", Sensor.RecordingLevel.TRACE);

  private final TimeOrderedKeyValueBuffer<K, V, Change<V>> stock;
  private final Map<Bytes, ?> keys;
  private final SortedMap<?, BufferValue> values;
  private InternalProcessorContext<?, ?> context;
  private String changelog;

  /**
   * @param stock has not been started, and never will be
   */
  @SuppressWarnings("unchecked")
  public HeapBuffer(TimeOrderedKeyValueBuffer<K, V, Change<V>> stock) {
    this.stock = stock;
    keys = (Map<Bytes, ?>) get(stock, "index");
    values = (SortedMap<?, BufferValue>) get(stock, "sortedMap");
    set(field(TYPE, "loggingEnabled"), stock, false);
    set(field(TYPE, "bufferSizeSensor"), stock, SILENT);
    set(field(TYPE, "bufferCountSensor"), stock, SILENT);
  }

  public void init(InternalProcessorContext<?, ?> context) {
    this.context = context;
    changelog = context.changelogFor(stock.name());
    set(field(TYPE, "context"), stock, context);
    set(field(TYPE, "changelogTopic"), stock, changelog);
  }

  public void setSerdesIfNull(SerdeGetter getter) {
    stock.setSerdesIfNull(getter);
  }

  /** Its prior value is its old one, as for a key that is not buffered yet. */
  public Encoded encode(Record<K, Change<V>> record, ProcessorRecordContext recordContext) {
    clear();
    stock.put(0, record, recordContext);
    return new Encoded(keys.keySet().iterator().next(), values.get(values.firstKey()));
  }

  @SuppressWarnings("unchecked")
  public Bytes encodeKey(K key) {
    var serializer = ((Serde<K>) get(KEY_SERDE, stock)).serializer();
    return Bytes.wrap(
        StreamsVersion.hasStoreFormats()
            ? serializer.serialize(changelog, context.headers(), key)
            : serializer.serialize(changelog, key));
  }

  public Eviction<K, Change<V>> decode(Encoded record) {
    load(record);
    var evicted = new ArrayList<Eviction<K, Change<V>>>(1);
    stock.evictWhile(() -> true, evicted::add);
    return evicted.get(0);
  }

  /** What it holds changed its class in Kafka 4.3. */
  public Maybe<?> decodePrior(K key, Encoded record) {
    load(record);
    return stock.priorValueForBuffered(key);
  }

  private void load(Encoded record) {
    clear();
    call(PUT, stock, 0L, record.key, record.value);
  }

  private void clear() {
    keys.clear();
    values.clear();
  }
}

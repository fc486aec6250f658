package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.Gauge;
import org.apache.kafka.common.metrics.Sensor.RecordingLevel;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.internals.metrics.StreamsMetricsImpl;
import org.apache.kafka.streams.state.internals.WrappedStateStore;

/** The layers that Streams puts around a store: for metrics, caching, logging and checkpoints. */
public final class StoreLayers {
  private static final Field WRAPPED = field(WrappedStateStore.class, "wrapped");

  /** Its return type changed in Kafka 4.1. */
  private static final Method ADD_METRIC =
      Stream.of(StreamsMetricsImpl.class.getMethods())
          .filter(method -> method.getName().equals("addStoreLevelMutableMetric"))
          .findAny()
          .orElseThrow();

  private StoreLayers() {}

  /** Streams' record cache among the layers of {@code root}, or null. */
  public static StateStore recordCache(StateStore root) {
    for (var layer = root;
        layer instanceof WrappedStateStore<?, ?, ?> wrapper;
        layer = wrapper.wrapped()) {
      // Those classes are not public, and share no type that the other layers lack.
      if (layer
          .getClass()
          .getName()
          .startsWith("org.apache.kafka.streams.state.internals.Caching")) {
        return layer;
      }
    }
    return null;
  }

  /** Puts a layer of ours below one of Streams'. */
  public static void setWrapped(WrappedStateStore<?, ?, ?> above, StateStore layer) {
    set(WRAPPED, above, layer);
  }

  /** For the record cache of a window or session store, which orders its rows by segment. */
  public static void setSegmentInterval(StateStore cache, long segmentMs) {
    var function = get(field(cache.getClass(), "cacheFunction"), cache);
    set(field(function.getClass(), "segmentInterval"), function, segmentMs);
  }

  /** Since 4.3 Streams adds such a layer to a store that does not say that it manages offsets. */
  public static boolean hasOwnCheckpointFile(StateStore root) {
    return root.getClass().getSimpleName().equals("LegacyCheckpointingStateStore");
  }

  /** That layer then keeps this offset. It writes its file only while it has a changelog. */
  @SuppressWarnings("unchecked")
  public static void freezeCheckpoint(StateStore layer, TopicPartition changelog, long offset) {
    set(field(layer.getClass(), "changelogPartitions"), layer, Set.of());
    ((Map<TopicPartition, Long>) get(field(layer.getClass(), "offsets"), layer))
        .put(changelog, offset);
  }

  /** Streams removes it with the store's own metrics. */
  public static void addGauge(
      StreamsMetricsImpl metrics,
      TaskId task,
      String scope,
      String store,
      String name,
      String description,
      Gauge<Long> gauge) {
    call(
        ADD_METRIC,
        metrics,
        "" + task,
        scope,
        store,
        name,
        description,
        RecordingLevel.INFO,
        gauge);
  }
}

package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.streams.kstream.internals.Change;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.api.FixedKeyProcessor;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.ProcessorNode;
import org.apache.kafka.streams.state.internals.CacheFlushListener;

/**
 * Lets a record cache flush what a processor has written in {@code close}. The cache forwards each
 * row, and Streams throws if that meets a processor which has closed before. The cache would then
 * forget all its other rows.
 */
public final class ClosedProcessors {
  private static final Field IS_CLOSED = field(ProcessorNode.class, "closed");

  private ClosedProcessors() {}

  /** While it forwards, Streams takes all the {@code nodes} for open. */
  private record Reopening(
      CacheFlushListener<byte[], byte[]> inner, List<ProcessorNode<?, ?, ?, ?>> nodes)
      implements CacheFlushListener<byte[], byte[]> {
    @Override
    public void apply(Record<byte[], Change<byte[]>> record) {
      var closed = nodes.stream().filter(node -> (boolean) get(IS_CLOSED, node)).toList();
      closed.forEach(node -> set(IS_CLOSED, node, false));
      try {
        inner.apply(record);
      } finally {
        closed.forEach(node -> set(IS_CLOSED, node, true));
      }
    }
  }

  /** Whether {@code store} has a record cache that forwards. */
  static boolean forwards(StateStore store) {
    var cache = StoreLayers.recordCache(store);
    return cache != null && get(field(cache.getClass(), "flushListener"), cache) != null;
  }

  /** For a task that closes. It lasts until its processors start again, and set new listeners. */
  @SuppressWarnings("unchecked")
  public static void letCachesForward(TaskInternals task) {
    var topology = task.topology();
    for (var store : topology.stateStores()) {
      if (!forwards(store)) {
        continue;
      }
      var cache = StoreLayers.recordCache(store);
      var field = field(cache.getClass(), "flushListener");
      var listener = (CacheFlushListener<byte[], byte[]>) get(field, cache);
      if (!(listener instanceof Reopening)) {
        set(field, cache, new Reopening(listener, topology.processors()));
      }
    }
  }

  /** Whether it has a {@code close} of the job's, which may free what it needs for a record. */
  public static boolean hasOwnClose(Object processor, Stream<Object> allOfTask) {
    // A join reads a table through copies of its transformers, and closes those.
    if (DslCalls.isOfDsl(processor)
        && allOfTask.noneMatch(it -> it.getClass().getName().contains("KTableTransformValues"))) {
      return false;
    }
    try {
      var declaring = processor.getClass().getMethod("close").getDeclaringClass();
      return declaring != Processor.class && declaring != FixedKeyProcessor.class;
    } catch (NoSuchMethodException e) {
      throw Members.unsupported(e);
    }
  }
}

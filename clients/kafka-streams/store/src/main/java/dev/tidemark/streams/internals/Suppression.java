package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.streams.kstream.SessionWindowedSerializer;
import org.apache.kafka.streams.kstream.TimeWindowedSerializer;
import org.apache.kafka.streams.kstream.internals.suppress.KTableSuppressProcessorSupplier;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.internals.InternalTopologyBuilder;
import org.apache.kafka.streams.processor.internals.ProcessorNode;
import org.apache.kafka.streams.processor.internals.StoreBuilderWrapper;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.internals.InMemoryTimeOrderedKeyValueChangeBuffer;
import org.apache.kafka.streams.state.internals.TimeOrderedKeyValueBuffer;

/**
 * The processor of a {@code suppress()}, and the builder of its buffer, which takes no supplier.
 */
public final class Suppression {
  private static final Field BUILDER = field(StoreBuilderWrapper.class, "builder");
  private static final Class<?> PROCESSOR =
      Members.type(KTableSuppressProcessorSupplier.class.getName() + "$KTableSuppressProcessor");
  private static final Field STREAM_TIME = field(PROCESSOR, "observedStreamTime");

  public final long maxRecords;
  public final long maxBytes;
  private final Object processor;

  private Suppression(Object processor) {
    this.processor = processor;
    maxRecords = (long) get(processor, "maxRecords");
    maxBytes = (long) get(processor, "maxBytes");
  }

  /** Empty if a wrapper of the job's hides the processor. */
  public static Optional<Suppression> of(ProcessorNode<?, ?, ?, ?> node) {
    return TaskInternals.processorOf(node)
        .flatMap(it -> Wrappers.find(it, PROCESSOR::isInstance, List.of(Processor.class)).stream())
        .findAny()
        .map(Suppression::new);
  }

  /** The highest timestamp that it has had. */
  public long streamTime() {
    return (long) get(STREAM_TIME, processor);
  }

  public void raiseStreamTime(long time) {
    set(STREAM_TIME, processor, Math.max(time, streamTime()));
  }

  /**
   * From now on each buffer of {@code job} that has a changelog passes through {@code replace} as
   * it is built. Returns their names.
   */
  public static List<String> replaceBuffers(
      InternalTopologyBuilder job, UnaryOperator<TimeOrderedKeyValueBuffer<?, ?, ?>> replace) {
    var names = new ArrayList<String>();
    for (var factory : job.stateStores().values()) {
      if (factory instanceof StoreBuilderWrapper && factory.loggingEnabled()) {
        var builder = (StoreBuilder<?>) get(BUILDER, factory);
        // Several instances may share one topology.
        if (builder instanceof InMemoryTimeOrderedKeyValueChangeBuffer.Builder) {
          builder = new Replacing(builder, replace).as(Replaced.class, StoreBuilder.class);
          set(BUILDER, factory, builder);
        }
        if (builder instanceof Replaced) {
          names.add(builder.name());
        }
      }
    }
    return names;
  }

  /** How many bytes at the end of each key of a replaced {@code buffer} are of its window. */
  public static int windowBytes(InternalTopologyBuilder job, String buffer) {
    var builder = get(BUILDER, job.stateStores().get(buffer));
    var serde = (Serde<?>) get(((Replacing) Proxy.getInvocationHandler(builder)).inner, "keySerde");
    var serializer = serde == null ? null : serde.serializer();
    if (serializer instanceof SessionWindowedSerializer) {
      return 2 * Long.BYTES;
    }
    return serializer instanceof TimeWindowedSerializer ? Long.BYTES : 0;
  }

  /** Marks a builder. */
  public interface Replaced {}

  private static final class Replacing extends ForwardingProxy<StoreBuilder<?>> {
    private final UnaryOperator<TimeOrderedKeyValueBuffer<?, ?, ?>> replace;

    Replacing(StoreBuilder<?> stock, UnaryOperator<TimeOrderedKeyValueBuffer<?, ?, ?>> replace) {
      super(stock);
      this.replace = replace;
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      var result = forward(method, args);
      return result instanceof TimeOrderedKeyValueBuffer<?, ?, ?> built
          ? replace.apply(built)
          : result;
    }
  }
}

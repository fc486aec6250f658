package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.set;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.PlaintextTransportLayer;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.streams.KafkaClientSupplier;

/**
 * A consumer's socket that reads a fetch in pieces. The JDK reads through a direct buffer as large
 * as the read, which the thread then keeps. That can be 50 MiB for each, of the memory that the
 * cache needs. With TLS, Kafka reads in pieces anyway.
 */
public final class SmallReads extends PlaintextTransportLayer {
  private static final int PIECE_BYTES = 64 << 10;

  private static final Field BUILDER = field(Selector.class, "channelBuilder");
  private static final Field SOCKETS = field(Selector.class, "nioSelector");
  private static final Field TRANSPORT = field(KafkaChannel.class, "transportLayer");

  private SmallReads(SelectionKey key) {
    super(key);
  }

  /** All consumers of the result read in pieces. */
  public static KafkaClientSupplier around(KafkaClientSupplier clients) {
    return new ForwardingProxy<>(clients) {
      @Override
      public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
        var made = forward(method, args);
        if (made instanceof Consumer<?, ?> consumer) {
          install(consumer);
        }
        return made;
      }
    }.as(KafkaClientSupplier.class);
  }

  public static void install(Consumer<?, ?> consumer) {
    for (var selector : selectors(consumer)) {
      var builder =
          new ForwardingProxy<>(get(BUILDER, selector)) {
            @Override
            public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
              var made = forward(method, args);
              replaceTransport(made);
              return made;
            }
          };
      set(BUILDER, selector, builder.as(ChannelBuilder.class));
      // A consumer with a thread of its own may be connecting already.
      for (var key : ((java.nio.channels.Selector) get(SOCKETS, selector)).keys()) {
        while (key.isValid() && key.attachment() == null) {
          Thread.yield();
        }
        replaceTransport(key.attachment());
      }
    }
  }

  /** By way of the gauge of its connections, since any wrapper passes {@code metrics} on. */
  private static List<Selector> selectors(Consumer<?, ?> consumer) {
    return consumer.metrics().values().stream()
        .filter(
            it -> it instanceof KafkaMetric && it.metricName().name().equals("connection-count"))
        .flatMap(it -> captured(((KafkaMetric) it).measurable()))
        // Some builds of Kafka capture the selector, and others its metrics.
        .flatMap(it -> it instanceof Selector ? Stream.of(it) : captured(it))
        .filter(Selector.class::isInstance)
        .map(Selector.class::cast)
        .toList();
  }

  /** What a lambda or an inner object of a selector holds. */
  private static Stream<Object> captured(Object inner) {
    return inner == null || !inner.getClass().getName().startsWith(Selector.class.getName())
        ? Stream.empty()
        : Stream.of(inner.getClass().getDeclaredFields())
            .filter(Field::trySetAccessible)
            .map(it -> get(it, inner));
  }

  private static void replaceTransport(Object made) {
    if (made instanceof KafkaChannel channel
        && get(TRANSPORT, channel).getClass() == PlaintextTransportLayer.class) {
      set(TRANSPORT, channel, new SmallReads(channel.selectionKey()));
    }
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    int start = target.position();
    int end = target.limit();
    try {
      int last;
      do {
        last =
            super.read(
                target.limit(target.position() + Math.min(end - target.position(), PIECE_BYTES)));
      } while (last == PIECE_BYTES);
      return target.position() > start ? target.position() - start : last;
    } finally {
      target.limit(end);
    }
  }
}

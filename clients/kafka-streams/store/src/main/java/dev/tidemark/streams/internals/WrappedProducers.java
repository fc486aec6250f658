package dev.tidemark.streams.internals;

import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;

/**
 * Finds Kafka's own producer inside one that the job's {@code KafkaClientSupplier} has wrapped, as
 * libraries for tracing do. It follows the fields that hold a producer, and dynamic proxies.
 */
public final class WrappedProducers {
  private WrappedProducers() {}

  /** Null unless there is exactly one. */
  public static KafkaProducer<?, ?> unwrap(Producer<?, ?> producer) {
    var found = new ArrayList<KafkaProducer<?, ?>>();
    search(producer, Collections.newSetFromMap(new IdentityHashMap<>()), found);
    return found.size() == 1 ? found.get(0) : null;
  }

  private static void search(Object layer, Set<Object> seen, List<KafkaProducer<?, ?>> found) {
    if (!seen.add(layer)) {
      return;
    }
    if (layer instanceof KafkaProducer<?, ?> kafkas) {
      found.add(kafkas);
    } else if (Proxy.isProxyClass(layer.getClass())) {
      search(Proxy.getInvocationHandler(layer), seen, found);
    } else {
      for (Class<?> type = layer.getClass(); type != null; type = type.getSuperclass()) {
        for (var field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers())
              && field.trySetAccessible()
              && Members.get(field, layer) instanceof Producer<?, ?> inner) {
            search(inner, seen, found);
          }
        }
      }
    }
  }
}

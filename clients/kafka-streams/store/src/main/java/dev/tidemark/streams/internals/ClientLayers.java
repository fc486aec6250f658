package dev.tidemark.streams.internals;

import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Searches a client of Kafka, and whatever wraps it, for one of its parts. */
final class ClientLayers {
  private ClientLayers() {}

  /** Follows dynamic proxies, and the fields that hold one of the {@code layers}. */
  static <T> List<T> find(Object client, Class<T> part, List<Class<?>> layers) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    search(client, part, layers, seen);
    return seen.stream().filter(part::isInstance).map(part::cast).toList();
  }

  private static void search(Object layer, Class<?> part, List<Class<?>> layers, Set<Object> seen) {
    if (layer == null || !seen.add(layer) || part.isInstance(layer)) {
      return;
    }
    if (Proxy.isProxyClass(layer.getClass())) {
      search(Proxy.getInvocationHandler(layer), part, layers, seen);
      return;
    }
    for (Class<?> type = layer.getClass(); type != null; type = type.getSuperclass()) {
      for (var field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
          var inner = Members.get(field, layer);
          if (layers.stream().anyMatch(it -> it.isInstance(inner))) {
            search(inner, part, layers, seen);
          }
        }
      }
    }
  }
}

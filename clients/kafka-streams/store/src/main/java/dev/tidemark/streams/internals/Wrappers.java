package dev.tidemark.streams.internals;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Searches a client, a processor or a store, and whatever wraps it, for one of its parts. */
final class Wrappers {
  private Wrappers() {}

  /** Follows dynamic proxies, and the fields that hold one of the {@code layers}. */
  static <T> List<T> find(Object outermost, Class<T> part, List<Class<?>> layers) {
    return find(outermost, part::isInstance, layers).stream().map(part::cast).toList();
  }

  static List<Object> find(Object outermost, Predicate<Object> part, List<Class<?>> layers) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    search(outermost, part, layers, seen);
    return seen.stream().filter(part).toList();
  }

  private static void search(
      Object layer, Predicate<Object> part, List<Class<?>> layers, Set<Object> seen) {
    if (layer == null || !seen.add(layer) || part.test(layer)) {
      return;
    }
    if (Proxy.isProxyClass(layer.getClass())) {
      search(Proxy.getInvocationHandler(layer), part, layers, seen);
      return;
    }
    for (Class<?> type = layer.getClass(); type != null; type = type.getSuperclass()) {
      for (var field : fieldsOf(type)) {
        if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
          var inner = Members.get(field, layer);
          if (layers.stream().anyMatch(it -> it.isInstance(inner))) {
            search(inner, part, layers, seen);
          }
        }
      }
    }
  }

  /** A class of the job's may have a field for a library that is not there. */
  private static Field[] fieldsOf(Class<?> type) {
    try {
      return type.getDeclaredFields();
    } catch (NoClassDefFoundError e) {
      return new Field[0];
    }
  }
}

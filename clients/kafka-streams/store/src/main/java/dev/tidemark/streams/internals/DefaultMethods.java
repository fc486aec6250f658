package dev.tidemark.streams.internals;

import java.util.stream.Stream;

/** Tells which of an interface's default methods an object has replaced. */
public final class DefaultMethods {
  private DefaultMethods() {}

  /** Throws if it has no public method of that {@code name}. It must not have several. */
  public static boolean isOverridden(Object object, String name) {
    var methods = Stream.of(object.getClass().getMethods());
    return !methods.filter(it -> it.getName().equals(name)).findAny().orElseThrow().isDefault();
  }
}

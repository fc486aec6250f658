package dev.tidemark.flink.internals;

import java.lang.reflect.Field;

/** A field that Flink does not make public. */
public final class PrivateField {
  private final Field field;

  public PrivateField(Class<?> owner, String name) {
    try {
      field = owner.getDeclaredField(name);
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException("Tidemark does not support this version of Flink", e);
    }
    field.setAccessible(true);
  }

  public Class<?> type() {
    return field.getType();
  }

  public Object get(Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  public void set(Object owner, Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}

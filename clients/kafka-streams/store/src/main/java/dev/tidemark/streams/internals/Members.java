package dev.tidemark.streams.internals;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;

/** Opens the private members of Kafka's classes. They are the same in every supported version. */
final class Members {
  private Members() {}

  static Class<?> type(String name) {
    try {
      return Class.forName(name);
    } catch (ClassNotFoundException e) {
      throw unsupported(e);
    }
  }

  static Field field(Class<?> type, String name) {
    try {
      var field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      if (type.getSuperclass() != null) {
        return field(type.getSuperclass(), name);
      }
      throw unsupported(e);
    }
  }

  static Method method(Class<?> type, String name, Class<?>... parameters) {
    try {
      var method = type.getDeclaredMethod(name, parameters);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      if (type.getSuperclass() != null) {
        return method(type.getSuperclass(), name, parameters);
      }
      throw unsupported(e);
    }
  }

  static <T> Constructor<T> constructor(Class<T> type, Class<?>... parameters) {
    try {
      var constructor = type.getDeclaredConstructor(parameters);
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException e) {
      throw unsupported(e);
    }
  }

  static <T> T make(Constructor<T> constructor, Object... arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  static Object get(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  static Object get(Object owner, String name) {
    return get(field(owner.getClass(), name), owner);
  }

  static void set(Field field, Object owner, Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Throws what the method throws. */
  static Object call(Method method, Object owner, Object... arguments) {
    try {
      return method.invoke(owner, arguments);
    } catch (ReflectiveOperationException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  static IllegalStateException unsupported(ReflectiveOperationException cause) {
    return new IllegalStateException("This build of Kafka is not supported", cause);
  }
}

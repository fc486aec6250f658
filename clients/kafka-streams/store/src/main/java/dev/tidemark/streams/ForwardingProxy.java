package dev.tidemark.streams;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;

/**
 * A dynamic proxy for one of Kafka's clients or stores, whose interfaces grow with every release.
 */
abstract class ForwardingProxy<T> implements InvocationHandler {
  volatile T inner;

  ForwardingProxy(T inner) {
    this.inner = inner;
  }

  @SuppressWarnings("unchecked")
  final T as(Class<?>... types) {
    return (T) Proxy.newProxyInstance(types[0].getClassLoader(), types, this);
  }

  final Object forward(Method method, Object[] args) throws Throwable {
    try {
      return method.invoke(inner, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}

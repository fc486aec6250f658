package dev.tidemark.streams.internals;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;

/**
 * A dynamic proxy for one of Kafka's clients or stores, whose interfaces grow with every release.
 */
public abstract class ForwardingProxy<T> implements InvocationHandler {
  public volatile T inner;

  public ForwardingProxy(T inner) {
    this.inner = inner;
  }

  @SuppressWarnings("unchecked")
  public final T as(Class<?>... types) {
    return (T) Proxy.newProxyInstance(types[0].getClassLoader(), types, this);
  }

  public final Object forward(Method method, Object[] args) throws Throwable {
    try {
      return method.invoke(inner, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}

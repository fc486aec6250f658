package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.processor.internals.metrics.StreamsMetricsImpl;
import org.apache.kafka.streams.state.internals.StreamThreadStateStoreProvider;

/**
 * Lets a store refuse the isolation level of a view without its timestamps or headers. Streams
 * 4.4.0 makes such a view of a facade, whose {@code readOnly} tells the store nothing.
 */
public final class QueryViews {
  private QueryViews() {}

  /** While the instance's first thread is made, so before the job can have a view. */
  public static void install(Map<String, Object> consumerConfig) {
    var tasks = TopologyInternals.taskManager(consumerConfig);
    if (tasks == null || !StreamsVersion.hidesIsolationFromStores()) {
      return;
    }
    // Only its gauges lead to the instance.
    var metrics = (StreamsMetricsImpl) get(get(tasks, "activeTaskCreator"), "streamsMetrics");
    metrics.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("state"))
        .map(metric -> get(metric, "metricValueProvider"))
        .flatMap(
            gauge ->
                Stream.of(gauge.getClass().getDeclaredFields()).map(it -> get(gauge, it.getName())))
        .filter(KafkaStreams.class::isInstance)
        .map(instance -> get(instance, "queryableStoreProvider"))
        .forEach(all -> set(field(all.getClass(), "storeProviders"), all, new Providers()));
  }

  /** Streams puts one here for each thread. */
  @SuppressWarnings("serial")
  private static final class Providers
      extends ConcurrentHashMap<String, StreamThreadStateStoreProvider> {
    @Override
    public StreamThreadStateStoreProvider put(String thread, StreamThreadStateStoreProvider stock) {
      return super.put(
          thread,
          new StreamThreadStateStoreProvider(null) {
            @Override
            @SuppressWarnings({"rawtypes", "unchecked"})
            public <T> List<T> stores(StoreQueryParameters query) {
              List<T> views = stock.stores(query);
              return views.stream().map(QueryViews::checked).toList();
            }
          });
    }
  }

  private static <T> T checked(T view) {
    if (!view.getClass().getName().matches("org\\.apache\\.kafka\\..*ReadOnly.*Facade")) {
      return view;
    }
    return new ForwardingProxy<>(view) {
      @Override
      public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
        // Each facade serves one query, so it may be changed.
        if (method.getName().equals("readOnly") && args[0] == IsolationLevel.READ_COMMITTED) {
          var store = field(view.getClass(), "inner");
          set(store, view, Members.call(method, get(store, view), args));
        }
        return forward(method, args);
      }
    }.as(view.getClass().getInterfaces());
  }
}

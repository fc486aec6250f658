package dev.tidemark.streams;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.TaskMetadata;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;

/**
 * A job whose stores "a" and "b" have logging off, and "moved" has it on. A record counts in each
 * store that its value names, and is answered with those counts.
 */
final class UnloggedJob {
  static final String ALL = "a b moved";

  final String job = DevCluster.newJob();
  final String in = job + "-in";

  volatile boolean writesOnClose;

  UnloggedJob(int tasks) {
    Broker.create(tasks, in);
    Broker.create(1, job + "-out");
  }

  /** Its clients do what the fields ask. */
  public static final class Clients extends DefaultKafkaClientSupplier {

    static final AtomicBoolean REBALANCES = new AtomicBoolean();

    /** While it is set, no task gets beyond its restore. */
    static final AtomicBoolean HIDES_OFFSETS = new AtomicBoolean();

    static final Set<Object> HIDDEN = ConcurrentHashMap.newKeySet();

    @Override
    public Consumer<byte[], byte[]> getConsumer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getConsumer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("poll") && REBALANCES.getAndSet(false)) {
            inner.enforceRebalance();
          }
          if (method.getName().equals("committed") && HIDES_OFFSETS.get()) {
            HIDDEN.addAll((Set<?>) args[0]);
            throw new TimeoutException("on purpose");
          }
          return forward(method, args);
        }
      }.as(Consumer.class);
    }
  }

  Properties onRocksDb(String instance, Map<String, Object> more) {
    var settings = new HashMap<String, Object>();
    settings.put("state.dir", "" + folder(instance).getParent());
    settings.put("application.server", instance + ":1");
    settings.put("default.client.supplier", Clients.class);
    settings.put("commit.interval.ms", 100);
    settings.put(TidemarkConfig.ALLOW_UNLOGGED_LOSS, "a,b");
    settings.putAll(more);
    return Instance.onRocksDb(job, settings);
  }

  Path folder(String instance) {
    return DevCluster.shared().folder.resolve(instance + "-" + job).resolve(job);
  }

  Instance start(String instance, Map<String, Object> more) {
    var nodes = String.join(",", DevCluster.shared().nodes());
    return start(Tidemark.configure(onRocksDb(instance, more), nodes));
  }

  Instance start(Properties props) {
    var topology =
        new Topology()
            .addSource("in", in)
            .addProcessor("count", Count::new, "in")
            .addSink("out", job + "-out", "count");
    for (var name : ALL.split(" ")) {
      var supplier =
          props.containsKey(TidemarkConfig.NODES)
              ? TidemarkStores.persistentKeyValueStore(name)
              : Stores.persistentKeyValueStore(name);
      var store = Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.Integer());
      topology.addStateStore(name.equals("moved") ? store : store.withLoggingDisabled(), "count");
    }

    return new Instance(topology, props);
  }

  static List<TaskMetadata> tasks(Instance instance, boolean active) {
    var threads = instance.streams.metadataForLocalThreads().stream();
    return instance.streams.state() != KafkaStreams.State.RUNNING
        ? List.of()
        : threads.flatMap(it -> (active ? it.activeTasks() : it.standbyTasks()).stream()).toList();
  }

  void send(String topic, int task, String stores) {
    Broker.PRODUCER.send(new ProducerRecord<>(topic, task, "k", stores));
  }

  String ask(Instance instance) {
    return ask(instance, in, 0, ALL);
  }

  String ask(Instance instance, String topic, int task, String stores) {
    int earlier = Broker.committed(job + "-out").size();
    send(topic, task, stores);
    return answer(instance, earlier);
  }

  String answer(Instance instance, int number) {
    instance.await("the answer", () -> Broker.committed(job + "-out").size() > number);
    return Broker.committed(job + "-out").get(number).value();
  }

  private final class Count extends ContextualProcessor<String, String, String, String> {

    private int count(String name, String key) {
      KeyValueStore<String, Integer> store = context().getStateStore(name);
      var row = store.get(key);
      int count = row == null ? 1 : row + 1;
      store.put(key, count);
      return count;
    }

    @Override
    public void process(Record<String, String> record) {

      var counts = List.of(record.value().split(" ")).stream().map(it -> "" + count(it, "k"));
      var answer = String.join(" ", counts.toList());
      context().forward(record.withValue(answer));
      context().commit();
    }

    @Override
    public void close() {
      if (writesOnClose) {
        count("a", "closed");
      }
    }
  }
}

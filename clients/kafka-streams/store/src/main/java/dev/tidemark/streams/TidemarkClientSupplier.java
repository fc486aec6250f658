package dev.tidemark.streams;

import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaClientSupplier;

/**
 * The value of {@code default.client.supplier}. It lets Tidemark see what a job polls and commits.
 * Streams makes one for each instance, so this is what the instance's stores share.
 */
public final class TidemarkClientSupplier implements KafkaClientSupplier, Configurable {
  private TidemarkConfig config;
  private KafkaClientSupplier clients;
  private Map<String, Object> adminConfig;
  private Map<String, Object> restoreConfig;
  private WorkerContext worker;
  private int threads;

  /** For a job that passes a supplier to {@code KafkaStreams}: it passes this one instead. */
  public static KafkaClientSupplier around(KafkaClientSupplier theirs, Properties props) {
    var ours = new TidemarkClientSupplier();
    ours.configure(Utils.propsToMap(props));
    ours.clients = theirs;
    return ours;
  }

  @Override
  public void configure(Map<String, ?> props) {
    StreamsVersion.check();
    config = new TidemarkConfig(props);
    config.checkStreams();
    clients =
        config.getConfiguredInstance(TidemarkConfig.CLIENT_SUPPLIER, KafkaClientSupplier.class);
  }

  @Override
  public synchronized Admin getAdmin(Map<String, Object> props) {
    adminConfig = props;
    return clients.getAdmin(props);
  }

  @Override
  public Producer<byte[], byte[]> getProducer(Map<String, Object> props) {
    return ProducerWrapper.around(clients.getProducer(props));
  }

  @Override
  public synchronized Consumer<byte[], byte[]> getConsumer(Map<String, Object> props) {
    var consumer = clients.getConsumer(props);
    if (threads++ == 0) {
      var job = (String) props.get(ConsumerConfig.GROUP_ID_CONFIG);
      var timeout = config.client.timeout();
      worker =
          new WorkerContext(
              config, new KafkaChangelogs(job, clients, adminConfig, restoreConfig, timeout));
    }
    return ConsumerWrapper.around(consumer, new ThreadContext(worker), this::leave);
  }

  private synchronized void leave() {
    if (--threads == 0) {
      worker.close();
    }
  }

  @Override
  public synchronized Consumer<byte[], byte[]> getRestoreConsumer(Map<String, Object> props) {
    restoreConfig = props;
    return clients.getRestoreConsumer(props);
  }

  @Override
  public Consumer<byte[], byte[]> getGlobalConsumer(Map<String, Object> props) {
    return clients.getGlobalConsumer(props);
  }
}

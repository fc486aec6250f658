package dev.tidemark.streams;

import dev.tidemark.client.DevCluster;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.processor.StateRestoreListener;

/** One running instance of a job, with a state folder of its own. */
final class Instance implements AutoCloseable {
  final KafkaStreams streams;
  volatile Throwable death;

  /** The records that Streams has read from changelogs for active tasks. */
  final LongAdder restored = new LongAdder();

  Instance(Topology topology, Properties props) {
    this(topology, props, StreamThreadExceptionResponse.SHUTDOWN_CLIENT);
  }

  Instance(Topology topology, Properties props, StreamThreadExceptionResponse onDeath) {
    streams = new KafkaStreams(topology, props);
    streams.setUncaughtExceptionHandler(
        thrown -> {
          death = onDeath == StreamThreadExceptionResponse.REPLACE_THREAD ? null : thrown;
          return onDeath;
        });
    streams.setGlobalStateRestoreListener(
        new StateRestoreListener() {
          @Override
          public void onRestoreStart(TopicPartition changelog, String store, long from, long to) {}

          @Override
          public void onBatchRestored(
              TopicPartition changelog, String store, long end, long count) {
            restored.add(count);
          }

          @Override
          public void onRestoreEnd(TopicPartition changelog, String store, long count) {}
        });
    streams.start();
  }

  static Properties onRocksDb(String job, Map<String, Object> more) {
    var props = new Properties();
    props.putAll(Broker.config());
    props.put("application.id", job);
    props.put("processing.guarantee", "exactly_once_v2");
    props.put(
        "state.dir", DevCluster.shared().folder.resolve("state-" + UUID.randomUUID()).toString());
    props.put("default.key.serde", Serdes.StringSerde.class);
    props.put("default.value.serde", Serdes.StringSerde.class);
    props.put("producer.transaction.timeout.ms", (int) DevCluster.LIMIT.toMillis());
    props.put("heartbeat.interval.ms", 100);
    props.put("fetch.max.wait.ms", 20);
    props.put("poll.ms", 20);
    // Before 4.2, only this makes an instance leave its group when it closes.
    props.put("internal.leave.group.on.close", true);
    props.putAll(more);
    return props;
  }

  static Properties onTidemark(String job, Map<String, Object> more) {
    return Tidemark.configure(onRocksDb(job, more), String.join(",", DevCluster.shared().nodes()));
  }

  /** The sum of a metric over all stores. */
  long total(String name) {
    return streams.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals(name))
        .filter(metric -> metric.metricName().tags().containsKey("tidemark-state-id"))
        .mapToLong(metric -> ((Number) metric.metricValue()).longValue())
        .sum();
  }

  /** Fails at once if the instance dies. */
  void await(String what, Callable<Boolean> ready) {
    DevCluster.await(
        what,
        () -> {
          if (death != null) {
            throw new AssertionError(death);
          }
          return ready.call();
        });
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement came with 4.2.
  public void close() {
    streams.close(new KafkaStreams.CloseOptions().leaveGroup(true));
  }
}

package dev.tidemark.streams;

import dev.tidemark.streams.internals.StreamsVersion;
import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;

/** Moves a Kafka Streams job's state to Tidemark. docs/kafka-streams.md is the guide. */
public final class Tidemark {
  private static final Duration SAFE_DOWNTIME = Duration.ofDays(4);

  private Tidemark() {}

  /**
   * Sets all that a job needs. Call it last, since it reads {@code group.protocol}, and wraps any
   * {@code default.client.supplier} that is set already. The DSL's stores then live in Tidemark.
   * Give other stores a supplier from {@link TidemarkStores}.
   *
   * @param nodes the addresses of any nodes, as in {@code a:7400,b:7400}
   * @return {@code props}
   */
  public static Properties configure(Properties props, String nodes) {
    props.put(TidemarkConfig.NODES, nodes);
    return configure(props);
  }

  /** The same, for properties that have {@code tidemark.nodes}. */
  public static Properties configure(Properties props) {
    StreamsVersion.check();
    props.put(StreamsConfig.DSL_STORE_SUPPLIERS_CLASS_CONFIG, TidemarkDslStores.class.getName());
    var ours = TidemarkClientSupplier.class.getName();
    var theirs = props.put(StreamsConfig.DEFAULT_CLIENT_SUPPLIER_CONFIG, ours);
    if (theirs != null && !theirs.equals(ours) && theirs != TidemarkClientSupplier.class) {
      props.put(TidemarkConfig.CLIENT_SUPPLIER, theirs);
    }
    if (TidemarkConfig.usesStreamsProtocol(props)) {
      // The broker assigns the tasks.
      props.put(TidemarkConfig.CONSUMER_WRAPPER, TidemarkConfig.STREAMS_PROTOCOL_CONSUMER);
    } else {
      props.putIfAbsent(StreamsConfig.TASK_ASSIGNOR_CLASS_CONFIG, TidemarkAssignor.class.getName());
      keepChangelogsThroughDowntime(props);
    }
    return props;
  }

  /**
   * A job that is killed has commits that only its changelogs have. Kafka's defaults keep those for
   * less than a weekend. A checkpoint lasts for half of {@code delete.retention.ms}.
   *
   * <p>With {@code group.protocol=streams} these settings are part of the topology, and the broker
   * refuses a member whose topology is not the group's.
   */
  private static void keepChangelogsThroughDowntime(Properties props) {
    long ms = SAFE_DOWNTIME.toMillis();
    props.putIfAbsent(
        StreamsConfig.WINDOW_STORE_CHANGE_LOG_ADDITIONAL_RETENTION_MS_CONFIG, Long.toString(ms));
    props.putIfAbsent(
        StreamsConfig.topicPrefix(TopicConfig.DELETE_RETENTION_MS_CONFIG), Long.toString(2 * ms));
  }

  /**
   * Prefetches keys that Tidemark cannot learn, such as hashes, by running each polled record
   * through a second copy of the job's processors first. The copy's writes and output go nowhere,
   * and it runs no punctuators. But <b>any other side effect of the job's code is repeated</b>, and
   * in the copy a row that has yet to arrive looks absent.
   *
   * <p>Jobs with such keys did 46,000 to 87,000 events a second with it, on two threads. Without
   * it, a round trip of 1 ms caps a thread near 1,000. It is off for those side effects, and since
   * it takes a quarter to a half more CPU. Turn it on if the log reports reads that wait, and the
   * processors touch nothing but their stores and output. See journal/kafka-prefetch.md.
   *
   * @param topology the one that is passed to {@code KafkaStreams}
   * @return {@code props}
   */
  public static Properties rehearse(Properties props, Topology topology) {
    props.put(TidemarkConfig.REHEARSED_TOPOLOGY, topology);
    return props;
  }
}

package dev.tidemark.streams.assignment;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.internals.generated.SubscriptionInfoData;
import org.apache.kafka.streams.processor.internals.StreamsPartitionAssignor;
import org.apache.kafka.streams.processor.internals.Task;
import org.apache.kafka.streams.processor.internals.assignment.SubscriptionInfo;

/**
 * Streams' side of the group protocol, for a job that has a store with logging off. It reports such
 * a task as caught up wherever it has a folder, as {@link StockAssignment} takes it to be.
 *
 * <p>A remote store has no offset until its task runs. So a leader that is still on RocksDB would
 * keep the task on another instance, without its rows, until a probing rebalance.
 */
public final class CaughtUpSubscription extends StreamsPartitionAssignor {
  private static final String SUBTOPOLOGIES = "__tidemark.unlogged.subtopologies__";

  /** The assignor takes this for no lag. The latest offset would claim that the task runs here. */
  private static final long CAUGHT_UP = SubscriptionInfo.UNKNOWN_OFFSET_SUM;

  /** Earlier ones, which only {@code upgrade.from} asks for, have the sums in another form. */
  private static final int FIRST_VERSION = 10;

  private Set<?> subtopologies;

  /**
   * The main consumer's settings. An assignor of the job's own is told the truth: it might take
   * each instance that is caught up for the task's last owner.
   */
  public static Map<String, Object> configure(
      Map<String, Object> consumer, Set<Integer> subtopologies, Class<?> ourAssignor) {
    var assignor = consumer.get(StreamsConfig.TASK_ASSIGNOR_CLASS_CONFIG);
    var name = assignor instanceof Class<?> type ? type.getName() : assignor;
    if (subtopologies.isEmpty() || (name != null && !name.equals(ourAssignor.getName()))) {
      return consumer;
    }
    var changed = new HashMap<>(consumer);
    changed.put(
        ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG, CaughtUpSubscription.class.getName());
    changed.put(SUBTOPOLOGIES, subtopologies);

    return changed;
  }

  @Override
  public void configure(Map<String, ?> settings) {
    super.configure(settings);
    subtopologies = (Set<?>) settings.get(SUBTOPOLOGIES);
  }

  @Override
  public ByteBuffer subscriptionUserData(Set<String> topics) {
    var encoded = super.subscriptionUserData(topics);
    short version = (short) encoded.getInt(0);
    var data = new SubscriptionInfoData(new ByteBufferAccessor(encoded.duplicate()), version);
    if (version < FIRST_VERSION) {
      return encoded;
    }
    for (var task : data.taskOffsetSums()) {
      if (subtopologies.contains(task.topicGroupId()) && task.offsetSum() != Task.LATEST_OFFSET) {
        task.setOffsetSum(CAUGHT_UP);
      }
    }
    var cache = new ObjectSerializationCache();
    var changed = ByteBuffer.allocate(data.size(cache, version));
    data.write(new ByteBufferAccessor(changed), cache, version);
    return changed.flip();
  }
}

package dev.tidemark.flink.config;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.runtime.state.KeyGroupRange;

/**
 * How a subtask's key groups fall into shards. A shard is a fixed range of key groups, and one
 * partition of the operator's store.
 *
 * <p>Flink may choose a parallelism that cuts a shard, as the adaptive scheduler does when a
 * TaskManager dies. The part that begins a shard then keeps its partition.
 *
 * @param sparePartition for the subtask's first key groups, if they do not begin a shard
 */
public record Shards(KeyGroupRange keyGroups, int groupsPerShard, int sparePartition) {
  /** What a subtask has of one shard. */
  public record Part(int partition, KeyGroupRange keyGroups) {}

  /** Each partition takes memory of its nodes, so more than this must be asked for. */
  private static final int MAX_DEFAULT_SHARDS = 1024;

  /** {@code count} is null for the default. */
  public static Shards of(Integer count, int maxParallelism, int subtask, KeyGroupRange keyGroups) {
    if (count == null && maxParallelism > MAX_DEFAULT_SHARDS) {
      throw new IllegalConfigurationException(
          "a maximum parallelism above %d needs tidemark.shards. For %d, set it to one of %s that the parallelism divides",
          MAX_DEFAULT_SHARDS, maxParallelism, divisors(maxParallelism));
    }
    // SQL gives a global operator one key group, whatever the job's maximum parallelism.
    int shards = count == null || maxParallelism == 1 ? maxParallelism : count;
    if (maxParallelism % shards != 0) {
      throw new IllegalConfigurationException(
          "tidemark.shards is %d, which does not divide the maximum parallelism of %d. These do: %s",
          shards, maxParallelism, divisors(maxParallelism));
    }
    return new Shards(keyGroups, maxParallelism / shards, shards + subtask);
  }

  private static List<Integer> divisors(int number) {
    return IntStream.rangeClosed(1, number).filter(it -> number % it == 0).boxed().toList();
  }

  /** The place in {@link #parts} of one of the subtask's key groups. */
  public int indexOf(int keyGroup) {
    return keyGroup / groupsPerShard - keyGroups.getStartKeyGroup() / groupsPerShard;
  }

  public Part partOf(int keyGroup) {
    int shard = keyGroup / groupsPerShard;
    var whole = KeyGroupRange.of(shard * groupsPerShard, (shard + 1) * groupsPerShard - 1);
    return new Part(
        keyGroups.contains(whole.getStartKeyGroup()) ? shard : sparePartition,
        whole.getIntersection(keyGroups));
  }

  public List<Part> parts() {
    return IntStream.rangeClosed(keyGroups.getStartKeyGroup(), keyGroups.getEndKeyGroup())
        .mapToObj(this::partOf)
        .distinct()
        .toList();
  }
}

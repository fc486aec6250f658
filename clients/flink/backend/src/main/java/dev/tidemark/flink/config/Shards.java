package dev.tidemark.flink.config;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.runtime.state.KeyGroupRange;

/**
 * How a subtask's key groups fall into shards. A shard is a fixed range of key groups, and one
 * partition of each of the operator's stores.
 */
public record Shards(KeyGroupRange keyGroups, int groupsPerShard) {
  /** Each written partition costs a checkpoint two PUTs, so more than this must be asked for. */
  private static final int MAX_DEFAULT_SHARDS = 1024;

  /** Throws unless the subtask gets whole shards. {@code count} is null for the default. */
  public static Shards of(Integer count, int maxParallelism, KeyGroupRange keyGroups) {
    if (count == null && maxParallelism > MAX_DEFAULT_SHARDS) {
      throw new IllegalConfigurationException(
          "a maximum parallelism above %d needs tidemark.shards. For %d, set it to one of %s that the parallelism divides",
          MAX_DEFAULT_SHARDS, maxParallelism, divisors(maxParallelism));
    }
    int shards = count == null ? maxParallelism : count;
    if (maxParallelism % shards != 0) {
      throw new IllegalConfigurationException(
          "tidemark.shards is %d, which does not divide the maximum parallelism of %d. These do: %s",
          shards, maxParallelism, divisors(maxParallelism));
    }
    int size = maxParallelism / shards;
    if (keyGroups.getStartKeyGroup() % size != 0 || keyGroups.getNumberOfKeyGroups() % size != 0) {
      throw new IllegalConfigurationException(
          "the parallelism must divide tidemark.shards, which is %d. These do: %s",
          shards, divisors(shards));
    }
    return new Shards(keyGroups, size);
  }

  private static List<Integer> divisors(int number) {
    return IntStream.rangeClosed(1, number).filter(it -> number % it == 0).boxed().toList();
  }

  public int shardOf(int keyGroup) {
    return keyGroup / groupsPerShard;
  }

  public int first() {
    return shardOf(keyGroups.getStartKeyGroup());
  }

  public int count() {
    return keyGroups.getNumberOfKeyGroups() / groupsPerShard;
  }
}

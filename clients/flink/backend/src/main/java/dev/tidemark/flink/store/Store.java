package dev.tidemark.flink.store;

import dev.tidemark.flink.config.Shards;
import java.util.List;

/** A subtask's shards of one store. */
public final class Store {
  final long retentionMs;
  final List<Shard> shards;
  private final int firstKeyGroup;
  private final int groupsPerShard;

  Store(Shards layout, long retentionMs, List<Shard> shards) {
    this.retentionMs = retentionMs;
    this.shards = shards;
    firstKeyGroup = layout.keyGroups().getStartKeyGroup();
    groupsPerShard = layout.groupsPerShard();
  }

  public Shard shard(int keyGroup) {
    int index = Math.floorDiv(keyGroup - firstKeyGroup, groupsPerShard);
    if (index < 0 || index >= shards.size()) {
      throw new IllegalArgumentException(
          "key group " + keyGroup + " is not this subtask's: is the key's hashCode deterministic?");
    }
    return shards.get(index);
  }
}

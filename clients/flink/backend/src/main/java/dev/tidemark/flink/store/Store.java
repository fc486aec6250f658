package dev.tidemark.flink.store;

import dev.tidemark.flink.config.Shards;
import java.util.List;

/** A subtask's shards of one store. */
public final class Store {
  final long retentionMs;
  final List<Shard> shards;
  private final Shards layout;
  private StreamClock clock;

  Store(Shards layout, long retentionMs, List<Shard> shards) {
    this.retentionMs = retentionMs;
    this.shards = shards;
    this.layout = layout;
  }

  public Shard shard(int keyGroup) {
    return shards.get(index(keyGroup));
  }

  /** Lets stream time run on from where it stands. */
  public void startClock(long wallMs) {
    clock = new StreamClock(shards, wallMs);
  }

  /** That of a write, once the clock is started. */
  public long timestamp(int keyGroup, long wallMs) {
    return clock.timestamp(index(keyGroup), wallMs);
  }

  private int index(int keyGroup) {
    if (!layout.keyGroups().contains(keyGroup)) {
      throw new IllegalArgumentException(
          "key group " + keyGroup + " is not this subtask's: is the key's hashCode deterministic?");
    }
    return layout.indexOf(keyGroup);
  }
}

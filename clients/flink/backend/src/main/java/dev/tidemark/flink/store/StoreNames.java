package dev.tidemark.flink.store;

import dev.tidemark.client.Wire;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Where an operator's rows are. One store has its timers and plain states. Each state with a TTL
 * has another, since a store has one retention.
 */
public record StoreNames(String job, String operator) {
  /** In place of a state's id: the store that the others share. */
  public static final int MAIN = 0;

  private static final Pattern SUBTASK = Pattern.compile(".*_(\\p{XDigit}{32})_\\(\\d+/\\d+\\)");

  /** Takes the operator's id from Flink's description of a subtask, the only place that has it. */
  public static StoreNames of(String job, String subtaskDescription) {
    var parts = SUBTASK.matcher(subtaskDescription);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "found no operator's id in \""
              + subtaskDescription
              + "\": is this version of Flink supported?");
    }
    return new StoreNames(job, parts.group(1));
  }

  public Wire.Partition partition(int storeId, int shard) {
    var store =
        storeId == MAIN ? operator : operator + ".ttl-" + HexFormat.of().toHexDigits(storeId);
    return Wire.Partition.newBuilder().setJob(job).setStore(store).setTask(shard).build();
  }
}

package dev.tidemark.flink.store;

import dev.tidemark.client.Wire;
import java.util.regex.Pattern;

/** Where an operator's rows are: in one store, which is a family of its states and timers. */
public record StoreNames(String job, String operator) {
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

  public Wire.Partition partition(int shard) {
    return Wire.Partition.newBuilder().setJob(job).setStore(operator).setTask(shard).build();
  }
}

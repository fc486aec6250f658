package dev.tidemark.flink.cluster;

import java.io.IOException;
import java.util.function.Supplier;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.runtime.taskexecutor.GlobalAggregateManager;

/**
 * Who had a job's name when the job was refused it, or "" if it has had the name since or was never
 * refused. The JobManager keeps it, so it outlasts the job's TaskManagers.
 */
public record LastRefusal(Supplier<GlobalAggregateManager> jobManager) {
  String get() throws IOException {
    return update(new String[0]);
  }

  void set(String holder) throws IOException {
    update(new String[] {holder});
  }

  private String update(String[] newValue) throws IOException {
    try {
      return jobManager
          .get()
          .updateGlobalAggregate("tidemark-last-refusal", newValue, new Latest());
    } catch (UnsupportedOperationException e) {
      // The State Processor API gives its subtasks no JobManager.
      return "";
    }
  }

  /** An empty input only reads. */
  private record Latest() implements AggregateFunction<String[], String, String> {
    @Override
    public String createAccumulator() {
      return "";
    }

    @Override
    public String add(String[] newValue, String old) {
      return newValue.length == 0 ? old : newValue[0];
    }

    @Override
    public String getResult(String value) {
      return value;
    }

    @Override
    public String merge(String earlier, String later) {
      return later;
    }
  }
}

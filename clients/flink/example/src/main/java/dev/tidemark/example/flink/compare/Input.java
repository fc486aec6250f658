package dev.tidemark.example.flink.compare;

import java.io.File;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * The events of a compared job, as their numbers.
 *
 * @param size multiplies what a pattern keeps for each key, or else its keys
 * @param brake the input is slow while this file exists. It may be null.
 */
public record Input(int events, int size, File brake) {
  /** From one subtask, so each key gets its events in order. */
  public SingleOutputStreamOperator<Long> numbers(StreamExecutionEnvironment env) {
    SingleOutputStreamOperator<Long> numbers = env.fromSequence(0, events - 1).setParallelism(1);
    var file = brake;
    return file == null ? numbers : numbers.map(number -> slowly(number, file)).setParallelism(1);
  }

  private static long slowly(long number, File brake) throws InterruptedException {
    if (brake.exists()) {
      Thread.sleep(1);
    }
    return number;
  }
}

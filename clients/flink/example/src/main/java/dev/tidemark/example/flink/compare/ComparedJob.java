package dev.tidemark.example.flink.compare;

import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;

/** A job that has one final result, in whatever order its subtasks run. */
public interface ComparedJob {
  /** Enough for some seconds on RocksDB. */
  int usualEvents();

  /** Returns the changes of its result. */
  DataStream<Row> define(StreamExecutionEnvironment env, Input input, boolean isAsync);
}

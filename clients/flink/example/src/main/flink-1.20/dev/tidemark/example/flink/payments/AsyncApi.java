package dev.tidemark.example.flink.payments;

import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;

/** Flink 1.20 has no async state for jobs. */
public final class AsyncApi {
  public static final boolean EXISTS = false;

  private AsyncApi() {}

  static SingleOutputStreamOperator<Payment> score(KeyedStream<Payment, Long> byCard) {
    throw new IllegalArgumentException("async state needs Flink 2: use tidemark-sync or rocksdb");
  }
}

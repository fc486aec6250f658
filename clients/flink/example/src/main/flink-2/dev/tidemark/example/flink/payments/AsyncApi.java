package dev.tidemark.example.flink.payments;

import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;

/** The part of the job that needs Flink 2. */
public final class AsyncApi {
  public static final boolean EXISTS = true;

  private AsyncApi() {}

  static SingleOutputStreamOperator<Payment> score(KeyedStream<Payment, Long> byCard) {
    return byCard.enableAsyncState().process(new AsyncScorer());
  }
}

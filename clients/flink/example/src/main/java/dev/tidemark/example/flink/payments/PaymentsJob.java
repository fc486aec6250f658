package dev.tidemark.example.flink.payments;

import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/**
 * For each payment it looks the id up, reads the card's profile and its newest 10 events, and
 * writes all three. Nothing in it names a state backend.
 */
public final class PaymentsJob {
  /** Starts the line that a TaskManager prints when a lane has opened all its cards. */
  public static final String LANE_LOADED = "loaded lane ";

  /** Starts the line that it prints for a wrong answer. */
  public static final String WRONG = "wrong answer for ";

  public static final String CLOSED_CARDS = "closed cards";
  public static final String COUNTED_PAYMENTS = "counted payments";

  private PaymentsJob() {}

  /** If it {@code settles}, a second operator uses a list and timers, by the synchronous API. */
  public static void define(
      StreamExecutionEnvironment env, PaymentSource source, boolean isAsync, boolean settles) {
    var byCard =
        env.fromSource(source, WatermarkStrategy.noWatermarks(), "payments")
            .uid("payments")
            .keyBy(Payment::card);
    var scored = isAsync ? AsyncApi.score(byCard) : byCard.process(new SyncScorer());
    scored.uid("score");
    var last = settles ? scored.keyBy(Payment::card).process(new Settler()).uid("settle") : scored;
    last.map(new Meter()).sinkTo(new DiscardingSink<>());
  }

  /** It also prints, since Flink ignores what a zombie throws. */
  static void require(boolean holds, Object subject, String otherwise) {
    if (!holds) {
      var message = WRONG + subject + ": " + otherwise;
      System.out.println(message);
      throw new SuppressRestartsException(new IllegalStateException(message));
    }
  }
}

package dev.tidemark.example.pipeline;

import dev.tidemark.example.pipeline.Rows.Payment;
import java.time.Duration;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;

/** Scores each payment by its card's history, and has a large one reviewed some minutes later. */
final class Screening extends ContextualProcessor<String, Payment, String, String> {
  /** By card. */
  static final String HISTORIES = "histories";

  /** By the time at which each is due, and then the payment's id. */
  static final String REVIEWS = "reviews";

  private static final int HISTORY_CHARS = 800;
  private static final long LARGE_CENTS = 80_000;
  private static final Duration REVIEW_AFTER = Duration.ofMinutes(10);
  private static final Duration REVIEW_EVERY = Duration.ofSeconds(10);

  private KeyValueStore<String, String> histories;
  private KeyValueStore<String, String> reviews;

  @Override
  public void init(ProcessorContext<String, String> context) {
    super.init(context);
    histories = context.getStateStore(HISTORIES);
    reviews = context.getStateStore(REVIEWS);
    context.schedule(REVIEW_EVERY, PunctuationType.STREAM_TIME, this::review);
  }

  @Override
  public void process(Record<String, Payment> record) {
    var payment = record.value();
    var earlier = histories.get(record.key());
    var history = payment + (earlier == null ? "" : earlier);
    histories.put(record.key(), history.substring(0, Math.min(history.length(), HISTORY_CHARS)));
    var score = Integer.toString(history.hashCode());
    if (payment.cents() >= LARGE_CENTS) {
      reviews.put(sortable(record.timestamp() + REVIEW_AFTER.toMillis()) + payment.id(), score);
    }
    context().forward(record.withKey("every score " + payment.id()).withValue(score));
  }

  private void review(long now) {
    try (var due = reviews.range(null, sortable(now))) {
      while (due.hasNext()) {
        var row = due.next();
        reviews.delete(row.key);
        context().forward(new Record<>("every review " + row.key, row.value, now));
      }
    }
  }

  private static String sortable(long time) {
    return "%019d ".formatted(time);
  }
}

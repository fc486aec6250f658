package dev.tidemark.flink.comparison;

import dev.tidemark.flink.TestSource;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import org.apache.flink.streaming.api.watermark.Watermark;

/**
 * A source of the numbers from {@code from} until {@code until}. Each is a payment and its time. A
 * part that is not the last stays open, so that the job can take a checkpoint.
 */
@SuppressWarnings("deprecation")
record Payments(long from, long until, boolean isLast) implements TestSource<Long> {
  /** Gets a permit when a part that stays open has been sent. */
  static final Semaphore SENT = new Semaphore(0);

  /** Some cards are busy, and most are rare. */
  static long card(long payment) {
    var random = new SplittableRandom(payment);
    return random.nextLong(1 + random.nextLong(300));
  }

  @Override
  public void run(SourceContext<Long> out) throws InterruptedException {
    for (long payment = from; payment < until; payment++) {
      synchronized (out.getCheckpointLock()) {
        out.collectWithTimestamp(payment, payment);
        // Each watermark closes several windows of a key, while reads are in flight.
        if (payment % 700 == 699) {
          out.emitWatermark(new Watermark(payment));
        }
      }
    }
    if (!isLast) {
      SENT.release();
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  /** Flink also interrupts it. */
  @Override
  public void cancel() {}
}

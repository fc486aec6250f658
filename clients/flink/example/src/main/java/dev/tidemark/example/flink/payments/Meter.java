package dev.tidemark.example.flink.payments;

import org.apache.flink.api.common.functions.RichMapFunction;

/** Prints each subtask's progress, and counts the cards that are closed. */
final class Meter extends RichMapFunction<Payment, Payment> {
  private static final long serialVersionUID = 1;
  private static final long INTERVAL_MS = 100;

  private transient long printedMs;
  private transient long unprinted;

  @Override
  public Payment map(Payment payment) {
    if (payment.kind() == Payment.Kind.CLOSE) {
      getRuntimeContext().getLongCounter(PaymentsJob.CLOSED_CARDS).add(1);
      getRuntimeContext().getLongCounter(PaymentsJob.COUNTED_PAYMENTS).add(payment.earlier());
    }
    unprinted++;
    long nowMs = System.currentTimeMillis();
    if (nowMs - printedMs >= INTERVAL_MS) {
      int parallelism = getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks();
      System.out.println(new Progress(nowMs, parallelism, unprinted).line());
      printedMs = nowMs;
      unprinted = 0;
    }
    return payment;
  }
}

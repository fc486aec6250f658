package dev.tidemark.example.flink.payments;

import java.util.Objects;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ReducingState;
import org.apache.flink.api.common.state.ReducingStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Gathers each card's payments in a list until a timer settles them. It checks lists and timers.
 */
final class Settler extends KeyedProcessFunction<Long, Payment, Payment> {
  private static final long serialVersionUID = 1;
  private static final long DELAY_MS = 3000;

  private transient ListState<Long> unsettled;
  private transient ReducingState<Long> settled;
  private transient ValueState<Long> dueMs;
  private transient long lastFiredMs;

  @Override
  public void open(OpenContext context) {
    unsettled =
        getRuntimeContext().getListState(new ListStateDescriptor<>("unsettled", Long.class));
    settled =
        getRuntimeContext()
            .getReducingState(new ReducingStateDescriptor<>("settled", Long::sum, Long.class));
    dueMs = getRuntimeContext().getState(new ValueStateDescriptor<>("due", Long.class));
  }

  @Override
  public void processElement(
      Payment payment,
      KeyedProcessFunction<Long, Payment, Payment>.Context context,
      Collector<Payment> out)
      throws Exception {
    Long due = dueMs.value();
    PaymentsJob.require(due == null || due >= lastFiredMs, payment, "its card's timer was lost");
    if (payment.kind() == Payment.Kind.CLOSE) {
      PaymentsJob.require(
          countSettled() + countUnsettled(payment) == payment.earlier(),
          payment,
          "its card has another number of settlements");
    } else if (payment.kind() == Payment.Kind.NEW) {
      unsettled.add(payment.earlier());
      if (due == null) {
        due = Math.max(lastFiredMs, context.timerService().currentProcessingTime()) + DELAY_MS;
        dueMs.update(due);
        context.timerService().registerProcessingTimeTimer(due);
      }
    }
    out.collect(payment);
  }

  @Override
  public void onTimer(
      long timeMs,
      KeyedProcessFunction<Long, Payment, Payment>.OnTimerContext context,
      Collector<Payment> out)
      throws Exception {
    var card = context.getCurrentKey();
    PaymentsJob.require(
        Objects.equals(dueMs.value(), timeMs) && timeMs >= lastFiredMs,
        card,
        "a timer fired twice or out of order");
    lastFiredMs = timeMs;
    settled.add(countUnsettled(card));
    unsettled.clear();
    dueMs.clear();
  }

  private long countSettled() throws Exception {
    return Objects.requireNonNullElse(settled.get(), 0L);
  }

  private long countUnsettled(Object subject) throws Exception {
    long first = countSettled();
    long count = 0;
    for (long number : unsettled.get()) {
      PaymentsJob.require(
          number == first + count++, subject, "the unsettled payments are not consecutive");
    }
    return count;
  }
}

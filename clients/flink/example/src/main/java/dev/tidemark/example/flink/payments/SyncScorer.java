package dev.tidemark.example.flink.payments;

import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Scores payments through the synchronous state API. */
final class SyncScorer extends KeyedProcessFunction<Long, Payment, Payment> {
  private static final long serialVersionUID = 1;

  private transient MapState<Long, Boolean> seen;
  private transient ValueState<byte[]> profile;
  private transient MapState<Integer, byte[]> history;

  @Override
  public void open(OpenContext context) {
    var ids = new MapStateDescriptor<>("seen", Long.class, Boolean.class);
    ids.enableTimeToLive(CardState.SEEN_TTL);
    seen = getRuntimeContext().getMapState(ids);
    profile = getRuntimeContext().getState(new ValueStateDescriptor<>("profile", byte[].class));
    history =
        getRuntimeContext()
            .getMapState(new MapStateDescriptor<>("history", Integer.class, byte[].class));
  }

  @Override
  public void processElement(
      Payment payment,
      KeyedProcessFunction<Long, Payment, Payment>.Context context,
      Collector<Payment> out)
      throws Exception {
    if (payment.kind() == Payment.Kind.OPEN) {
      profile.update(CardState.profile(payment.card(), 0));
      history.putAll(CardState.firstHistory(payment.card()));
      return;
    }
    var read = new CardState();
    read.isSeen = seen.contains(payment.id());
    read.profile = profile.value();
    history.values().forEach(read.history::add);
    read.check(payment);
    if (payment.kind() == Payment.Kind.NEW) {
      seen.put(payment.id(), true);
      profile.update(CardState.profile(payment.card(), payment.earlier() + 1));
      history.put(
          CardState.slot(payment.earlier()), CardState.event(payment.card(), payment.earlier()));
    }
    out.collect(payment);
  }
}

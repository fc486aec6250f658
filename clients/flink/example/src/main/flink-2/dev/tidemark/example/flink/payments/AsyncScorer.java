package dev.tidemark.example.flink.payments;

import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.v2.MapState;
import org.apache.flink.api.common.state.v2.MapStateDescriptor;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.core.state.StateFutureUtils;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.flink.util.function.ThrowingConsumer;

/** Does what {@link SyncScorer} does, through the asynchronous state API. */
final class AsyncScorer extends KeyedProcessFunction<Long, Payment, Payment> {
  private static final long serialVersionUID = 1;

  private transient MapState<Long, Boolean> seen;
  private transient ValueState<byte[]> profile;
  private transient MapState<Integer, byte[]> history;

  @Override
  public void open(OpenContext context) {
    var states = getRuntimeContext();
    var ids = new MapStateDescriptor<>("seen", Long.class, Boolean.class);
    ids.enableTimeToLive(CardState.SEEN_TTL);
    seen = states.getMapState(ids);
    profile = states.getState(new ValueStateDescriptor<>("profile", byte[].class));
    history = states.getMapState(new MapStateDescriptor<>("history", Integer.class, byte[].class));
  }

  @Override
  public void processElement(
      Payment payment,
      KeyedProcessFunction<Long, Payment, Payment>.Context context,
      Collector<Payment> out) {
    if (payment.kind() == Payment.Kind.OPEN) {
      profile.asyncUpdate(CardState.profile(payment.card(), 0));
      // Not asyncPutAll, whose entries ForSt 2.3 cannot read back.
      CardState.firstHistory(payment.card()).forEach(history::asyncPut);
      return;
    }
    var read = new CardState();
    ThrowingConsumer<byte[], Exception> addEvent = read.history::add;
    var reads =
        List.of(
            seen.asyncContains(payment.id()).thenAccept(isSeen -> read.isSeen = isSeen),
            profile.asyncValue().thenAccept(value -> read.profile = value),
            history.asyncValues().thenCompose(events -> events.onNext(addEvent)));
    StateFutureUtils.combineAll(reads)
        .thenAccept(
            all -> {
              read.check(payment);
              if (payment.kind() == Payment.Kind.NEW) {
                seen.asyncPut(payment.id(), true);
                profile.asyncUpdate(CardState.profile(payment.card(), payment.earlier() + 1));
                history.asyncPut(
                    CardState.slot(payment.earlier()),
                    CardState.event(payment.card(), payment.earlier()));
              }
              out.collect(payment);
            });
  }
}

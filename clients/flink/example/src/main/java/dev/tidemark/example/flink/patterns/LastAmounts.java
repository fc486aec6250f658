package dev.tidemark.example.flink.patterns;

import java.util.ArrayList;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.types.Row;

/** Keeps a key's last events in a list, and gives a hash of them for each. */
final class LastAmounts extends RichMapFunction<Long, Row> {
  private static final long serialVersionUID = 1;

  private final int length;
  private transient ListState<Long> state;

  LastAmounts(int length) {
    this.length = length;
  }

  @Override
  public void open(OpenContext context) {
    state = getRuntimeContext().getListState(new ListStateDescriptor<>("amounts", Long.class));
  }

  @Override
  public Row map(Long number) throws Exception {
    var amounts = new ArrayList<Long>();
    state.get().forEach(amounts::add);
    amounts.add(number);
    var last = amounts.subList(Math.max(0, amounts.size() - length), amounts.size());
    state.update(last);
    return Row.of(number, (long) last.hashCode());
  }
}

package dev.tidemark.example.flink.compare;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.flink.api.common.accumulators.LongCounter;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;

/** Sums a result up in two accumulators. A retraction takes back what its row has added. */
public final class Checksum extends RichMapFunction<Row, Boolean> implements CheckpointedFunction {
  public static final String ROWS = "rows";
  public static final String CHECKSUM = "checksum";

  private static final long serialVersionUID = 1;

  /** Flink forgets accumulators at a restart. */
  private transient ListState<long[]> saved;

  @Override
  public void initializeState(FunctionInitializationContext context) throws Exception {
    saved =
        context
            .getOperatorStateStore()
            .getListState(new ListStateDescriptor<>("sums", long[].class));
    for (var sums : saved.get()) {
      counter(ROWS).add(sums[0]);
      counter(CHECKSUM).add(sums[1]);
    }
  }

  @Override
  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    saved.update(
        List.of(new long[] {counter(ROWS).getLocalValue(), counter(CHECKSUM).getLocalValue()}));
  }

  private LongCounter counter(String name) {
    return getRuntimeContext().getLongCounter(name);
  }

  @Override
  public Boolean map(Row row) {
    long hash = 0;
    for (int field = 0; field < row.getArity(); field++) {
      hash = new SplittableRandom(hash + Objects.hashCode(row.getField(field))).nextLong();
    }
    boolean adds = row.getKind() == RowKind.INSERT || row.getKind() == RowKind.UPDATE_AFTER;
    counter(ROWS).add(adds ? 1 : -1);
    counter(CHECKSUM).add(adds ? hash : -hash);
    return adds;
  }
}

package dev.tidemark.example.flink.sql;

import java.io.File;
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
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;

/** Runs a {@link Query}, and sums its final result up in two accumulators. */
public final class AuctionJob {
  public static final String ROWS = "rows";
  public static final String CHECKSUM = "checksum";

  /** Events are a millisecond apart. Each tenth opens an auction. */
  private static final String AUCTIONS =
      """
      CREATE VIEW auctions AS
      SELECT f0 / 10 AS id, MOD(f0 * 7919, 100003) AS seller, ts FROM events WHERE MOD(f0, 10) = 0
      """;

  /**
   * The others are bids. The cube of a uniform number favours recent auctions and a few bidders.
   */
  private static final String BIDS =
      """
      CREATE VIEW bids AS
      SELECT f0 AS id, ts, MOD(f0 * 104729, 10007) AS price, SHA256(CAST(f0 AS STRING)) AS note,
        CAST(f0 / 10 * (1 - POWER(MOD(f0 * 618041, 1000003) / 1000003e0, 3)) AS BIGINT) AS auction,
        CAST(%d * POWER(MOD(f0 * 414217, 999983) / 999983e0, 3) AS BIGINT) AS bidder
      FROM events WHERE MOD(f0, 10) > 0
      """;

  private AuctionJob() {}

  /** The input is slow while the file {@code brake} exists. That may be null. */
  public static void define(
      StreamExecutionEnvironment env, Query query, long events, boolean isAsync, File brake) {
    var tables = StreamTableEnvironment.create(env);
    tables
        .getConfig()
        .set("table.exec.async-state.enabled", String.valueOf(isAsync))
        .set("table.optimizer.agg-phase-strategy", "ONE_PHASE");
    var schema =
        Schema.newBuilder()
            .columnByExpression("ts", "TO_TIMESTAMP_LTZ(f0, 3)")
            .watermark("ts", "ts - INTERVAL '1' SECOND");
    SingleOutputStreamOperator<Long> numbers = env.fromSequence(0, events - 1).setParallelism(1);
    if (brake != null) {
      numbers = numbers.map(number -> slowly(number, brake)).setParallelism(1);
    }
    tables.createTemporaryView("events", numbers, schema.build());
    tables.executeSql(AUCTIONS);
    tables.executeSql(BIDS.formatted(events / 4));
    tables
        .toChangelogStream(tables.sqlQuery(query.text), Schema.derived(), ChangelogMode.all())
        .map(new Checksum())
        .sinkTo(new DiscardingSink<>());
  }

  private static long slowly(long number, File brake) throws InterruptedException {
    if (brake.exists()) {
      Thread.sleep(1);
    }
    return number;
  }

  /** A retraction takes back what its row has added. */
  private static final class Checksum extends RichMapFunction<Row, Boolean>
      implements CheckpointedFunction {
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
}

package dev.tidemark.flink.comparison;

import java.io.Serializable;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.api.java.tuple.Tuple1;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.triggers.Trigger;
import org.apache.flink.streaming.api.windowing.triggers.TriggerResult;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;

/**
 * The job that is compared: each kind of keyed operator that Flink runs on async state.
 *
 * @param hasTtl whether the counts have a TTL, which never ends
 * @param version that of the counts' serializer
 */
record Pipelines(StateApi api, boolean hasTtl, int version) implements Serializable {
  /** How often each row was emitted, less its retractions. Each starts with its pipeline's name. */
  static final Map<String, Long> OUTPUT = new ConcurrentHashMap<>();

  private static final ThreadLocal<Tuple1<Long>> REUSED_KEY = ThreadLocal.withInitial(Tuple1::new);
  private static final TypeInformation<Tuple1<Long>> BOXED_KEY = Types.TUPLE(Types.LONG);
  private static final Duration WINDOW = Duration.ofMillis(400);

  private static final String WINDOWED =
      "SELECT card, window_end, SUM(id) FROM TABLE(%s(TABLE p, DESCRIPTOR(ts), INTERVAL '0.1' SECOND, INTERVAL '0.4' SECOND)) GROUP BY card, window_start, window_end";
  private static final String TUMBLED =
      "(SELECT * FROM TABLE(TUMBLE(TABLE p, DESCRIPTOR(ts), INTERVAL '0.4' SECOND)))";
  private static final String FIRST =
      "SELECT card, id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY card ORDER BY %s) AS place FROM p) WHERE place <= %d";
  private static final Map<String, String> QUERIES =
      Map.of(
          "sql-join",
          "SELECT p.id, t.total FROM p JOIN (SELECT card, SUM(id) AS total FROM p GROUP BY card) t ON p.card = t.card",
          "sql-hop",
          WINDOWED.formatted("HOP"),
          "sql-cumulate",
          WINDOWED.formatted("CUMULATE"),
          "sql-window-join",
          "SELECT a.id, b.id AS other FROM %s a JOIN %s b ON a.card = b.card AND a.window_start = b.window_start AND a.window_end = b.window_end"
              .formatted(TUMBLED, TUMBLED),
          "sql-distinct",
          "SELECT MOD(card, 5), COUNT(DISTINCT amount) FROM p GROUP BY MOD(card, 5)",
          "sql-rows-join",
          "SELECT a.amount, b.card FROM (SELECT card, MOD(amount, 7) AS amount FROM p) a JOIN (SELECT card FROM p WHERE MOD(id, 97) = 0) b ON a.card = b.card",
          "sql-top-1",
          FIRST.formatted("id DESC", 1),
          "sql-top-3",
          FIRST.formatted("amount DESC, id", 3),
          "sql-deduplicate",
          FIRST.formatted("ts DESC", 1));

  void addTo(DataStream<Long> payments) {
    addWindows(payments);
    addFunctions(payments);
    addQueries(payments);
    addLargeState(payments);
  }

  /** Async state has neither sessions nor evictors, so these always use sync state. */
  private void addLargeState(DataStream<Long> payments) {
    collect(
        "session",
        payments
            .keyBy(Payments::card, Types.LONG)
            .window(EventTimeSessionWindows.withGap(WINDOW.dividedBy(2)))
            .reduce(Long::sum));
    // Each firing replaces a list of several chunks.
    collect(
        "last-600", payments.keyBy(it -> it % 2, Types.LONG).countWindow(600, 7).reduce(Long::sum));
    collect(
        "pieces",
        api.enable(
                payments
                    .map(it -> new long[] {it}, TypeInformation.of(long[].class))
                    .setParallelism(1)
                    .keyBy(it -> it[0] % 3, Types.LONG))
            .reduce(Pipelines::sketch)
            .map(Arrays::hashCode));
  }

  /** Adds a payment to an array whose length changes now and then. */
  private static long[] sketch(long[] sums, long[] payment) {
    var next = Arrays.copyOf(sums, 7000 + (int) (payment[0] / 200 % 4) * 2000);
    next[1 + (int) (payment[0] * 7919 % (next.length - 1))] += payment[0];
    return next;
  }

  private KeyedStream<Long, Long> byCard(DataStream<Long> payments) {
    return api.enable(payments.keyBy(Payments::card, Types.LONG));
  }

  private void addWindows(DataStream<Long> payments) {
    var sliding = SlidingEventTimeWindows.of(WINDOW, WINDOW.dividedBy(4));
    collect("sliding", byCard(payments).window(sliding).reduce(Long::sum));

    collect(
        "purging",
        byCard(payments)
            .window(TumblingEventTimeWindows.of(WINDOW))
            .trigger(new PurgeHalfWay())
            .process(new ListAll()));

    var everyThirdIsLate =
        WatermarkStrategy.<Long>forGenerator(context -> new EveryHundredth())
            .withTimestampAssigner((payment, time) -> payment % 3 == 0 ? time - 300 : time);
    collect(
        "late",
        byCard(payments.assignTimestampsAndWatermarks(everyThirdIsLate))
            .window(sliding)
            .allowedLateness(WINDOW)
            .reduce(Long::sum, new Correct(api), Types.ROW(Types.STRING)));
  }

  private void addFunctions(DataStream<Long> payments) {
    collect("reduce", byCard(payments).reduce(Long::sum));
    collect(
        "interval-join",
        byCard(payments)
            .intervalJoin(byCard(payments))
            .between(Duration.ZERO, WINDOW)
            .process(new Pair()));
    KeySelector<Long, Tuple1<Long>> reusing =
        payment -> {
          REUSED_KEY.get().f0 = Payments.card(payment);
          return REUSED_KEY.get();
        };
    collect(
        "reused-key",
        api.enable(payments.keyBy(reusing, BOXED_KEY)).process(new Count(this, false)));
    // On async state, Flink itself fails a job that changes its key.
    collect(
        "changed-key",
        api.enable(payments.keyBy(it -> Tuple1.of(Payments.card(it)), BOXED_KEY))
            .process(new Count(this, !api.isAsync())));
  }

  private void addQueries(DataStream<Long> payments) {
    var tables = StreamTableEnvironment.create(payments.getExecutionEnvironment());
    tables
        .getConfig()
        .set("table.exec.async-state.enabled", String.valueOf(api.isAsync()))
        .set("table.optimizer.agg-phase-strategy", "ONE_PHASE")
        .set("table.exec.rank.topn-cache-size", "2");
    var schema =
        Schema.newBuilder()
            .columnByMetadata("ts", DataTypes.TIMESTAMP_LTZ(3), "rowtime")
            .watermark("ts", "SOURCE_WATERMARK()");
    tables.createTemporaryView("numbers", payments, schema.build());
    tables.executeSql(
        "CREATE VIEW p AS SELECT f0 AS id, ts, MOD(f0 * 7919, 1009) AS amount, MOD(f0 * f0, IF(MOD(f0, 5) = 0, 41, 601)) AS card FROM numbers");
    new TreeMap<>(QUERIES)
        .forEach(
            (name, query) ->
                collect(
                    name,
                    tables.toChangelogStream(
                        tables.sqlQuery(query), Schema.newBuilder().build(), ChangelogMode.all())));
  }

  private static <T> void collect(String name, DataStream<T> results) {
    results
        .map(
            result -> {
              long times = 1;
              if (result instanceof Row row) {
                times =
                    List.of(RowKind.INSERT, RowKind.UPDATE_AFTER).contains(row.getKind()) ? 1 : -1;
                row.setKind(RowKind.INSERT);
              }
              return OUTPUT.merge(name + " " + result, times, Long::sum);
            },
            Types.LONG)
        .sinkTo(new DiscardingSink<>());
  }

  /** Counts each card's payments. It may mask the key's object between its read and its write. */
  private static final class Count extends KeyedProcessFunction<Tuple1<Long>, Long, String> {
    private static final long serialVersionUID = 1;
    private final Pipelines job;
    private final boolean masks;

    Count(Pipelines job, boolean masks) {
      this.job = job;
      this.masks = masks;
    }

    @Override
    public void processElement(Long payment, Context context, Collector<String> out)
        throws Exception {
      UnaryOperator<Long> next =
          count -> {
            out.collect(payment + " " + context.getCurrentKey() + " " + count);
            if (masks) {
              context.getCurrentKey().f0 = -1L;
            }
            return count == null ? 1 : count + 1;
          };
      var ttl = job.hasTtl ? StateTtlConfig.newBuilder(Duration.ofDays(1)).build() : null;
      job.api.updateCount(getRuntimeContext(), new CountSerializer(job.version), ttl, next);
    }
  }

  private static final class ListAll extends ProcessWindowFunction<Long, String, Long, TimeWindow> {
    private static final long serialVersionUID = 1;

    @Override
    public void process(Long card, Context context, Iterable<Long> all, Collector<String> out) {
      var payments = StreamSupport.stream(all.spliterator(), false).toList();
      out.collect(card + " " + context.window() + " " + payments);
    }
  }

  private static final class Pair extends ProcessJoinFunction<Long, Long, String> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(Long left, Long right, Context context, Collector<String> out) {
      out.collect(left + " " + right);
    }
  }

  /** Fires and purges half way and at the end, when many windows are empty. */
  private static final class PurgeHalfWay extends Trigger<Long, TimeWindow> {
    private static final long serialVersionUID = 1;

    @Override
    public TriggerResult onElement(
        Long payment, long time, TimeWindow window, TriggerContext context) {
      context.registerEventTimeTimer((window.getStart() + window.getEnd()) / 2);
      return TriggerResult.CONTINUE;
    }

    @Override
    public TriggerResult onEventTime(long time, TimeWindow window, TriggerContext context) {
      return TriggerResult.FIRE_AND_PURGE;
    }

    @Override
    public TriggerResult onProcessingTime(long time, TimeWindow window, TriggerContext context) {
      return TriggerResult.CONTINUE;
    }

    @Override
    public void clear(TimeWindow window, TriggerContext context) {}
  }

  private static final class EveryHundredth implements WatermarkGenerator<Long> {
    @Override
    public void onEvent(Long payment, long time, WatermarkOutput out) {
      if (payment % 100 == 0) {
        out.emitWatermark(new Watermark(payment));
      }
    }

    @Override
    public void onPeriodicEmit(WatermarkOutput out) {}
  }

  /** Takes back a window's last result, which it keeps in that window's own state. */
  private static final class Correct extends ProcessWindowFunction<Long, Row, Long, TimeWindow> {
    private static final long serialVersionUID = 1;
    private final StateApi api;

    Correct(StateApi api) {
      this.api = api;
    }

    @Override
    public void process(Long card, Context context, Iterable<Long> sum, Collector<Row> out)
        throws Exception {
      var result = card + " " + context.window() + " " + sum.iterator().next();
      var before = api.replaceLast(context.windowState(), result);
      if (before != null) {
        out.collect(Row.ofKind(RowKind.DELETE, before));
      }
      out.collect(Row.of(result));
    }
  }
}

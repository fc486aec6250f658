package dev.tidemark.example.flink.patterns;

import dev.tidemark.example.flink.compare.ComparedJob;
import dev.tidemark.example.flink.compare.Input;
import java.time.Duration;
import java.util.SplittableRandom;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.types.Row;

/** All use the synchronous state API. */
public enum Pattern implements ComparedJob {
  /** Each event changes one byte of a value of 160 KiB, as of a sketch or a bitmap. */
  HOT_VALUE(200_000),
  /** The same with 2,000 such values, which outgrow the memory. */
  COLD_VALUES(40_000),
  /** The same with two values of 10 MiB, for one event in a hundred. */
  HUGE_VALUE(100_000),
  /** Each event replaces a list of its key's last 200 amounts. */
  LIST_UPDATE(1_000_000),
  /** The same with 20,000 lists, which outgrow the write-back cache. */
  COLD_LISTS(2_000_000),
  /** A sum for each of 100,000 keys over a sliding window of 12 panes, as in a velocity check. */
  SLIDING(300_000),
  /** A sum for each session of a million keys. */
  SESSIONS(1_000_000);

  private static final TypeInformation<Row> RESULT = Types.ROW(Types.LONG, Types.LONG);

  private final int usualEvents;

  Pattern(int usualEvents) {
    this.usualEvents = usualEvents;
  }

  @Override
  public int usualEvents() {
    return usualEvents;
  }

  @Override
  public DataStream<Row> define(StreamExecutionEnvironment env, Input input, boolean isAsync) {
    var numbers = input.numbers(env);
    var third = Duration.ofMillis(input.events() / 3);
    return switch (this) {
      case HOT_VALUE -> byKey(numbers, 20).map(new Sketch(input.size() * 160 << 10), RESULT);
      case COLD_VALUES -> byKey(numbers, input.size() * 2000L).map(new Sketch(160 << 10), RESULT);
      case HUGE_VALUE ->
          byKey(numbers.filter(it -> it % 100 == 0).setParallelism(1), 2)
              .map(new Sketch(input.size() * 10 << 20), RESULT);
      case COLD_LISTS -> byKey(numbers, input.size() * 20_000L).map(new LastAmounts(200), RESULT);
      case LIST_UPDATE -> byKey(numbers, 200).map(new LastAmounts(input.size() * 200), RESULT);
      case SLIDING ->
          sums(
              numbers,
              input.size() * 100_000L,
              SlidingEventTimeWindows.of(third.multipliedBy(12), third));
      case SESSIONS ->
          sums(numbers, input.size() * 1_000_000L, EventTimeSessionWindows.withGap(third));
    };
  }

  /** A few keys are far busier than the rest. */
  private static long key(long number, long keys) {
    return (long) (keys * Math.pow(new SplittableRandom(number).nextDouble(), 2));
  }

  private static KeyedStream<Long, Long> byKey(DataStream<Long> numbers, long keys) {
    return numbers.keyBy(number -> key(number, keys), Types.LONG);
  }

  /** Events are a millisecond apart. */
  private static DataStream<Row> sums(
      DataStream<Long> numbers, long keys, WindowAssigner<Object, TimeWindow> windows) {
    return numbers
        .assignTimestampsAndWatermarks(
            WatermarkStrategy.<Long>forMonotonousTimestamps()
                .withTimestampAssigner((number, none) -> number))
        .map(
            number -> Tuple2.of(key(number, keys), number),
            Types.<Tuple2<Long, Long>>TUPLE(Types.LONG, Types.LONG))
        .setParallelism(1)
        .keyBy(event -> event.f0, Types.LONG)
        .window(windows)
        .reduce((sum, event) -> Tuple2.of(sum.f0, sum.f1 + event.f1))
        .map(sum -> Row.of(sum.f0, sum.f1), RESULT);
  }
}

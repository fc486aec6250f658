package dev.tidemark.example.operators;

import static dev.tidemark.example.operators.Input.ROUND_MS;

import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;

/**
 * One row of the table. Of its output, the last value of each key depends on the input alone.
 *
 * @param closeMs how much event time it waits before it emits a result, or -1 if it emits at once
 * @param isOptIn whether it needs a rehearsal, since its keys are in no record's bytes
 */
public record Job(
    String name,
    List<String> topics,
    Format format,
    long closeMs,
    boolean isOptIn,
    Consumer<Parts> build) {
  static final String LEFT = "left";
  static final String RIGHT = "right";

  public static final List<Job> ALL =
      List.of(
          of("aggregate", DslJobs::aggregate),
          of("repartition", DslJobs::repartition),
          of("table-aggregate", DslJobs::tableAggregate),
          of("cogroup", DslJobs::cogroup).ofTwoTopics(),
          of("tumbling", DslJobs::tumbling),
          of("hopping", DslJobs::hopping),
          of("sliding", DslJobs::sliding),
          of("sessions", DslJobs::sessions),
          of("suppress", DslJobs::suppress),
          of("windows-on-close", DslJobs::windowsOnClose).emittingAfter(DslJobs.WINDOW_MS),
          of("sliding-on-close", DslJobs::slidingOnClose).emittingAfter(DslJobs.WINDOW_MS),
          of("sessions-on-close", DslJobs::sessionsOnClose).emittingAfter(ROUND_MS),
          of("stream-table-join", DslJobs::streamTableJoin).ofTwoTopics(),
          of("table-join", DslJobs::tableJoin).ofTwoTopics(),
          of("foreign-key-join", DslJobs::foreignKeyJoin).ofTwoTopics(),
          of("inner-join", DslJobs::innerJoin).ofTwoTopics(),
          of("left-join", DslJobs::leftJoin).ofTwoTopics().emittingAfter(DslJobs.WINDOW_MS),
          of("outer-join", DslJobs::outerJoin).ofTwoTopics().emittingAfter(DslJobs.WINDOW_MS),
          of("pipeline", DslJobs::pipeline).ofTwoTopics(),
          of("deduplicate", ProcessorJobs::deduplicate),
          of("retention", ProcessorJobs::retention),
          of("timers", ProcessorJobs::timers).emittingAfter(0),
          of("timeouts", ProcessorJobs::timeouts),
          of("sweep", ProcessorJobs::sweep),
          of("json-field", ProcessorJobs::byField),
          of("avro-field", ProcessorJobs::byField).in(Format.AVRO),
          of("protobuf-field", ProcessorJobs::byField).in(Format.PROTOBUF),
          of("composite-key", ProcessorJobs::composite),
          of("time-bucket", ProcessorJobs::timeBucket),
          of("prefix-scan", ProcessorJobs::prefixScan),
          of("chained-key", ProcessorJobs::chained),
          of("list-field", ProcessorJobs::byList).optingIn(),
          of("hashed-key", ProcessorJobs::hashed).optingIn(),
          of("hashed-chain", ProcessorJobs::hashedChain).optingIn());

  private static Job of(String name, Consumer<Parts> build) {
    return new Job(name, List.of(LEFT), Format.JSON, -1, false, build);
  }

  private Job ofTwoTopics() {
    return new Job(name, List.of(LEFT, RIGHT), format, closeMs, isOptIn, build);
  }

  private Job in(Format other) {
    return new Job(name, topics, other, closeMs, isOptIn, build);
  }

  private Job emittingAfter(long afterMs) {
    return new Job(name, topics, format, afterMs, isOptIn, build);
  }

  private Job optingIn() {
    return new Job(name, topics, format, closeMs, true, build);
  }

  public static Job named(String name) {
    var names = ALL.stream().map(Job::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException(name + " is not one of " + names);
    }
    return ALL.get(names.indexOf(name));
  }

  public Topology topology(String output, boolean inTidemark) {
    var builder = new StreamsBuilder();
    build.accept(new Parts(builder, format, output, inTidemark));
    return builder.build();
  }
}

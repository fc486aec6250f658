package dev.tidemark.streams;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.LogAndContinueProcessingExceptionHandler;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Between two records that are on time comes one that is half an hour ahead of the clock. */
class RecordAheadTest {
  /** Gives the last result of the key that is on time. */
  public record Story(List<String> args) implements Callable<String> {
    private KStream<?, ?> results(KStream<String, String> input) {
      var keys = input.groupByKey();
      var size = ofMinutes(args.get(1).equals("wide") ? 40 : 2);
      return switch (args.get(0)) {
        case "tumbling" -> keys.windowedBy(TimeWindows.ofSizeWithNoGrace(size)).count().toStream();
        case "graceful" ->
            keys.windowedBy(TimeWindows.ofSizeAndGrace(size, ofMinutes(30))).count().toStream();
        case "endless" ->
            keys.windowedBy(TimeWindows.ofSizeWithNoGrace(ofDays(100_000))).count().toStream();
        case "sliding" ->
            keys.windowedBy(SlidingWindows.ofTimeDifferenceWithNoGrace(size)).count().toStream();
        case "sessions" ->
            keys.windowedBy(SessionWindows.ofInactivityGapWithNoGrace(size)).count().toStream();
        case "outer" ->
            input.outerJoin(
                input.mapValues(value -> value),
                (left, right) -> "",
                JoinWindows.ofTimeDifferenceWithNoGrace(size));
        default ->
            input
                .join(
                    input.mapValues(value -> value),
                    String::concat,
                    JoinWindows.ofTimeDifferenceWithNoGrace(size))
                .groupByKey()
                .count()
                .toStream();
      };
    }

    @Override
    public String call() {
      var job = DevCluster.newJob();
      Broker.create(1, job, job + "-seen", job + "-out");
      var builder = new StreamsBuilder();
      var input = builder.<String, String>stream(job);
      input.to(job + "-seen");
      results(input)
          .selectKey((key, value) -> "" + key)
          .mapValues(value -> "" + value)
          .to(job + "-out");
      var settings = new HashMap<String, Object>();
      if (args.get(1).equals("skips")) {
        settings.put(
            "processing.exception.handler", LogAndContinueProcessingExceptionHandler.class);
      } else if (args.get(1).equals("allows")) {
        settings.put(TidemarkConfig.MAX_TIMESTAMP_AHEAD_MS, 3_600_000);
      }
      long now = System.currentTimeMillis();
      Broker.PRODUCER.send(new ProducerRecord<>(job, 0, now, "k", ""));
      var key = args.get(1).equals("no key") ? null : "ahead";
      var value = args.get(1).equals("no value") ? null : "";
      Broker.PRODUCER.send(new ProducerRecord<>(job, 0, now + 1_800_000, key, value));
      Broker.PRODUCER.send(new ProducerRecord<>(job, 0, now, "k", ""));
      try (var instance = new Instance(builder.build(), Instance.onTidemark(job, settings))) {
        DevCluster.await(
            "the input",
            () -> instance.death != null || Broker.committed(job + "-seen").size() == 3);
        if (instance.death != null) {
          UnsupportedSettingsTest.assertSays(TidemarkConfig.MAX_TIMESTAMP_AHEAD_MS, instance.death);
          return "refused";
        }
      }
      return Broker.committed(job + "-out").stream()
          .filter(record -> record.key().contains("k"))
          .reduce((earlier, later) -> later)
          .orElseThrow()
          .value();
    }
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # It is refused before it closes a current window.
          built, tumbling, default, refused
          built, tumbling, skips, 2
          built, sliding, skips, 2
          built, sliding, wide, refused
          built, sessions, skips, 2
          built, join, skips, 4
          3.9.2, tumbling, skips, 2
          3.9.2, sliding, skips, 2
          3.9.2, sessions, skips, 2
          3.9.2, join, skips, 4
          # It is taken if it closes none, or the job allows that.
          built, graceful, default, 2
          built, endless, default, 2
          built, tumbling, allows, 1
          built, sessions, wide, 2
          built, join, wide, 4
          # It is not refused if its operator takes no notice of it.
          built, tumbling, no key, 2
          built, tumbling, no value, refused
          built, sessions, no key, 2
          built, sliding, no value, 2
          built, join, no key, 4
          3.9.2, join, no value, 4
          built, outer, no key, refused
          """)
  void itIsRefusedOnlyIfItWouldCloseACurrentWindow(
      String version, String operator, String variant, String last) throws Exception {
    assertEquals(last, OlderStreams.run(version, Story.class, operator, variant));
  }
}

package dev.tidemark.example;

import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * Counts records by key, and behind a repartition topic by value. It emits every count, so the
 * operator's sequences can tell all its output from its input.
 */
final class TallyTopology {
  static final String NAME = "tally";

  /** This value deletes its key's count. */
  private static final String RESET = "reset";

  private TallyTopology() {}

  static Topology topology(String input, String output) {
    var builder = new StreamsBuilder();
    var records = builder.<String, String>stream(input);
    var byKey =
        records
            .groupByKey()
            .aggregate(
                () -> 0L, (key, value, sum) -> value.equals(RESET) ? null : sum + 1, store("keys"));
    var byValue = records.groupBy((key, value) -> value).count(store("values"));
    byKey
        .toStream()
        .merge(byValue.toStream())
        .mapValues(sum -> sum == null ? "0" : "" + sum)
        .to(output);
    return builder.build();
  }

  private static Materialized<String, Long, KeyValueStore<Bytes, byte[]>> store(String name) {
    Materialized<String, Long, KeyValueStore<Bytes, byte[]>> store = Materialized.as(name);
    return store.withValueSerde(Serdes.Long()).withCachingDisabled();
  }
}

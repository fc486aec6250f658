package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.JUDGE_AFTER_KEYS;
import static dev.tidemark.streams.Constants.MAX_CANDIDATE_RULES;
import static dev.tidemark.streams.Constants.MAX_RULES;
import static dev.tidemark.streams.Constants.MISSES_TO_ADOPT_RULE;
import static dev.tidemark.streams.Constants.RELEARN_AFTER_NANOS;
import static dev.tidemark.streams.Constants.WORTHWHILE_ONE_IN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.StateStoreContext;

/**
 * Learns how one store's keys derive from its task's input, and prefetches them as that is polled.
 * It learns only from cache misses, and only on the stream thread.
 */
final class Prefetcher {

  private final StoreOwnership ownership;
  private final StoreSpec spec;
  private final StateStoreContext context;
  private final boolean scans;
  private final PrefetchKeys named;
  private final Map<TopicPartition, List<KeyExtractionRule>> rules = new HashMap<>();
  private final Map<KeyExtractionRule, Integer> votes = new HashMap<>();

  /** The earliest time that windows or sessions were read from, since the last poll and before. */
  private long earliest = Long.MAX_VALUE;

  private long earliestBefore = Long.MAX_VALUE;
  private long prefetchedFrom;
  private long judgedPrefetches;
  private long judgedUses;
  private long restUntil = System.nanoTime();

  Prefetcher(StoreOwnership ownership, StoreSpec spec, StateStoreContext context, boolean scans) {
    this.ownership = ownership;
    this.spec = spec;
    this.context = context;
    this.scans = scans;
    named = scans ? null : ownership.threadContext.worker.prefetchKeys;
  }

  /** The task has read {@code key}, from {@code time} on if it is a window's or a session's. */
  void read(byte[] key, long time, boolean waited) {
    earliest = Math.min(earliest, time);
    // No rule would have helped a read that goes further back than the others.
    if (waited && time >= prefetchedFrom && System.nanoTime() - restUntil >= 0) {
      var records = inputFromNow();
      if (!records.isEmpty()) {
        learn(records, key);
      }
    }
  }

  /** The record that is being processed, and those that were polled behind it. Empty if unknown. */
  List<ConsumerRecord<byte[], byte[]>> inputFromNow() {
    var input = context.recordMetadata().filter(metadata -> metadata.topic() != null);
    return input.map(ownership.threadContext.polls::from).orElse(List.of());
  }

  /** The first of {@code records} has needed {@code key}. */
  private void learn(List<ConsumerRecord<byte[], byte[]>> records, byte[] key) {
    var record = records.get(0);
    var source = new TopicPartition(record.topic(), record.partition());
    var known = rules.computeIfAbsent(source, none -> new ArrayList<>());
    if (keys(record, known).stream().anyMatch(named -> Arrays.equals(named, key))) {
      // The prefetch failed or was cut short, or the record was polled before the rule was known.
      prefetch(records, known);
      return;
    }
    if (votes.size() > MAX_CANDIDATE_RULES) {
      votes.clear();
    }
    for (var rule : KeyExtractionRule.explaining(record, key)) {
      if (rule instanceof KeyExtractionRule.WholeKey
          || votes.merge(rule, 1, Integer::sum) >= MISSES_TO_ADOPT_RULE) {
        votes.clear();
        if (known.size() == MAX_RULES) {
          known.remove(0);
        }
        known.add(rule);
        prefetch(records, known);
        return;
      }
    }
  }

  void polled(ConsumerRecords<byte[], byte[]> records) {
    judge();
    rules.forEach((source, known) -> prefetch(records.records(source), known));
    if (earliest != Long.MAX_VALUE) {
      earliestBefore = earliest;
      earliest = Long.MAX_VALUE;
    }
  }

  /** Drops the rules if too few prefetched keys are read, as behind a selective filter. */
  private void judge() {
    long prefetches = ownership.counters.prefetches.sum() - judgedPrefetches;
    if (prefetches >= JUDGE_AFTER_KEYS) {
      long uses = ownership.counters.usedPrefetches.sum() - judgedUses;
      judgedPrefetches += prefetches;
      judgedUses += uses;
      if (uses * WORTHWHILE_ONE_IN < prefetches) {
        rules.clear();
        restUntil = System.nanoTime() + RELEARN_AFTER_NANOS;
      }
    }
  }

  private void prefetch(
      List<ConsumerRecord<byte[], byte[]>> records, List<KeyExtractionRule> known) {
    var feeder = ownership.openFeeder();
    if (feeder == null || records.isEmpty() || (known.isEmpty() && named == null)) {
      return;
    }
    // Late records read behind stream time, so the prefetch starts as far back as recent reads did.
    long lately = Math.min(earliest, earliestBefore);
    long from = Math.max(0, lately - Math.max(0, feeder.partition.streamTime() - lately));
    prefetchedFrom = from;
    var starts = new ArrayList<byte[]>(records.size());
    for (var record : records) {
      for (var key : keys(record, known)) {
        starts.add(spec.layout() == RowLayout.KEY_VALUE ? key.clone() : RowLayout.bound(key, from));
      }
    }
    if (scans) {
      feeder.partition.prefetchShared(starts);
    } else {
      feeder.partition.prefetch(starts);
    }
  }

  private List<byte[]> keys(ConsumerRecord<byte[], byte[]> record, List<KeyExtractionRule> known) {
    var keys = new ArrayList<byte[]>(2);
    known.forEach(rule -> keys.add(rule.apply(record)));
    try {
      keys.addAll(named == null ? List.of() : named.keys(spec.name(), record));
    } catch (RuntimeException e) {
      // A record that cannot be parsed is for the job's own handler to deal with.
    }
    keys.removeIf(Objects::isNull);
    return keys;
  }
}

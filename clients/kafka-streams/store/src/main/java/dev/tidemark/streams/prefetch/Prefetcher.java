package dev.tidemark.streams.prefetch;

import static dev.tidemark.streams.keyrules.Constants.MAX_MISSES_PER_SEARCH;
import static dev.tidemark.streams.prefetch.Constants.JUDGE_AFTER_KEYS;
import static dev.tidemark.streams.prefetch.Constants.MAX_CHAINED_ROWS;
import static dev.tidemark.streams.prefetch.Constants.MAX_CHAIN_LINKS;
import static dev.tidemark.streams.prefetch.Constants.MIN_PREFETCH_REACH;
import static dev.tidemark.streams.prefetch.Constants.READS_PER_SAMPLE;
import static dev.tidemark.streams.prefetch.Constants.RELEARN_AFTER_NANOS;
import static dev.tidemark.streams.prefetch.Constants.WORTHWHILE_ONE_IN;

import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.streams.keyrules.KeyRule.Input;
import dev.tidemark.streams.keyrules.KeyRules;
import dev.tidemark.streams.prefetch.WaitWarning.Cause;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.thread.StoreOwnership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Prefetches one store's keys for its task's polled input, by rules that it learns from reads that
 * waited. Only the stream thread uses it.
 *
 * <p>A chained key is in a row that has yet to arrive when its record is polled. So the first read
 * of one waits, and then prefetches for all the records behind it. So does a punctuator's read, for
 * the {@link ScannedRows} behind the one in hand.
 */
public final class Prefetcher {
  private final ThreadPrefetch thread;
  private final StoreOwnership ownership;
  private final StoreSpec spec;

  /** Its keys are the prefixes that a key-value store is scanned by. */
  private final boolean scans;

  private final BiFunction<String, ConsumerRecord<byte[], byte[]>, List<byte[]>> named;
  private final WaitWarning warning;
  private final Map<TopicPartition, KeyRules<Prefetcher>> rules = new HashMap<>();

  /** For each of the task's inputs that it has read this store for. */
  private final Map<TopicPartition, PrefetchWindow> windows = new LinkedHashMap<>();

  /** The earliest time that windows or sessions were read from, since the last poll and before. */
  private long earliest = Long.MAX_VALUE;

  private long earliestBefore = Long.MAX_VALUE;
  private long prefetchedFrom;
  private long judgedPrefetches;
  private long judgedUses;
  private long restUntil = System.nanoTime();

  /** Since the poll, how many misses prefetched again and found nothing to ask for. */
  private int idleRetries;

  private int missesUntilRetry;

  Prefetcher(ThreadPrefetch thread, StoreOwnership ownership, boolean scans) {
    this.thread = thread;
    this.ownership = ownership;
    spec = ownership.spec;
    this.scans = scans;
    named = scans ? null : thread.worker.namedKeys();
    warning = new WaitWarning(thread.worker, spec.name());
  }

  /** The task has read {@code key}, from {@code time} on if it is a window's or a session's. */
  public void read(byte[] key, long time, boolean waited) {
    try {
      noteRead(key, time, waited);
    } catch (Throwable thrown) {
      thread.hintFailed(thrown);
    }
  }

  private void noteRead(byte[] key, long time, boolean waited) {
    earliest = Math.min(earliest, time);
    var input = ownership.input();
    if (input != null) {
      var source = new TopicPartition(input.topic(), input.partition());
      var window = windows.computeIfAbsent(source, none -> new PrefetchWindow());
      if (!waited && window.isDue(input.offset())) {
        long from = Math.max(window.end(), input.offset());
        prefetch(window.slide(thread.polls.since(source, from), reach(source)));
        if (!window.isSliding()) {
          thread.peek();
        }
      } else if (!waited && ThreadLocalRandom.current().nextInt(READS_PER_SAMPLE) == 0) {
        // At random, since a record's reads come in a fixed order.
        inputFromNow().stream().limit(1).forEach(record -> covering(record, key));
      }
    }
    if (waited) {
      noteWait(key, time);
    }
  }

  private void noteWait(byte[] key, long time) {
    var input = ownership.input();
    var scanned = input == null ? thread.scanned : null;
    if (scans && scanned != null && scanned.store.equals(spec.name())) {
      // The next range of a queue, which is read ahead without a rule.
      return;
    }
    var records = scanned == null ? inputFromNow() : scanned.from(key);
    boolean isCovered = !records.isEmpty() && covering(records.get(0), key) != null;
    if (!isCovered && ownership.isCached && !scans) {
      // As the record cache is flushed it reads each old value, while any other record is in hand.
      var own = thread.polls.fromKey(windows.keySet(), key);
      if (!own.isEmpty()) {
        records = own;
        isCovered = covering(own.get(0), key) != null;
      }
    }
    boolean isResting = System.nanoTime() - restUntil < 0;
    var cause =
        isResting ? Cause.UNREAD_PREFETCHES : isCovered ? Cause.MISSING_ROWS : Cause.UNKNOWN_KEYS;
    if (input != null) {
      warning.noteWait(input, cause);
    } else if (!scans) {
      warning.notePunctuatorsWait(thread.polledRecords, cause);
    }
    // No rule would have helped a read that goes further back than the others.
    if (!records.isEmpty() && time >= prefetchedFrom && !isResting) {
      missed(records, key, isCovered);
    }
  }

  /** The first of {@code records} has waited for {@code key}, which a rule may have given. */
  private void missed(List<ConsumerRecord<byte[], byte[]>> records, byte[] key, boolean isCovered) {
    var record = records.get(0);
    var known = rules.computeIfAbsent(source(record), this::newRules);
    var window = windows.computeIfAbsent(source(record), none -> new PrefetchWindow());
    if (!isCovered) {
      if (known.learn(new KeyRules.Miss<>(record, key, earlierRows(record)))) {
        prefetch(window.start(records, reach(source(record))));
      }
    } else if (missesUntilRetry-- <= 0) {
      // The prefetch failed, was evicted, or came before the rule or the row that it needs.
      long before = ownership.counters.prefetches.sum();
      prefetch(window.start(records, reach(source(record))));
      idleRetries += ownership.counters.prefetches.sum() > before ? 0 : 1;
      missesUntilRetry = Math.min(idleRetries * idleRetries, MAX_MISSES_PER_SEARCH);
    }
  }

  private KeyRules<Prefetcher> newRules(TopicPartition source) {
    var known = new KeyRules<Prefetcher>(scans, thread.searches);
    if (thread.worker.settings().rehearsed() != null) {
      // A search takes as long as a dozen misses.
      known.searchSeldom();
    }
    return known;
  }

  /** How many records to prefetch ahead of the task. */
  private int reach(TopicPartition source) {
    var known = rules.get(source);
    var feeder = ownership.openFeeder();
    int keysPerRecord = known == null ? 1 : Math.max(1, known.adopted.size());
    long keys = feeder == null ? 0 : feeder.partition.prefetchRoom() / keysPerRecord;
    return (int) Math.max(MIN_PREFETCH_REACH, Math.min(keys, Integer.MAX_VALUE));
  }

  /** The prefix of {@code shared} that was prefetched for the record in hand, or null. */
  public byte[] prefetchedPrefix(byte[] shared) {
    try {
      var records = rules.isEmpty() ? List.<ConsumerRecord<byte[], byte[]>>of() : inputFromNow();
      return records.isEmpty() ? null : covering(records.get(0), shared);
    } catch (Throwable thrown) {
      thread.hintFailed(thrown);
      return null;
    }
  }

  /** The record that is being processed, and those that were polled behind it. Empty if unknown. */
  private List<ConsumerRecord<byte[], byte[]>> inputFromNow() {
    var input = ownership.input();
    return input == null ? List.of() : thread.polls.from(input);
  }

  private static TopicPartition source(ConsumerRecord<byte[], byte[]> record) {
    return new TopicPartition(record.topic(), record.partition());
  }

  /** What a rule gives for {@code record} that covers a read of {@code key}, or null. */
  private byte[] covering(ConsumerRecord<byte[], byte[]> record, byte[] key) {
    var known = rules.get(source(record));
    if (known == null) {
      return null;
    }
    for (var adopted : known.adopted) {
      var keys = new ArrayList<byte[]>();
      addKeys(adopted, record, MAX_CHAIN_LINKS, keys);
      for (var given : keys) {
        if (known.covers(given, key)) {
          adopted.isUsed = true;
          return given;
        }
      }
    }
    return namedKeys(record).stream().filter(it -> known.covers(it, key)).findAny().orElse(null);
  }

  /** What the task's stores have prefetched for {@code record}. */
  private Map<Prefetcher, List<Row>> earlierRows(ConsumerRecord<byte[], byte[]> record) {
    var earlier = new LinkedHashMap<Prefetcher, List<Row>>();
    for (var store : thread.stores) {
      if (store.ownership().context == ownership.context) {
        earlier.put(store.keys(), store.keys().rows(record, MAX_CHAIN_LINKS - 1));
        earlier.put(store.scans(), store.scans().rows(record, MAX_CHAIN_LINKS - 1));
      }
    }
    earlier.values().removeIf(List::isEmpty);
    return earlier;
  }

  /** The rows of {@code record}'s keys that are in memory, by chains of at most so many links. */
  private List<Row> rows(ConsumerRecord<byte[], byte[]> record, int links) {
    var feeder = ownership.openFeeder();
    var known = rules.get(source(record));
    if (feeder == null || known == null) {
      return List.of();
    }
    var keys = new ArrayList<byte[]>(1);
    known.adopted.forEach(adopted -> addKeys(adopted, record, links, keys));
    var rows = new ArrayList<Row>(1);
    for (var key : keys) {
      if (scans) {
        rows.addAll(feeder.partition.peek(Range.prefix(key), MAX_CHAINED_ROWS));
      } else if (!spec.layout().isTimed()) {
        rows.add(feeder.partition.peek(spec.layout().rowKey(key)));
      } else {
        var times = new Range(RowLayout.bound(key, prefetchedFrom), RowLayout.bound(key, -1));
        rows.addAll(feeder.partition.peek(times, MAX_CHAINED_ROWS));
      }
    }
    rows.removeIf(row -> row == null || row.value == null);
    return rows;
  }

  private static void addKeys(
      KeyRules.Adopted<Prefetcher> adopted,
      ConsumerRecord<byte[], byte[]> record,
      int links,
      List<byte[]> keys) {
    if (adopted.origin == null) {
      addKey(adopted.rule.apply(new Input(record, null)), keys);
    } else if (links > 0) {
      for (var row : adopted.origin.rows(record, links - 1)) {
        addKey(adopted.rule.apply(new Input(record, row)), keys);
      }
    }
  }

  private static void addKey(byte[] key, List<byte[]> keys) {
    if (key != null) {
      keys.add(key);
    }
  }

  private List<byte[]> namedKeys(ConsumerRecord<byte[], byte[]> record) {
    try {
      return named == null || record.partition() == ScannedRows.PARTITION
          ? List.of()
          : named.apply(spec.name(), record).stream().filter(Objects::nonNull).toList();
    } catch (Throwable thrown) {
      // A record that cannot be parsed is for the job's own handler to deal with.
      return List.of();
    }
  }

  void polled(ConsumerRecords<byte[], byte[]> records) {
    judge();
    idleRetries = missesUntilRetry = 0;
    for (var source : records.partitions()) {
      if (rules.containsKey(source) && !windows.get(source).isSliding()) {
        prefetch(windows.get(source).start(records.records(source), reach(source)));
      }
    }
    if (earliest != Long.MAX_VALUE) {
      earliestBefore = earliest;
      earliest = Long.MAX_VALUE;
    }
  }

  boolean hasRules() {
    return !rules.isEmpty();
  }

  /** For records of one partition that the next poll is likely to begin with. */
  void peeked(List<ConsumerRecord<byte[], byte[]>> records) {
    prefetch(records.subList(0, Math.min(records.size(), reach(source(records.get(0))) / 2)));
  }

  /** Drops all rules if too few prefetched keys are read, as behind a selective filter. */
  private void judge() {
    long prefetches = ownership.counters.prefetches.sum() - judgedPrefetches;
    if (prefetches >= JUDGE_AFTER_KEYS) {
      long uses = ownership.counters.usedPrefetches.sum() - judgedUses;
      judgedPrefetches += prefetches;
      judgedUses += uses;
      rules.values().forEach(KeyRules::dropUnused);
      if (uses * WORTHWHILE_ONE_IN < prefetches) {
        rules.clear();
        restUntil = System.nanoTime() + RELEARN_AFTER_NANOS;
      }
    }
  }

  /** For records of one partition. */
  private void prefetch(List<ConsumerRecord<byte[], byte[]>> records) {
    var feeder = ownership.openFeeder();
    var known = records.isEmpty() ? null : rules.get(source(records.get(0)));
    if (feeder == null || known == null) {
      return;
    }
    // Late records read behind stream time, so the prefetch starts as far back as recent reads did.
    long lately = Math.min(earliest, earliestBefore);
    // Going back further costs little in reverse, but going forward it would spend the limit.
    long slackMs =
        feeder.partition.prefetchesInReverse() ? feeder.partition.streamTime() - lately : 0;
    long from = Math.max(0, lately - Math.max(0, slackMs));
    prefetchedFrom = from;
    var keys = new ArrayList<byte[]>(records.size());
    for (var record : records) {
      for (var adopted : known.adopted) {
        addKeys(adopted, record, MAX_CHAIN_LINKS, keys);
      }
      keys.addAll(namedKeys(record));
    }
    keys.replaceAll(
        key ->
            spec.layout().isTimed()
                ? RowLayout.bound(key, from)
                : spec.layout().rowKey(key.clone()));
    if (scans) {
      feeder.partition.prefetchShared(keys);
    } else {
      feeder.partition.prefetch(keys);
    }
  }
}

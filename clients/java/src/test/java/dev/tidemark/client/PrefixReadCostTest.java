package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read of a key's history, and the prefetch for it, cost what the read returns. */
class PrefixReadCostTest {
  private static final int CARDS = 200;

  /** The first cards show how the job reads. The cost is counted for the others. */
  private static final int LEARNED_AFTER = 100;

  private TestOwner owner;
  private int history;

  private void fill(int cards, int events) {
    // A request that a slow machine is late with must not count as a miss.
    var config =
        new ClientConfig(
            DevCluster.shared().nodes(),
            256 << 20,
            Duration.ofMinutes(1),
            DevCluster.LIMIT,
            Credentials.NONE);
    var settings = Wire.Settings.newBuilder().setEscapedPrefix(true).build();
    owner = new TestOwner(config, DevCluster.newJob(), settings);
    history = events;
    for (int card = 0; card < cards; card++) {
      for (int time = 0; time < events; time++) {
        owner.put(key(card, time), "v".repeat(100));
      }
    }
    DevCluster.flushAndEvict(owner.commit().partition);
  }

  @AfterEach
  void close() {
    owner.close();
  }

  /** Cards are in no order, or reading ahead would do. */
  private static String key(int card, int time) {
    return (1000 + card * 617 % 997) + "\0\1" + (1_000_000 + time);
  }

  private void prefetch(int card) {
    owner.partition.prefetch(List.of(bytes(key(card, 0))));
  }

  /** Checks the first {@code count} of the card's events before {@code end}. */
  private void read(int card, int end, boolean reverse, int count) {
    var keys = new ArrayList<String>();
    var range = new Range(bytes(key(card, 0)), bytes(key(card, end)));
    try (var rows = owner.partition.range(range, reverse)) {
      while (keys.size() < count && rows.hasNext()) {
        keys.add(new String(rows.next().key, UTF_8));
      }
    }
    var times = IntStream.range(0, Math.min(count, end)).map(at -> reverse ? end - 1 - at : at);
    assertEquals(times.mapToObj(time -> key(card, time)).toList(), keys);
  }

  private int cachedRows(int card) {
    var all = new Range(bytes(key(card, 0)), bytes(key(card, history)));
    synchronized (owner.partition.state) {
      var cache = owner.partition.state.cache;
      var first = cache.read(all, false, Integer.MAX_VALUE, -1);
      var last = cache.read(all, true, Integer.MAX_VALUE, -1);
      return Math.max(
          first == null ? 0 : first.rows().size(), last == null ? 0 : last.rows().size());
    }
  }

  @Test
  void prefetchReachesFurtherWhileMostKeysAreCached() {
    fill(CARDS, 20);
    for (int card = 0; card < CARDS; card++) {
      prefetch(card);
      read(card, history, true, 10);
    }
    long whileNoneWas = owner.partition.prefetchRoom();
    IntStream.range(0, 10 * CARDS).forEach(payment -> prefetch(payment % CARDS));
    assertEquals(4, owner.partition.prefetchRoom() / whileNoneWas);
  }

  private record Cost(int mostRows, long waits, long unusedPrefetches) {}

  /** Of each card that {@code job} is given, once the first have been. */
  private Cost cost(IntConsumer job) {
    IntStream.range(0, LEARNED_AFTER).forEach(job);
    var counters = owner.partition.counters();
    counters.misses.reset();
    counters.prefetches.reset();
    counters.usedPrefetches.reset();
    IntStream.range(LEARNED_AFTER, CARDS).forEach(job);
    return new Cost(
        IntStream.range(LEARNED_AFTER, CARDS).map(this::cachedRows).max().orElseThrow(),
        counters.misses.sum(),
        counters.prefetches.sum() - counters.usedPrefetches.sum());
  }

  private Cost prefetchedCost(IntConsumer job) {
    return cost(((IntConsumer) this::prefetch).andThen(job));
  }

  @ParameterizedTest
  @CsvSource({"30,true,10", "1500,true,10", "1500,true,300", "300,false,1", "1500,false,300"})
  void aPrefetchBringsTheRowsThatAreReadWhateverTheHistory(int events, boolean reverse, int count) {
    fill(CARDS, events);
    assertEquals(new Cost(count, 0, 0), prefetchedCost(card -> read(card, events, reverse, count)));
  }

  @Test
  void aReadThatWasNotPrefetchedAsksOnceForTheRowsThatItTakes() {
    fill(CARDS, 300);
    assertEquals(new Cost(10, CARDS - LEARNED_AFTER, 0), cost(card -> read(card, 300, true, 10)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatReadsWholeHistoriesHasThemPrefetched(boolean reverse) {
    fill(CARDS, 700);
    assertEquals(new Cost(700, 0, 0), prefetchedCost(card -> read(card, 700, reverse, 10_000)));
  }

  @Test
  void aLateRecordsPrefetchIncludesTheRowsThatAreNewerThanItsRead() {
    fill(CARDS, 300);
    assertEquals(new Cost(50, 0, 0), prefetchedCost(card -> read(card, 260, true, 10)));
  }

  @Test
  void aWindowThatIsLookedUpIsPrefetchedBesideTheNewestRows() {
    fill(CARDS, 300);
    var cost =
        prefetchedCost(
            card -> {
              read(card, 300, true, 1);
              assertEquals("v".repeat(100), owner.get(key(card, 280)));
            });
    assertEquals(0, cost.waits);
    assertTrue(cost.mostRows <= 25, cost::toString);
  }

  @Test
  void oneRareLongReadDoesNotDeepenEveryPrefetch() {
    fill(CARDS, 900);
    var cost = prefetchedCost(card -> read(card, 900, true, card == 90 ? 900 : 10));
    assertEquals(new Cost(10, 0, 0), cost);
  }

  @Test
  void theDepthFollowsAJobThatComesToReadMore() {
    fill(CARDS, 300);
    IntStream.range(0, 2000).forEach(at -> read(0, 300, true, 5));
    IntStream.range(0, 2000).forEach(at -> read(1, 300, true, 100));
    assertEquals(new Cost(100, 0, 0), prefetchedCost(card -> read(card, 300, true, 100)));
  }

  /** A span that a prefetch visits is kept for its read, which shows how far it has gone. */
  @Test
  void aPrefetchOfABusyKeyVisitsOnlyItsNewestRowsAndAsksForNothing() {
    fill(1, 20_000);
    IntStream.range(0, 200).forEach(at -> read(0, 20_000, true, 10));
    read(0, 20_000, true, 20_000);
    var cache = owner.partition.state.cache;
    synchronized (owner.partition.state) {
      var counted = cache.count(Range.prefix(bytes("1000\0\1")), true, 10);
      assertTrue(counted.rest() == null && counted.rows() < 200, counted::toString);
    }
    // One pass of the clock's hand for each that an entry can have earned, and the newest stay.
    for (int pass = 0; pass < 2 * Constants.MAX_CREDIT_PASSES; pass++) {
      prefetch(0);
      owner.partition.state.evict(Constants.MAX_CREDIT_PASSES);
    }
    assertEquals(0, owner.partition.counters().prefetches.sum());
    int rows = cachedRows(0);
    assertTrue(rows >= 10 && rows < 200, rows + " rows");
  }

  @Test
  void aReadOfABusyKeyCopiesFewOfItsUnflushedWrites() {
    fill(1, 100);
    IntStream.range(0, 200).forEach(at -> read(0, 100, true, 10));
    DevCluster.flushAndEvict(owner.partition);
    history = 3000;
    IntStream.range(100, history).forEach(time -> owner.put(key(0, time), "w"));
    read(0, history, true, 10);
    assertTrue(cachedRows(0) < 100, cachedRows(0) + " rows");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusyKeysNewHistoryIsKeptOnlyIfSomeReadsGoThatFar(boolean goFar) {
    fill(1, 100);
    for (; history < 2000; history++) {
      prefetch(0);
      read(0, history, true, goFar && history % 50 == 0 ? 10_000 : 10);
      owner.put(key(0, history), "w");
    }
    int rows = cachedRows(0);
    assertTrue(goFar ? rows == history : rows < 15, rows + " rows");
    long misses = owner.partition.counters().misses.sum();
    assertTrue(misses < 10, misses + " misses");
    read(0, history, true, 10_000);
  }

  @Test
  void aRehearsalTakesTheRowsThatTheJobReadsAndMissesNoOlderOnes() {
    fill(1, 3000);
    read(0, 3000, true, 3000);
    IntStream.range(0, 200).forEach(at -> read(0, 3000, true, 10));
    var lookahead = new Lookahead(owner.partition, rows -> {});
    var all = new Range(bytes(key(0, 0)), bytes(key(0, 3000)));
    assertEquals(10, lookahead.range(all, true).toList().size());
    assertEquals(0, lookahead.misses());
  }
}

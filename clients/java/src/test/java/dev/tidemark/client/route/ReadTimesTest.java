package dev.tidemark.client.route;

import static dev.tidemark.client.route.ReadTimes.Side.PRIMARY;
import static dev.tidemark.client.route.ReadTimes.Side.STANDBY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.route.ReadTimes.End;
import dev.tidemark.client.route.ReadTimes.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most cases are those of the Rust client's {@code read_times.rs}. */
class ReadTimesTest {
  private static final long MS = 1_000_000;
  private static final int REFUSES = -1;

  /** A monotonic clock may have any origin. */
  private static final long START = Long.MIN_VALUE / 2;

  private final ReadTimes times = new ReadTimes(START, 5 * MS, false);
  private int refusals;

  /** Of 100 reads a second for a minute, how many go to the standby. */
  private static int standbyReads(
      IntUnaryOperator primaryMsOfRead, IntUnaryOperator standbyMsOfRead) {
    return standbyReads(false, primaryMsOfRead, standbyMsOfRead);
  }

  private static int standbyReads(
      boolean prefersStandby, IntUnaryOperator primaryMsOfRead, IntUnaryOperator standbyMsOfRead) {
    var times = new ReadTimes(START, 5 * MS, prefersStandby);
    int count = 0;
    for (int read = 0; read < 6000; read++) {
      long now = START + 10 * MS * read;
      var side = times.choose(now);
      int ms = (side == PRIMARY ? primaryMsOfRead : standbyMsOfRead).applyAsInt(read);
      times.begin(now, side);
      times.note(now, side, Math.max(ms, 1) * MS, ms == REFUSES ? End.FAILED : End.ANSWERED);
      count += side == STANDBY ? 1 : 0;
    }
    return count;
  }

  @Test
  void aPrimaryThatIsMuchSlowerGetsUnderOneReadInAHundred() {
    int reads = standbyReads(read -> 20, read -> 1);
    assertTrue(reads > 5970, "" + reads);
  }

  @Test
  void aPreferredStandbyGetsTheReadsUnlessItIsMuchSlowerOrRefusesThem() {
    assertEquals(6000, standbyReads(true, read -> 1, read -> 3));
    assertTrue(standbyReads(true, read -> 1, read -> 20) < 30);
    assertTrue(standbyReads(true, read -> 1, read -> REFUSES) < 30);
    assertTrue(standbyReads(true, read -> 1, read -> read < 1000 ? REFUSES : 1) > 3000);
  }

  @Test
  void readsReturnToAPrimaryThatHasRecovered() {
    int reads = standbyReads(read -> read < 1000 ? 20 : 1, read -> 1);
    assertTrue(reads >= 1000 && reads < 2000, "" + reads);
  }

  @Test
  void aPrimaryThatNowAndThenWaitsForObjectStorageKeepsItsReads() {
    assertEquals(0, standbyReads(read -> read % 200 == 0 ? 200 : 1, read -> 1));
  }

  /** Both nodes stall in the first second. From the tenth on, one of them is slow. */
  @Test
  void aStallOfBothNodesDoesNotKeepReadsFromEitherForLong() {
    IntUnaryOperator slow = read -> read < 100 ? 100 : read < 1000 ? 1 : 20;
    IntUnaryOperator fast = read -> read < 100 ? 1000 : 1;
    assertTrue(standbyReads(slow, fast) > 4900);
    assertTrue(standbyReads(fast, slow) < 1100);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 20, 100, REFUSES})
  void aStandbyThatIsAboutAsSlowOrRefusesGetsFewReads(int standbyMs) {
    int reads = standbyReads(read -> 20, read -> standbyMs);
    assertTrue(reads < 30, "" + reads);
  }

  /** As when it is behind for a moment after each flush. */
  @Test
  void aStandbyThatRefusesAFewReadsKeepsTheOthers() {
    var asked = new AtomicInteger();
    int reads = standbyReads(read -> 200, read -> asked.getAndIncrement() % 200 < 5 ? REFUSES : 1);
    assertTrue(reads > 5970, "" + reads);
  }

  /** As when it is starved of CPU. The failure detector has each such read hedged after 12 ms. */
  @Test
  void aPrimaryThatLeavesEverySixthReadToAHedgeIsLeft() {
    for (int read = 0; read < 120; read++) {
      boolean isHedged = read % 6 == 0;
      times.note(START, PRIMARY, isHedged ? 12 * MS : MS, isHedged ? End.DROPPED : End.ANSWERED);
    }
    assertEquals(STANDBY, times.choose(START));
  }

  @Test
  void aHedgeThatLosesIsNotRepeatedByTheNextRead() {
    times.note(START, PRIMARY, 1000 * MS, End.ANSWERED);
    times.note(START, STANDBY, 680 * MS, End.DROPPED);
    assertFalse(times.isOverdue(PRIMARY, 1000 * MS));
  }

  @Test
  void aReadThatWaitsIsHedgedOnlyAfterLongerThanObjectStorageTakes() {
    assertFalse(times.isOverdue(PRIMARY, 300 * MS));
    assertTrue(times.isOverdue(PRIMARY, 330 * MS));
    assertEquals(PRIMARY, times.choose(START));
  }

  /** A full disk evicts a standby's cold chunks first, and the primary still has them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadOfAStandbyThatHasBeenAnsweringIsHedgedBeforeObjectStorageAnswers(boolean isPreferred) {
    var times = new ReadTimes(START, 5 * MS, isPreferred);
    for (int read = 0; read < 100; read++) {
      var side = times.choose(START);
      times.note(START, side, side == PRIMARY ? 20 * MS : MS, End.ANSWERED);
    }
    assertEquals(STANDBY, times.choose(START));
    assertFalse(times.isOverdue(STANDBY, 5 * MS));
    assertTrue(times.isOverdue(STANDBY, 6 * MS));
  }

  @Test
  void aPrimaryThatReadsHaveTurnedToFromAPreferredStandbyGetsTimeForObjectStorage() {
    var times = new ReadTimes(START, 5 * MS, true);
    times.note(START, STANDBY, 640 * MS, End.ANSWERED);
    for (int read = 0; read < 100; read++) {
      assertEquals(PRIMARY, times.choose(START));
      times.note(START, PRIMARY, MS, End.ANSWERED);
    }
    assertFalse(times.isOverdue(PRIMARY, 300 * MS));
  }

  /**
   * The mean milliseconds of a batch of ten reads, with a pause after each batch. Each node does
   * one read at a time, and the primary takes 2 ms for it.
   */
  private long batchMs(int standbyMs, long pauseMs) {
    record Read(Side side, long took) {}
    long now = START;
    for (int batch = 0; batch < 200; batch++, now += pauseMs * MS) {
      var reads = new ArrayList<Read>();
      long[] queues = {0, 0};
      while (reads.size() < 10) {
        var side = times.choose(now);
        times.begin(now, side);
        queues[side.ordinal()] += (side == PRIMARY ? 2 : Math.max(standbyMs, 0)) * MS;
        reads.add(new Read(side, queues[side.ordinal()]));
      }
      reads.sort(Comparator.comparing(Read::took));
      for (var read : reads) {
        boolean isRefused = read.side == STANDBY && standbyMs == REFUSES;
        times.note(now + read.took, read.side, read.took, isRefused ? End.FAILED : End.ANSWERED);
        refusals += isRefused ? 1 : 0;
      }
      now += reads.get(9).took;
    }
    return (now - START) / 200 / MS - pauseMs;
  }

  @Test
  void aTaskThatIsBehindHasBothNodesWorkForIt() {
    assertTrue(batchMs(2, 0) < 14);
  }

  @Test
  void aTaskThatKeepsUpSendsNoBatchToTwoNodes() {
    assertEquals(20, batchMs(2, 30));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100, REFUSES})
  void aStandbyThatIsSlowOrRefusesHardlyHoldsUpATaskThatIsBehind(int standbyMs) {
    long ms = batchMs(standbyMs, 0);
    assertTrue(ms < 30 && refusals < 100, ms + " ms and " + refusals + " refusals");
  }

  @Test
  void aReadInALongQueueIsNotOverdueAndAPauseOfTheWorkerIsSoonForgotten() {
    times.note(START, PRIMARY, 60_000 * MS, End.ANSWERED);
    assertFalse(times.isOverdue(PRIMARY, 1200 * MS));
    assertTrue(times.isOverdue(PRIMARY, 1300 * MS));
    for (int read = 0; read < 30; read++) {
      times.note(START, PRIMARY, MS, End.ANSWERED);
    }
    assertTrue(times.isOverdue(PRIMARY, 330 * MS));
  }

  @Test
  void aTrialThatIsDroppedEarlyDoesNotMakeItsNodeLookFast() {
    times.note(START, PRIMARY, 640 * MS, End.ANSWERED);
    assertEquals(STANDBY, times.choose(START));
    times.note(START, STANDBY, MS, End.DROPPED);
    times.note(START, STANDBY, 10 * MS, End.ANSWERED);
    assertEquals(PRIMARY, times.choose(START));
  }
}

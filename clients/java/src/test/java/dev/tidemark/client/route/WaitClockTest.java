package dev.tidemark.client.route;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.transport.PackedAnswer.NodeTimes;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WaitClockTest {
  private static final long MS = 1_000_000;

  private final WaitClock clock = new WaitClock(0);

  @Test
  void readsThatOverlapCountOnce() {
    assertTrue(clock.beginRead(100 * MS));
    assertFalse(clock.beginRead(120 * MS));
    var onDisk = new NodeTimes(30_000, 30_000, 0);
    clock.endRead(140 * MS, 40 * MS, onDisk);
    clock.endRead(160 * MS, 40 * MS, onDisk);
    var report = clock.report(1000 * MS);
    assertArrayEquals(new long[] {15_000, 0, 45_000, 0, 0, 0, 0}, report.micros());
    assertFalse(report.isWaiting());
  }

  @Test
  void fullTailsCountInPlaceOfReadsUntilAReportFindsRoom() {
    var areFull = new AtomicBoolean();
    assertFalse(clock.watchTails(0, areFull::get));
    areFull.set(true);
    assertTrue(clock.watchTails(100 * MS, areFull::get));
    clock.beginRead(200 * MS);
    clock.endRead(900 * MS, 700 * MS, null);
    var report = clock.report(1100 * MS);
    assertArrayEquals(new long[] {0, 0, 0, 0, 0, 0, 1_000_000}, report.micros());
    assertTrue(report.isWaiting());
    areFull.set(false);
    assertFalse(clock.report(2100 * MS).isWaiting());
  }
}

package dev.tidemark.client.tail;

import static dev.tidemark.client.tail.Constants.CATCH_UP_SLICES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.tidemark.client.Wire.Progress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How a tail of 200 segments is sent to a new primary. */
class TailTest {
  private final Tail tail = new Tail(0, 0);

  /** How many segments each message has. */
  private List<Long> sendAgain(boolean asksForFlush) {
    for (int end = 1; end <= 200; end++) {
      var rows = new Overlay.Sealed(end, 0, List.of(new Batch(4000, null)), 0);
      tail.add(new Tail.Segment(end, false, rows));
    }
    tail.noteRefused(true);
    if (asksForFlush) {
      tail.flush();
    }
    var sizes = new ArrayList<Long>();
    for (var message = tail.next(); message != null; message = tail.next()) {
      sizes.add(message.end() - message.start());
      tail.progress(Progress.newBuilder().setApplied(message.end()).build());
    }
    return sizes;
  }

  @Test
  void itGoesInSlices() {
    var sizes = sendAgain(false);
    assertEquals(CATCH_UP_SLICES, sizes.size());
    assertEquals(6, Collections.max(sizes));
    assertFalse(tail.isPaced());
  }

  @Test
  void whatARestoreHasTakenBackAboveTheFloorIsNoLongerDurable() {
    sendAgain(false);
    tail.progress(Progress.newBuilder().setApplied(200).setDurable(200).build());
    tail.resumeFrom(100);
    assertEquals(100, tail.durable);
  }

  @Test
  void itGoesAtOnceIfAFlushWaitsForIt() {
    assertEquals(List.of(1L, 199L), sendAgain(true));
  }
}

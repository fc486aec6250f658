package dev.tidemark.streams.thread;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import dev.tidemark.streams.changelog.Changelogs;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class InputEndsTest {
  @Test
  void anEndFromBeforeAPauseDoesNotCountHoweverShortThatWas() {
    var table = new TopicPartition("table", 0);
    var end = new AtomicLong(1);
    var kafka = mock(Changelogs.class);
    when(kafka.decidedEnds(List.of(table)))
        .thenAnswer(call -> Map.of(table, CompletableFuture.completedFuture(end.get())));
    var ends = new InputEnds(kafka, () -> List.of(table));
    assertEquals(1, ends.awaited(table));
    end.set(2);
    ends.notePause();
    ends.noteOtherInputPolled(table);
    assertEquals(2, ends.awaited(table));
  }

  /** Expected to fail: see docs/known-issues.md. */
  @Test
  void aSlowAnswerStillServesTheRecordsThatItWasAskedFor() {
    var table = new TopicPartition("table", 0);
    var slow = new CompletableFuture<Long>();
    var kafka = mock(Changelogs.class);
    when(kafka.decidedEnds(List.of(table)))
        .thenReturn(Map.of(table, slow))
        .thenReturn(Map.of(table, new CompletableFuture<>()));
    var ends = new InputEnds(kafka, () -> List.of(table));
    assertNull(ends.awaited(table));
    ends.noteOtherInputPolled(table);
    slow.complete(1L);
    var failure = assertThrows(AssertionError.class, () -> assertEquals(1, ends.awaited(table)));
    assertEquals("expected: <1> but was: <null>", failure.getMessage());
  }
}

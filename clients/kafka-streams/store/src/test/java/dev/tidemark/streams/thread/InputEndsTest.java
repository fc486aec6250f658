package dev.tidemark.streams.thread;

import static org.junit.jupiter.api.Assertions.assertEquals;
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
}

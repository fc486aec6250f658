package dev.tidemark.streams.thread;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.times;
import static org.mockito.Mockito.verify;
import static org.mockito.Mockito.when;

import dev.tidemark.streams.changelog.Changelogs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InputEndsTest {
  private static final TopicPartition TABLE = new TopicPartition("table", 0);
  private static final TopicPartition STREAM = new TopicPartition("stream", 0);

  private final Map<TopicPartition, CompletionStage<Long>> answers =
      new HashMap<>(Map.of(TABLE, completedFuture(1L), STREAM, completedFuture(0L)));
  private final Changelogs kafka = mock(Changelogs.class);
  private final InputEnds ends = new InputEnds(kafka, () -> List.of(TABLE, STREAM));

  @BeforeEach
  void answer() {
    when(kafka.decidedEnds(any())).thenReturn(answers);
  }

  private OptionalLong lagAfterPollUpTo(long next) {
    ends.notePolled(STREAM, next);
    return ends.lag(TABLE, 0, List.of(STREAM));
  }

  @Test
  void anEndFromBeforeARecordDoesNotCountHoweverRecentItIs() {
    assertEquals(OptionalLong.of(1), lagAfterPollUpTo(1));
    answers.put(TABLE, completedFuture(2L));
    assertEquals(OptionalLong.of(2), lagAfterPollUpTo(2));
  }

  @Test
  void twoRequestsServeAWholeBacklog() {
    answers.put(STREAM, completedFuture(100L));
    for (long next = 1; next <= 100; next++) {
      ends.notePolled(STREAM, next);
      assertEquals(OptionalLong.of(0), ends.lag(TABLE, 1, List.of(STREAM)));
    }
    verify(kafka, times(2)).decidedEnds(any());
  }

  @Test
  void theyDoNotServeATopicThatIsMadeAnew() {
    lagAfterPollUpTo(100);
    answers.put(TABLE, completedFuture(2L));
    assertEquals(OptionalLong.of(2), lagAfterPollUpTo(1));
  }

  @Test
  void aSlowAnswerStillServesTheRecordsThatItWasAskedFor() {
    var slow = new CompletableFuture<Long>();
    answers.put(TABLE, slow);
    assertEquals(OptionalLong.empty(), lagAfterPollUpTo(1));
    answers.put(TABLE, new CompletableFuture<>());
    slow.complete(1L);
    assertEquals(OptionalLong.of(1), ends.lag(TABLE, 0, List.of(STREAM)));
  }

  @Test
  void aRequestThatIsNeverAnsweredIsRepeated() {
    answers.put(TABLE, new CompletableFuture<>());
    assertEquals(OptionalLong.empty(), lagAfterPollUpTo(1));
    answers.put(TABLE, completedFuture(1L));
    Utils.sleep(TimeUnit.NANOSECONDS.toMillis(Constants.INPUT_END_WAIT_NANOS) + 1);
    ends.lag(TABLE, 0, List.of(STREAM));
    assertEquals(OptionalLong.of(1), ends.lag(TABLE, 0, List.of(STREAM)));
  }
}

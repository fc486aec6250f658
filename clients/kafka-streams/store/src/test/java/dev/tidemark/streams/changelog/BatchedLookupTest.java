package dev.tidemark.streams.changelog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BatchedLookupTest {
  private final BlockingQueue<Map<String, KafkaFutureImpl<Integer>>> requests =
      new LinkedBlockingQueue<>();

  /** Runs while the next request is made. */
  private final AtomicReference<Runnable> meanwhile = new AtomicReference<>(() -> {});

  private final BatchedLookup<String, Integer> lookup =
      new BatchedLookup<>(
          keys -> {
            meanwhile.getAndSet(() -> {}).run();
            Map<String, KafkaFutureImpl<Integer>> answers =
                keys.stream().collect(Collectors.toMap(it -> it, it -> new KafkaFutureImpl<>()));
            requests.add(answers);
            return answers::get;
          });

  @Test
  void questionsDuringARequestShareTheNextAndNeverGetItsAnswer() throws Exception {
    var later = new AtomicReference<List<Future<Integer>>>();
    meanwhile.set(() -> later.set(List.of(lookup.ask("a"), lookup.ask("a"), lookup.ask("b"))));
    var first = lookup.ask("a");
    requests.take().get("a").complete(1);
    assertEquals(1, first.get());

    var second = requests.take();
    var refusal = new IllegalStateException();
    second.get("a").complete(2);
    second.get("b").completeExceptionally(refusal);
    assertEquals(2, later.get().get(0).get());
    assertEquals(2, later.get().get(1).get());
    assertSame(refusal, assertThrows(ExecutionException.class, later.get().get(2)::get).getCause());
  }

  @Test
  void aRequestThatHangsOrThrowsKeepsNoLaterOneBack() throws Exception {
    meanwhile.set(
        () -> {
          throw new IllegalStateException();
        });
    assertThrows(ExecutionException.class, lookup.ask("refused")::get);
    var hanging = lookup.ask("paused");
    requests.take();
    var next = lookup.ask("other");
    requests.take().get("other").complete(3);
    assertEquals(3, next.get());
    assertFalse(hanging.isDone());
  }
}

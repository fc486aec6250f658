package dev.tidemark.example;

import dev.tidemark.example.pipeline.PipelineInput;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends the pipeline's input at a steady rate, until it is stopped or the input is closed. */
final class PipelineFlow {
  private static final int SENDS_PER_SECOND = 20;

  private final CompletableFuture<Void> ended;
  private volatile boolean isFlowing = true;

  /** The {@code rate} is in payments a second. */
  PipelineFlow(PipelineInput input, int rate) {
    ended = CompletableFuture.runAsync(() -> flow(input, rate), task -> new Thread(task).start());
  }

  private void flow(PipelineInput input, int rate) {
    long start = System.nanoTime();
    long before = input.payments();
    while (isFlowing) {
      long due = before + (System.nanoTime() - start) * rate / 1_000_000_000;
      input.send((int) (due - input.payments()));
      Wait.pause(Duration.ofSeconds(1).dividedBy(SENDS_PER_SECOND));
    }
  }

  void stop() throws Exception {
    isFlowing = false;
    ended.get();
  }
}

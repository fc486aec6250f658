package dev.tidemark.client.route;

import dev.tidemark.client.Failure;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** What {@link CompletableFuture} lacks for chains of calls. */
public final class Futures {
  private Futures() {}

  /** Cancels {@code part} once {@code whole} has ended, in whatever way. */
  public static void cancelWith(CompletableFuture<?> whole, CompletableFuture<?> part) {
    whole.whenComplete((value, thrown) -> part.cancel(false));
  }

  /** Runs a callback. What it throws would be lost, and {@code result} would never end. */
  public static void failOnThrow(CompletableFuture<?> result, Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException | Error e) {
      result.completeExceptionally(e);
    }
  }

  /** Passes on a {@link Failure} or a bug, as opposed to a call's error, timeout or cancelling. */
  public static void throwIfUnchecked(Throwable thrown) {
    var cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause instanceof Error error) {
      throw error;
    } else if (cause instanceof RuntimeException it && !(it instanceof CancellationException)) {
      throw it;
    }
  }

  /** Waits for a future that has a time limit of its own. An interrupt cancels it. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      future.cancel(false);
      throw Failure.interrupted();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Failure failure) {
        // With the caller's stack.
        throw new Failure(failure.kind(), failure.getMessage(), failure.isMismatch());
      }
      throwIfUnchecked(e.getCause());
      throw new CompletionException(e.getCause());
    }
  }
}

package dev.tidemark.client.route;

import dev.tidemark.client.Backoff;
import dev.tidemark.client.Clock;
import dev.tidemark.client.Failure;
import dev.tidemark.client.transport.CallError;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Repeats an attempt until it succeeds, is refused for good, or the time is up. */
public final class Retry<T> {
  /** One try at a call, which may take the time given. */
  public interface Attempt<T> {
    CompletableFuture<T> start(long limitNanos) throws CallError;
  }

  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Backoff backoff = new Backoff();
  private final Router router;
  private final Clock clock;
  private final Attempt<T> attempt;
  private final long deadline;

  /** Null until an attempt has failed in time. */
  private CallError earlier;

  private Retry(Router router, Duration timeout, Attempt<T> attempt) {
    this.router = router;
    this.attempt = attempt;
    clock = router.clock;
    deadline = clock.nanos() + timeout.toNanos();
  }

  /** The result fails with a {@link Failure}. To cancel it ends the attempts. */
  public static <T> CompletableFuture<T> start(
      Router router, Duration timeout, Attempt<T> attempt) {
    var retry = new Retry<>(router, timeout, attempt);
    retry.attempt();
    return retry.result;
  }

  private void attempt() {
    CompletableFuture<T> reply;
    try {
      reply = attempt.start(Math.max(1, deadline - clock.nanos()));
    } catch (CallError | RuntimeException | Error e) {
      reply = CompletableFuture.failedFuture(e);
    }
    Futures.cancelWith(result, reply);
    reply.whenComplete(
        (answer, thrown) -> {
          if (thrown == null) {
            result.complete(answer);
          } else if (!result.isDone()) {
            later(() -> recover(thrown));
          }
        });
  }

  private void recover(Throwable thrown) {
    Futures.throwIfUnchecked(thrown);
    var error = CallError.of(thrown);
    if (error.isFinal()) {
      throw error.failure();
    }
    checkDeadline(error);
    earlier = error;
    router.recover(error, backoff).whenComplete((none, never) -> later(() -> resume(error)));
  }

  /** On the clock's thread, since a connection may fail its calls while it holds locks. */
  private void later(Runnable step) {
    clock.schedule(0, () -> Futures.failOnThrow(result, step));
  }

  private void resume(CallError error) {
    checkDeadline(error);
    if (!result.isDone()) {
      attempt();
    }
  }

  private void checkDeadline(CallError error) {
    if (clock.nanos() - deadline >= 0) {
      // The deadline may have cut the last attempt short, before it came to the real cause.
      var why = error.getMessage();
      if (earlier != null && !earlier.getMessage().equals(why)) {
        why += ". Before that: " + earlier.getMessage();
      }
      throw new Failure(Failure.Kind.RETRY, router.stranded().orElse(why));
    }
  }
}

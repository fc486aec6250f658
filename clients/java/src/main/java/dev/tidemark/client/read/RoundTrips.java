package dev.tidemark.client.read;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Clock;
import dev.tidemark.client.Failure;
import dev.tidemark.client.route.HedgedRead;
import dev.tidemark.client.route.Retry;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node.Lane;
import dev.tidemark.client.transport.Outbox;
import dev.tidemark.client.transport.PackedAnswer;
import dev.tidemark.client.transport.PackedRead;
import dev.tidemark.client.transport.QueryList;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Sends one partition's reads to its nodes, and checks their answers against the floor. Every read
 * is a future, which a blocking one waits for.
 */
public final class RoundTrips {
  private final PartitionState owner;
  private final Router router;
  private final Clock clock;
  private final ClientConfig config;
  private final BooleanSupplier retries;
  private final IntSupplier maxDeadRows;

  public RoundTrips(
      PartitionState owner,
      Router router,
      ClientConfig config,
      BooleanSupplier retries,
      IntSupplier maxDeadRows) {
    this.owner = owner;
    this.router = router;
    this.config = config;
    this.retries = retries;
    this.maxDeadRows = maxDeadRows;
    clock = owner.clock;
  }

  /** Waits for an answer that is at or above the floor, and uses it under the same lock. */
  public <T> T ask(Lane lane, QueryList read, Function<PackedAnswer, T> use) {
    return take(send(lane, read, Outbox.NONE), lane, read, use);
  }

  /** Hedges and retries until the request's timeout. The floor may pass the reply at any time. */
  CompletableFuture<PackedAnswer> send(Lane lane, QueryList read, Outbox outbox) {
    owner.counters.misses.increment();
    long started = clock.nanos();
    CompletableFuture<PackedAnswer> answer =
        Retry.start(
            router,
            config.timeout(),
            leftNanos -> {
              // It gets at least as long as the read has waited, or one that needs more never ends.
              long limitNanos = Math.max(router.readTimeout(lane).nanos(), clock.nanos() - started);
              return attempt(lane, read, Math.min(leftNanos, limitNanos), outbox).reply;
            });
    router.reportTime(answer, started);
    return answer;
  }

  /** The same as {@link #ask}, for a read that was {@code sent} earlier. */
  <T> T take(
      CompletableFuture<PackedAnswer> sent,
      Lane lane,
      QueryList read,
      Function<PackedAnswer, T> use) {
    Supplier<CompletableFuture<PackedAnswer>> again = () -> send(lane, read, Outbox.NONE);
    try {
      for (; ; sent = again.get()) {
        var answer = await(sent, again);
        synchronized (owner) {
          if (isCurrent(answer)) {
            return use.apply(answer);
          }
        }
      }
    } catch (Failure failure) {
      throw noted(failure);
    }
  }

  /** See {@link Router#await}. One that failed while nobody waited for it is sent again. */
  <T> T await(CompletableFuture<T> sent, Supplier<CompletableFuture<T>> again) {
    long started = clock.nanos();
    try {
      var current = sent.isCompletedExceptionally() ? again.get() : sent;
      return router.await(current, () -> owner.failure() == null && retries.getAsBoolean(), again);
    } finally {
      owner.counters.waitNanos.add(clock.nanos() - started);
    }
  }

  /** A read that finds the owner fenced ends the ownership. */
  Failure noted(Failure failure) {
    return failure.kind() == Failure.Kind.FENCED ? owner.fail(failure) : failure;
  }

  /** Sends one attempt, with no retries. */
  HedgedRead hedge(Lane lane, QueryList read) throws CallError {
    long started = clock.nanos();
    var sent = attempt(lane, read, router.readTimeout(lane).nanos(), Outbox.NONE);
    router.reportTime(sent.reply, started);
    return sent;
  }

  private HedgedRead attempt(Lane lane, QueryList read, long limitNanos, Outbox outbox)
      throws CallError {
    return router.read(owner.counters, lane, () -> request(read), limitNanos, outbox);
  }

  /** It takes no lock, since the clock's thread calls it. */
  private PackedRead request(QueryList read) {
    owner.check();
    return new PackedRead(
        owner.id, owner.incarnation, owner.tail.floor, maxDeadRows.getAsInt(), read, false);
  }

  /** False if the floor has passed the answer. Needs the lock. */
  public boolean isCurrent(PackedAnswer answer) {
    return owner.isCurrent(answer.epoch(), answer.offset());
  }
}

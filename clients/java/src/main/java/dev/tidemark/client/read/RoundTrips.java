package dev.tidemark.client.read;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Clock;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.Read;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.StoreRead;
import dev.tidemark.client.route.HedgedRead;
import dev.tidemark.client.route.Retry;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node.Lane;
import dev.tidemark.client.transport.Outbox;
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
  public <T> T ask(Lane lane, StoreRead.Builder read, Function<Answer, T> use) {
    return take(send(lane, read, Outbox.NONE), lane, read, use);
  }

  /** Hedges and retries until the request's timeout. The floor may pass the reply at any time. */
  CompletableFuture<Reply> send(Lane lane, StoreRead.Builder read, Outbox outbox) {
    owner.counters.misses.increment();
    var request = read.build();
    long started = clock.nanos();
    return Retry.start(
        router,
        config.timeout(),
        leftNanos -> {
          // It gets at least as long as the read has waited, or one that needs more never ends.
          long limitNanos = Math.max(router.readTimeout(lane).nanos(), clock.nanos() - started);
          return attempt(lane, request, Math.min(leftNanos, limitNanos), outbox).reply;
        });
  }

  /** The same as {@link #ask}, for a read that was {@code sent} earlier. */
  <T> T take(
      CompletableFuture<Reply> sent, Lane lane, StoreRead.Builder read, Function<Answer, T> use) {
    Supplier<CompletableFuture<Reply>> again = () -> send(lane, read, Outbox.NONE);
    try {
      for (; ; sent = again.get()) {
        var reply = await(sent, again);
        synchronized (owner) {
          var answer = current(reply);
          if (answer != null) {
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
  HedgedRead hedge(Lane lane, StoreRead.Builder read) throws CallError {
    return attempt(lane, read.build(), router.readTimeout(lane).nanos(), Outbox.NONE);
  }

  private HedgedRead attempt(Lane lane, StoreRead read, long limitNanos, Outbox outbox)
      throws CallError {
    return router.read(owner.counters, lane, () -> request(read), limitNanos, outbox);
  }

  /** It takes no lock, since the clock's thread calls it. */
  private Request.Builder request(StoreRead read) {
    owner.check();
    var store = read.toBuilder().setAtLeast(owner.tail.floor);
    store.setStore(owner.id.getStore()).setIncarnation(owner.incarnation);
    var task = Read.newBuilder().setJob(owner.id.getJob()).setTask(owner.id.getTask());
    task.setPacked(true).setMaxDeadRows(maxDeadRows.getAsInt());
    return Request.newBuilder().setRead(task.addStores(store));
  }

  /** The reply's answer, or null if the floor has passed it. Needs the lock. */
  public Answer current(Reply reply) {
    owner.check();
    if (reply.getAnswers().getStoresCount() != 1) {
      throw Failure.malformed("it does not answer a read");
    }
    var answer = reply.getAnswers().getStores(0);
    if (answer.getEpoch() > owner.epoch || answer.getOffset() > owner.tail.committed) {
      throw new Failure(Failure.Kind.FENCED, "a newer owner has opened " + owner);
    }
    return answer.getOffset() < owner.tail.floor ? null : answer;
  }
}

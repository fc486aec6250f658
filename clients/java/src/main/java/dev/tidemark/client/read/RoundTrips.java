package dev.tidemark.client.read;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.Read;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.StoreRead;
import dev.tidemark.client.route.HedgedRead;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node.Lane;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Sends one partition's reads to its nodes, and checks their answers against the floor. */
public final class RoundTrips {
  private final PartitionState owner;
  private final Router router;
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
  }

  /** Retries until an answer is at or above the floor, and uses it under the same lock. */
  public <T> T ask(Lane lane, StoreRead.Builder read, Function<Answer, T> use) {
    long started = System.nanoTime();
    owner.counters.misses.increment();
    try {
      while (true) {
        var reply =
            router.retryFor(config.timeout(), retries, left -> attempt(lane, read, started, left));
        synchronized (owner) {
          var answer = current(reply);
          if (answer != null) {
            return use.apply(answer);
          }
        }
      }
    } catch (Failure failure) {
      throw failure.kind() == Failure.Kind.FENCED ? owner.fail(failure) : failure;
    } finally {
      owner.counters.waitNanos.add(System.nanoTime() - started);
    }
  }

  /** It gets at least as long as the read has waited, or one that needs more never ends. */
  private Reply attempt(Lane lane, StoreRead.Builder read, long started, long leftNanos)
      throws CallError {
    var timeout = router.readTimeout(lane);
    long began = System.nanoTime();
    long limitNanos = Math.min(leftNanos, Math.max(timeout.nanos(), began - started));
    Reply reply = null;
    try {
      reply = hedge(lane, read, limitNanos).answer();
      return reply;
    } finally {
      timeout.note(System.nanoTime() - began, reply != null);
    }
  }

  /** Sends one attempt, and does not wait. */
  HedgedRead hedge(Lane lane, StoreRead.Builder read) throws CallError {
    return hedge(lane, read, router.readTimeout(lane).nanos());
  }

  private HedgedRead hedge(Lane lane, StoreRead.Builder read, long limitNanos) throws CallError {
    return new HedgedRead(
        router, owner.counters, config.hedgeAfter(), lane, () -> request(read), limitNanos);
  }

  private Request.Builder request(StoreRead.Builder read) {
    synchronized (owner) {
      owner.check();
      read.setAtLeast(owner.tail.floor);
    }
    read.setStore(owner.id.getStore()).setIncarnation(owner.incarnation);
    var task = Read.newBuilder().setJob(owner.id.getJob()).setTask(owner.id.getTask());
    task.setPacked(true).setMaxDeadRows(maxDeadRows.getAsInt());
    return Request.newBuilder().setRead(task.addStores(read));
  }

  /** The reply's answer, or null if the floor has passed it. */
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

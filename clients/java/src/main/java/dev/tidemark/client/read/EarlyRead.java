package dev.tidemark.client.read;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.StoreRead;
import dev.tidemark.client.route.HedgedRead;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node;
import java.util.function.Function;

/** A large read that is sent before it is needed. It is checked against the floor when taken. */
final class EarlyRead {
  private final PartitionState owner;
  private final RoundTrips trips;
  private final StoreRead.Builder read;

  /** Null if it could not be sent. */
  private HedgedRead sent;

  EarlyRead(PartitionReader reader, StoreRead.Builder read) {
    owner = reader.owner;
    trips = reader.trips;
    this.read = read;
    try {
      sent = trips.hedge(Node.Lane.BULK, read);
    } catch (CallError e) {
      // It is asked for again when it is taken.
    }
  }

  /**
   * Waits for the answer, and asks again if it has failed or the floor has passed it. {@code use}
   * has the partition's lock, and is called once.
   */
  <T> T take(Function<Answer, T> use) {
    var reply = await();
    if (reply != null) {
      synchronized (owner) {
        try {
          var answer = trips.current(reply);
          if (answer != null) {
            return use.apply(answer);
          }
        } catch (Failure failure) {
          throw owner.fail(failure);
        }
      }
    }
    return trips.ask(Node.Lane.BULK, read, use);
  }

  /** Null if it has failed. */
  private Reply await() {
    if (sent == null) {
      return null;
    }
    long started = System.nanoTime();
    owner.counters.misses.increment();
    try {
      return sent.answer();
    } catch (CallError e) {
      return null;
    } finally {
      owner.counters.waitNanos.add(System.nanoTime() - started);
    }
  }

  void cancel() {
    if (sent != null) {
      sent.reply.cancel(false);
      sent = null;
    }
  }
}

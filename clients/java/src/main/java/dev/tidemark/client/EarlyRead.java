package dev.tidemark.client;

import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.StoreRead;
import java.util.function.Function;

/** A large read that is sent before it is needed. It is checked against the floor when taken. */
final class EarlyRead {
  private final Partition owner;
  private final StoreRead.Builder read;

  /** Null if it could not be sent. */
  private HedgedRead sent;

  EarlyRead(Partition owner, StoreRead.Builder read) {
    this.owner = owner;
    this.read = read;
    try {
      sent =
          owner.reader.hedge(
              Node.Lane.BULK, read, owner.router.readTimeout(Node.Lane.BULK).nanos());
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
          var answer = owner.reader.current(reply);
          if (answer != null) {
            return use.apply(answer);
          }
        } catch (Failure failure) {
          throw owner.fail(failure);
        }
      }
    }
    return owner.reader.ask(Node.Lane.BULK, read, use);
  }

  /** Null if it has failed. */
  private Reply await() {
    if (sent == null) {
      return null;
    }
    long started = System.nanoTime();
    owner.counters().misses.increment();
    try {
      return sent.answer();
    } catch (CallError e) {
      return null;
    } finally {
      owner.counters().waitNanos.add(System.nanoTime() - started);
    }
  }

  void cancel() {
    if (sent != null) {
      sent.reply.cancel(false);
      sent = null;
    }
  }
}

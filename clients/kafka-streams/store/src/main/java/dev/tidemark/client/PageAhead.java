package dev.tidemark.client;

import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;

import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.StoreRead;
import java.util.function.Consumer;

/**
 * The pages of a long scan, each asked for as soon as the one before has come. An answer is checked
 * against the floor, and the overlay laid over it, only when it is taken.
 */
final class PageAhead {
  private final Partition owner;
  private final boolean reverse;

  /** What was last asked for. Null at the end. */
  private Range asked;

  /** Null if it could not be sent. */
  private HedgedRead sent;

  PageAhead(Partition owner, Range range, boolean reverse) {
    this.owner = owner;
    this.reverse = reverse;
    send(range);
  }

  private StoreRead.Builder request(Range range) {
    return StoreRead.newBuilder().addRanges(range.toWire(reverse, MAX_PAGE_ROWS));
  }

  private void send(Range range) {
    cancel();
    asked = range;
    try {
      sent =
          range == null
              ? null
              : owner.reader.hedge(Node.Lane.BULK, request(range), Constants.READ_ATTEMPT_NANOS);
    } catch (CallError e) {
      // It is asked for again when it is taken.
    }
  }

  /** The next page. {@code use} gets it first, while no write can come between. */
  Slice take(Consumer<Slice> use) {
    var range = asked;
    var reply = await();
    Slice stored = null;
    Slice page = null;
    if (reply != null && reply.getAnswers().getStoresCount() == 1) {
      stored = stored(range, reply.getAnswers().getStores(0));
      send(range.rest(stored.range(), reverse));
      page = presentIfCurrent(reply, stored, use);
    }
    if (page == null) {
      page =
          owner.reader.ask(
              Node.Lane.BULK, request(range), answer -> present(stored(range, answer), use));
    }
    // It ends elsewhere if it was read again, or if the owner's own writes have filled it.
    if (stored == null || page.range() != stored.range()) {
      send(range.rest(page.range(), reverse));
    }
    return page;
  }

  private Slice presentIfCurrent(Reply reply, Slice stored, Consumer<Slice> use) {
    synchronized (owner) {
      try {
        return owner.reader.current(reply) == null ? null : present(stored, use);
      } catch (Failure failure) {
        throw owner.fail(failure);
      }
    }
  }

  /** Null if it has failed. */
  private Reply await() {
    long started = System.nanoTime();
    owner.counters().misses.increment();
    try {
      return sent == null ? null : sent.answer();
    } catch (CallError e) {
      return null;
    } finally {
      owner.counters().waitNanos.add(System.nanoTime() - started);
    }
  }

  private Slice stored(Range range, Answer answer) {
    if (answer.getPagesCount() != 1) {
      throw Failure.malformed("it does not answer what was asked");
    }
    return range.slice(answer.getPages(0), reverse);
  }

  private Slice present(Slice stored, Consumer<Slice> use) {
    var page = owner.overlay.layOver(stored);
    use.accept(page);
    return page;
  }

  void cancel() {
    if (sent != null) {
      sent.reply.cancel(false);
      sent = null;
    }
  }
}

package dev.tidemark.client;

import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.StoreRead;
import java.util.function.Consumer;

/**
 * The next page of a long scan, which is asked for while the one before is used. The answer is
 * checked against the floor, and the overlay laid over it, only when it is taken.
 */
final class PageAhead {
  private final Partition owner;
  private final Range range;
  private final boolean reverse;
  private final StoreRead.Builder read;

  /** Null if it could not be sent. */
  private final HedgedRead sent;

  PageAhead(Partition owner, Range range, boolean reverse, int limit) {
    this.owner = owner;
    this.range = range;
    this.reverse = reverse;
    read = StoreRead.newBuilder().addRanges(range.toWire(reverse, limit));
    sent = owner.reader.sendEarly(read);
  }

  /** Waits for the page, and passes it to {@code use} under the lock under which it is current. */
  Slice take(Consumer<Slice> use) {
    return owner.reader.ask(
        Node.Lane.BULK,
        read,
        sent,
        answer -> {
          var page = present(answer);
          use.accept(page);
          return page;
        });
  }

  private Slice present(Answer answer) {
    if (answer.getPagesCount() != 1) {
      throw Failure.malformed("it does not answer what was asked");
    }
    return owner.overlay.layOver(range.slice(answer.getPages(0), reverse));
  }

  void cancel() {
    if (sent != null) {
      sent.reply.cancel(false);
    }
  }
}

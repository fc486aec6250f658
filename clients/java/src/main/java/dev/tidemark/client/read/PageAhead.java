package dev.tidemark.client.read;

import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;
import static dev.tidemark.client.read.Constants.READS_IN_FLIGHT;

import dev.tidemark.client.Range;
import dev.tidemark.client.Slice;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.Node.Lane;
import dev.tidemark.client.transport.Outbox;
import dev.tidemark.client.transport.PackedAnswer;
import dev.tidemark.client.transport.QueryList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The pages of a long scan, asked for ahead. Where {@link PageBounds} knows how to split the range,
 * several are under way at once. The overlay is laid over each only when it is taken.
 */
public final class PageAhead {
  private record Part(Range range, QueryList read, CompletableFuture<PackedAnswer> sent) {}

  private final PartitionReader reader;
  private final PartitionState owner;
  private final boolean reverse;

  /** In the scan's order, with no gaps between them. */
  private final Deque<Part> asked = new ArrayDeque<>();

  /** What follows those. Null at the end. */
  private Range unasked;

  public PageAhead(PartitionReader reader, Range range, boolean reverse) {
    this.reader = reader;
    owner = reader.owner;
    this.reverse = reverse;
    unasked = range;
    askAhead();
  }

  private Part ask(Range range) {
    var read = new QueryList().addRange(range, reverse, MAX_PAGE_ROWS);
    return new Part(range, read, reader.trips.send(Lane.BULK, read, Outbox.NONE));
  }

  private void askAhead() {
    while (unasked != null && asked.size() < READS_IN_FLIGHT) {
      var range = reader.pageBounds.firstPart(unasked, reverse);
      unasked = unasked.rest(range, reverse);
      asked.addLast(ask(range));
    }
  }

  /** The next page. {@code use} gets it first, while no write can come between. */
  public Slice take(Consumer<Slice> use) {
    var part = asked.getFirst();
    var page =
        reader.trips.take(
            part.sent,
            Lane.BULK,
            part.read,
            answer -> {
              var result = answer.resultsFor(1).get(0);
              var stored = part.range.slice(result.rows(), result.more(), reverse);
              reader.pageBounds.note(part.range, stored);
              var present = owner.overlay.layOver(stored, MAX_PAGE_ROWS);
              use.accept(present);
              return present;
            });
    asked.removeFirst();
    var rest = part.range.rest(page.range(), reverse);
    if (rest != null) {
      asked.addFirst(ask(rest));
    }
    askAhead();
    return page;
  }

  void cancel() {
    asked.forEach(part -> part.sent.cancel(false));
  }
}

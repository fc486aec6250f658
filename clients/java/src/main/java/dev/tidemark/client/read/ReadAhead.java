package dev.tidemark.client.read;

import static dev.tidemark.client.read.Constants.MAX_READ_AHEAD_MARKS;

import dev.tidemark.client.Range;
import dev.tidemark.client.Slice;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Asynchronous read-ahead, as Linux has for files, for short reads that move through a store as at
 * the head of a queue. A page that continued an earlier one is marked, and the first read of it
 * asks for the next. It needs the partition's lock.
 */
final class ReadAhead {
  private record Mark(Range page, boolean reverse, int rows) {}

  private final Deque<Mark> marks = new ArrayDeque<>();

  /** The last request. Null before the first. */
  private Prefetch sent;

  private CacheFill.Scan asked;

  /** {@code page} has become known, and {@code rows} are to follow it. */
  void mark(Slice page, int rows) {
    if (marks.size() == MAX_READ_AHEAD_MARKS) {
      marks.removeFirst();
    }
    marks.addLast(new Mark(page.range(), page.reverse(), rows));
  }

  /** What to send now that {@code read} was answered from memory, or null. */
  Prefetch next(PartitionReader reader, Slice read) {
    for (var mark : marks) {
      if (mark.reverse == read.reverse() && !mark.page.intersection(read.range()).isEmpty()) {
        marks.remove(mark);
        var beyond = Range.ALL.rest(mark.page, mark.reverse);
        if (beyond == null) {
          return null;
        }
        asked = new CacheFill.Scan(beyond, mark.reverse, mark.rows, null, true);
        sent = new Prefetch(reader);
        sent.fill.add(asked);
        return sent;
      }
    }
    return null;
  }

  /** The request under way that may bring the start of {@code range}, or null. */
  Prefetch coming(Range range) {
    boolean isComing = sent != null && !sent.done.isDone();
    return isComing && !asked.range().intersection(range).isEmpty() ? sent : null;
  }
}

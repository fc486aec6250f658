package dev.tidemark.client.cache;

import static dev.tidemark.client.Constants.MAX_CREDIT_PASSES;
import static dev.tidemark.client.cache.Constants.HIT_CREDIT_BYTES;

import java.util.function.Consumer;

/**
 * CLOCK eviction, weighted by size. A hit earns an entry credit, and each pass of the hand costs it
 * its size. So an entry stays by the round trips that it saves for each of its bytes.
 */
final class EvictionClock {

  /** What is evicted as a whole. */
  abstract static class Entry {
    private Entry previous;
    private Entry next;

    /** How many passes it can pay for. A new one has one, since the hand may be about to come. */
    float credit = 1;

    /** A prefetch brought it, and no read has used it yet. */
    boolean isPrefetched;

    abstract long sizeBytes();

    void earn(long returnedBytes) {
      float passes = (float) (HIT_CREDIT_BYTES + returnedBytes) / sizeBytes();
      credit = Math.min(credit + passes, MAX_CREDIT_PASSES);
    }
  }

  /** The next to be visited, in a doubly linked ring. Null if that is empty. */
  private Entry hand;

  private int count;

  /** Adds {@code entry} as the last that the hand will come to. */
  void add(Entry entry) {
    if (count++ == 0) {
      hand = entry.previous = entry.next = entry;
    } else {
      entry.previous = hand.previous;
      entry.next = hand;
      entry.previous.next = hand.previous = entry;
    }
  }

  void remove(Entry entry) {
    entry.previous.next = entry.next;
    entry.next.previous = entry.previous;
    if (hand == entry) {
      hand = count == 1 ? null : entry.next;
    }
    count--;
  }

  /**
   * Moves the hand by 1/{@code share} of the passes that the highest credit pays for. {@code evict}
   * must {@link #remove} the entry that it is given.
   */
  void advance(int share, Consumer<Entry> evict) {
    long visits = (long) count * MAX_CREDIT_PASSES / share + 1;
    for (; visits > 0 && hand != null; visits--) {
      if (hand.credit < 1) {
        evict.accept(hand);
      } else {
        hand.credit--;
        hand = hand.next;
      }
    }
  }
}

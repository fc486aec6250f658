package dev.tidemark.flink.timers;

import dev.tidemark.flink.prefetch.Prefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.flink.api.common.typeutils.TypeSerializer;

/**
 * Tells the prefetcher of the next timers of a queue, so that their state comes in one round trip.
 * It takes the earliest of all key groups. So many of each group could outgrow the cache before
 * they fire.
 */
final class Announcer<T> {
  private static final int BATCH_TIMERS = 256;

  private final List<KeyGroupTimers<T>> groups = new ArrayList<>();
  private final Prefetcher<?> prefetcher;
  private final TypeSerializer<T> serializer;

  /** One key group's timers that have not been announced. */
  private final class Source {
    final KeyGroupTimers<T> group;
    final Iterator<byte[]> rest;
    final List<byte[]> taken = new ArrayList<>(0);
    byte[] next;

    Source(KeyGroupTimers<T> group) {
      this.group = group;
      rest = group.unannounced();
    }

    boolean advance() {
      next = rest.hasNext() ? rest.next() : null;
      return next != null;
    }

    /** A timer's row has its time right after the queue's prefix. */
    int compareTimes(Source other) {
      int from = group.prefixBytes();
      int to = Math.min(from + Long.BYTES, Math.min(next.length, other.next.length));
      return Arrays.compareUnsigned(next, from, to, other.next, from, to);
    }
  }

  Announcer(Prefetcher<?> prefetcher, TypeSerializer<T> serializer) {
    this.prefetcher = prefetcher;
    this.serializer = serializer;
  }

  void add(KeyGroupTimers<T> group) {
    groups.add(group);
  }

  /** The first timer of {@code firing} is about to fire, and has not been announced. */
  void announce(KeyGroupTimers<T> firing) {
    if (!prefetcher.isNeeded()) {
      return;
    }
    var sources = groups.stream().map(Source::new).filter(Source::advance).toList();
    // Of the timers with one time, a key group's all fire before the next group's.
    Comparator<Source> byTime = Source::compareTimes;
    var earliest = new PriorityQueue<>(byTime.thenComparing(it -> it.group != firing));
    earliest.addAll(sources);
    for (int left = BATCH_TIMERS; left > 0 && !earliest.isEmpty(); left--) {
      var source = earliest.remove();
      source.taken.add(source.next);
      if (source.advance()) {
        earliest.add(source);
      }
    }
    for (var source : sources) {
      if (!source.taken.isEmpty()) {
        prefetcher.onTimers(source.group.keyGroup, serializer, source.group.announce(source.taken));
      }
    }
  }
}

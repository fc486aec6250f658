package dev.tidemark.client.read;

import static dev.tidemark.client.read.Constants.DEPTH_SAMPLES;
import static dev.tidemark.client.read.Constants.FIRST_SCAN_ROWS;
import static dev.tidemark.client.read.Constants.PREFIX_PAGE_ROWS;
import static dev.tidemark.client.read.Constants.RARE_DEPTH_ONE_IN;
import static dev.tidemark.client.read.Constants.READS_PER_DEPTH_SAMPLE;
import static dev.tidemark.client.read.Constants.READS_PER_SETTLED_DEPTH_SAMPLE;
import static dev.tidemark.client.read.Constants.ROUND_TRIP_ROWS;
import static dev.tidemark.client.read.Constants.SAMPLES_PER_PLAN;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.cache.KnownRanges;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.stream.IntStream;

/**
 * Learns how many rows of a prefix to prefetch, and from which end. It samples how far the reads of
 * a prefix go, and picks the plan that would have cost them least in rows and round trips. So a job
 * that reads a key's newest ten rows is sent ten, however many the key has.
 *
 * <p>It needs the partition's lock, but for {@link #plan}.
 */
public final class PrefetchDepth {
  /** Up to {@code rows} of a prefix: its last ones if {@code reverse}, and else its first. */
  public record Plan(boolean reverse, int rows) {
    /** How many rows a read in that direction is likely to take. */
    public int firstPageRows(boolean isReverse) {
      return isReverse == reverse && rows < PREFIX_PAGE_ROWS ? rows : FIRST_SCAN_ROWS;
    }
  }

  /** More rows than any plan has. */
  private static final int TOO_MANY = PREFIX_PAGE_ROWS + 1;

  /**
   * One read, which took {@code taken} of the {@code present} rows in its range. A prefetch would
   * have served it with {@code fromEnd} rows in reverse, or with {@code fromStart} forward.
   */
  private record Sample(int taken, int present, int fromEnd, int fromStart) {
    int needed(boolean reverse) {
      return reverse ? fromEnd : fromStart;
    }

    /** In rows. */
    int cost(Plan plan) {
      int missCost = needed(plan.reverse) > plan.rows ? ROUND_TRIP_ROWS + taken : 0;
      return Math.min(plan.rows, present) + missCost;
    }
  }

  private final KnownRanges cache;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile Plan plan = new Plan(true, FIRST_SCAN_ROWS);
  private long reads;
  private long sampled;

  /** How many had been sampled at the last miss, or change of the plan. */
  private long unsettledAt;

  /** Where the last prefetch began. What follows its prefix is a time, which others share. */
  private byte[] lastStart = {};

  private int lastPrefixBytes;

  PrefetchDepth(KnownRanges cache) {
    this.cache = cache;
  }

  public Plan plan() {
    return plan;
  }

  /** The rows of {@code prefix} from {@code start} on are being prefetched. */
  void notePrefetch(byte[] start, Prefix prefix) {
    lastStart = start;
    lastPrefixBytes = prefix.length;
  }

  /** Whether the read that has just ended is one to {@link #sample}. */
  boolean isSampleDue() {
    boolean isSettled = sampled - unsettledAt > DEPTH_SAMPLES;
    int interval = isSettled ? READS_PER_SETTLED_DEPTH_SAMPLE : READS_PER_DEPTH_SAMPLE;
    return reads++ < DEPTH_SAMPLES || reads % interval == 0;
  }

  /** A read of a prefix has needed a node, so the plan may have become too shallow. */
  void noteMiss() {
    unsettledAt = sampled;
  }

  /**
   * A read of {@code range} has ended, in a prefix that is prefetched up to {@code end}. It {@code
   * wanted} one row more than were {@code present} if it came to its end. {@code present} is -1 if
   * it is not known.
   */
  void sample(Prefix prefix, byte[] end, Range range, boolean reverse, long wanted, long present) {
    int own = (int) Math.min(Math.max(1, wanted), PREFIX_PAGE_ROWS);
    // From the other end a page must pass all of the range, and show that nothing follows.
    int other = present < 0 ? TOO_MANY : (int) Math.min(present + 1, PREFIX_PAGE_ROWS);
    int above = end == null ? 0 : rowsIn(new Range(range.end(), end), false);
    int below = rowsIn(new Range(prefetchStart(prefix), range.start()), true);
    if (samples.size() == DEPTH_SAMPLES) {
      samples.removeFirst();
    }
    samples.addLast(
        new Sample(
            own,
            present < 0 ? TOO_MANY : (int) Math.min(present, TOO_MANY),
            above + (reverse ? own : other),
            below + (reverse ? other : own)));
    if (++sampled % SAMPLES_PER_PLAN == 0 || Long.bitCount(sampled) == 1) {
      var chosen = choose();
      unsettledAt = chosen.equals(plan) ? unsettledAt : sampled;
      plan = chosen;
      boolean servesAll = plan.reverse && samples.stream().allMatch(it -> it.fromEnd <= plan.rows);
      cache.keepLast(servesAll && plan.rows < PREFIX_PAGE_ROWS ? plan.rows : Integer.MAX_VALUE);
    }
  }

  private byte[] prefetchStart(Prefix prefix) {
    int restBytes = lastStart.length - lastPrefixBytes;
    var start = Arrays.copyOf(prefix.key, prefix.length + restBytes);
    System.arraycopy(lastStart, lastPrefixBytes, start, prefix.length, restBytes);
    return start;
  }

  /** If the cache has a gap there, twice the rows on either side of it, so that the depth grows. */
  private int rowsIn(Range range, boolean reverse) {
    if (range.isEmpty()) {
      return 0;
    }
    var near = cache.count(range, reverse, TOO_MANY);
    return near.rest() == null
        ? near.rows()
        : 2 * (near.rows() + cache.count(near.rest(), !reverse, TOO_MANY).rows());
  }

  /** Of equal plans it takes the deepest, and then the one in reverse. */
  private Plan choose() {
    var best = new Plan(true, PREFIX_PAGE_ROWS);
    long least = cost(best);
    for (boolean reverse : new boolean[] {true, false}) {
      var needs = samples.stream().mapToInt(sample -> sample.needed(reverse));
      int[] depths =
          IntStream.concat(needs, IntStream.of(PREFIX_PAGE_ROWS)).distinct().sorted().toArray();
      for (int at = depths.length - 1; at >= 0; at--) {
        var other = new Plan(reverse, Math.min(depths[at], PREFIX_PAGE_ROWS));
        long cost = cost(other);
        if (cost < least) {
          best = other;
          least = cost;
        }
      }
    }
    return withSlack(best);
  }

  private long cost(Plan other) {
    long rows = 0;
    for (var sample : samples) {
      rows += sample.cost(other);
    }
    return rows;
  }

  /**
   * If few reads went that deep, depths vary, and one that is not among the samples goes deeper.
   */
  private Plan withSlack(Plan best) {
    long asDeep = samples.stream().filter(it -> it.needed(best.reverse) >= best.rows).count();
    return asDeep * RARE_DEPTH_ONE_IN > samples.size()
        ? best
        : new Plan(best.reverse, Math.min(2 * best.rows, PREFIX_PAGE_ROWS));
  }
}

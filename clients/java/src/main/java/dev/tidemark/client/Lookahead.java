package dev.tidemark.client;

import static dev.tidemark.client.read.Constants.FIRST_SCAN_ROWS;
import static dev.tidemark.client.read.Constants.PREFIX_PAGE_ROWS;

import dev.tidemark.client.read.CacheFill;
import dev.tidemark.client.read.Prefetch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Reads that ask no node, for finding out what real ones will need. What is not in memory looks
 * absent, and is noted to be prefetched. One thread uses it.
 */
public final class Lookahead implements RowReader {
  private final Partition owner;
  private final IntConsumer meter;
  private final List<byte[]> starts = new ArrayList<>();
  private final List<CacheFill.Scan> scans = new ArrayList<>();

  /** The prefetches that a read waits for, if they have its key. */
  private Set<Prefetch> awaited = Set.of();

  /** {@code meter} is told of each read and of its rows. It may throw to end a caller's loop. */
  public Lookahead(Partition owner, IntConsumer meter) {
    this.meter = meter;
    this.owner = owner;
  }

  /** How many reads have missed since the last {@link #prefetch}. */
  public int misses() {
    return starts.size() + scans.size();
  }

  /** How often the partition's real reads have waited for a node. */
  public long realMisses() {
    return owner.counters().misses.sum();
  }

  /** Starts to fetch what they missed. */
  public void prefetch() {
    if (misses() > 0) {
      owner.reader.prefetchScans(scans);
      owner.prefetch(starts);
      starts.clear();
      scans.clear();
    }
  }

  /** Later reads wait for what has been asked for so far, unless its node is silent or slow. */
  public void expectAnswers() {
    awaited = owner.reader.prefetchesUnderWay();
  }

  /** Lets go of those requests. */
  public void expectNothing() {
    awaited = Set.of();
  }

  @Override
  public byte[] get(byte[] key) {
    meter.accept(1);
    var row = owner.peek(key);
    if (row == null && !awaited.isEmpty()) {
      owner.reader.awaitPrefetch(key, awaited);
      row = owner.peek(key);
    }
    if (row == null) {
      starts.add(key);
    }
    return row == null ? null : row.value;
  }

  @Override
  public RowIterator range(Range range, boolean reverse) {
    meter.accept(1);
    if (range.isEmpty()) {
      return RowIterator.of(List.of());
    }
    if (!awaited.isEmpty()) {
      owner.reader.awaitPrefetch(range.start(), awaited);
    }
    boolean isWithin = owner.state.rules.declaredPrefix(range) != null;
    // Real reads of a prefix take no more than is prefetched for them.
    int limit = isWithin ? owner.reader.depth.plan().rows() : PREFIX_PAGE_ROWS;
    Slice known;
    synchronized (owner.state) {
      known =
          owner.state.cache.peek(
              () -> owner.reader.knownRows(range, reverse, limit, Long.MAX_VALUE));
    }
    var rows = known == null ? List.<Row>of() : known.rows();
    var rest = known == null ? range : range.rest(known.range(), reverse);
    if (rest != null && isWithin && rows.size() < limit) {
      starts.add(range.start());
    } else if (rest != null && !isWithin && rows.size() < FIRST_SCAN_ROWS) {
      scans.add(new CacheFill.Scan(rest, reverse, FIRST_SCAN_ROWS, null, false));
    }
    meter.accept(rows.size());
    return RowIterator.of(rows);
  }

  @Override
  public RowIterator range(Range range, boolean reverse, byte[] shared) {
    return range(range, reverse);
  }

  @Override
  public long estimateRows() {
    meter.accept(1);
    return 0;
  }

  @Override
  public long streamTime() {
    return owner.streamTime();
  }

  @Override
  public long latestTimestamp() {
    return owner.latestTimestamp();
  }
}

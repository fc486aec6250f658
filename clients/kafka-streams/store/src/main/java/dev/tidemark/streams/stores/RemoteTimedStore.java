package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.REPLAY_ATTEMPTS;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Range;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.RowReader;
import dev.tidemark.streams.internals.DslCalls;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.metrics.Sensor;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.processor.internals.metrics.StreamsMetricsImpl;
import org.apache.kafka.streams.processor.internals.metrics.TaskMetrics;

/** What window and session stores have in common: rows by key and then time, which expire. */
abstract class RemoteTimedStore extends RemoteStore {
  private final DslCalls dslCalls = new DslCalls();
  private Sensor dropped;

  /** The highest time that the task has written here since it was made. */
  private long observed = -1;

  /** Null until the task reads rows by their times. */
  private RowsByTime byTime;

  /** Null until the task reads or writes a late row. */
  private LateRows lateRows;

  RemoteTimedStore(StoreSpec spec) {
    super(spec);
  }

  @Override
  public void init(StateStoreContext context, StateStore root) {
    var metrics = (StreamsMetricsImpl) context.metrics();
    var thread = Thread.currentThread().getName();
    dropped = TaskMetrics.droppedRecordsSensor(thread, context.taskId().toString(), metrics);
    super.init(context, root);
  }

  /** Whether the caller is one of the DSL's operators, in the task itself. */
  final boolean isOperator() {
    return isTask() && dslCalls.isByOperator(context.currentNode());
  }

  /**
   * Kafka's stores show no row of this time or earlier.
   *
   * <p>The DSL's operators forget their stream time at a restart, and then take records for windows
   * that had closed. RocksDB forgets its own too, so that those are added to what the windows had.
   */
  final long expired() {
    return streamTime() - spec.retentionMs();
  }

  /** As the caller knows it. */
  final long streamTime() {
    return isOperator() ? observed : read(RowReader::streamTime);
  }

  /** Whether the caller may ask for this time, though RocksDB has dropped its segment. */
  private boolean isDropped(long time) {
    return isOperator() && time < spec.firstSegment(read(RowReader::streamTime));
  }

  /**
   * Leaves out the rows from {@code from} on that RocksDB dropped before the restart. A late record
   * makes their segment anew, and its row lasts until the next record that is on time.
   */
  private RowIterator withoutDropped(RowIterator rows, long from) {
    if (!isDropped(from)) {
      return rows;
    }
    long now = read(RowReader::streamTime);
    long first = spec.firstSegment(now);
    var late = lateRows();
    return rows.filter(
        row -> spec.layout().time(row.key) >= first || (row.written >= now && late.has(row.key)));
  }

  private LateRows lateRows() {
    if (lateRows == null || lateRows.feeder != feeder()) {
      lateRows =
          new LateRows(
              feeder(), ownership().threadContext.worker.changelogs.log, spec, hasDuplicates());
    }
    return lateRows;
  }

  /** The value of the row of the user's {@code key} that has this time, or null. */
  final byte[] get(Bytes key, long time, byte[] rowKey) {
    var value = find(key, time, rowKey);
    if (value == null) {
      noteAbsent(rowKey);
    }
    return value;
  }

  private byte[] find(Bytes key, long time, byte[] rowKey) {
    checkKept(time, time);
    if (!isDropped(time)) {
      return value(read(key.get(), time, partition -> partition.get(rowKey)));
    }
    var only = new Range(rowKey, Arrays.copyOf(rowKey, rowKey.length + 1));
    return read(
        key.get(),
        time,
        partition -> {
          try (var rows = withoutDropped(partition.range(only, false), time)) {
            return rows.hasNext() ? value(rows.next().value) : null;
          }
        });
  }

  /**
   * Before a read of these times. A store that an earlier build made, or whose retention was
   * raised, expires rows sooner than RocksDB drops them. If an operator asks for such a row, the
   * task is given up, and its next open replays the changelog into a store that keeps them.
   */
  private void checkKept(long from, long to) {
    if (!isOperator()) {
      return;
    }
    var partition = feeder().partition;
    long keptMs = partition.retentionMs();
    if (spec.keepsSegment(keptMs)
        || from > to
        || from > partition.streamTime() - keptMs
        || isDropped(to)) {
      return;
    }
    var attempts = ownership().threadContext.worker.changelogs.replayAttempts;
    if (attempts.computeIfAbsent(ownership().changelog, changelog -> REPLAY_ATTEMPTS) > 0) {
      var why = "a late record needs rows that have expired here, and that RocksDB would have";
      throw ownership().readFailed(new Failure(Failure.Kind.REOPEN, why));
    }
  }

  /** A row that has expired already is logged, so it is written too. No read shows it. */
  final void write(byte[] rowKey, byte[] value, long time) {
    write(rowKey, value);
    observe(time);
    noteWrite(rowKey, value);
    // RocksDB takes it, though only because it has forgotten its stream time.
    if (time >= spec.firstSegment(observed)
        && isTask()
        && time < spec.firstSegment(read(RowReader::streamTime))) {
      lateRows().add(rowKey);
      feeder().dropped.add(spec, rowKey);
    }
    if (time < expired()) {
      dropped.record();
    }
  }

  /** Like a write of null, but never counted as a dropped record. */
  final void remove(byte[] rowKey, long time) {
    write(rowKey, null);
    observe(time);
    noteWrite(rowKey, null);
  }

  private void observe(long time) {
    if (time > observed) {
      observed = time;
      if (isTask()) {
        feeder().dropped.advance(spec, time);
      }
    }
  }

  private void noteWrite(byte[] rowKey, byte[] value) {
    try {
      if (byTime != null) {
        byTime.noteWrite(rowKey, stamped(value));
      }
    } catch (Failure failure) {
      throw ownership().readFailed(failure);
    }
  }

  /**
   * The rows of one key whose times are from {@code from} to {@code to}. As in RocksDB, they are
   * those at the first use of the iterator.
   */
  final RowIterator rows(Bytes key, long from, long to, boolean reverse) {
    long start = Math.max(0, from);
    if (to < start) {
      return RowIterator.of(List.of());
    }
    checkKept(start, to);
    // Times are compared without their sign, so this is right even if it overflows.
    var range = new Range(RowLayout.bound(key.get(), start), RowLayout.bound(key.get(), to + 1));
    return RowIterator.lazy(
        () -> withoutDropped(read(key.get(), start, all -> all.range(range, reverse)), start));
  }

  /** The same for a range of keys, whose ends may be null. It reads all times of those keys. */
  final RowIterator rows(Bytes keyFrom, Bytes keyTo, long from, long to, boolean reverse) {
    // Sliding windows name their one key twice.
    if (keyFrom != null && keyFrom.equals(keyTo)) {
      return rows(keyFrom, from, to, reverse);
    }
    checkOrder(keyFrom, keyTo);
    long start = Math.max(0, from);
    if (to < start) {
      return RowIterator.of(List.of());
    }
    checkKept(start, to);
    var range =
        new Range(
            keyFrom == null
                ? spec.layout().loggedKeys().start()
                : RowLayout.bound(keyFrom.get(), start),
            keyTo == null ? null : RowLayout.bound(keyTo.get(), to + 1));
    return RowIterator.lazy(() -> withoutDropped(scan(range, start, to, reverse), start));
  }

  private RowIterator scan(Range range, long from, long to, boolean reverse) {
    var layout = spec.layout();
    var rows = inKeyOrder(range, from, to, reverse);
    if (!cached) {
      return rows;
    }
    Function<byte[], RowIterator> rowsOfKey =
        key -> {
          var ofKey = new Range(RowLayout.bound(key, from), RowLayout.bound(key, to + 1));
          // It is a prefix of one in the range, so it can only lie before that.
          return Arrays.compareUnsigned(ofKey.start(), range.start()) < 0
              ? RowIterator.of(List.of())
              : scan(ofKey, reverse);
        };
    long latest = Math.min(to, read(RowReader::latestTimestamp));
    return new ChangelogOrderIterator(rows, rowsOfKey, layout, reverse, latest);
  }

  private RowIterator inKeyOrder(Range range, long from, long to, boolean reverse) {
    var layout = spec.layout();
    boolean isOfAllKeys =
        range.end() == null && Arrays.equals(range.start(), layout.loggedKeys().start());
    // A read in a processor's init may be its only one.
    if (isOfAllKeys && spec.mayEmitFinal() && isTask() && isRunning()) {
      var span = new ShortSpan(feeder(), spec, from, to);
      if (span.isShort()) {
        return read(rows -> span.rows(() -> rows.range(range, reverse), reverse));
      }
    }
    return scan(range, reverse)
        .filter(row -> layout.time(row.key) >= from && layout.time(row.key) <= to);
  }

  /** For the task: all rows of these times, in the order of {@link RowLayout#timeOrder}. */
  final RowIterator rowsByTime(long from, long to) {
    checkKept(from, to);
    return read(rows -> withoutDropped(byTime(from).rows(from, to, isOperator()), from));
  }

  /** For this open of the store, whose first read by time is to start at {@code from}. */
  private RowsByTime byTime(long from) {
    if (byTime == null || byTime.feeder != feeder()) {
      dropPrepared();
      var worker = ownership().threadContext.worker;
      byTime = new RowsByTime(feeder(), spec, worker, context.stateDir().toPath(), from);
    }
    return byTime;
  }

  @Override
  final boolean prepare(long deadline) {
    if (byTime != null && byTime.feeder.partition.failure() != null) {
      dropPrepared();
    }
    // Until the task runs it may replay, which a scan would not see.
    if (!ownership().needsIndex() || ownership().openFeeder() == null || !isRunning()) {
      return true;
    }
    // The DSL commits this with its input.
    var closed = byTime == null ? context.processorMetadataForKey(name()) : null;
    long from = closed == null ? 0 : Math.max(0, closed - closesAfterMs());
    return read(rows -> byTime(from).prepare(deadline));
  }

  @Override
  final void dropPrepared() {
    if (byTime != null) {
      byTime.close();
      byTime = null;
    }
  }

  /** How long after a row's time its window ends. */
  abstract long closesAfterMs();

  boolean hasDuplicates() {
    return false;
  }
}

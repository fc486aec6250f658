package dev.tidemark.streams.stores;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Lookahead;
import dev.tidemark.client.Range;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.RowReader;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.config.JobSettings;
import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.StoreLayers;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.migration.CheckpointFiles;
import dev.tidemark.streams.prefetch.Prefetcher;
import dev.tidemark.streams.prefetch.ThreadPrefetch;
import dev.tidemark.streams.rehearsal.CopyContext;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.thread.StoreOwnership;
import dev.tidemark.streams.thread.ThreadContext;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorContextImpl;
import org.apache.kafka.streams.processor.internals.RecordBatchingStateRestoreCallback;
import org.apache.kafka.streams.query.FailureReason;
import org.apache.kafka.streams.query.Position;
import org.apache.kafka.streams.query.PositionBound;
import org.apache.kafka.streams.query.Query;
import org.apache.kafka.streams.query.QueryConfig;
import org.apache.kafka.streams.query.QueryResult;
import org.apache.kafka.streams.state.internals.InMemoryKeyValueStore;
import org.apache.kafka.streams.state.internals.StoreQueryUtils;

/** The base of all stores: the lifecycle within a task, and reading and writing rows. */
public abstract class RemoteStore implements StateStore {
  private static final String SEES_OPEN_TRANSACTION =
      "Queries of Tidemark's stores see the open transaction: use READ_UNCOMMITTED";

  final StoreSpec spec;
  InternalProcessorContext<?, ?> context;

  /** Null but in a rehearsal's copy, which reads only through this, and writes nothing. */
  private Lookahead lookahead;

  /** Null when closed, and while Streams only inspects the store at startup. */
  private volatile StoreOwnership ownership;

  private volatile boolean open;

  /** Of the last ownership. Null until there is one. */
  private volatile ThreadPrefetch.OfStore prefetch;

  /** Whether Streams' record cache is above this store. */
  boolean cached;

  RemoteStore(StoreSpec spec) {
    this.spec = spec;
  }

  @Override
  public void init(StateStoreContext storeContext, StateStore root) {
    context = (InternalProcessorContext<?, ?>) storeContext;
    cached = StoreLayers.recordCache(root) != null;
    AdapterFront.insert(root, this);
    var rehearsed = CopyContext.rehearsed(storeContext, name());
    if (rehearsed != null) {
      ownership = rehearsed.ownership();
      prefetch = ThreadPrefetch.of(ownership);
      lookahead = rehearsed.rows();
      open = true;
      return;
    }
    var threadContext = ThreadContext.current();
    if (threadContext == null && context instanceof ProcessorContextImpl) {
      throw new StreamsException(
          "The store %s cannot live in Tidemark, which cannot see the job's producer. %s"
              .formatted(name(), JobSettings.HOW_TO_CONFIGURE));
    }

    if (threadContext != null) {
      var changelog =
          new TopicPartition(context.changelogFor(name()), context.taskId().partition());
      ownership = new StoreOwnership(threadContext, spec, context, changelog);
      prefetch = ThreadPrefetch.of(ownership);
      ownership.isCached = cached;
      ownership.prepare = this::prepare;
      StoreMetrics.add(context.metrics(), context.taskId(), name(), ownership);
    }
    var bound = ownership;
    open = true;
    RecordBatchingStateRestoreCallback restore = records -> bound.restore(records);
    context.register(root, restore, CheckpointFiles.keepOffsetsOut(context, root, spec));
  }

  /**
   * Called between polls, for a step of work that would outlast a transaction. It takes no step
   * beyond {@code deadline}. Returns whether the task may have input.
   */
  boolean prepare(long deadline) {
    return true;
  }

  /** Frees what {@link #prepare} has made. */
  void dropPrepared() {}

  @Override
  public final String name() {
    return spec.name();
  }

  /** {@link CheckpointFiles} keeps Streams from saving its offsets for that reason. */
  @Override
  public final boolean persistent() {
    return true;
  }

  @Override
  public final boolean managesOffsets() {
    return true;
  }

  @Override
  public final Long committedOffset(TopicPartition changelog) {
    return ownership == null ? -1 : ownership.restoredOffset();
  }

  /**
   * This is also called after commits that failed, so it confirms nothing. {@code ProducerWrapper}
   * knows better.
   */
  @Override
  public final void commit(Map<TopicPartition, Long> offsets) {
    logChanges();
  }

  /** What versions before 4.3 call instead. */
  @Override
  @SuppressWarnings("deprecation")
  public final void flush() {
    logChanges();
  }

  /** Streams has a buffer do that before each commit. It logs any other store's writes itself. */
  void logChanges() {}

  @Override
  public final void close() {
    var closing = ownership;
    ownership = null;
    open = false;
    dropPrepared();
    if (closing != null && lookahead == null) {
      CheckpointFiles.noteClose(context, spec);
      closing.close();
    }
  }

  @Override
  public final boolean isOpen() {
    return open;
  }

  @Override
  public final Position getPosition() {
    var bound = ownership;
    return bound == null ? Position.emptyPosition() : bound.position();
  }

  @Override
  public final <R> QueryResult<R> query(Query<R> query, PositionBound bound, QueryConfig config) {
    return query(query, bound, config, this);
  }

  /** Reads through {@code layer}, which is this store or an adapter around it. */
  final <R> QueryResult<R> query(
      Query<R> query, PositionBound bound, QueryConfig config, StateStore layer) {
    if (isRefused(config)) {
      return refusal();
    }
    // The query holds its position's lock, and the task must not wait for a node with it.
    return StoreQueryUtils.handleBasicQueries(
        query, bound, config, layer, getPosition().copy(), context);
  }

  static boolean isRefused(QueryConfig config) {
    return StreamsVersion.hasQueryIsolation()
        && config.getIsolationLevel() == IsolationLevel.READ_COMMITTED;
  }

  static <R> QueryResult<R> refusal() {
    return QueryResult.forFailure(FailureReason.STORE_EXCEPTION, SEES_OPEN_TRANSACTION);
  }

  /** For {@code readOnly}, whose default is the store itself at any level. */
  static void checkIsolation(IsolationLevel level) {
    if (Objects.requireNonNull(level, "level cannot be null") == IsolationLevel.READ_COMMITTED) {
      throw new StreamsException(SEES_OPEN_TRANSACTION);
    }
  }

  final StoreOwnership ownership() {
    var bound = ownership;
    if (bound == null) {
      throw closed();
    }
    return bound;
  }

  /** Throws if the store has never had a task. */
  final ThreadPrefetch.OfStore prefetch() {
    if (prefetch == null) {
      throw closed();
    }
    return prefetch;
  }

  private InvalidStateStoreException closed() {
    return new InvalidStateStoreException("The store " + name() + " is closed");
  }

  /** Whether the caller is the task itself, and neither a query nor a rehearsal. */
  final boolean isTask() {
    return lookahead == null && ownership().threadContext.isCurrent();
  }

  /** See {@link TaskInternals#isRunning}. A test's context has no task, and counts as running. */
  final boolean isRunning() {
    return TaskInternals.of(context).map(TaskInternals::isRunning).orElse(true);
  }

  /** For the task itself. */
  final SegmentFeeder feeder() {
    return read(rows -> ownership().feeder());
  }

  final <T> T read(Function<RowReader, T> read) {
    var bound = ownership();
    try {
      return read.apply(lookahead != null ? lookahead : bound.feeder().partition);
    } catch (Failure failure) {
      throw bound.readFailed(failure);
    }
  }

  /**
   * Reads rows of the user's {@code key} from {@code time} on, which the prefetcher learns from.
   */
  final <T> T read(byte[] key, long time, Function<RowReader, T> read) {
    return read(prefetch().keys(), key, time, read);
  }

  final <T> T read(Prefetcher prefetcher, byte[] key, long time, Function<RowReader, T> read) {
    var bound = ownership();
    long misses = bound.counters.misses.sum();
    var result = read(read);
    if (isTask()) {
      prefetcher.read(key, time, bound.counters.misses.sum() != misses);
    }
    return result;
  }

  /** A read has found no row. If the record cache has asked, it may now drop that row's delete. */
  final void noteAbsent(byte[] rowKey) {
    if (cached && isTask() && feeder().commits.needsFirstRecord() && CallStack.isFlushingCache()) {
      feeder().repair.noteDroppedDelete(rowKey);
    }
  }

  /** Warns of a range whose ends are the wrong way round, in the words of Kafka's own stores. */
  final void checkOrder(Bytes from, Bytes to) {
    if (from != null && to != null && from.compareTo(to) > 0) {
      new InMemoryKeyValueStore(name()).range(from, to).close();
    }
  }

  final RowIterator scan(Range range, boolean reverse) {
    return read(partition -> partition.range(range, reverse));
  }

  /** Streams logs the write next, and only that gives it its timestamp and takes it to Tidemark. */
  final void write(byte[] rowKey, byte[] value) {
    writeStamped(rowKey, stamped(value));
  }

  /** Streams' value as a row has it. */
  final byte[] stamped(byte[] value) {
    return spec.timestamped() ? value : RowLayout.stamp(0, value);
  }

  final void writeStamped(byte[] rowKey, byte[] stamped) {
    if (lookahead != null) {
      return;
    }
    var bound = ownership();
    bound.admitWrite();
    try {
      long time = spec.layout().rowTimestamp(rowKey, 0);
      bound.timeLimit.checkWrite(time);
      bound.feeder().commits.put(rowKey, stamped, time);
    } catch (Failure failure) {
      throw writeFailed(failure);
    }
    StoreQueryUtils.updatePosition(bound.position(), context);
  }

  /** Throws what a write of this row would, if it is too large. */
  final void checkSize(byte[] rowKey, byte[] value) {
    if (lookahead != null) {
      return;
    }
    try {
      RecordPacker.check(rowKey, stamped(value));
    } catch (Failure failure) {
      throw writeFailed(failure);
    }
  }

  private RuntimeException writeFailed(Failure failure) {
    // The record cache never writes the entries behind one that was refused, so then the
    // transaction must not commit, even if a processor catches this. Nor must it if an adapter has
    // put the first entries of a putAll, which Streams will not log.
    return failure.kind() == Failure.Kind.INVALID && !cached && feeder().commits.hasSentAll()
        ? StoreOwnership.forStreams(failure, ownership())
        : ownership().readFailed(failure);
  }

  /** A row's value as Streams expects it. */
  final byte[] value(byte[] stamped) {
    return spec.timestamped() ? stamped : RowLayout.unstamp(stamped);
  }
}

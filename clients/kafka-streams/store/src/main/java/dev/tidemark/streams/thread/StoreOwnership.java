package dev.tidemark.streams.thread;

import static dev.tidemark.streams.changelog.Constants.WARN_EVERY_NANOS;
import static dev.tidemark.streams.thread.Constants.DRAIN_WAIT;
import static dev.tidemark.streams.thread.Constants.OPEN_WAIT;

import dev.tidemark.client.Backoff;
import dev.tidemark.client.Client;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.CommittedEnds;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.changelog.StoreOpener;
import dev.tidemark.streams.changelog.TaskInputs;
import dev.tidemark.streams.internals.DslCalls;
import dev.tidemark.streams.internals.RecordBuffers;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.rows.FutureTimestampLimit;
import dev.tidemark.streams.rows.StoreSpec;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.processor.api.RecordMetadata;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.Task.TaskType;
import org.apache.kafka.streams.query.Position;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One store of one task, from {@code init} to {@code close}. It owns its partition only while the
 * task is active. Streams turns a standby into an active task and back without telling its stores.
 */
public final class StoreOwnership {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOwnership.class);
  private static final String NOT_OPEN = "Tidemark or Kafka has not answered";

  public final ThreadContext threadContext;
  public final TopicPartition changelog;

  public final PartitionCounters counters = new PartitionCounters();
  public final StoreSpec spec;
  public final InternalProcessorContext<?, ?> context;
  private final Wire.Partition id;

  /** The input that the store has: all that the task has started after, and that of each write. */
  private volatile Position position = Position.emptyPosition();

  /** Whether Streams' record cache is above the store. */
  public boolean isCached;

  /**
   * Refuses a write that would expire the present rows. Earlier owners' writes are replayed all the
   * same.
   */
  public FutureTimestampLimit timeLimit = FutureTimestampLimit.NONE;

  /** {@code RemoteStore.prepare}. */
  public LongPredicate prepare = deadline -> true;

  /** Null while the task is a standby. */
  private volatile CompletableFuture<SegmentFeeder> opening;

  private volatile long openingSince;
  private volatile TaskInputs inputs;

  /** The outcome of {@link #opening}, once it has been waited for. */
  private volatile SegmentFeeder feeder;

  /** Streams may run the task before the open under way has ended, so input must wait for it. */
  private volatile boolean holdsInput;

  /** Streams has restored or skipped all records below this. */
  private volatile long restored;

  /**
   * The input offsets that the task has started from. A standby that is promoted may open later.
   */
  private volatile Map<TopicPartition, OffsetAndMetadata> startOffsets = Map.of();

  private boolean isBehindBuffer;
  private volatile boolean closed;
  private volatile Failure failedRead;

  /** A read has failed, of this store or of another one of its task. */
  private volatile boolean isTaskLost;

  public StoreOwnership(
      ThreadContext threadContext,
      StoreSpec spec,
      InternalProcessorContext<?, ?> context,
      TopicPartition changelog) {
    this.threadContext = threadContext;
    this.spec = spec;
    this.context = context;
    this.changelog = changelog;

    if (spec.layout().isTimed() && threadContext.worker.settings.guardsWindows()) {
      timeLimit = FutureTimestampLimit.withSlack(spec.retentionMs());
    }
    var name = spec.layout().storeName(spec.name());
    var partition = Wire.Partition.newBuilder().setJob(context.applicationId()).setStore(name);
    id = partition.setTask(changelog.partition()).build();
    if (isActive()) {
      open(false);
    }
    threadContext.stores.add(this);
    threadContext.emit(listener -> listener.storeAdded(this));
  }

  /** Where the task's record in hand is from. Null if it has none, as in a punctuator. */
  public RecordMetadata input() {
    var input = context.recordMetadata().orElse(null);
    return input == null || input.topic() == null ? null : input;
  }

  /**
   * A task is about to start from these offsets. Its stores have all that came before them, but for
   * the records that wait in a buffer.
   */
  void noteCommittedInput(Map<TopicPartition, OffsetAndMetadata> offsets) {
    var task = TaskInternals.of(context).orElse(null);
    if (task == null || !task.task().inputPartitions().equals(offsets.keySet())) {
      return;
    }
    startOffsets = offsets;
    var open = feeder;
    if (open != null) {
      open.checkStart(offsets);
      open.dropped = CommittedEnds.findDropped(offsets.values(), open);
      // It lacks the windows that late records would be added to, and cannot be replayed.
      if (threadContext.worker.changelogs.replayAttempts.getOrDefault(changelog, -1) == 0
          && !spec.keepsSegment(open.partition.retentionMs())) {
        DslCalls.restoreStreamTime(task, spec.name(), open.partition.streamTime());
      }
    }
    isBehindBuffer = new RecordBuffers(task, ProcessorGuard::unwrap).comeBefore(spec.name());
    if (open != null && open.replay.hasRestoreEnded()) {
      offsets.forEach(
          (input, next) -> {
            if (next != null && next.offset() > 0) {
              var last =
                  isBehindBuffer
                      ? CommittedEnds.findPosition(next, open)
                      : OptionalLong.of(next.offset() - 1);
              last.ifPresent(it -> position.withComponent(input.topic(), input.partition(), it));
            }
          });
    }
  }

  /** What was committed for {@code input} when the task started. May be null. */
  public OffsetAndMetadata startOffset(TopicPartition input) {
    return startOffsets.get(input);
  }

  /** Whether its task has that {@code input}, and started from no commit of this store's owners. */
  public boolean startedUnnamedIn(TopicPartition input) {
    var open = feeder;
    return open != null
        && startOffsets.containsKey(input)
        && !CommittedEnds.names(startOffset(input), open);
  }

  /** Null if it has none, or the next owner can tell it from the input's offset. */
  Long positionToCommit(TopicPartition input) {
    return isBehindBuffer
        ? position.getPartitionPositions(input.topic()).get(input.partition())
        : null;
  }

  /** Empty until the task has restored the store, and for a standby. */
  public Position position() {
    return position;
  }

  boolean isActive() {
    return context.taskType() == TaskType.ACTIVE;
  }

  /** For a {@code promotion} it also replays what Streams has skipped for the standby. */
  private synchronized void open(boolean promotion) {
    long catchUpTo = promotion ? restored : -1;
    holdsInput = promotion || !StreamsVersion.asksForOffsets();
    var attempt = new CompletableFuture<SegmentFeeder>();
    var member = threadContext.member;
    // A member loses a task only by giving it up or by being removed from the group.
    BooleanSupplier isOwner =
        () ->
            threadContext.worker.changelogs.log.hasMember(member)
                && !attempt.isCompletedExceptionally()
                && isActive();
    inputs = inputsOfOpensUnderWay();
    var plan =
        new StoreOpener(
            threadContext.worker.changelogs, spec, id, changelog, inputs, isOwner, counters);
    if (threadContext.worker.settings.transactional()) {
      threadContext.worker.changelogs.log.abortOverdueTransactions();
    }
    openingSince = System.nanoTime();
    opening = attempt;
    threadContext.worker.opener.execute(() -> run(plan, member, catchUpTo, attempt));
  }

  /** Offsets that were read before the task last came here would be stale. */
  private TaskInputs inputsOfOpensUnderWay() {
    for (var other : threadContext.stores.ofTask(context)) {
      var attempt = other.opening;
      if (attempt != null && !attempt.isDone()) {
        return other.inputs;
      }
    }
    var task = TaskInternals.of(context);
    return new TaskInputs(task.map(it -> it.task().inputPartitions()).orElse(Set.of()));
  }

  private void run(
      StoreOpener plan, String member, long catchUpTo, CompletableFuture<SegmentFeeder> attempt) {
    try {
      var opened = retry(plan, attempt, plan::run);

      opened.replay.deadline = threadContext.deadline;
      // Cancelling the attempt also ends a replay that is under way.
      attempt.whenComplete(
          (feeder, thrown) -> {
            if (thrown != null) {
              opened.partition.close();
            }
          });
      var producers = threadContext.fencedProducers;
      var access = plan.access();
      var timeout = access.client.config().timeout();
      opened.fenced =
          retry(
              plan,
              attempt,
              () ->
                  producers.take(
                      opened.identity, member, opened.partition, access.log::brokers, timeout));
      if (catchUpTo >= 0) {
        retry(
            plan,
            attempt,
            () -> {
              opened.replay.catchUp(catchUpTo);
              return opened;
            });
      }
      attempt.complete(opened);
    } catch (Failure failure) {
      attempt.completeExceptionally(failure);
    } catch (RuntimeException | Error e) {
      // Another open would only meet it again, and the job would rebalance for ever.
      attempt.completeExceptionally(new Failure(Kind.INVALID, "its open failed: " + e));
      throw e;
    }
  }

  /** Repeats a step of an open through any outage, until the {@code attempt} is cancelled. */
  private static <T> T retry(StoreOpener plan, CompletableFuture<?> attempt, Supplier<T> step) {
    long quietUntil = System.nanoTime();
    for (var backoff = new Backoff(); ; backoff.pause()) {
      try {
        return step.get();
      } catch (Failure failure) {
        if (failure.kind() != Kind.RETRY || attempt.isDone()) {
          throw failure;
        }
        if (System.nanoTime() - quietUntil >= 0) {
          quietUntil = System.nanoTime() + WARN_EVERY_NANOS;
          LOG.warn("Cannot open {} yet, and will try again: {}", plan, failure.getMessage());
        }
      }
    }
  }

  /** The last offset that Streams need not restore. */
  public long restoredOffset() {
    try {
      var wanted =
          isPutOff() ? Duration.ZERO : OPEN_WAIT.minusNanos(System.nanoTime() - openingSince);
      return skipToStoredOffset(() -> threadContext.deadline.optional(wanted, this::await)) - 1;
    } catch (Failure failure) {
      if (failure.isFatal()) {
        throw forStreams(failure, this);
      }
      if (isActive() && opening.isCompletedExceptionally()) {
        open(false);
      }
      TaskInternals.of(context).ifPresent(TaskInternals::clearTimeout);
      throw new org.apache.kafka.common.errors.TimeoutException(
          "Tidemark has not opened " + this + " yet: " + failure.getMessage());
    }
  }

  private boolean isPutOff() {
    return threadContext.isCurrent() && threadContext.listener(OpensTogether.class).putsOff(this);
  }

  /**
   * The first offset that Streams must restore, whatever it believes. It is empty after a failure,
   * which a poll reports.
   */
  public OptionalLong restoreStart() {
    holdsInput = true;
    try {
      long start = skipToStoredOffset(this::awaitOpen);
      var open = feeder;
      if (open != null) {
        open.replay.restoreBegins(start);
      }
      return OptionalLong.of(start);
    } catch (Failure failure) {
      fail(failure);
      return OptionalLong.empty();
    }
  }

  /** Streams will restore no more, though it may have read the log's end before the open did. */
  public void restoreEnded(long polledEnd, long position) {
    var open = feeder;
    if (open != null) {
      open.restoreEnded(polledEnd, position);
    }
  }

  private long skipToStoredOffset(Supplier<SegmentFeeder> open) {
    // A standby task keeps no state, so it reports itself as caught up.
    restored =
        isActive() ? open.get().next() : threadContext.worker.changelogs.log.decidedEnd(changelog);
    return restored;
  }

  /** On the state updater's thread, where an exception would end the job. A poll reports it. */
  public void restore(Collection<ConsumerRecord<byte[], byte[]>> records) {
    if (!isActive()) {
      release();
      records.forEach(record -> restored = record.offset() + 1);
      return;
    }
    try {
      awaitOpen().replay.restore(records, spec.timestamped());
    } catch (Failure failure) {
      fail(failure);
    }
  }

  /** Ends the ownership, or the attempt at it. */
  private void fail(Failure failure) {
    var attempt = opening;
    if (attempt != null && !attempt.completeExceptionally(failure)) {
      attempt.thenAccept(opened -> opened.partition.fail(failure));
    }
  }

  /**
   * Opens or closes the partition as the task's role changes, and returns whether input must wait.
   * Throws if the store has failed.
   */
  boolean review() {
    if (!isActive()) {
      release();
      return false;
    }
    var attempt = promote();
    if (!attempt.isDone() || (feeder == null && !holdsInput)) {
      return holdsInput;
    }
    try {
      var failure = await(Duration.ZERO).partition.failure();
      if (failure != null) {
        throw failure;
      }
      return false;
    } catch (Failure failure) {
      throw forStreams(failure, this);
    }
  }

  private synchronized CompletableFuture<SegmentFeeder> promote() {
    if (closed) {
      throw new Failure(Kind.REOPEN, "it is closed");
    }
    if (opening == null) {
      open(true);
    }
    return opening;
  }

  /** For as long as the thread can keep its tasks. */
  private SegmentFeeder awaitOpen() {
    threadContext.deadline.await(this::hasOpenEnded, NOT_OPEN);
    return await(Duration.ZERO);
  }

  private boolean hasOpenEnded(Duration limit) {
    try {
      promote().get(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      // Its outcome is for the caller to read.
    } catch (TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    }
    return true;
  }

  private SegmentFeeder await(Duration limit) {
    try {
      var attempt = promote();
      var opened = attempt.get(limit.toNanos(), TimeUnit.NANOSECONDS);
      if (feeder == null) {
        opened.checkStart(startOffsets);
      }
      synchronized (this) {
        feeder = attempt == opening ? opened : feeder;
      }
      return opened;
    } catch (ExecutionException e) {
      throw (Failure) e.getCause();
    } catch (TimeoutException e) {
      throw new Failure(Kind.RETRY, NOT_OPEN);
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    }
  }

  /** Of a store whose supplier the job has named, that is known only once it has emitted. */
  public boolean needsIndex() {
    return spec.emitsFinal() || threadContext.worker.emittedUntil.containsKey(changelog);
  }

  /** Null unless the partition is open. */
  public SegmentFeeder openFeeder() {
    return feeder;
  }

  /** For a read or a write. Throws {@link Failure}. */
  public SegmentFeeder feeder() {
    var open = feeder;
    if (open != null && isActive()) {
      // Only a query that accepts stale rows reads a store that Streams is still restoring.
      return threadContext.isCurrent() || open.replay.hasRestoreEnded() ? open.complete() : open;
    }
    if (!isActive() || !threadContext.isCurrent()) {
      throw new InvalidStateStoreException(this + " can be read only where its task is running");
    }
    return awaitOpen().complete();
  }

  /** Before each write: it may commit early, wait for memory, or give the task up. */
  public void admitWrite() {
    try {
      var partition = feeder().partition;
      if (threadContext.isCurrent()) {
        for (var listener : threadContext.perRecord().writing) {
          listener.writing(this, partition);
        }
      }
    } catch (Failure failure) {
      throw readFailed(failure);
    }
  }

  /** What to throw for a read that failed. On the task's own thread that gives the task up. */
  public RuntimeException readFailed(Failure failure) {
    if (!threadContext.isCurrent()) {
      return new InvalidStateStoreException("Cannot read " + this + ": " + failure.getMessage());
    }
    failedRead = failure;
    threadContext.stores.ofTask(context).forEach(other -> other.isTaskLost = true);
    fail(failure);
    if (failure.kind() == Kind.RETRY) {
      threadContext.stores.giveUp(failure);
    }
    return forStreams(failure, this);
  }

  Failure failedRead() {
    return failedRead;
  }

  public boolean isTaskLost() {
    return isTaskLost;
  }

  /**
   * A migrated task makes Streams abort the thread's transaction, close its tasks and join the
   * group again, which decides whether they are opened here once more.
   */
  public static StreamsException forStreams(Failure failure, Object what) {
    return failure.isFatal()
        ? new StreamsException("Tidemark cannot serve " + what + ": " + failure.getMessage())
        : new TaskMigratedException("Tidemark gave up " + what + ": " + failure.getMessage());
  }

  private synchronized void release() {
    if (feeder != null) {
      threadContext.deadline.optional(DRAIN_WAIT, feeder.partition::drain);
      restored = feeder.next();
    }
    fail(new Failure(Kind.REOPEN, "its task is no longer active here"));
    opening = null;
    feeder = null;
    position = Position.emptyPosition();
    startOffsets = Map.of();
    failedRead = null;
    isTaskLost = false;
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    try {
      threadContext.emit(listener -> listener.storeClosing(this));
    } finally {
      synchronized (this) {
        closed = true;
        threadContext.stores.remove(this);
        release();
      }
    }
  }

  @Override
  public String toString() {
    return Client.show(id);
  }
}

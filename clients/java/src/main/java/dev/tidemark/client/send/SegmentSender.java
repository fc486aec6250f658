package dev.tidemark.client.send;

import static dev.tidemark.client.send.Constants.BUSY_PAUSE_MS;
import static dev.tidemark.client.send.Constants.CATCH_UP_PAUSE_MS;
import static dev.tidemark.client.send.Constants.SEND_TIMEOUT_NANOS;
import static dev.tidemark.client.send.Constants.STANDING_WATCH_WAIT_MS;
import static dev.tidemark.client.send.Constants.WATCH_AFTER_NANOS;
import static dev.tidemark.client.send.Constants.WATCH_WAIT_MS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidemark.client.Backoff;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Clock;
import dev.tidemark.client.Failure;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Wire.Append;
import dev.tidemark.client.Wire.Backlog;
import dev.tidemark.client.Wire.Part;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.Watch;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.tail.Batch;
import dev.tidemark.client.tail.Tail;
import dev.tidemark.client.tail.Tail.Outgoing;
import dev.tidemark.client.transport.AdaptiveTimeout;
import dev.tidemark.client.transport.CallError;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one partition's tail to its primary, one request at a time, until the partition fails or is
 * closed. Its steps run on a thread that all partitions share, and never wait.
 */
public final class SegmentSender {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentSender.class);

  private final PartitionState owner;
  private final Tail tail;
  private final Router router;
  private final Clock clock;
  private final Executor thread;
  private final Duration strandedAfter;
  private final SegmentPacer pacer;
  private final Backoff backoff = new Backoff();
  private final AdaptiveTimeout timeout = new AdaptiveTimeout(SEND_TIMEOUT_NANOS);

  /** Completes when the tail may have new work. */
  private volatile CompletableFuture<Void> work = new CompletableFuture<>();

  private boolean justAppended;

  public SegmentSender(PartitionState owner, Router router, Executor thread, ClientConfig config) {
    this.owner = owner;
    this.router = router;
    clock = owner.clock;
    this.thread = thread;
    strandedAfter = config.timeout();
    pacer = new SegmentPacer(owner, router, thread, config.segmentDelay(), this::wake);
    tail = owner.tail;
  }

  public void start() {
    owner.start(this::wake);
    after(work, this::step);
  }

  private void wake() {
    work.complete(null);
  }

  /** Goes on with {@code next} once {@code event} has ended, unless the ownership has. */
  private void after(CompletableFuture<?> event, Runnable next) {
    event.whenCompleteAsync((value, thrown) -> run(next), thread);
  }

  private void run(Runnable next) {
    try {
      owner.check();
      next.run();
    } catch (Failure failure) {
      owner.fail(failure);
    } catch (RuntimeException | Error e) {
      LOG.error("The sender of {} has stopped", owner, e);
      owner.fail(new Failure(Failure.Kind.REOPEN, "the sender stopped: " + e));
    }
  }

  /** Goes on with {@code next} if the call is answered, and starts over if not. */
  private void afterReply(CompletableFuture<Reply> call, Consumer<Reply> next) {
    after(
        call,
        () -> {
          var thrown = call.handle((reply, error) -> error).join();
          if (thrown == null) {
            next.accept(call.join());
          } else {
            recover(CallError.of(thrown));
          }
        });
  }

  private void step() {
    work = new CompletableFuture<>();
    Outgoing segment;
    Watch.Builder watch;
    long holdNanos;
    synchronized (owner) {
      holdNanos = tail.mayHold() ? pacer.holdNanos() : 0;
      tail.isHeld = holdNanos > 0;
      segment = tail.isHeld ? null : tail.next();
      watch = tail.watch();
    }
    boolean followsAppend = justAppended;
    justAppended = false;
    if (holdNanos > 0) {
      after(clock.afterEither(work, holdNanos), this::step);
    } else if (segment != null) {
      pacer.noteSegment();
      append(segment);
    } else if (watch == null) {
      after(work, this::step);
    } else if (followsAppend && !watch.getFlush()) {
      after(clock.afterEither(work, WATCH_AFTER_NANOS), this::step);
    } else {
      watch(watch);
    }
  }

  private void progress(Reply reply) {
    if (!reply.hasProgress()) {
      throw Failure.malformed("it is not a report of progress");
    }
    backoff.reset();
    var routed = router.noteVersion(reply.getProgress().getPlacementVersion());
    after(
        routed,
        () -> {
          owner.progress(reply.getProgress());
          if (isPaced()) {
            after(clock.after(Backoff.jitteredNanos(CATCH_UP_PAUSE_MS)), this::step);
          } else {
            step();
          }
        });
  }

  private boolean isPaced() {
    synchronized (owner) {
      return tail.isPaced();
    }
  }

  /** A snapshot's commit comes before a node hears of it, so its refusal has changed something. */
  private Failure afterCommit(Failure refusal) {
    synchronized (owner) {
      return refusal.kind() == Failure.Kind.INVALID && !tail.snapshots.isEmpty()
          ? new Failure(
              Failure.Kind.REOPEN,
              "a commit was made, but its snapshot was refused: " + refusal.getMessage())
          : refusal;
    }
  }

  private void recover(CallError error) {
    if (error.isFinal()) {
      throw afterCommit(error.failure());
    }
    synchronized (owner) {
      switch (error.reason()) {
        case WRONG_OFFSET -> {
          tail.resumeFrom(error.refusal.getApplied());
          backoff.reset();
        }
        case BUSY -> tail.noteRefused(false);
        case NOT_PRIMARY, UNAVAILABLE, REASON_UNSPECIFIED -> tail.noteRefused(true);
        default -> {}
      }
    }
    LOG.debug("The tail of {} will try again: {}", owner, error.getMessage());
    var recovered = router.recover(error, backoff);
    if (error.reason() == Reason.BUSY) {
      recovered = recovered.thenCompose(none -> clock.after(Backoff.jitteredNanos(BUSY_PAUSE_MS)));
    }
    after(
        recovered,
        () -> {
          if (error.refusal == null || error.isWrongCluster()) {
            router.checkNotStranded(strandedAfter);
          }
          step();
        });
  }

  /** Long-polls the primary, until there is something to send or the task has moved. */
  private void watch(Watch.Builder watch) {
    watch.setPartition(owner.id).setEpoch(owner.epoch);
    backlog(watch.getApplied()).ifPresent(watch::setBacklog);
    boolean isAwaited = watch.getFlush() || watch.hasLastSnapshot() || watch.hasBacklog();
    watch.setWaitMs(isAwaited || router.isRelayed() ? WATCH_WAIT_MS : STANDING_WATCH_WAIT_MS);
    long dueNanos = TimeUnit.MILLISECONDS.toNanos(watch.getWaitMs());
    long dueAt = clock.nanos() + dueNanos;
    var request = Request.newBuilder().setWatch(watch);
    var call = router.call(request, dueNanos + timeout.nanos(), dueNanos);
    after(
        CompletableFuture.anyOf(call, work),
        () -> {
          if (call.cancel(false)) {
            step();
          } else {
            timeout.note(Math.max(0, clock.nanos() - dueAt), !call.isCompletedExceptionally());
            afterReply(call, this::progress);
          }
        });
  }

  /** The backlog to report, for the status page, with a request that ends at {@code end}. */
  private Optional<Backlog> backlog(long end) {
    var backlog = Backlog.newBuilder();
    synchronized (owner) {
      backlog.setCommitted(tail.committed);
    }
    backlog.setBlocked(owner.memory.isFull());
    router.reportTails(owner.memory::isFull);
    return backlog.getCommitted() > end || backlog.getBlocked()
        ? Optional.of(backlog.build())
        : Optional.empty();
  }

  private void append(Outgoing segment) {
    if (segment.again()) {
      owner.counters.resentSegments.increment();
    }
    var part = Part.newBuilder().setUpload(ThreadLocalRandom.current().nextLong());
    appendPart(segment, new ArrayDeque<>(segment.batches()), part);
  }

  /** Sends what fits one message of the batches that are {@code left}, and then the rest. */
  private void appendPart(Outgoing segment, Deque<Batch> left, Part.Builder part) {
    var records = ByteString.EMPTY;
    while (!left.isEmpty()
        && (records.isEmpty()
            || records.size() + left.peek().size() <= RecordPacker.TARGET_MESSAGE_BYTES)) {
      records = records.concat(UnsafeByteOperations.unsafeWrap(owner.read(left.remove())));
    }
    boolean last = left.isEmpty();
    var append = Append.newBuilder().setPartition(owner.id).setEpoch(owner.epoch);
    append.setStart(segment.start()).setEnd(segment.end()).setFlush(segment.flush() && last);
    append.setFlushNext(segment.flushNext() && last);
    append.setExpectsMarker(segment.markerFollows()).setExpectsNoMarker(!segment.markerFollows());
    append.setRecords(records).setChecksum(RecordPacker.checksum(records));
    backlog(segment.end()).ifPresent(append::setBacklog);
    append.addAllMembers(owner.rules.members());
    if (last && segment.snapshot() != null) {
      append.setSnapshot(segment.snapshot().id());
      append.setPreviousSnapshot(segment.snapshot().previous());
      Optional.ofNullable(segment.snapshot().cut()).ifPresent(append::setCut);
    }
    if (part.getIndex() > 0 || !last) {
      append.setPart(part.setLast(last));
    }
    long began = clock.nanos();
    var call = router.call(Request.newBuilder().setAppend(append), timeout.nanos());
    afterReply(
        call.whenComplete(
            (reply, thrown) -> timeout.note(clock.nanos() - began, last && reply != null)),
        reply -> {
          if (last) {
            justAppended = true;
            progress(reply);
          } else {
            appendPart(segment, left, part.setIndex(part.getIndex() + 1));
          }
        });
  }
}

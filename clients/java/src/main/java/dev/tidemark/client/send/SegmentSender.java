package dev.tidemark.client.send;

import static dev.tidemark.client.send.Constants.BUSY_PAUSE_MS;
import static dev.tidemark.client.send.Constants.CATCH_UP_PAUSE_MS;
import static dev.tidemark.client.send.Constants.SEND_TIMEOUT_NANOS;
import static dev.tidemark.client.send.Constants.WATCH_AFTER_NANOS;
import static dev.tidemark.client.send.Constants.WATCH_WAIT_MS;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Backoff;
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
import dev.tidemark.client.tail.Tail;
import dev.tidemark.client.tail.Tail.Outgoing;
import dev.tidemark.client.transport.AdaptiveTimeout;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node.Lane;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one partition's tail to its primary, until the partition fails or is closed. */
public final class SegmentSender implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentSender.class);

  private final PartitionState owner;
  private final Tail tail;
  private final Router router;
  private final Duration strandedAfter;
  private final Backoff backoff = new Backoff();
  private final AdaptiveTimeout timeout = new AdaptiveTimeout(SEND_TIMEOUT_NANOS);

  /** Completes when the tail may have new work. */
  private volatile CompletableFuture<Void> work = new CompletableFuture<>();

  private boolean justAppended;

  public SegmentSender(PartitionState owner, Router router, Duration strandedAfter) {
    this.owner = owner;
    this.router = router;
    this.strandedAfter = strandedAfter;
    tail = owner.tail;
  }

  public void wake() {
    work.complete(null);
  }

  @Override
  public void run() {
    try {
      while (true) {
        try {
          step();
        } catch (CallError error) {
          recover(error);
        }
      }
    } catch (Failure failure) {
      owner.fail(failure);
    } catch (RuntimeException | Error e) {
      owner.fail(new Failure(Failure.Kind.REOPEN, "the sender stopped: " + e));
      throw e;
    }
  }

  private void step() throws CallError {
    work = new CompletableFuture<>();
    Outgoing segment;
    Watch.Builder watch;
    synchronized (owner) {
      owner.check();
      segment = tail.next();
      watch = tail.watch();
    }
    if (segment == null && watch == null) {
      work.join();
      return;
    }
    var reply = segment != null ? append(segment) : watch(watch);
    justAppended = segment != null;
    if (reply == null) {
      return;
    }
    if (!reply.hasProgress()) {
      throw Failure.malformed("it is not a report of progress");
    }
    backoff.reset();
    router.noteVersion(reply.getProgress().getPlacementVersion());
    owner.progress(reply.getProgress());
    boolean isPaced;
    synchronized (owner) {
      isPaced = tail.isPaced();
    }
    if (isPaced) {
      Backoff.pause(CATCH_UP_PAUSE_MS);
    }
  }

  private void recover(CallError error) {
    if (error.isFinal()) {
      throw error.failure();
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
    if (error.reason() == Reason.BUSY) {
      Backoff.pause(BUSY_PAUSE_MS);
    }
    LOG.debug("The tail of {} will try again: {}", owner, error.getMessage());
    router.recover(error, backoff);
    if (error.refusal == null || error.isWrongCluster()) {
      router.checkNotStranded(strandedAfter);
    }
  }

  /** Long-polls the primary. Returns null if there is something to send first. */
  private Reply watch(Watch.Builder watch) throws CallError {
    if (justAppended && !watch.getFlush() && CallError.await(work, WATCH_AFTER_NANOS)) {
      return null;
    }
    watch.setPartition(owner.id).setEpoch(owner.epoch).setWaitMs(WATCH_WAIT_MS);
    backlog(watch.getApplied()).ifPresent(watch::setBacklog);
    var primary = router.primary(SEND_TIMEOUT_NANOS);
    long began = System.nanoTime();
    var reply = primary.call(Lane.BULK, Request.newBuilder().setWatch(watch), timeout.nanos());
    var either = CompletableFuture.anyOf(reply, work);
    router.await(either, primary, TimeUnit.MILLISECONDS.toNanos(WATCH_WAIT_MS));
    if (reply.cancel(false)) {
      return null;
    }
    timeout.note(System.nanoTime() - began, !reply.isCompletedExceptionally());
    return CallError.outcome(reply);
  }

  /** The backlog to report, for the status page, with a request that ends at {@code end}. */
  private Optional<Backlog> backlog(long end) {
    var backlog = Backlog.newBuilder();
    synchronized (owner) {
      backlog.setCommitted(tail.committed);
    }
    backlog.setBlocked(owner.memory.isFull());
    return backlog.getCommitted() > end || backlog.getBlocked()
        ? Optional.of(backlog.build())
        : Optional.empty();
  }

  private Reply append(Outgoing segment) throws CallError {
    if (segment.again()) {
      owner.counters.resentSegments.increment();
    }
    var batches = segment.batches();
    var part = Part.newBuilder().setUpload(ThreadLocalRandom.current().nextLong());
    for (int taken = 0, index = 0; ; index++) {
      var records = ByteString.EMPTY;
      while (taken < batches.size()
          && (records.isEmpty()
              || records.size() + batches.get(taken).size() <= RecordPacker.TARGET_MESSAGE_BYTES)) {
        records = records.concat(batches.get(taken++));
      }
      boolean last = taken == batches.size();
      var append = Append.newBuilder().setPartition(owner.id).setEpoch(owner.epoch);
      append.setStart(segment.start()).setEnd(segment.end()).setFlush(segment.flush() && last);
      append.setFlushNext(segment.flushNext() && last);
      append.setExpectsMarker(segment.markerFollows()).setExpectsNoMarker(!segment.markerFollows());
      append.setRecords(records).setChecksum(RecordPacker.checksum(records));
      backlog(segment.end()).ifPresent(append::setBacklog);
      if (index > 0 || !last) {
        append.setPart(part.setIndex(index).setLast(last));
      }
      var reply = send(append, last);
      if (last) {
        return reply;
      }
    }
  }

  private Reply send(Append.Builder append, boolean isLast) throws CallError {
    long began = System.nanoTime();
    Reply reply = null;
    try {
      reply = router.call(Request.newBuilder().setAppend(append), timeout.nanos());
      return reply;
    } finally {
      timeout.note(System.nanoTime() - began, isLast && reply != null);
    }
  }
}

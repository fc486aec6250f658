package dev.tidemark.client;

import dev.tidemark.client.Wire.Describe;
import dev.tidemark.client.Wire.Description;
import dev.tidemark.client.Wire.Open;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.route.Futures;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * Opens a partition that has no log. Nothing can tell who should be its owner, so the last to open
 * is: it reads the epoch and opens after that, until no other open has come between.
 */
final class OpenWithoutLog {
  private static final int FIRST_FORMAT = 2;
  private static final int FIRST_FORMAT_OF_FAMILIES = 4;

  /** Stream time may be ahead of the clock by one part in this many of the retention. */
  private static final long RETENTION_PART = 10;

  private static final long MAX_LEAD_MS = 3_600_000;

  /** A short retention still allows this much for clocks that differ, up to half of itself. */
  private static final long CLOCK_SKEW_MS = 5_000;

  private final Client client;
  private final Open.Builder open;
  private final Backoff backoff = new Backoff();

  /** Nothing more is sent once the caller has cancelled it. */
  private final CompletableFuture<?> result;

  /** Only the pauses count, since each request has a timeout of its own. */
  private long leftNanos;

  OpenWithoutLog(
      Client client,
      Wire.Partition id,
      Wire.Settings settings,
      long snapshot,
      CompletableFuture<?> result) {
    this.result = result;
    this.client = client;
    open = Open.newBuilder().setPartition(id).setSettings(settings.toBuilder().setWithoutLog(true));
    if (snapshot == Snapshots.EMPTY) {
      open.setEmpty(Wire.Done.getDefaultInstance());
    } else {
      open.setSnapshot(snapshot);
    }
    leftNanos = client.config.timeout().toNanos();
  }

  CompletableFuture<Description> attempt() {
    var describe = Describe.newBuilder().setFromMemory(true).setPartition(open.getPartition());
    return send(Request.newBuilder().setDescribe(describe))
        .thenCompose(this::openAfter)
        .thenApply(this::check)
        .exceptionallyCompose(this::retryIfFenced);
  }

  private CompletableFuture<Description> send(Request.Builder request) {
    if (result.isDone()) {
      throw new CancellationException();
    }
    var reply = client.send(open.getPartition(), request);
    Futures.cancelWith(result, reply);
    return reply.thenApply(Client::description);
  }

  private CompletableFuture<Description> openAfter(Description present) {
    // An older node may not know the request's fields, and would open the partition without them.
    boolean isFamily = open.getSettings().hasFamily();
    int neededFormat = isFamily ? FIRST_FORMAT_OF_FAMILIES : FIRST_FORMAT;
    if (present.getFormat() < neededFormat) {
      throw new Failure(
          Failure.Kind.INVALID,
          "%s needs format %d: upgrade the nodes, as docs/upgrading.md tells"
              .formatted(isFamily ? "a family" : "a store without a log", neededFormat));
    }
    return send(Request.newBuilder().setOpen(open.setAfterEpoch(present.getEpoch())));
  }

  private Description check(Description opened) {
    if (!opened.getSettings().getWithoutLog()
        || opened.getOpenedAtSnapshot() != open.getSnapshot()) {
      throw Failure.malformed("it does not begin with the snapshot that was named");
    }
    if (opened.getShortensRetention()) {
      checkStreamTime(opened.getStreamTimeMs(), opened.getSettings().getRetentionMs());
    }
    return opened;
  }

  /** A timestamp far ahead did no harm without this retention. With it, all rows would expire. */
  private void checkStreamTime(long timeMs, long retentionMs) {
    long partMs = Long.divideUnsigned(retentionMs, RETENTION_PART);
    long leadMs =
        Math.min(Math.max(partMs, Math.min(CLOCK_SKEW_MS, retentionMs >>> 1)), MAX_LEAD_MS);
    long nowMs = client.clock.wallMs();
    if (Long.compareUnsigned(timeMs, nowMs + leadMs) > 0) {
      throw new Failure(
          Failure.Kind.INVALID,
          "%s cannot be given this retention or TTL: its snapshot's latest timestamp %s is more than %d ms ahead of this machine's clock (%d) and would expire rows early. Open it with its former one, and copy its rows to a new store, as the restore of a canonical savepoint does"
              .formatted(
                  Client.show(open.getPartition()), Long.toUnsignedString(timeMs), leadMs, nowMs));
    }
  }

  /** The other open may be a zombie's, or this one's own with its reply lost. */
  private CompletableFuture<Description> retryIfFenced(Throwable thrown) {
    if (!(thrown.getCause() instanceof Failure failure) || failure.kind() != Failure.Kind.FENCED) {
      return CompletableFuture.failedFuture(thrown);
    }
    if (leftNanos <= 0) {
      throw new Failure(
          Failure.Kind.RETRY,
          "lost the race to open "
              + Client.show(open.getPartition())
              + " repeatedly: do two jobs have the same name?");
    }
    long pauseNanos = backoff.nextNanos();
    leftNanos -= pauseNanos;
    return client.clock.after(pauseNanos).thenCompose(none -> attempt());
  }
}

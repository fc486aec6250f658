package dev.tidemark.client;

import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.route.Retry;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * An advisory lock on a job's name, which keeps two runs of a job without a log from fencing each
 * other. Futures fail with a {@link Failure}, and their callbacks must not block.
 *
 * @param holder names the run to people. All its processes give the same.
 */
public record JobLock(Client client, String job, String holder) {
  /** A lock ends unless it is taken again within this time. */
  public static final Duration LIFETIME = Duration.ofSeconds(10);

  /** Nodes answer from memory, so one that takes longer is passed over. */
  private static final long ANSWER_NANOS = Duration.ofSeconds(2).toNanos();

  /** Takes or renews the lock, unless another holder has it. The result is who has it now. */
  public CompletableFuture<String> tryLock() {
    return send(false);
  }

  /** Gives the lock up, unless another holder has it. */
  public CompletableFuture<?> unlock() {
    return send(true);
  }

  private CompletableFuture<String> send(boolean unlock) {
    var lock = Wire.LockJob.newBuilder().setJob(job).setHolder(holder).setUnlock(unlock).build();
    var router = client.router(Wire.Partition.newBuilder().setJob(job).build());
    return Retry.start(router, client.config.timeout(), left -> attempt(router, lock, left))
        .thenApply(reply -> reply.getJobLock().getHolder());
  }

  /** The standby has the lock too, and its answer counts if the primary gives none. */
  private CompletableFuture<Reply> attempt(Router router, Wire.LockJob lock, long leftNanos) {
    // Any node answers, so no refusal would tell of a move.
    router.refreshInBackground();
    CompletableFuture<?> located =
        router.route().primary() == null
            ? client.clock.limit(router.refresh().copy(), leftNanos)
            : CompletableFuture.completedFuture(null);
    return located.thenCompose(
        none -> {
          var primary = ask(router.route().primary(), lock);
          var standby = ask(router.route().standby(), lock).exceptionallyCompose(thrown -> primary);
          return primary.exceptionallyCompose(thrown -> standby);
        });
  }

  private static CompletableFuture<Reply> ask(Node node, Wire.LockJob lock) {
    return node == null
        ? CompletableFuture.failedFuture(new CallError(lock.getJob() + " has no primary yet"))
        : node.call(Node.Lane.QUICK, Request.newBuilder().setLockJob(lock), ANSWER_NANOS);
  }
}

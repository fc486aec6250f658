package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.LOOKS_PER_TRANSACTION_TIMEOUT;
import static dev.tidemark.streams.changelog.Constants.SUSPECT_TRANSACTION_MS;

import dev.tidemark.client.DaemonThreads;
import dev.tidemark.client.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts a lost instance's transaction as soon as it has timed out. Its tasks cannot start before,
 * and a broker looks for such transactions only every 10 s.
 *
 * <p>Only the broker's clock says that one has timed out, so this ends none that the broker would
 * leave. If Kafka refuses a call, the tasks wait for the broker.
 */
final class OverdueTransactions implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OverdueTransactions.class);
  private static final String RIGHT = "Write on the job's transactional ids";

  private final KafkaChangelogs log;

  /** Streams adds its process's id and its thread's number to the job's name. */
  private final Pattern ownIds;

  private final AtomicBoolean isLookDue = new AtomicBoolean();

  /** Drops what it is given once it has been shut down. */
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1, new DaemonThreads("tidemark-transactions"), new ThreadPoolExecutor.DiscardPolicy());

  /** Each has one chain of looks. Only {@link #thread} uses it. */
  private final Set<String> watched = new HashSet<>();

  OverdueTransactions(KafkaChangelogs log, String job) {
    this.log = log;
    ownIds =
        Pattern.compile(
            Pattern.quote(job) + "-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}-\\d+");
  }

  /** A task has come here. It does not block, and the tasks of one rebalance share a look. */
  void watch() {
    if (!isLookDue.getAndSet(true)) {
      later(SUSPECT_TRANSACTION_MS / 4, this::look);
    }
  }

  private void look() {
    isLookDue.set(false);
    for (var id : openFor(SUSPECT_TRANSACTION_MS)) {
      if (!watched.contains(id)) {
        check(id, describe(id));
      }
    }
  }

  /** Follows the transaction that {@code id} had at {@code first}, until that has ended. */
  private void check(String id, TransactionDescription first) {
    watched.remove(id);
    boolean isOverdue = openFor(first.transactionTimeoutMs()).contains(id);
    var now = describe(id);
    if (now.state() != TransactionState.ONGOING
        || !now.transactionStartTimeMs().equals(first.transactionStartTimeMs())) {
      return;
    }
    if (isOverdue) {
      log.await(log.admin().fenceProducers(List.of(id)).all(), RIGHT);
      LOG.info("Aborted the transaction of {}, which had timed out", id);
    } else {
      watched.add(id);
      later(first.transactionTimeoutMs() / LOOKS_PER_TRANSACTION_TIMEOUT, () -> check(id, first));
    }
  }

  /** The job's transactional ids whose transactions are older than that. */
  private List<String> openFor(long ms) {
    var options = new ListTransactionsOptions().filterStates(Set.of(TransactionState.ONGOING));
    return log
        .await(log.admin().listTransactions(options.filterOnDuration(ms)).all(), RIGHT)
        .stream()
        .map(TransactionListing::transactionalId)
        .filter(ownIds.asMatchPredicate())
        .toList();
  }

  private TransactionDescription describe(String id) {
    return log.await(log.admin().describeTransactions(List.of(id)).description(id), RIGHT);
  }

  private void later(long ms, Runnable step) {
    Runnable guarded =
        () -> {
          try {
            step.run();
          } catch (Failure failure) {
            LOG.debug("Leaves old transactions to the broker: {}", failure.getMessage());
          }
        };
    thread.schedule(guarded, ms, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}

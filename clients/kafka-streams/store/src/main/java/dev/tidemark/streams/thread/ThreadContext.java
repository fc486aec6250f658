package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.WAIT_STEP;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.fencing.FencedProducers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Producer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links one stream thread's consumer, producer and stores, through a thread-local. Streams hands a
 * store neither client, but calls all three on this thread. What they do is passed on to the
 * thread's {@link ThreadListener}s.
 */
public final class ThreadContext {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadContext.class);
  private static final ThreadLocal<ThreadContext> CURRENT = new ThreadLocal<>();

  public final WorkerContext worker;
  public final OwnedStores stores = new OwnedStores();
  final PollDeadline deadline;
  public final FencedProducers fencedProducers;

  /** In the order in which they are told. They are all added before the thread starts. */
  public final List<ThreadListener> listeners = new ArrayList<>();

  /** This thread's group member id at the last poll. */
  public volatile String member = "";

  /** The thread's producer. With transactions, Streams replaces it when it gives up all tasks. */
  public volatile Producer<byte[], byte[]> producer;

  /** The thread's main consumer. */
  public Consumer<byte[], byte[]> consumer;

  /** Whether the producer has sent anything, to any topic, in its present transaction. */
  public boolean isInTransaction;

  /**
   * A transaction or a send has failed, and the thread has kept its partitions. Streams 4.4.0
   * revives their tasks, but if the next poll ends a rebalance it forgets to go back to the
   * committed offsets, and skips input. Giving the tasks up makes it go back.
   */
  public boolean mustRejoin;

  /** Why the job must stop, if that was found where an exception would not stop it. Or null. */
  private RuntimeException fatal;

  private volatile Thread thread;

  /** Null until the first record. */
  private RecordListeners perRecord;

  public ThreadContext(WorkerContext worker) {
    this.worker = worker;
    deadline = new PollDeadline(worker.settings);
    fencedProducers =
        new FencedProducers(worker.settings.memberTimeout(), worker.changelogs.log::hasMember);
  }

  /** Null on any but a stream thread of a job that was configured for Tidemark. */
  public static ThreadContext current() {
    return CURRENT.get();
  }

  /**
   * Whether the caller is to repeat a request that has timed out. A stream thread waits on if it
   * would cost anything to give its tasks up: without transactions they would repeat input, and
   * with them Streams would erase their local stores.
   */
  public static boolean retriesRequest() {
    var current = CURRENT.get();
    boolean retries =
        current != null
            && (!current.worker.settings.transactional() || current.stores.hasLocalStores())
            && current.deadline.keepsWaiting();
    if (retries) {
      LOG.warn("No node has answered a read in time: waiting on, until max.poll.interval.ms");
    }
    return retries;
  }

  /** At the start of each poll. */
  public void makeCurrent() {
    thread = Thread.currentThread();
    CURRENT.set(this);
    deadline.notePoll();
  }

  /** The calling thread is no longer a stream thread. */
  public static void clearCurrent() {
    CURRENT.remove();
  }

  public boolean isCurrent() {
    return thread == Thread.currentThread();
  }

  /** Tells each listener. */
  void emit(java.util.function.Consumer<ThreadListener> event) {
    listeners.forEach(event);
  }

  /** For the stream thread. */
  RecordListeners perRecord() {
    if (perRecord == null) {
      perRecord = new RecordListeners(listeners);
    }
    return perRecord;
  }

  public <T extends ThreadListener> T listener(Class<T> type) {
    return listeners.stream().filter(type::isInstance).map(type::cast).findAny().orElseThrow();
  }

  public void polled(ConsumerRecords<byte[], byte[]> records, String member) {
    this.member = member;
    emit(listener -> listener.polled(records));
  }

  /** The producer's commit has returned, or without transactions its flush. */
  public void committed() {
    stores.feeders().forEach(feeder -> feeder.commits.committed());
    isInTransaction = false;
    emit(ThreadListener::committed);
  }

  /** The open transaction has not committed, or may not have. */
  void aborted(String why) {
    isInTransaction = false;
    emit(listener -> listener.aborted(why));
  }

  /** Waits for {@code work}, and throws what that has thrown. */
  public void awaitUnlessStopping(CompletableFuture<Void> work) {
    try {
      while (!work.isDone() && !deadline.isStopping()) {
        work.copy().completeOnTimeout(null, WAIT_STEP.toNanos(), TimeUnit.NANOSECONDS).join();
      }
      work.getNow(null);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** The next poll throws {@code why}. */
  public void stopAtNextPoll(RuntimeException why) {
    fatal = why;
  }

  /** In a poll. Throws if the thread must stop, or give its tasks up. */
  void checkRejoin() {
    if (fatal != null) {
      throw fatal;
    }
    if (mustRejoin) {
      mustRejoin = false;
      var why = "a commit or a send has failed, or a task was lost as it started or stopped";
      throw StoreOwnership.forStreams(new Failure(Failure.Kind.REOPEN, why), "the thread's tasks");
    }
  }
}

package dev.tidemark.streams.fencing;

import static dev.tidemark.streams.fencing.Constants.MEMBERSHIP_RETRY_NANOS;
import static dev.tidemark.streams.fencing.Constants.REFLUSHES;
import static dev.tidemark.streams.fencing.Constants.REFLUSH_PAUSE_NANOS;

import dev.tidemark.client.Backoff;
import dev.tidemark.client.Failure;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.ProducerInternals;
import dev.tidemark.streams.internals.WrappedProducers;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An idempotent producer that writes under a {@link ProducerIdentity}. Kafka has no setting for
 * that, so it is put into a private field, which is the same in every supported version.
 *
 * <p>After each failed send Kafka's producer raises its own epoch, and would so pass the fence in
 * the end. This one closes at the first.
 *
 * <p>A broker forgets an id in time, and a successor may write under another. So this also closes
 * once the thread's {@link Membership} has ended, with whatever it has buffered.
 */
public final class FencedProducer extends ForwardingProxy<Producer<byte[], byte[]>> {
  /** The error of a send that was fenced, or that came after a failed one. */
  public static final class Stopped extends KafkaException {
    private static final long serialVersionUID = 1;

    Stopped(Exception cause) {
      super("The task has moved, or an earlier send has failed", cause);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(FencedProducer.class);

  /** It is {@code inner}, or inside that. Records go through the job's wrapper all the same. */
  private final KafkaProducer<?, ?> kafkas;

  private final ProducerInternals internals;
  private final ProducerIdentity identity;
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private boolean hasIdentity;

  /** Only for a producer around one that is idempotent and has sent nothing. */
  public FencedProducer(Producer<byte[], byte[]> inner, ProducerIdentity identity) {
    super(inner);
    this.identity = identity;
    kafkas = WrappedProducers.unwrap(inner);
    internals = new ProducerInternals(kafkas);
  }

  /** Before the first send. */
  public void writeOnlyDuring(Membership membership) {
    internals.guardSockets(() -> !internals.hasIncompleteBatch() || mayWrite(membership));
  }

  private boolean mayWrite(Membership membership) {
    try {
      if (!isStopped() && !membership.holds()) {
        LOG.warn("The thread has lost its tasks in a stall, so their last writes are not logged");
        stop(null);
      }
      return !isStopped();
    } catch (Failure failure) {
      LOG.warn(
          "Changelog records wait until the group confirms their thread: {}", failure.getMessage());
      LockSupport.parkNanos(MEMBERSHIP_RETRY_NANOS);
      return false;
    }
  }

  /**
   * Waits for the id that the producer asks a broker for, and replaces it. If none comes this
   * stops: after a refused login, Kafka's producer never asks again.
   */
  public synchronized void takeIdentity(long deadline) {
    for (var backoff = new Backoff(); !hasIdentity; ) {
      if (internals.hasId() && !isStopped()) {
        internals.replaceId(identity.id(), identity.epoch());
        hasIdentity = true;
      } else if (internals.hasFailedLogin()) {
        throw abandon("a broker has refused the login of the changelog's producer");
      } else if (isStopped() || System.nanoTime() - deadline >= 0) {
        throw abandon("no broker has answered the changelog's producer");
      } else {
        backoff.pause();
      }
    }
  }

  private Failure abandon(String why) {
    stop(null);
    return new Failure(Failure.Kind.RETRY, why);
  }

  @Override
  @SuppressWarnings("unchecked")
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    return method.getName().equals("send")
        ? send((ProducerRecord<byte[], byte[]>) args[0], (Callback) args[1])
        : forward(method, args);
  }

  private Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback callback) {
    var caller = Thread.currentThread();
    try {
      return inner.send(
          record,
          (metadata, e) -> {
            // The producer refuses a record by its own limits before that has a sequence number.
            // Its epoch stays, so the records around that one can still go.
            boolean goesOn =
                e == null
                    || (e instanceof RecordTooLargeException && Thread.currentThread() == caller);
            callback.onCompletion(metadata, goesOn ? e : stop(e));
          });
    } catch (IllegalStateException | KafkaException e) {
      if (!isStopped()) {
        throw e;
      }
      var stopped = new Stopped(e);
      callback.onCompletion(null, stopped);
      return CompletableFuture.failedFuture(stopped);
    }
  }

  /** Drops what has not been sent. Returns what to report for a send that has failed. */
  private Exception stop(Exception error) {
    if (isStopped.getAndSet(true)) {
      // A refused record fails its whole batch, and need not be the first to be told.
      return isRefusal(error) ? error : new Stopped(error);
    }
    // This may be the producer's own thread, where a wrapper's close could wait for ever.
    Utils.closeQuietly(() -> kafkas.close(Duration.ZERO), "the changelog's producer");
    return error instanceof InvalidProducerEpochException ? new Stopped(error) : error;
  }

  /**
   * Also frees its idle buffers. Kafka's producer keeps all that it has ever needed at once, up to
   * {@code buffer.memory}, and a thread may have a producer for each store.
   */
  public void flush() {
    flushAll();
    internals.freeIdleBuffers();
  }

  /** In some versions of Kafka a flush returns when a batch is split, before its parts are sent. */
  private void flushAll() {
    inner.flush();
    for (int i = 0; i < REFLUSHES && !isStopped() && internals.hasIncompleteBatch(); i++) {
      LockSupport.parkNanos(REFLUSH_PAUSE_NANOS);
      inner.flush();
    }
  }

  boolean isStopped() {
    return isStopped.get();
  }

  /** Waits for what has been sent, as a flush does. */
  public void close() {
    if (!isStopped()) {
      Utils.closeQuietly(this::flushAll, "the changelog's producer");
      stop(null);
    }
    if (inner != kafkas) {
      Utils.closeQuietly(() -> inner.close(Duration.ZERO), "the job's wrapper of that producer");
    }
  }

  /** Whether Kafka will never take the record whose send has this error. */
  public static boolean isRefusal(Exception error) {
    return error instanceof RecordTooLargeException
        || error instanceof RecordBatchTooLargeException
        || error instanceof InvalidRecordException
        || error instanceof InvalidTimestampException
        || error instanceof AuthorizationException;
  }
}

package dev.tidemark.streams.thread;

import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Wraps a stream thread's producer, to see changelog records and the outcome of commits. Streams
 * calls a store's {@code commit} even after some commits that failed, so the store cannot rely on
 * that.
 */
public final class ProducerWrapper extends ForwardingProxy<Producer<byte[], byte[]>> {
  /** Kafka's producer has no class for this error. */
  private static final String UNKNOWN_END_ERROR =
      "Unhandled error in EndTxnResponse: " + Errors.UNKNOWN_SERVER_ERROR.message();

  /**
   * A commit has failed, and may be under way still. Streams would try it again or write on, which
   * Kafka's producer answers by ending the thread, and then by never closing.
   */
  private boolean isInDoubt;

  private ProducerWrapper(Producer<byte[], byte[]> inner) {
    super(inner);
  }

  public static Producer<byte[], byte[]> around(Producer<byte[], byte[]> producer) {
    return new ProducerWrapper(producer).as(Producer.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    var threadContext = ThreadContext.current();
    try {
      return threadContext == null ? forward(method, args) : observe(threadContext, method, args);
    } catch (KafkaException e) {
      if (threadContext != null) {
        threadContext.emit(ThreadListener::producerFailed);
      }
      if (!hasEnded(e)) {
        throw e;
      }
      // In a send, Streams looks only at the cause.
      throw method.getName().equals("send") ? new KafkaException(ended(e)) : ended(e);
    }
  }

  private static boolean hasEnded(Exception e) {
    return e != null && (tellsOfTimeout(e) || tellsOfTimeout(e.getCause()));
  }

  /**
   * A broker says the first once it has timed the transaction out, and the second while it does so.
   * Streams would end the thread. A new producer settles the transaction, whatever became of it.
   */
  private static boolean tellsOfTimeout(Throwable e) {
    return e instanceof InvalidTxnStateException
        || (e instanceof KafkaException && UNKNOWN_END_ERROR.equals(e.getMessage()));
  }

  private static ProducerFencedException ended(Exception e) {
    return new ProducerFencedException("The broker has ended the transaction: " + e);
  }

  /** Null if {@code callback} is. */
  private static Callback reportingEnd(Callback callback) {
    return callback == null
        ? null
        : (metadata, e) -> callback.onCompletion(metadata, hasEnded(e) ? ended(e) : e);
  }

  @SuppressWarnings("unchecked")
  private Object observe(ThreadContext threadContext, Method method, Object[] args)
      throws Throwable {
    switch (method.getName()) {
      case "beginTransaction" -> {
        if (!isStopped(threadContext)) {
          inner.beginTransaction();
        }
      }
      case "send" -> {
        if (isStopped(threadContext)) {
          return CompletableFuture.failedFuture(fenced());
        }
        if (isInDoubt) {
          // As Kafka's producer reports it in a send.
          throw new KafkaException(fenced());
        }
        var record = (ProducerRecord<byte[], byte[]>) args[0];
        var callback = args.length > 1 ? (Callback) args[1] : null;
        return send(threadContext, record, reportingEnd(callback));
      }
      case "flush" -> {
        inner.flush();
        threadContext.emit(ThreadListener::flushed);
      }
      case "sendOffsetsToTransaction" -> commitStep(threadContext, method, args);
      case "commitTransaction" -> {
        commitStep(threadContext, method, args);
        threadContext.committed();
      }
      case "abortTransaction", "close" -> {
        threadContext.aborted("its transaction was aborted");
        // Streams closes a producer when it gives up all of the thread's tasks.
        threadContext.mustRejoin = !method.getName().equals("close");
        if (method.getName().equals("close")) {
          threadContext.emit(ThreadListener::producerClosed);
        }
        forward(method, args);
      }
      default -> {
        return forward(method, args);
      }
    }
    return null;
  }

  private Future<RecordMetadata> send(
      ThreadContext threadContext, ProducerRecord<byte[], byte[]> record, Callback callback) {
    var partition = record.partition();
    var store =
        partition == null
            ? null
            : threadContext.stores.of(new TopicPartition(record.topic(), partition));
    if (store != null && store.isTaskLost()) {
      // The job may have written a guess. Its input cannot be committed now, so nothing is lost.
      // An exception would end the thread if the record cache were being closed.
      return CompletableFuture.failedFuture(new KafkaException("A read of its task has failed"));
    }
    var feeder = store == null ? null : store.openFeeder();
    threadContext.isInTransaction = threadContext.worker.settings.transactional();
    for (var listener : threadContext.perRecord().sending) {
      callback = listener.sending(record, feeder == null ? null : store, callback);
    }
    if (feeder == null) {
      return inner.send(record, callback);
    }
    var named = feeder.commits.withWriter(feeder.commits.withInput(record, store::input));
    return feeder.producer(inner).send(named, feeder.commits.sending(record, callback));
  }

  private static boolean isStopped(ThreadContext threadContext) {
    for (var listener : threadContext.perRecord().stopsProducer) {
      if (listener.stopsProducer()) {
        return true;
      }
    }
    return false;
  }

  private static ProducerFencedException fenced() {
    return new ProducerFencedException("An earlier commit has failed, or its outcome is unknown");
  }

  @SuppressWarnings("unchecked")
  private void commitStep(ThreadContext threadContext, Method method, Object[] args)
      throws Throwable {

    try {
      if (isInDoubt || isStopped(threadContext)) {
        throw fenced();
      }
      if (method.getName().equals("sendOffsetsToTransaction")) {
        var offsets = new HashMap<>((Map<TopicPartition, OffsetAndMetadata>) args[0]);
        threadContext.emit(listener -> listener.addingOffsets(offsets, inner));
        threadContext.stores.addEnds(offsets);
        args[0] = offsets;
      }
      threadContext.stores.checkReads(ProducerFencedException::new);
      if (method.getName().equals("commitTransaction")) {
        threadContext.emit(ThreadListener::committing);
      }
      forward(method, args);
    } catch (RuntimeException | Error e) {
      isInDoubt = true;
      threadContext.aborted("its commit failed, or its outcome is unknown");
      threadContext.mustRejoin = true;
      throw e;
    }
  }
}

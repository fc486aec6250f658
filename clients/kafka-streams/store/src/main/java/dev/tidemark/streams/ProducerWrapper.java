package dev.tidemark.streams;

import java.lang.reflect.Method;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;

/**
 * Wraps a stream thread's producer, to see changelog records and the outcome of commits. Streams
 * calls a store's {@code commit} even after some commits that failed, so the store cannot rely on
 * that.
 */
final class ProducerWrapper extends ForwardingProxy<Producer<byte[], byte[]>> {
  /**
   * A commit has failed, and may be under way still. Streams would try it again or write on, which
   * Kafka's producer answers by ending the thread, and then by never closing.
   */
  private boolean isInDoubt;

  private ProducerWrapper(Producer<byte[], byte[]> inner) {
    super(inner);
  }

  static Producer<byte[], byte[]> around(Producer<byte[], byte[]> producer) {
    return new ProducerWrapper(producer).as(Producer.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    var threadContext = ThreadContext.current();
    try {
      return threadContext == null ? forward(method, args) : observe(threadContext, method, args);
    } catch (KafkaException e) {
      if (threadContext != null) {
        threadContext.closes.noteProducerFailure();
      }
      if (!hasEnded(e)) {
        throw e;
      }
      // In a send, Streams looks only at the cause.
      throw method.getName().equals("send") ? new KafkaException(ended(e)) : ended(e);
    }
  }

  /** A broker that has timed the transaction out says this. Streams would end the thread. */
  private static boolean hasEnded(Exception e) {
    return e instanceof InvalidTxnStateException
        || (e != null && e.getCause() instanceof InvalidTxnStateException);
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
        if (!threadContext.closes.hasFailed()) {
          inner.beginTransaction();
        }
      }
      case "send" -> {
        if (threadContext.closes.hasFailed()) {
          return CompletableFuture.failedFuture(fenced());
        }
        if (isInDoubt) {
          // As Kafka's producer reports it in a send.
          throw new KafkaException(fenced());
        }
        var record = (ProducerRecord<byte[], byte[]>) args[0];
        if (!threadContext.worker.transactional) {
          threadContext.unflushed = inner;
        }
        var callback = args.length > 1 ? (Callback) args[1] : null;
        return threadContext.send(inner, record, reportingEnd(callback));
      }
      case "flush" -> flush(threadContext);
      case "sendOffsetsToTransaction" -> commitStep(threadContext, method, args);
      case "commitTransaction" -> {
        commitStep(threadContext, method, args);
        threadContext.committed();
      }
      case "abortTransaction", "close" -> {
        threadContext.lose("its transaction was aborted");
        // Streams closes a producer when it gives up all of the thread's tasks.
        threadContext.mustRejoin = !method.getName().equals("close");
        if (method.getName().equals("close")) {
          threadContext.closes.noteProducerClosed();
        }
        forward(method, args);
      }
      default -> {
        return forward(method, args);
      }
    }
    return null;
  }

  private void flush(ThreadContext threadContext) {
    if (threadContext.worker.transactional) {
      inner.flush();
    } else {
      threadContext.flush(inner);
      // Streams commits the input's offsets next.
      threadContext.checkReads();
    }
  }

  private static ProducerFencedException fenced() {
    return new ProducerFencedException("An earlier commit has failed, or its outcome is unknown");
  }

  @SuppressWarnings("unchecked")
  private void commitStep(ThreadContext threadContext, Method method, Object[] args)
      throws Throwable {

    try {
      if (isInDoubt || threadContext.closes.hasFailed()) {
        throw fenced();
      }
      if (method.getName().equals("sendOffsetsToTransaction")) {
        args[0] =
            threadContext.sendingOffsets(inner, (Map<TopicPartition, OffsetAndMetadata>) args[0]);
      }
      threadContext.checkReads();

      forward(method, args);
    } catch (RuntimeException | Error e) {
      isInDoubt = true;
      threadContext.lose("its commit failed, or its outcome is unknown");
      threadContext.mustRejoin = true;
      throw e;
    }
  }
}

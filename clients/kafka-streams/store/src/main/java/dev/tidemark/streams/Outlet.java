package dev.tidemark.streams;

import java.lang.reflect.Method;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;

/**
 * A stream thread's producer. Streams calls a store's {@code commit} even after some commits that
 * failed, so only this can tell what the log holds.
 */
final class Outlet extends Wrapper<Producer<byte[], byte[]>> {
  private Outlet(Producer<byte[], byte[]> inner) {
    super(inner);
  }

  static Producer<byte[], byte[]> around(Producer<byte[], byte[]> producer) {
    return new Outlet(producer).as(Producer.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    var seat = Seat.current();
    try {
      return seat == null ? forward(method, args) : observe(seat, method, args);
    } catch (KafkaException e) {
      // A broker that has timed the transaction out says this. Streams would end the thread.
      if (e instanceof InvalidTxnStateException
          || e.getCause() instanceof InvalidTxnStateException) {
        throw new ProducerFencedException("The broker has ended the transaction: " + e);
      }
      throw e;
    }
  }

  @SuppressWarnings("unchecked")
  private Object observe(Seat seat, Method method, Object[] args) throws Throwable {
    switch (method.getName()) {
      case "send" -> {
        var record = (ProducerRecord<byte[], byte[]>) args[0];
        return inner.send(
            record, seat.sending(record, args.length > 1 ? (Callback) args[1] : null));
      }
      case "commitTransaction" -> commit(seat);
      case "abortTransaction", "close" -> {
        seat.lose("its transaction was aborted");
        // Streams closes a producer when it gives up all of the thread's tasks.
        seat.mustRejoin = !method.getName().equals("close");
        forward(method, args);
      }
      default -> {
        return forward(method, args);
      }
    }
    return null;
  }

  private void commit(Seat seat) {
    try {
      seat.checkReads();
      inner.commitTransaction();
    } catch (RuntimeException | Error e) {
      seat.lose("its commit failed, or its outcome is unknown");
      seat.mustRejoin = true;
      throw e;
    }
    seat.committed();
  }
}

package dev.tidemark.streams;

import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * A stream thread's consumer. It prefetches for what is polled. While the tails are full it polls
 * with every partition paused, so the thread takes no input and yet stays in its group.
 */
final class Intake extends Wrapper<Consumer<byte[], byte[]>> {
  private final Seat seat;
  private Runnable onClose;

  /** Paused by this for the present poll, and not by Streams. */
  private final Set<TopicPartition> heldBack = new HashSet<>();

  private Intake(Consumer<byte[], byte[]> inner, Seat seat, Runnable onClose) {
    super(inner);
    this.seat = seat;
    this.onClose = onClose;
  }

  static Consumer<byte[], byte[]> around(
      Consumer<byte[], byte[]> consumer, Seat seat, Runnable onClose) {
    return new Intake(consumer, seat, onClose).as(Consumer.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    switch (method.getName()) {
      case "poll" -> {
        return poll((Duration) args[0]);
      }
      case "pause" -> heldBack.removeAll((Collection<?>) args[0]);
      case "close" -> {
        try {
          return forward(method, args);
        } finally {
          onClose.run();
          onClose = () -> {};
        }
      }
      default -> {}
    }
    return forward(method, args);
  }

  private ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    seat.take();
    if (!seat.admitsInput()) {
      heldBack.addAll(inner.assignment());
      heldBack.removeAll(inner.paused());
      inner.pause(heldBack);
    }
    try {
      var records = inner.poll(timeout);
      seat.polled(records, inner.groupMetadata().memberId());
      return records;
    } finally {
      if (!heldBack.isEmpty()) {
        heldBack.retainAll(inner.assignment());
        inner.resume(heldBack);
        heldBack.clear();
      }
    }
  }
}

package dev.tidemark.example;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A producer whose commits fail now and then, after Kafka has acknowledged all their records. */
final class FailingCommitProducer extends KafkaProducer<byte[], byte[]> {
  static final String SAYS = "a commit fails: ";

  enum Failure {
    /** As if a newer owner had come. */
    ABORTED,
    /** It times out, and Streams is left to abort it. */
    NEVER_SENT,
    /** It times out, but is committed. */
    ANSWER_LOST,
    /** Streams then tells its stores to commit all the same. */
    ABORTED_AT_CLOSE
  }

  /** One commit in this many fails. 0: none does. */
  static volatile int oneIn;

  /** One commit in this many is sent only after the broker has timed its transaction out. */
  static volatile int lateOneIn;

  /** Whether each failure is followed at once by a rebalance. */
  static volatile boolean rebalances;

  static volatile boolean isClosing;

  /** The kinds of failure alternate. */
  private static int failures = ThreadLocalRandom.current().nextInt(3);

  /** A real producer would finish a commit that has timed out if it were called again. */
  private boolean isAnswerDue;

  private final Duration timeout;

  FailingCommitProducer(Map<String, Object> config) {
    super(config, new ByteArraySerializer(), new ByteArraySerializer());
    timeout = Duration.ofMillis(Long.parseLong(config.get("transaction.timeout.ms").toString()));
  }

  private static synchronized Failure draw() {
    if (isClosing) {
      return Failure.ABORTED_AT_CLOSE;
    }
    return ThreadLocalRandom.current().nextInt(oneIn) == 0
        ? Failure.values()[failures++ % 3]
        : null;
  }

  @Override
  public void beginTransaction() {
    isAnswerDue = false;
    super.beginTransaction();
  }

  @Override
  public void commitTransaction() {
    if (isAnswerDue) {
      isAnswerDue = false;
      return;
    }
    if (lateOneIn > 0 && ThreadLocalRandom.current().nextInt(lateOneIn) == 0) {
      // Simulates a process pause at this point, which random faults seldom hit.
      flush();
      System.out.println(SAYS + "LATE");
      Wait.pause(timeout.plusMillis(1500));
    }
    Failure failure = draw();
    if (failure == null) {
      super.commitTransaction();
      return;
    }
    flush();
    if (failure == Failure.ANSWER_LOST) {
      super.commitTransaction();
      isAnswerDue = true;
    } else if (failure != Failure.NEVER_SENT) {
      abortTransaction();
    }
    System.out.println(SAYS + failure);
    FaultyClientSupplier.isRebalanceDue = rebalances;
    throw switch (failure) {
      case ABORTED, ABORTED_AT_CLOSE -> new ProducerFencedException("on purpose");
      case NEVER_SENT, ANSWER_LOST -> new TimeoutException("on purpose");
    };
  }
}

package dev.tidemark.example;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A producer whose commits fail now and then, after Kafka has acknowledged all their records.
 * Without transactions, sends fail instead.
 */
final class FailingCommitProducer extends KafkaProducer<byte[], byte[]> {
  static final String SAYS = "a commit fails: ";

  /** Without transactions, this many sends count as one commit. */
  private static final int SENDS_PER_COMMIT = 200;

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

  /** Null without transactions. */
  private final Duration timeout;

  FailingCommitProducer(Map<String, Object> config) {
    super(config, new ByteArraySerializer(), new ByteArraySerializer());
    timeout =
        config.containsKey("transactional.id")
            ? Duration.ofMillis(Long.parseLong(config.get("transaction.timeout.ms").toString()))
            : null;
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback callback) {
    var random = ThreadLocalRandom.current();
    if (timeout != null || random.nextInt(oneIn * SENDS_PER_COMMIT) != 0) {
      return super.send(record, callback);
    }
    var failure = random.nextBoolean() ? Failure.NEVER_SENT : Failure.ANSWER_LOST;
    if (failure == Failure.ANSWER_LOST) {
      super.send(record, null);
    }
    System.out.println(SAYS + failure);
    var error = new TimeoutException("on purpose");
    callback.onCompletion(null, error);
    return CompletableFuture.failedFuture(error);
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

package dev.tidemark.streams.fencing;

import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.ProducerInternals;
import dev.tidemark.streams.internals.WrappedProducers;
import java.lang.reflect.Method;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a late {@code EndTxn} request from ending a producer's next transaction (KAFKA-17754).
 *
 * <p>Kafka's producer repeats that request if its connection closes, and the first one may still
 * arrive. Without transaction version 2 all transactions have the same producer epoch, so the
 * broker cannot tell which one it is for. So if any connection has closed while a transaction
 * ended, the next one begins under a new epoch. Only the stream thread uses this.
 */
public final class EpochGuard extends ForwardingProxy<Producer<byte[], byte[]>> {
  private static final Logger LOG = LoggerFactory.getLogger(EpochGuard.class);

  /** It is {@code inner}, or inside that. */
  private final KafkaProducer<?, ?> kafkas;

  private final ProducerInternals internals;
  private final Metric closedConnections;

  /** A call that ends the transaction has thrown, and its request may be repeated unseen. */
  private boolean isEnding;

  private boolean awaitsEpoch;

  /** Why the producer got no new epoch, or null. It then begins no further transaction. */
  private RuntimeException failure;

  private EpochGuard(Producer<byte[], byte[]> inner, KafkaProducer<?, ?> kafkas) {
    super(inner);
    this.kafkas = kafkas;
    internals = new ProducerInternals(kafkas);
    closedConnections =
        kafkas.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-close-total"))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("This build of Kafka is not supported"));
  }

  /** For a producer with transactions. Throws if the job's wrapper hides Kafka's producer. */
  public static Producer<byte[], byte[]> around(Producer<byte[], byte[]> producer) {
    var kafkas = WrappedProducers.unwrap(producer);
    if (kafkas == null || !new ProducerInternals(kafkas).isTransactional()) {
      Utils.closeQuietly(producer, "the job's producer");
      throw new ConfigException(
          "The job's KafkaClientSupplier has made a %s, in which Tidemark cannot find exactly one KafkaProducer, with transactions. It needs that one to keep a late commit request from counting a record twice. Keep the KafkaProducer in a field of the wrapper, or extend KafkaProducer"
              .formatted(producer.getClass().getName()));
    }
    return new EpochGuard(producer, kafkas).as(Producer.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    switch (method.getName()) {
      case "beginTransaction" -> awaitEpoch();
      case "commitTransaction", "abortTransaction" -> {
        endTransaction(method, args);
        return null;
      }
      default -> {}
    }
    return forward(method, args);
  }

  private void endTransaction(Method method, Object[] args) throws Throwable {
    var epoch = internals.epoch();
    // A request that times out closes its connection too.
    var closed = closedConnections.metricValue();
    boolean isRetry = isEnding;
    isEnding = true;
    forward(method, args);
    isEnding = false;
    boolean mayBeLate = isRetry || !closed.equals(closedConnections.metricValue());
    // With transaction version 2, the end of each transaction raises the epoch.
    if (mayBeLate && epoch.equals(internals.epoch())) {
      LOG.info("A request to end the last transaction may arrive late: raising the epoch");
      try {
        internals.requestEpoch(epoch);
        awaitsEpoch = true;
        // This wakes the producer's thread, and has no record to wait for.
        kafkas.flush();
      } catch (KafkaException | IllegalStateException e) {
        // The transaction has ended all the same.
        failure = e;
      }
    }
  }

  private void awaitEpoch() {
    if (awaitsEpoch) {
      awaitsEpoch = false;
      try {
        // While a request for an epoch is pending, this only waits for its outcome.
        kafkas.initTransactions();
      } catch (KafkaException | IllegalStateException e) {
        failure = e;
      }
    }
    if (failure != null) {
      // Streams gives its tasks up and makes a new producer. Any other error would end the thread.
      throw new ProducerFencedException("The producer's epoch cannot be raised: " + failure);
    }
  }
}

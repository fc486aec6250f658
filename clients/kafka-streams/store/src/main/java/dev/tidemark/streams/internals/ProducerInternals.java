package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.internals.BufferPool;
import org.apache.kafka.clients.producer.internals.RecordAccumulator;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.clients.producer.internals.TransactionManager;

/** What fencing needs of Kafka's producer, and that has no setting or method for. */
public record ProducerInternals(KafkaProducer<?, ?> producer) {
  private static final Field MANAGER = field(KafkaProducer.class, "transactionManager");
  private static final Field BATCHES = field(KafkaProducer.class, "accumulator");
  private static final Field SENDER = field(KafkaProducer.class, "sender");
  private static final Field NETWORK = field(Sender.class, "client");
  private static final Field POOL = field(RecordAccumulator.class, "free");
  private static final Field POOL_LOCK = field(BufferPool.class, "lock");
  private static final Field STATE = field(TransactionManager.class, "currentState");

  /** Its class changed its package in Kafka 4.4. */
  private static final Field ID_AND_EPOCH = field(TransactionManager.class, "producerIdAndEpoch");

  /** Null unless the producer is idempotent. */
  private TransactionManager manager() {
    return (TransactionManager) get(MANAGER, producer);
  }

  public boolean isIdempotent() {
    return manager() != null;
  }

  public boolean isTransactional() {
    return isIdempotent() && manager().isTransactional();
  }

  /** Whether a broker has given this idempotent producer an id. */
  public boolean hasId() {
    return manager().hasProducerId();
  }

  public boolean hasFailedLogin() {
    return producer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("failed-authentication-total"))
        .anyMatch(metric -> metric.metricValue() instanceof Double total && total > 0);
  }

  /** The id and the epoch, to compare or to give to {@link #requestEpoch}. */
  public Object epoch() {
    return get(ID_AND_EPOCH, manager());
  }

  public void replaceId(long id, short epoch) {
    try {
      var pair = ID_AND_EPOCH.getType().getConstructor(long.class, short.class);
      set(ID_AND_EPOCH, manager(), pair.newInstance(id, epoch));
    } catch (ReflectiveOperationException e) {
      throw Members.unsupported(e);
    }
  }

  /**
   * Asks for the next epoch as Kafka's producer does after some aborts (KIP-360). The broker then
   * aborts any open transaction of this transactional id, even a successor's. So this is for just
   * after a transaction has ended, which has shown that there is no successor.
   */
  public void requestEpoch(Object epoch) {
    var initializing =
        Arrays.stream(STATE.getType().getEnumConstants())
            .filter(each -> each.toString().equals("INITIALIZING"))
            .findFirst()
            .orElseThrow();
    var request = method(TransactionManager.class, "initializeTransactions", epoch.getClass());
    var manager = manager();
    // The producer's own thread must see the request and the state together.
    synchronized (manager) {
      call(request, manager, epoch);
      set(STATE, manager, initializing);
    }
  }

  /**
   * The producer's own thread asks {@code mayWrite} just before it writes a request to a socket.
   * Requests wait while the answer is no, and their records time out as usual.
   */
  public void guardSockets(BooleanSupplier mayWrite) {
    var sender = get(SENDER, producer);
    var guard =
        new ForwardingProxy<>((KafkaClient) get(NETWORK, sender)) {
          @Override
          public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
            boolean writes = method.getName().equals("poll") && inner.hasInFlightRequests();
            return writes && !mayWrite.getAsBoolean() ? List.of() : forward(method, args);
          }
        };
    set(NETWORK, sender, guard.as(KafkaClient.class));
  }

  private RecordAccumulator batches() {
    return (RecordAccumulator) get(BATCHES, producer);
  }

  public boolean hasIncompleteBatch() {
    return batches().hasIncomplete();
  }

  public BufferPool pool() {
    return (BufferPool) get(POOL, batches());
  }

  public void freeIdleBuffers() {
    var pool = pool();
    var lock = (Lock) get(POOL_LOCK, pool);
    lock.lock();
    try {
      call(method(BufferPool.class, "freeUp", int.class), pool, Integer.MAX_VALUE);
    } finally {
      lock.unlock();
    }
  }
}

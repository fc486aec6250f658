package dev.tidemark.streams.fencing;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Partition;
import dev.tidemark.streams.internals.ProducerInternals;
import dev.tidemark.streams.internals.WrappedProducers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaClientSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Without transactions, the producers of one stream thread's remote stores. The broker keeps epochs
 * for each partition, so the stores that have the same identity share one.
 */
public final class FencedProducers {
  private static final Logger LOG = LoggerFactory.getLogger(FencedProducers.class);

  private record Shared(
      ProducerIdentity identity,
      String member,
      Membership membership,
      FencedProducer producer,
      List<Partition> users) {}

  private final Duration harmlessStall;
  private final Predicate<String> hasMember;
  private final List<Shared> all = new CopyOnWriteArrayList<>();

  /** Null unless the thread's changelogs can be fenced, and it has not ended. */
  private KafkaClientSupplier clients;

  private Map<String, Object> config;

  /** Kafka's producer, inside any wrapper. */
  private KafkaProducer<?, ?> streams;

  private int made;

  /**
   * @param memberTimeout how long the thread can stand still and stay in its group
   * @param hasMember asks the group
   */
  public FencedProducers(Duration memberTimeout, Predicate<String> hasMember) {
    // The last heartbeat may have been a while before the stall.
    harmlessStall = memberTimeout.dividedBy(3);
    this.hasMember = hasMember;
  }

  /** Streams has got the thread's own producer from {@code clients}, with this {@code config}. */
  public synchronized void configure(
      KafkaClientSupplier clients, Map<String, Object> config, Producer<byte[], byte[]> streams) {
    this.streams = WrappedProducers.unwrap(streams);
    if (this.streams != null) {
      this.clients = clients;
      this.config = config;
    } else {
      warnUnfenced("no KafkaProducer is found inside the job's producers");
    }
  }

  private static void warnUnfenced(String why) {
    LOG.warn("Kafka will not refuse a zombie's changelog records, since {}", why);
  }

  /**
   * The producer for as long as {@code user} is owned, or null if that must be Streams' own. Throws
   * {@link Failure}.
   */
  @SuppressWarnings("unchecked")
  public Producer<byte[], byte[]> take(
      ProducerIdentity identity,
      String member,
      Partition user,
      Supplier<List<String>> brokers,
      Duration timeout) {
    var producer = identity == null ? null : share(identity, member, user, brokers.get());
    if (producer == null) {
      return null;
    }
    try {
      producer.takeIdentity(System.nanoTime() + timeout.toNanos());
    } catch (Failure failure) {
      if (producer.isStopped() && all.removeIf(shared -> shared.producer == producer)) {
        producer.close();
        noteNoId();
      }
      throw failure;
    }
    return producer.as(Producer.class);
  }

  /** The job may have turned idempotence off because its brokers refuse it. */
  private synchronized void noteNoId() {
    if (clients != null && !new ProducerInternals(streams).isIdempotent()) {
      clients = null;
      warnUnfenced("enable.idempotence is off, and no broker has given a producer an id");
    }
  }

  private synchronized FencedProducer share(
      ProducerIdentity identity, String member, Partition user, List<String> brokers) {
    for (var shared : all) {
      if (shared.identity.equals(identity)
          && shared.member.equals(member)
          && !shared.producer.isStopped()) {
        shared.users.add(user);
        return shared.producer;
      }
    }
    var inner = clients == null ? null : make(brokers);
    if (inner == null) {
      return null;
    }
    var producer = new FencedProducer(inner, identity);
    var membership =
        all.stream()
            .filter(shared -> shared.member.equals(member))
            .map(Shared::membership)
            .findAny()
            .orElseGet(() -> new Membership(harmlessStall, () -> hasMember.test(member)));
    producer.writeOnlyDuring(membership);
    all.add(new Shared(identity, member, membership, producer, new ArrayList<>(List.of(user))));
    return producer;
  }

  private Producer<byte[], byte[]> make(List<String> brokers) {
    var own = BootstrapServers.withBrokers(config, brokers);
    var clientId = config.get(ProducerConfig.CLIENT_ID_CONFIG) + "-tidemark-" + ++made;
    own.put(ProducerConfig.CLIENT_ID_CONFIG, clientId);
    if (!new ProducerInternals(streams).isIdempotent()) {
      // Each of them can turn idempotence off, and none does by default.
      own.remove(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG);
      own.remove(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION);
      own.remove(ProducerConfig.RETRIES_CONFIG);
    }
    Producer<byte[], byte[]> producer;
    try {
      producer = clients.getProducer(own);
    } catch (KafkaException e) {
      throw new Failure(Failure.Kind.RETRY, "Kafka: " + e);
    }
    var kafkas = WrappedProducers.unwrap(producer);
    if (kafkas != null && kafkas != streams) {
      if (new ProducerInternals(kafkas).isIdempotent()) {
        return producer;
      }
      Utils.closeQuietly(producer, "the changelog's producer");
    }
    clients = null;
    warnUnfenced("the job's KafkaClientSupplier makes no second, idempotent producer for a thread");
    return null;
  }

  public void flush() {
    all.forEach(shared -> shared.producer.flush());
  }

  public void notePoll() {
    all.forEach(shared -> shared.membership.notePoll());
    closeUnused();
  }

  /** Closes those whose stores have all been given up. */
  private void closeUnused() {
    var unused = new ArrayList<Shared>();
    synchronized (this) {
      all.forEach(shared -> shared.users.removeIf(user -> user.failure() != null));
      all.stream().filter(shared -> shared.users.isEmpty()).forEach(unused::add);
      all.removeAll(unused);
    }
    unused.forEach(shared -> shared.producer.close());
  }

  public void close() {
    synchronized (this) {
      clients = null;
      all.forEach(shared -> shared.users.clear());
    }
    closeUnused();
  }
}

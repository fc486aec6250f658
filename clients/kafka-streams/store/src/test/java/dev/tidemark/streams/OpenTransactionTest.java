package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.changelog.GapCheck;
import dev.tidemark.streams.changelog.KafkaChangelogs;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.logging.log4j.LogManager;
import org.apache.logging.log4j.core.LogEvent;
import org.apache.logging.log4j.core.Logger;
import org.apache.logging.log4j.core.appender.AbstractAppender;
import org.junit.jupiter.api.Test;

/** An owner tells a transaction that hangs in its changelog from one that is under way. */
class OpenTransactionTest {
  /** The old end stands for a high watermark that a slow follower holds back. */
  @Test
  void aTransactionWhoseRecordsCannotBeReadYetIsNotTakenForAnEmptyOne() throws Exception {
    var topic = DevCluster.newJob();
    Broker.create(1, topic);
    var clients = new DeposedLeaderTest.OldEnds();
    try (var log =
            new KafkaChangelogs(
                topic, false, clients, Broker.config(), Broker.config(), DevCluster.LIMIT);
        var live = Broker.producer(Map.of("transactional.id", topic))) {
      live.initTransactions();
      live.beginTransaction();
      live.send(new ProducerRecord<>(topic, "k", "")).get();
      log.abortReopenedTransactions(new TopicPartition(topic, 0));
      live.commitTransaction();
    }
    Broker.PRODUCER.send(new ProducerRecord<>(topic, "later", "")).get();
    DevCluster.await("the later record", () -> keys(topic).contains("later"));
    assertEquals(List.of("k", "later"), keys(topic));
  }

  private static List<String> keys(String topic) {
    return Broker.committed(topic).stream().map(record -> record.key()).toList();
  }

  private static KeyValueStore<String, String> newStore() {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    return Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()).build();
  }

  /** Collects the warnings about one job while it is open. */
  private static final class Warnings extends AbstractAppender implements AutoCloseable {
    final List<String> lines = new CopyOnWriteArrayList<>();
    private final Logger logger = (Logger) LogManager.getLogger(GapCheck.class);

    Warnings(String job) {
      super(job, null, null, true, null);
      start();
      logger.addAppender(this);
    }

    @Override
    public void append(LogEvent event) {
      var line = event.getMessage().getFormattedMessage();
      if (line.contains(getName())) {
        lines.add(line);
      }
    }

    @Override
    public void close() {
      logger.removeAppender(this);
    }
  }

  /** It commits during the third look for markers, just after Kafka has answered. */
  @Test
  void theLogDoesNotTellOfTheOwnersOwnTransaction() {
    try (var thread = new FakeStreamThread();
        var warnings = new Warnings(thread.job)) {
      thread.start(newStore()).put("k", "");
      var looks = new AtomicInteger();
      var hasCommitted = new CompletableFuture<Void>();
      thread.log.afterWrittenEnd =
          () -> {
            if (looks.incrementAndGet() == 3) {
              hasCommitted.join();
            }
          };
      DevCluster.await("three looks", () -> looks.get() == 3);
      thread.commit();
      hasCommitted.complete(null);
      DevCluster.await("another", () -> looks.get() > 3);
      assertEquals(List.of(), warnings.lines);
    }
  }

  @Test
  void theLogTellsOfAnotherWriters() {
    try (var thread = new FakeStreamThread();
        var warnings = new Warnings(thread.job)) {
      thread.log.new Writer().send(new ProducerRecord<>("t", 0, 0L, new byte[1], new byte[1]));
      thread.start(newStore());
      DevCluster.await("the warning", () -> !warnings.lines.isEmpty());
    }
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** This broker never looks for transactions that have timed out, so only the job can end one. */
class OverdueTransactionsTest {
  private static final int TIMEOUT_MS = 6000;

  private final String job = DevCluster.newJob();
  private final String changelog = job + "-s-changelog";
  private final Map<String, Object> settings = new HashMap<>();

  /** It has sent a record to {@code topic}. */
  private KafkaProducer<String, String> begin(String id, int timeoutMs, String topic)
      throws Exception {
    var config = new HashMap<>(settings);
    config.putAll(Map.of("transactional.id", id, "transaction.timeout.ms", timeoutMs));
    var producer = Broker.producer(config);
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(topic, "k", "uncommitted")).get();
    return producer;
  }

  @Test
  void aNewOwnerEndsOnlyItsOwnJobsTransactionsAndOnlyOnceTheyHaveTimedOut() throws Exception {
    var never = Map.of("transaction.abort.timed.out.transaction.cleanup.interval.ms", "86400000");
    try (var broker = Broker.start(never);
        var admin = Admin.create(Map.of("bootstrap.servers", broker.bootstrapServers()))) {
      settings.put("bootstrap.servers", broker.bootstrapServers());
      var compacted =
          new NewTopic(changelog, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
      admin
          .createTopics(
              List.of(
                  new NewTopic(job, 1, (short) 1), new NewTopic("other", 1, (short) 1), compacted))
          .all()
          .get();
      DevCluster.await("the topics", () -> admin.listTopics().names().get().size() == 3);
      var lostId = job + "-" + UUID.randomUUID() + "-1";
      var otherId = job + "-eu-" + UUID.randomUUID() + "-1";
      var slow = begin(job + "-" + UUID.randomUUID() + "-2", 600_000, "other");
      var other = begin(otherId, 1000, "other");
      var lost = begin(lostId, TIMEOUT_MS, changelog);
      // As long as a session's timeout takes.
      Thread.sleep(TIMEOUT_MS / 2);
      var hooks = new Hooks();
      var hasStarted = new AtomicBoolean();
      hooks.init = store -> hasStarted.set(true);
      try (var instance =
          new Instance(hooks.topology(job, "other"), Instance.onTidemark(job, settings))) {
        instance.await("the abort", () -> state(admin, lostId) != TransactionState.ONGOING);
        instance.await("the task", hasStarted::get);
        assertEquals(TransactionState.ONGOING, state(admin, otherId));
        slow.commitTransaction();
      } finally {
        List.of(slow, other, lost).forEach(producer -> producer.close(Duration.ZERO));
      }
    }
  }

  private static TransactionState state(Admin admin, String id) throws Exception {
    return admin.describeTransactions(List.of(id)).description(id).get().state();
  }
}

package dev.tidemark.example.payments;

import static dev.tidemark.example.payments.Workload.checksum;

import dev.tidemark.streams.TidemarkStores;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;

/**
 * Scores payments. Each looks its id up, updates its card's profile, reads the card's newest events
 * and adds one. The score depends on every byte that was read, and goes to its task's partition of
 * the output.
 *
 * <p>A record without a key names a stretch of the {@link Workload}'s history to write instead.
 */
public final class PaymentsJob extends ContextualProcessor<byte[], byte[], Integer, Long> {
  /** The score of a payment whose id has been seen, and of a stretch of history. */
  static final long UNSCORED = 0;

  private static final byte[] SEEN = {1};

  /** Where the job keeps its state. */
  public enum Engine {
    ROCKSDB,
    TIDEMARK,
    /** The floor: what Streams and Kafka take by themselves. */
    MEMORY
  }

  private final Workload workload;
  private WindowStore<byte[], byte[]> ids;
  private KeyValueStore<byte[], byte[]> profiles;
  private WindowStore<byte[], byte[]> events;

  private PaymentsJob(Workload workload) {
    this.workload = workload;
  }

  public static String input(String job) {
    return job + "-payments";
  }

  public static Topology topology(String job, String output, Workload workload, Engine engine) {
    var bytes = Serdes.ByteArray();
    var profiles =
        switch (engine) {
          case ROCKSDB -> Stores.persistentKeyValueStore("profiles");
          case TIDEMARK -> TidemarkStores.persistentKeyValueStore("profiles");
          case MEMORY -> Stores.inMemoryKeyValueStore("profiles");
        };
    return new Topology()
        .addSource("payments", bytes.deserializer(), bytes.deserializer(), input(job))
        .addProcessor("score", () -> new PaymentsJob(workload), "payments")
        .addStateStore(windows("ids", workload.idsKeptMs(), 1, engine), "score")
        .addStateStore(Stores.keyValueStoreBuilder(profiles, bytes, bytes), "score")
        .addStateStore(
            windows("events", workload.eventsKeptMs(), workload.newest(), engine), "score")
        .addSink(
            "scores",
            output,
            Serdes.Integer().serializer(),
            Serdes.Long().serializer(),
            (topic, task, score, count) -> Optional.of(Set.of(task)),
            "score");
  }

  private static StoreBuilder<?> windows(String name, long keptMs, int rowsRead, Engine engine) {
    var size = Duration.ofMillis(1);
    var retention = size.plusMillis(keptMs);
    var supplier =
        switch (engine) {
          case ROCKSDB -> Stores.persistentWindowStore(name, retention, size, false);
          case TIDEMARK -> TidemarkStores.persistentWindowStore(name, retention, size, false);
          case MEMORY -> NewestRowsStore.supplier(name, retention.toMillis(), rowsRead);
        };
    return Stores.windowStoreBuilder(supplier, Serdes.ByteArray(), Serdes.ByteArray());
  }

  @Override
  public void init(ProcessorContext<Integer, Long> context) {
    super.init(context);
    ids = context.getStateStore("ids");
    profiles = context.getStateStore("profiles");
    events = context.getStateStore("events");
  }

  @Override
  public void process(Record<byte[], byte[]> record) {
    long score = UNSCORED;
    if (record.key() == null) {
      var stretch = ByteBuffer.wrap(record.value());
      writeHistory(stretch.getLong(), stretch.getLong());
    } else if (isNew(Workload.idOf(record.value()), record.timestamp())) {
      score = score(record.key(), record.value(), record.timestamp());
    }
    context().forward(record.withKey(context().taskId().partition()).withValue(score));
  }

  private boolean isNew(byte[] id, long nowMs) {
    try (var earlier = ids.fetch(id, nowMs - workload.idsKeptMs(), nowMs)) {
      if (earlier.hasNext()) {
        return false;
      }
    }
    ids.put(id, SEEN, nowMs);
    return true;
  }

  private long score(byte[] card, byte[] payment, long nowMs) {
    int profile = checksum(profiles.get(card));
    profiles.put(card, Workload.profile(profile, checksum(payment)));
    long score = profile;
    try (var newest = events.backwardFetch(card, nowMs - workload.eventsKeptMs(), nowMs)) {
      for (int read = 0; read < workload.newest() && newest.hasNext(); read++) {
        var event = newest.next();
        score = Workload.fold(score, event.key, checksum(event.value));
      }
    }
    events.put(card, payment, nowMs);
    return score;
  }

  private void writeHistory(long from, long to) {
    int task = context().taskId().partition();
    for (long event = from; event < to; event++) {
      byte[] card = workload.card(task, (int) (event % workload.cards()));
      byte[] payment = workload.payment(task, event);
      long age = workload.historyEvents() - event;
      events.put(card, payment, Workload.timeMs(event));
      if (age <= workload.idsKeptMs()) {
        ids.put(Workload.idOf(payment), SEEN, Workload.timeMs(event));
      }
      if (age <= workload.cards()) {
        profiles.put(card, Workload.profile(0, checksum(payment)));
      }
    }
  }
}

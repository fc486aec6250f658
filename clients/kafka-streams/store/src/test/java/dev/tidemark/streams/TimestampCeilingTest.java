package dev.tidemark.streams;

import static dev.tidemark.streams.Commands.run;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeSet;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;
import org.apache.kafka.streams.state.WindowStore;
import org.junit.jupiter.api.Test;

/** A changelog that has a window in microseconds, repaired as docs/repair.md says. */
class TimestampCeilingTest {
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";

  /** Puts each key in the window that its value names, and sends on all the keys in the store. */
  private static final class Lister extends ContextualProcessor<String, String, String, String> {
    @Override
    public void process(Record<String, String> record) {
      WindowStore<String, String> store = context().getStateStore("s");
      store.put(record.key(), "v", Long.parseLong(record.value()));
      var keys = new TreeSet<String>();
      try (var rows = store.all()) {
        rows.forEachRemaining(row -> keys.add(row.key.key()));
      }
      context().forward(record.withValue(String.join(" ", keys)));
    }
  }

  private Instance start(WindowBytesStoreSupplier supplier, Properties props) {
    var builder = new StreamsBuilder();
    builder.addStateStore(Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String()));
    builder.<String, String>stream(in).process(Lister::new, "s").to(out);
    return new Instance(builder.build(), props);
  }

  private Instance onTidemark() {
    var supplier = TidemarkStores.persistentWindowStore("s", RETENTION, RETENTION, false);
    return start(supplier, Instance.onTidemark(job, Map.of("session.timeout.ms", 6000)));
  }

  private String keysAfter(Instance instance, String key, long start) {
    int before = Broker.committed(out).size();
    Broker.PRODUCER.send(new ProducerRecord<>(in, key, "" + start));
    instance.await("an answer", () -> Broker.committed(out).size() > before);
    return Broker.committed(out).get(before).value();
  }

  @Test
  void theJobStopsAtTheRecordAndGoesOnOnceItsStoreHasACeiling() throws Exception {
    Broker.create(1, in, out);
    long now = System.currentTimeMillis();
    var rocksDb = Stores.persistentWindowStore("s", RETENTION, RETENTION, false);
    try (var instance = start(rocksDb, Instance.onRocksDb(job, Map.of()))) {
      keysAfter(instance, "a", now - 300_000);
      keysAfter(instance, "bad", now * 1000);
      keysAfter(instance, "b", now);
    }
    var offset = "offset " + Broker.committed(job + "-s-changelog").get(1).offset() + " ";
    Broker.PRODUCER.send(new ProducerRecord<>(in, "c", "" + now));
    try (var instance = onTidemark()) {
      DevCluster.await("its end", () -> instance.death != null || Broker.committed(out).size() > 3);
      assertEquals(List.of(), Broker.committed(out).stream().skip(3).map(r -> r.value()).toList());
      var why = Utils.stackTrace(instance.death);
      assertTrue(why.contains(offset) && why.contains("--timestamp-ceiling"), why);
    }
    var rebuild = "rebuild " + job + "/s.window/0";
    run(rebuild, 5, offset);
    run(rebuild + " --timestamp-ceiling now", 0, "is rebuilt");
    run("verify " + job, 0, "1 agree with the log");
    try (var instance = onTidemark()) {
      instance.await("an answer", () -> Broker.committed(out).size() > 3);
      assertEquals("a b bad c", Broker.committed(out).get(3).value());
    }

    // Now the job replays the record itself. The bad row is as old as the one before it.
    var drop =
        List.of(
            DevCluster.binary(),
            "drop",
            job,
            "--yes",
            "--nodes",
            DevCluster.shared().nodes().get(0));
    assertEquals(0, new ProcessBuilder(drop).start().waitFor());
    try (var instance = onTidemark()) {
      assertEquals("a b bad c d", keysAfter(instance, "d", now + 60_000));
      // Its time is in the future, so it goes only when the nodes drop it, after 15 minutes.
      assertEquals("b bad c d e", keysAfter(instance, "e", now + 599_999));
      assertEquals("d e f", keysAfter(instance, "f", now + 600_000));
      run("verify " + job, 0, "1 agree with the log");
    }
  }
}

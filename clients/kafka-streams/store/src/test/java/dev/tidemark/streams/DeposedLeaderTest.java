package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that is cut off from Kafka's controller goes on giving the end that it knew last. */
class DeposedLeaderTest {
  /** Its admin clients ask a leader that was deposed before the first record. */
  public static final class OldEnds extends DefaultKafkaClientSupplier {
    @Override
    public Admin getAdmin(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getAdmin(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("listOffsets")) {
            var asked = new HashMap<Object, Object>((Map<?, ?>) args[0]);
            asked.replaceAll((partition, spec) -> OffsetSpec.earliest());
            args[0] = asked;
          }
          return forward(method, args);
        }
      }.as(Admin.class);
    }
  }

  /** What a new task commits for a key whose row an earlier owner has logged. */
  private static String lookUp(String engine, Map<String, Object> settings) throws Exception {
    String job = DevCluster.newJob();
    String changelog = job + "-s-changelog";
    String out = job + "-out";
    Broker.create(1, job, job + "-table", changelog, out);
    Broker.PRODUCER.send(new ProducerRecord<>(changelog, "k", "committed")).get();
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "")).get();

    var builder = new StreamsBuilder();
    var table = builder.<String, String>table(job + "-table", Materialized.as("s"));
    var input = builder.<String, String>stream(job);
    input.leftJoin(table, (event, row) -> row == null ? "absent" : row).to(out);
    var props =
        engine.equals("RocksDB")
            ? Instance.onRocksDb(job, settings)
            : Instance.onTidemark(job, settings);
    try (var instance = new Instance(builder.build(), props)) {
      instance.await("its output", () -> !Broker.committed(out).isEmpty());
    }
    return Broker.committed(out).get(0).value();
  }

  /** Expected to fail: see docs/known-issues.md. Only a write reaches the true leader. */
  @ParameterizedTest
  @ValueSource(strings = {"RocksDB", "Tidemark"})
  void onBothEnginesATaskReadsOldRows(String engine) throws Exception {
    assertEquals("committed", lookUp(engine, Map.of()));
    assertEquals("absent", lookUp(engine, Map.of("default.client.supplier", OldEnds.class)));
  }
}

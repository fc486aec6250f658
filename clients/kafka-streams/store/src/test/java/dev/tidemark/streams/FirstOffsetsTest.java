package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** The commit that a task makes before its first record. */
class FirstOffsetsTest {
  /** Only Streams' own admin client gives old ends, so its restore reads nothing. */
  public static final class ShortRestore extends DeposedLeaderTest.OldEnds {
    /** The first offset that each job commits. */
    static final Map<String, OffsetAndMetadata> FIRST = new ConcurrentHashMap<>();

    @Override
    public Admin getAdmin(Map<String, Object> config) {
      boolean isOurs = config.get("client.id").toString().endsWith("tidemark");
      return isOurs ? Admin.create(config) : super.getAdmin(config);
    }

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        public void sendOffsetsToTransaction(
            Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
          offsets.values().forEach(offset -> FIRST.putIfAbsent(group.groupId(), offset));
          super.sendOffsetsToTransaction(offsets, group);
        }
      };
    }
  }

  /** The next owner goes by that end to tell a deposed leader, and a torn transaction. */
  @Test
  void itNamesTheChangelogsEndThoughStreamsHasNotRestoredSoFar() throws Exception {
    var job = DevCluster.newJob();
    var out = job + "-out";
    var changelog = job + "-s-changelog";
    Broker.create(1, job, out, changelog);
    int rows = 3;
    for (int row = 0; row < rows; row++) {
      Broker.PRODUCER.send(new ProducerRecord<>(changelog, "k" + row, "")).get();
    }
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "1")).get();
    var props = Instance.onTidemark(job, Map.of("default.client.supplier", ShortRestore.class));
    try (var instance = new Instance(new Hooks().topology(job, out), props)) {
      instance.await("its output", () -> !Broker.committed(out).isEmpty());
      assertEquals(0, instance.restored.sum());
    }
    var first = ShortRestore.FIRST.get(job);
    assertEquals(0, first.offset());
    var metadata = ByteBuffer.wrap(Base64.getDecoder().decode(first.metadata()));
    assertEquals(rows, metadata.getLong(metadata.limit() - Long.BYTES));
  }
}

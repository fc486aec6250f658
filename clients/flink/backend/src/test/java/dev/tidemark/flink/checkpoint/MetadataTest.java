package dev.tidemark.flink.checkpoint;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.flink.cluster.SnapshotIds;
import dev.tidemark.flink.store.StoreNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.junit.jupiter.api.Test;

class MetadataTest {
  @Test
  void version1IsStillRead() throws IOException {
    var bytes = Files.readAllBytes(Path.of("src/test/resources/metadata-1.bin"));
    var metadata =
        Metadata.<Long>read(new DataInputDeserializer(bytes), getClass().getClassLoader());
    var schema = metadata.schemas().get(0);
    assertEquals(new StoreNames("fraud", "score"), metadata.names());
    assertEquals(4, metadata.layout().groupsPerShard());
    assertTrue(metadata.hasOldRows() && schema.hasTtl());
    assertEquals(new SnapshotIds(77), metadata.owner());
    assertEquals(KeyGroupRange.of(8, 15), schema.keyGroups());
    assertEquals("count", schema.meta().getName());
    assertEquals(
        LongSerializer.INSTANCE,
        metadata.serializers().getKeySerializerSnapshot().restoreSerializer());
  }
}

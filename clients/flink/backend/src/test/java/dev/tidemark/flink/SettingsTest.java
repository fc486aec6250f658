package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.Shards;
import dev.tidemark.flink.config.TidemarkOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.configuration.HighAvailabilityOptions;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsTest {
  @AutoClose private final TestJob job = new TestJob();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      tidemark.job             | ' '      | set tidemark.job
      tidemark.job             | my job   | a name has 1 to 249
      tidemark.nodes           | ' '      | tidemark.nodes takes one address or more
      tidemark.nodes           | a:port   | tidemark.nodes takes one address or more
      tidemark.shard           | 4        | tidemark.shard is no setting
      tidemark.shards          | 0        | tidemark.shards must be at least 1
      tidemark.shards          | many     | tidemark.shards
      tidemark.memory          | 256      | tidemark.memory must be at least
      tidemark.sync            | heap     | tidemark.sync
      tidemark.request.timeout | 0s       | tidemark.request.timeout must be above 0
      tidemark.token.file      | /no/file | tidemark.token.file
      state.changelog.enabled  | true     | does not work with state.changelog.enabled
      execution.checkpointing.file-merging.enabled | true | does not work with execution.checkpointing.file-merging
      """)
  void aBadSettingStopsTheJobWithItsCause(String name, String value, String cause) {
    job.config.setString(name, value);
    var thrown = assertThrows(IllegalConfigurationException.class, job::backend);
    assertTrue(thrown.getMessage().contains(cause), thrown.getMessage());
  }

  /**
   * Flink would end the job if the JobManager threw, and discard the checkpoints that it has
   * recovered.
   */
  @ParameterizedTest
  @CsvSource({
    "tidemark.shard,4",
    "tidemark.job,' '",
    "tidemark.sync,heap",
    "tidemark.hedge.after,x"
  })
  void withHighAvailabilityABadSettingFailsOnlyTheTasks(String name, String value)
      throws Exception {
    job.config.set(HighAvailabilityOptions.HA_MODE, "zookeeper").setString(name, value);
    job.backend().createCheckpointStorage(job.id).initializeLocationForCheckpoint(1);
    assertFails(name, job::sync);
    assertFails(name, job::async);
  }

  /** The adaptive scheduler makes the backend again at each restart. */
  @Test
  void aFileThatIsMissingAtARestartFailsOnlyTheTasks(@TempDir Path folder) throws Exception {
    var token = Files.writeString(folder.resolve("token"), "secret");
    job.config.set(TidemarkOptions.TOKEN_FILE, token.toString());
    job.backend();
    Files.delete(token);
    job.backend().createCheckpointStorage(job.id);
    assertFails("tidemark.token.file", job::sync);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a:1,b:2", " a:1, b:2 ", "a:1;b:2", "[a:1, b:2]"})
  void nodesMayBeListedInAnyUsualWay(String nodes) {
    job.config.setString("tidemark.nodes", nodes);
    assertEquals(List.of("a:1", "b:2"), new Settings(job.config).client(0).seeds());
  }

  @Test
  void shardsThatDoNotFitAreRefusedWithThoseThatDo() {
    job.config.set(TidemarkOptions.SHARDS, 5);
    assertFails("These do: [1, 2, 3, 4, 6, 12]", job::sync);
    assertFails("needs tidemark.shards", () -> Shards.of(null, 2048, 0, KeyGroupRange.of(0, 2047)));
  }

  /** SQL makes one for an aggregate without a key. */
  @Test
  void aGlobalOperatorHasOneShardWhateverTheSetting() {
    var only = KeyGroupRange.of(0, 0);
    assertEquals(List.of(new Shards.Part(0, only)), Shards.of(4, 1, 0, only).parts());
  }

  @Test
  void syncOperatorsMayStayOnRocksDb() throws Exception {
    job.config.setString("tidemark.sync", "rocksdb");
    assertEquals("rocksdb", job.sync().getBackendTypeIdentifier());
    assertEquals("tidemark", job.async().backend.getBackendTypeIdentifier());
  }

  @Test
  void aListsKeyThatIsTooLongFailsWithItsStatesName() throws Exception {
    var subtask = job.sync();
    subtask.setCurrentKey(1);
    var state =
        subtask.getPartitionedState(
            "x".repeat(17 << 10),
            StringSerializer.INSTANCE,
            new ListStateDescriptor<>("photo", byte[].class));
    assertFails("could not write the state photo: a key of", () -> state.add(new byte[1]));
    assertNull(state.get());
  }
}

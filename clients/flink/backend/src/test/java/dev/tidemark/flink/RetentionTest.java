package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.config.TidemarkOptions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the nodes keep of states with a TTL. */
class RetentionTest {
  @AutoClose private final TestJob job = new TestJob();

  private static StateTtlConfig.Builder ttl(long ms) {
    return StateTtlConfig.newBuilder(Duration.ofMillis(ms));
  }

  private static ListState<Integer> list(
      AbstractKeyedStateBackend<Integer> subtask, int key, StateTtlConfig.Builder ttl)
      throws Exception {
    var descriptor = new ListStateDescriptor<>("list", Integer.class);
    if (ttl != null) {
      descriptor.enableTimeToLive(ttl.build());
    }
    subtask.setCurrentKey(key);
    return subtask.getPartitionedState("", StringSerializer.INSTANCE, descriptor);
  }

  private static List<Integer> storedKeys(AbstractKeyedStateBackend<Integer> subtask) {
    return subtask.getKeys("list", "").sorted().toList();
  }

  @Test
  void rowsAreDroppedByTheLatestTtlAndALongerOneBringsNoneBack() throws Exception {
    var subtask = job.sync();
    list(subtask, 1, ttl(100)).add(0);
    job.pass(100);
    list(subtask, 2, ttl(100)).add(0);
    subtask = job.sync(job.checkpoint(subtask, 1));
    var third = list(subtask, 3, ttl(1000));
    job.pass(999);
    third.add(0);
    assertEquals(List.of(2, 3), storedKeys(subtask));
    job.pass(1);
    third.add(0);
    assertEquals(List.of(3), storedKeys(subtask));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClockThatIsAheadForAWhileDropsNoRow(boolean isAheadAtTheStart) throws Exception {
    var hour = ttl(3_600_000);
    var subtask = job.sync();
    list(subtask, 1, hour).add(7);
    job.clock.addAndGet(7_200_000);
    if (isAheadAtTheStart) {
      subtask = job.sync(job.checkpoint(subtask, 1));
    }
    list(subtask, 2, hour).add(0);
    job.clock.addAndGet(-7_200_000);
    subtask = job.sync(job.checkpoint(subtask, 2));
    Assertions.assertIterableEquals(List.of(7), list(subtask, 1, hour).get());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void removingATtlKeepsRowsThatPassedItWhileTheJobWasDown(int newShards) throws Exception {
    assumeTrue(TestJob.MIGRATES_TTL);
    var subtask = job.sync();
    for (int key = 0; key < 50; key++) {
      list(subtask, key, ttl(1)).addAll(List.of(key, -key));
    }
    var checkpoint = job.checkpoint(subtask, 1);
    job.pass(10);
    job.config.set(TidemarkOptions.SHARDS, newShards);
    subtask = job.sync(checkpoint);
    job.pass(10);
    for (int key = 0; key < 50; key++) {
      Assertions.assertIterableEquals(List.of(key, -key), list(subtask, key, null).get());
    }
  }

  @Test
  @Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aListThatWasTooLongForTheCacheIsReplacedAfterItsRowsHaveBeenDropped() throws Exception {
    var subtask = job.sync();
    list(subtask, 1, ttl(100)).addAll(Collections.nCopies(400_000, 0));
    job.checkpoint(subtask, 1);
    list(subtask, 1, ttl(100)).get();
    job.pass(100);
    list(subtask, 2, ttl(100)).add(0);
    assertEquals(List.of(2), storedKeys(subtask));
    list(subtask, 1, ttl(100)).update(List.of(7));
    Assertions.assertIterableEquals(List.of(7), list(subtask, 1, ttl(100)).get());
  }

  @Test
  void eachStateOfAShardExpiresByItsOwnTtlAndOnlyOnceItIsRegistered() throws Exception {
    var other = new ValueStateDescriptor<>("other", Integer.class);
    other.enableTimeToLive(ttl(3_600_000).build());
    var subtask = job.sync();
    list(subtask, 1, ttl(100)).add(7);
    subtask.getPartitionedState("", StringSerializer.INSTANCE, other).update(0);

    subtask = job.sync(job.checkpoint(subtask, 1));
    subtask.setCurrentKey(2);
    var value = subtask.getPartitionedState("", StringSerializer.INSTANCE, other);
    job.pass(100);
    value.update(0);
    assertEquals(3, job.storedRows(job.checkpoint(subtask, 2)));

    list(subtask, 2, ttl(100));
    value.update(1);
    assertEquals(2, job.storedRows(job.checkpoint(subtask, 3)));
    assertEquals(List.of(), storedKeys(subtask));
  }

  @BeforeEach
  void useFewShards() {
    // Each shard has a time of its own, which only its writes move.
    job.config.set(TidemarkOptions.SHARDS, 1);
  }

  @Test
  void withoutBackgroundCleanupRowsStayUntilACanonicalSavepointLeavesThemOut() throws Exception {
    var ttl = ttl(100).disableCleanupInBackground().cleanupFullSnapshot();
    var subtask = job.sync();
    list(subtask, 1, ttl).add(0);
    job.clock.addAndGet(100);
    list(subtask, 2, ttl).add(0);
    assertEquals(List.of(1, 2), storedKeys(subtask));
    assertEquals(List.of(2), storedKeys(job.sync(TestJob.canonicalSavepoint(subtask))));
  }

  @Test
  void aStateThatOnlyOneSubtaskHasMigratedSurvivesAScaleIn() throws Exception {
    assumeTrue(TestJob.MIGRATES_TTL);
    job.config.set(TidemarkOptions.SHARDS, 2);
    var whole = job.sync();
    for (int key = 0; key < 50; key++) {
      list(whole, key, null).addAll(List.of(key, -key));
    }
    var plain = job.checkpoint(whole, 1);
    var migrated = job.sync(0, 2, plain);
    list(migrated, storedKeys(migrated).get(0), ttl(100));
    var joined = job.sync(job.checkpoint(migrated, 2), job.checkpoint(job.sync(1, 2, plain), 2));
    TestJob.assertFails("only a part of the state list is migrated", joined::savepoint);
    var again = job.sync(job.checkpoint(joined, 3));
    for (int key = 0; key < 50; key++) {
      list(again, key, ttl(100)).add(7);
      Assertions.assertIterableEquals(List.of(key, -key, 7), list(again, key, ttl(100)).get());
    }
  }

  @Test
  void aSavepointOutlastsAChangeOfTtlAndTheFirstCheckpoint() throws Exception {
    var subtask = job.sync();
    list(subtask, 1, ttl(60_000)).add(7);
    subtask = job.sync(job.checkpoint(subtask, 1));
    var options = TestJob.options(SavepointType.savepoint(SavepointFormatType.NATIVE));
    var savepoint = subtask.snapshot(2, 0, TestJob.streams(), options);
    list(subtask, 1, ttl(120_000));
    job.checkpoint(subtask, 3);
    Releases.flush();
    assertEquals(List.of(1), storedKeys(job.sync(TestJob.finish(savepoint))));
  }
}

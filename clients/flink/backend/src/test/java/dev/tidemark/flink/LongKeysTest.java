package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.flink.config.TidemarkOptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values, maps and timers whose keys are about as long as a row's may be, or far longer. */
class LongKeysTest {
  @AutoClose private final TestJob job = new TestJob();
  @AutoClose private final TestJob rocksDb = new TestJob();

  @ParameterizedTest
  @ValueSource(ints = {-126, 0, 100_000})
  void theyOutlastARestartACopyAndAVisitToRocksDb(int moreBytes) throws Exception {
    rocksDb.config.set(TidemarkOptions.SYNC, TidemarkOptions.SyncState.ROCKSDB);
    var expected = new LongestKeys(rocksDb.sync(), moreBytes).write(1);
    var subtask = job.sync();
    assertEquals(expected.read(), new LongestKeys(subtask, moreBytes).write(1).read());

    subtask = job.sync(job.checkpoint(subtask, 1));
    assertEquals(expected.write(2).read(), new LongestKeys(subtask, moreBytes).write(2).read());

    job.config.set(TidemarkOptions.SHARDS, 1);
    subtask = job.sync(job.checkpoint(subtask, 2));
    assertEquals(expected.write(3).read(), new LongestKeys(subtask, moreBytes).write(3).read());

    for (var backend : new String[] {"rocksdb", "tidemark"}) {
      job.config.setString("tidemark.sync", backend);
      subtask = job.sync(TestJob.canonicalSavepoint(subtask));
      assertEquals(expected.read(), new LongestKeys(subtask, moreBytes).read());
    }
  }
}

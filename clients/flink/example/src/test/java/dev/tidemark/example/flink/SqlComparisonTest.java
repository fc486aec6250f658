package dev.tidemark.example.flink;

import java.util.List;
import org.junit.jupiter.api.Test;

/** On real processes and the shaded jar. The comparison throws if any result differs. */
class SqlComparisonTest {
  @Test
  void sqlGivesTheResultsThatItGivesOnRocksDb() throws Exception {
    var words =
        "--events 30000 --on rocksdb,tidemark,tidemark-sync --dir target/trials tidemark.shards=4";
    SqlComparison.run(List.of(words.split(" ")), memoryMib -> FlinkCluster.Plan.small());
  }

  @Test
  void soItDoesIfANodeAndTheTaskManagersAreKilled() throws Exception {
    var words =
        "--events 200000 --kills 2 --queries interval-join --on rocksdb,tidemark --dir target/trials";
    SqlComparison.run(List.of(words.split(" ")));
  }
}

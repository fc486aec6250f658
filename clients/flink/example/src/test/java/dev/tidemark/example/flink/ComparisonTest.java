package dev.tidemark.example.flink;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** On real processes and the shaded jar. The comparison throws if any result differs. */
class ComparisonTest {
  @Test
  void sqlGivesTheResultsThatItGivesOnRocksDb() throws Exception {
    var backends = Backend.available().stream().filter(Backend::needsNodes).map(Backend::toString);
    var words =
        "--events 30000 --on rocksdb,%s --dir target/trials tidemark.shards=4"
            .formatted(backends.collect(Collectors.joining(",")));
    Comparison.sql(List.of(words.split(" ")), memoryMib -> FlinkCluster.Plan.small());
  }

  @Test
  void soDoThePatterns() throws Exception {
    var words = "--events 5000 --dir target/trials";
    Comparison.patterns(List.of(words.split(" ")), memoryMib -> FlinkCluster.Plan.small());
  }

  @Test
  void soItDoesIfANodeAndTheTaskManagersAreKilled() throws Exception {
    var words =
        "--events 200000 --kills 2 --queries interval-join --on rocksdb,%s --dir target/trials"
            .formatted(Backend.preferred());
    Comparison.sql(List.of(words.split(" ")), Comparison::timed);
  }
}

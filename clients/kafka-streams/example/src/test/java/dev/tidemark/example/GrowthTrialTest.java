package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.example.pipeline.Pipeline;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrowthTrialTest {
  /** The run throws if the outputs differ. */
  @Test
  void afterARollbackAndASplitEachOperatorsOutputIsRocksDbs() throws Exception {
    String words =
        "--dir target/trials --cards 1000 --backlog 2000 --spacing-ms 200 --rate 50"
            + " --storage-latency 0ms repartition.purge.interval.ms=100";
    var arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.addAll(List.of("--java", LocalCluster.SMALL_JVM));
    var result = GrowthTrial.run(arguments);
    assertTrue(result.counted(GrowthTrial.IN_FLIGHT) > 0);
    for (String output : Pipeline.OUTPUTS) {
      assertTrue(result.counted("values compared: " + output) > 100, output);
    }
  }
}

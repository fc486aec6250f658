package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.example.pipeline.Pipeline;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelineTrialTest {
  /** The run throws if the outputs differ. */
  @Test
  void afterAKillEachOperatorsOutputIsRocksDbs() throws Exception {
    String words =
        "--dir target/trials --cards 1000 --backlog 2000 --rate 50 --events kill"
            + " --broker transaction.abort.timed.out.transaction.cleanup.interval.ms=500"
            + " tidemark.memory.bytes=2000000";
    var arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.addAll(List.of("--java", LocalCluster.SMALL_JVM));
    var result = PipelineTrial.run(arguments);
    for (String output : Pipeline.OUTPUTS) {
      assertTrue(result.counted("values compared: " + output) > 100, output);
    }
  }
}

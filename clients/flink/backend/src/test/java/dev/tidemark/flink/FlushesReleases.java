package dev.tidemark.flink;

import dev.tidemark.flink.cluster.Releases;
import org.junit.jupiter.api.AfterAll;

/** Or the JVM's exit would wait for releases to a node that has been stopped by then. */
public interface FlushesReleases {
  @AfterAll
  static void flushReleases() {
    Releases.flush();
  }
}

package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A runtime from jlink may lack the module jdk.management, which Kafka's clients do not need. */
class TrimmedRuntimeTest {
  public static void main(String[] args) {
    DirectMemory.check(1L << 40);
  }

  @Test
  void theLimitOnDirectMemoryIsFoundWithoutHotSpotsOptions() throws Exception {
    var process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--limit-modules=java.se,jdk.unsupported",
                "-XX:MaxDirectMemorySize=3g",
                "--class-path=" + System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();
    var said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertTrue(said.contains(" 3072 MiB"), said);
  }
}

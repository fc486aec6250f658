package dev.tidemark.streams;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code tidemark} on the tests' nodes and broker. */
final class Commands {
  private Commands() {}

  /** Fails unless the command exits with {@code code} and prints {@code saying}. */
  static void run(String command, int code, String saying) {
    var args = new ArrayList<>(List.of((DevCluster.binary() + " " + command).split(" ")));
    args.addAll(List.of("--nodes", DevCluster.shared().nodes().get(0), "--kafka", Broker.ADDRESS));
    assertDoesNotThrow(
        () -> {
          var process = new ProcessBuilder(args).redirectErrorStream(true).start();
          var said = new String(process.getInputStream().readAllBytes(), UTF_8);
          assertTrue(process.waitFor() == code && said.contains(saying), said);
        });
  }
}

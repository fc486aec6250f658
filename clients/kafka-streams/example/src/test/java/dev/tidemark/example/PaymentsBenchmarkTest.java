package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.example.payments.PaymentsJob.Engine;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PaymentsBenchmarkTest {
  /** The run throws at the first wrong score. The client's memory is an eighth of the state. */
  @Test
  void everyStoreGivesEveryPaymentTheSameScore() throws Exception {
    String words =
        "--dir target --state-megabytes 32 --depth 30 --turns 1 --warm-up 1 --seconds 3"
            + " --paced-seconds 1 tidemark.memory.bytes=4194304";
    var results = PaymentsBenchmark.run(List.of(words.split(" ")));
    assertEquals(Set.of(Engine.values()), results.keySet());
    // Each of four tasks gets a backlog of 4,000 payments twice, however slow the machine is.
    results.forEach((engine, result) -> assertTrue(result.checked() > 32_000, engine.name()));
  }
}

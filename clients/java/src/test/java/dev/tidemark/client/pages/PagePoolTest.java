package dev.tidemark.client.pages;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DirectMemory;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PagePoolTest {
  private static final long BUDGET_BYTES = 32 << 20;

  /** In a JVM of its own, whose pools may have just that budget. */
  public static void main(String[] args) throws Exception {
    var budget = new AtomicLong();
    var pool = new PagePool(BUDGET_BYTES, budget::set);
    var foreign = ByteBuffer.allocateDirect(62 << 20);
    assertFalse(pool.take().buffer().isDirect());
    assertEquals(Constants.HEAP_BYTES, budget.get());
    try (var others = new DirectMemory()) {
      assertTrue(others.tryTake(BUDGET_BYTES), "the refused slab still counts");
    }
    Reference.reachabilityFence(foreign);
    foreign = null;
    Thread.sleep(Constants.FIRST_RETRY_NANOS / 1_000_000 + 100);
    assertTrue(pool.take().buffer().isDirect(), "it did not try again");
    assertEquals(BUDGET_BYTES, budget.get());
  }

  @Test
  void aSlabThatTheJvmRefusesIsNotCountedAndIsAskedForAgain() throws Exception {
    var process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:MaxDirectMemorySize=64m",
                "--class-path=" + System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();
    var said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), said);
  }
}

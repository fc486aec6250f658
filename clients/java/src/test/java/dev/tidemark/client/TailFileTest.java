package dev.tidemark.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While object storage is away, what a primary has applied waits in a temporary file. */
@EnabledOnOs(OS.LINUX)
class TailFileTest {
  private static final int MEMORY_BYTES = 1 << 20;
  private static final int FILE_BYTES = 4 * MEMORY_BYTES;
  private static final int VALUE_BYTES = 5000;
  private static final int ROWS_PER_MEMORY = MEMORY_BYTES / VALUE_BYTES;

  @TempDir Path folder;

  private final String job = DevCluster.newJob();
  private DevCluster dev;
  private TestOwner owner;
  private int rows;

  private void start(long memoryBytes, String arguments) {
    dev = new DevCluster(arguments.split(" "));
    var spill = new SpillConfig(folder, FILE_BYTES);
    owner = new TestOwner(new Client(dev.config(memoryBytes), () -> false, spill), job, 0);
  }

  /** A node takes writes only while it has its lease. */
  private void startWithoutStorage() {
    start(MEMORY_BYTES, "--nodes=1 -- --threads=2 --lease=5m");
    dev.signalStorage("STOP");
  }

  @AfterEach
  void stop() {
    owner.close();
    dev.close();
  }

  private static String value(int row) {
    return "%05d".formatted(row).repeat(VALUE_BYTES / 5);
  }

  private void writeRow() {
    owner.put("k" + rows, value(rows++)).commit();
  }

  /** As a job does, which takes no input while the tails are full. */
  private void write(int count) {
    while (rows < count) {
      DevCluster.await("room", () -> !owner.client.memory().isFull());
      writeRow();
    }
  }

  private void assertRows(TestOwner reader) {
    reader.partition.state.evict(1);
    reader.partition.state.evict(1);
    for (int row = 0; row < rows; row++) {
      assertEquals(value(row), reader.get("k" + row));
    }
    assertEquals(rows, reader.keys(Range.ALL).size());
  }

  private void assertDurable() {
    assertTrue(owner.partition.flush(DevCluster.LIMIT));
    DevCluster.await("the file's end", () -> SpillFiles.in(folder).isEmpty());
    try (var next = new TestOwner(dev.config(64 << 20), job)) {
      assertRows(next);
    }
  }

  @Test
  void tailsOutgrowTheMemoryUntilThePrivateFileIsFull() throws IOException {
    startWithoutStorage();
    write(4 * ROWS_PER_MEMORY);
    while (rows < 6 * ROWS_PER_MEMORY) {
      writeRow();
    }
    assertTrue(owner.partition.drain(DevCluster.LIMIT));
    assertRows(owner);
    assertTrue(owner.client.memory().isFull());
    var file = SpillFiles.in(folder).orElseThrow();
    assertTrue(Files.size(file) <= FILE_BYTES, Files.size(file) + " bytes");
    assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
    assertEquals(List.of(), List.of(folder.toFile().list()));
    dev.signalStorage("CONT");
    assertDurable();
  }

  /** Or a move would replay all that the file has. */
  @Test
  void whatThePrimaryLacksStaysInMemory() {
    start(MEMORY_BYTES, "--nodes=1 -- --threads=2");
    owner.partition.limitSending(0);
    while (rows < 2 * ROWS_PER_MEMORY) {
      writeRow();
    }
    assertTrue(owner.client.memory().isFull());
    assertEquals(0, owner.client.spillFileBytes());
  }

  @Test
  void aNewPrimaryGetsTheTailFromTheFile() {
    start(64 << 20, "--nodes=2 -- --threads=2 --flush-age=600s");
    var router = owner.partition.router;
    DevCluster.await(
        "a standby",
        () -> {
          router.refreshInBackground();
          return router.route().standby() != null;
        });
    write(ROWS_PER_MEMORY);
    assertTrue(owner.partition.drain(DevCluster.LIMIT));
    // Tails that spill by themselves also ask for a flush.
    var state = owner.partition.state;
    synchronized (state) {
      var piece = state.overlay.nextAppliedPiece();
      assertTrue(piece.write());
      state.overlay.adopt(piece);
    }
    dev.signalNode("KILL", router.route().primary().address);
    assertDurable();
    assertTrue(owner.partition.counters().resentSegments.sum() > 0);
  }

  @Test
  void withoutItsFolderTailsStayInMemoryUntilThatIsBack() throws IOException {
    Files.delete(folder);
    Files.createFile(folder);
    startWithoutStorage();
    while (rows < 2 * ROWS_PER_MEMORY) {
      writeRow();
    }
    assertTrue(owner.partition.drain(DevCluster.LIMIT));
    assertRows(owner);
    assertTrue(owner.client.memory().isFull());
    Files.delete(folder);
    write(3 * ROWS_PER_MEMORY);
    dev.signalStorage("CONT");
    assertDurable();
  }

  @Test
  void anInterruptedReaderDoesNotCloseTheFile() {
    startWithoutStorage();
    write(3 * ROWS_PER_MEMORY);
    owner.partition.state.evict(1);
    Thread.currentThread().interrupt();
    var row = owner.partition.peek(TestOwner.bytes("k0"));
    assertTrue(Thread.interrupted());
    assertEquals(VALUE_BYTES, row.value.length);
    assertRows(owner);
  }

  @ParameterizedTest
  @ValueSource(strings = {"get", "range", "peek", "prefetch", "truncated"})
  void aFileThatHasLostItsBytesEndsTheOwnershipAndGivesNoWrongAnswer(String how)
      throws IOException {
    startWithoutStorage();
    write(3 * ROWS_PER_MEMORY);
    var partition = owner.partition;
    partition.state.evict(1);
    partition.state.evict(1);
    SpillFiles.erase(folder);
    if (how.equals("truncated")) {
      try (var file = new RandomAccessFile(SpillFiles.in(folder).orElseThrow().toFile(), "rw")) {
        file.setLength(0);
      }
    }
    switch (how) {
      case "peek" -> assertNull(partition.peek(TestOwner.bytes("k0")));
      case "prefetch" -> partition.prefetch(List.of(TestOwner.bytes("k0")));
      case "range" -> assertThrows(Failure.class, () -> owner.keys(Range.ALL));
      default -> assertThrows(Failure.class, () -> owner.get("k0"));
    }
    assertEquals(Failure.Kind.REOPEN, partition.failure().kind());
    assertFalse(owner.client.memory().isFull());
    assertEquals(0, owner.client.memory().usedBytes());
    DevCluster.await("the file's end", () -> SpillFiles.in(folder).isEmpty());
  }
}

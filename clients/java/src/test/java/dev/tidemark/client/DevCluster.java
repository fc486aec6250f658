package dev.tidemark.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A real {@code tidemark dev}. */
public final class DevCluster implements AutoCloseable {
  /** Only a test that has hung waits this long. */
  public static final Duration LIMIT = Duration.ofMinutes(3);

  private static DevCluster shared;
  private static DevCluster sharedWithDisk;

  public final Path folder;
  private final Process process;
  private final JsonNode cluster;

  /** In {@code args}, <code>{folder}</code> stands for the cluster's. */
  public DevCluster(String... args) {
    this(newFolder(), args);
  }

  /** Goes on with the bucket in {@code folder}, and deletes that at its end. */
  public DevCluster(Path folder, String... args) {
    this.folder = folder;
    try {
      var command = new ArrayList<>(List.of(binary(), "dev", "--dir=" + folder));
      Stream.of(args).forEach(arg -> command.add(arg.replace("{folder}", folder.toString())));
      var output = folder.resolve("output").toFile();
      process =
          new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output).start();
      Runtime.getRuntime().addShutdownHook(new Thread(this::close));
      var description = folder.resolve("cluster.json");
      await("the cluster", () -> Files.exists(description) || !process.isAlive());
      if (!process.isAlive()) {
        throw new IOException(Files.readString(output.toPath()));
      }
      cluster = new ObjectMapper().readTree(description.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path newFolder() {
    try {
      return Files.createTempDirectory("tidemark-dev");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One node, for all the tests that leave it alone. */
  public static synchronized DevCluster shared() {
    if (shared == null) {
      shared = new DevCluster("--nodes=1", "--", "--threads=2");
    }
    return shared;
  }

  /**
   * The same with a disk cache. Its ranges read files, since its row cache keeps next to nothing.
   */
  static synchronized DevCluster sharedWithDisk() {
    if (sharedWithDisk == null) {
      sharedWithDisk =
          new DevCluster(
              "--nodes=1", "--", "--threads=2", "--cache-dir={dir}", "--cache-size=256MiB");
    }
    return sharedWithDisk;
  }

  static synchronized boolean isShared(List<String> nodes) {
    return Stream.of(shared, sharedWithDisk).anyMatch(it -> it != null && it.nodes().equals(nodes));
  }

  public static String binary() {
    return System.getProperty("tidemark.binary");
  }

  public static String newJob() {
    return "job-" + UUID.randomUUID();
  }

  public List<String> nodes() {
    return cluster.get("nodes").findValuesAsText("address");
  }

  /** The address of the first node's status page. */
  public String page() {
    return URI.create(cluster.get("pages").get(0).asText()).getAuthority();
  }

  public ClientConfig config(long memoryBytes) {
    return new ClientConfig(nodes(), memoryBytes, Duration.ofMillis(10), LIMIT, Credentials.NONE);
  }

  /** Sends a signal, such as STOP, to the node at {@code address}. */
  public void signalNode(String signal, String address) {
    signal(signal, cluster.get("nodes").get(nodes().indexOf(address)));
  }

  /** The address of the node that {@code client} takes for the partition's primary. */
  public static String primary(Client client, Wire.Partition id) {
    return client.router(id).route().primary().address;
  }

  public void signalStorage(String signal) {
    signal(signal, cluster.get("s3"));
  }

  private static void signal(String signal, JsonNode entry) {
    var kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + entry.get("pid"));
    await("a signal", () -> kill.start().waitFor() == 0);
    // A process stops only once one of its threads has run, and another may answer a read first.
    var stat = Path.of("/proc", entry.get("pid").asText(), "stat");
    if (signal.equals("STOP") && Files.exists(stat)) {
      await("the stop", () -> Files.readString(stat).contains(") T "));
    }
  }

  public static void await(String what, Callable<Boolean> ready) {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    try {
      while (!ready.call()) {
        if (System.nanoTime() - deadline > 0) {
          throw new AssertionError("Waited in vain for " + what);
        }
        Thread.sleep(10);
      }
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  /** Flushes all that is committed and empties the cache, so that a node must answer. */
  public static void flushAndEvict(Partition partition) {
    if (!partition.flush(LIMIT)) {
      throw new AssertionError("No flush", partition.failure());
    }
    partition.state.evict(1);
    partition.state.evict(1);
  }

  /** As {@code tidemark rebuild} does before it replays. */
  public static void dropWithCeiling(Partition partition, Wire.Ceiling ceiling) {
    var drop = Wire.DropStore.newBuilder().setPartition(partition.state.id).setCeiling(ceiling);
    var request =
        Wire.Request.newBuilder().setDropStore(drop.setIncarnation(partition.state.incarnation));
    partition.client().request(partition.state.id, request);
  }

  /** Sends the first segment as an earlier version did, which said nothing of a marker. */
  public static void appendAsAnEarlierVersion(Partition partition, long end, RecordPacker packer) {
    var records = ByteString.copyFrom(packer.take().get(0));
    var append =
        Wire.Append.newBuilder().setPartition(partition.state.id).setEpoch(partition.epoch());
    append.setEnd(end).setRecords(records).setChecksum(RecordPacker.checksum(records));
    var request = Wire.Request.newBuilder().setAppend(append);
    partition.client().request(partition.state.id, request);
  }

  /** As {@code tidemark upgrade --accept} does for a partition that it lists. */
  public static void accept(Client client, Wire.Partition id) {
    var store = client.describe(id);
    var open = Wire.Open.newBuilder().setPartition(id).setSettings(store.getSettings());
    open.setChangelogId(store.getChangelogId());
    open.getAcceptBuilder().setEpoch(store.getEpoch()).setOffset(store.getApplied());
    client.open(open.build(), new PartitionCounters()).close();
  }

  /** Kills all its processes, and starts another cluster on its bucket. */
  public DevCluster restart(String... args) throws IOException {
    kill();
    Files.delete(folder.resolve("cluster.json"));
    return new DevCluster(folder, args);
  }

  private void kill() {
    var all = new ArrayList<>(process.descendants().toList());
    all.add(0, process.toHandle());
    all.forEach(ProcessHandle::destroyForcibly);
    await("the cluster's end", () -> !process.isAlive());
  }

  @Override
  public void close() {
    kill();
    try (var files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    } catch (IOException | UncheckedIOException e) {
      // A process that was still dying has written there. It is in the temporary folder.
    }
  }
}

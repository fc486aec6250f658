package dev.tidemark.example.flink;

import dev.tidemark.example.ChildProcess;
import dev.tidemark.example.PortReservations;
import dev.tidemark.example.ProcessGroup;
import dev.tidemark.example.Wait;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import org.apache.flink.client.program.rest.RestClusterClient;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.DeploymentOptions;
import org.apache.flink.configuration.PipelineOptions;
import org.apache.flink.configuration.RestOptions;

/** Object storage, Tidemark's nodes, ZooKeeper, a JobManager and TaskManagers, all on loopback. */
final class FlinkCluster extends ProcessGroup {
  static final int TASK_MANAGERS = 2;

  /**
   * @param node more arguments of each node
   * @param memoryMib what each TaskManager gives to Tidemark
   * @param peersMemoryMib and to RocksDB or ForSt
   * @param heartbeatTimeout after this long, Flink gives a silent process up
   */
  record Plan(
      int slots,
      String java,
      String latency,
      int nodes,
      String node,
      int memoryMib,
      int peersMemoryMib,
      Duration heartbeatTimeout) {
    /** A job's settings for two shards a slot. The smallest node has too little memory for 128. */
    Configuration fewShards() {
      var config = new Configuration().set(PipelineOptions.MAX_PARALLELISM, 32 * slots);
      config.setString("tidemark.shards", String.valueOf(2 * slots));
      return config;
    }

    /** Starts fast and notices failures soon. */
    static Plan small() {
      return new Plan(
          6,
          SMALL_JVM,
          "1ms..10ms",
          3,
          "--threads 2 --memory 512MiB --cache-size 256MiB",
          32,
          32,
          Duration.ofSeconds(10));
    }

    /** Each backend gets {@code memoryMib} in all. Tidemark's node takes half of that. */
    static Plan timed(int slots, boolean hasNodes, int memoryMib, int stateMib) {
      var node =
          "--threads 4 --memory %dMiB --cache-size %dMiB"
              .formatted(memoryMib / 2, 1024 + 2 * stateMib);
      return new Plan(
          slots,
          "-Xms2g -Xmx2g -XX:+UseParallelGC -XX:ParallelGCThreads=4",
          "20ms..200ms",
          hasNodes ? 1 : 0,
          node,
          memoryMib / TASK_MANAGERS / 2,
          memoryMib / TASK_MANAGERS,
          Duration.ofMinutes(1));
    }
  }

  final ChildProcess storage;
  final ChildProcess jobManager;
  final List<ChildProcess> nodes = new ArrayList<>();
  final List<ChildProcess> taskManagers = new ArrayList<>();
  final RestClusterClient<String> rest;
  private final List<String> nodeAddresses = new ArrayList<>();
  final Plan plan;

  FlinkCluster(Path parent, Plan plan) throws Exception {
    super(parent.toAbsolutePath());
    this.plan = plan;
    storage = tidemark("s3", "s3 --dir {dir} --listen 127.0.0.1:0 --latency " + plan.latency);
    var bucket = createBucket(storage, "tidemark");
    createBucket(storage, "flink");
    for (int index = 0; index < plan.nodes; index++) {
      nodeAddresses.add(PortReservations.reserve());
      nodes.add(
          tidemark(
              "node-" + index,
              "node --storage %s --listen %s --cache-dir {dir} %s"
                  .formatted(bucket, nodeAddresses.get(index), plan.node)));
    }
    // Hadoop gives its folder up for good if another process wins the race to create it.
    Files.createDirectory(dir.resolve("uploads"));
    int restPort = reservePort();
    writeConfig(restPort, startZooKeeper());
    jobManager = flink("jobmanager", SMALL_JVM, "jobmanager --configDir " + dir);
    for (int index = 0; index < TASK_MANAGERS; index++) {
      taskManagers.add(flink("taskmanager-" + index, plan.java, "taskmanager --configDir " + dir));
    }
    for (var node : nodes) {
      node.await(LISTENING);
    }
    var client =
        new Configuration()
            .set(DeploymentOptions.TARGET, "remote")
            .set(RestOptions.ADDRESS, "127.0.0.1")
            .set(RestOptions.PORT, restPort)
            .set(RestOptions.RETRY_DELAY, Duration.ofMillis(250))
            .set(RestOptions.RETRY_MAX_ATTEMPTS, 1000);
    rest = new RestClusterClient<>(client, "example");
    Wait.until("the TaskManagers; see " + dir, this::hasStarted);
  }

  private boolean hasStarted() throws Exception {
    var overview = rest.getClusterOverview();
    Wait.until("the JobManager", () -> overview.isDone() || !jobManager.isAlive());
    for (var child : children) {
      if (!child.isAlive()) {
        throw new IOException("a process has ended at its start:\n" + child.output());
      }
    }
    return overview.get().getNumTaskManagersConnected() == TASK_MANAGERS;
  }

  private static int reservePort() throws IOException {
    return Integer.parseInt(PortReservations.reserve().split(":")[1]);
  }

  /** With it, a JobManager that is started again goes on with its jobs. Returns its port. */
  private int startZooKeeper() throws Exception {
    int port = reservePort();
    var config =
        Files.write(
            dir.resolve("zoo.cfg"),
            List.of(
                "dataDir=" + dir.resolve("zookeeper"),
                "clientPortAddress=127.0.0.1",
                "clientPort=" + port,
                "tickTime=500",
                "maxSessionTimeout=60000",
                "admin.enableServer=false",
                "forceSync=no"));
    flink("zookeeper", SMALL_JVM, "zookeeper " + config);
    return port;
  }

  private void writeConfig(int restPort, int zooKeeperPort) throws Exception {
    try (var template = getClass().getResourceAsStream("/cluster.yaml")) {
      var text =
          new String(template.readAllBytes(), StandardCharsets.UTF_8)
              .replace("{dir}", dir.toString())
              .replace("{rest-port}", String.valueOf(restPort))
              .replace("{zookeeper-port}", String.valueOf(zooKeeperPort))
              .replace("{s3}", storage.await(LISTENING))
              .replace("{nodes}", String.join(",", nodeAddresses))
              .replace("{slots}", String.valueOf(plan.slots / TASK_MANAGERS))
              .replace("{memory}", plan.memoryMib + "m")
              .replace("{peers-memory}", plan.peersMemoryMib + "m")
              .replace("{timeout}", plan.heartbeatTimeout.toSeconds() + "s");
      Files.writeString(dir.resolve("config.yaml"), text);
    }
  }

  private ChildProcess flink(String name, String java, String words) throws Exception {
    var options = new StringBuilder(java);
    for (var opened : List.of("lang", "util", "nio", "util.concurrent.atomic")) {
      options.append(" --add-opens=java.base/java.").append(opened).append("=ALL-UNNAMED");
    }
    // The stand-in's ETag of a large object is no MD5.
    for (var call : List.of("Put", "Get")) {
      options
          .append(" -Dcom.amazonaws.services.s3.disable")
          .append(call)
          .append("ObjectMD5Validation=true");
    }
    // As Flink's scripts would: the sizes of task, framework and network memory in cluster.yaml.
    options.append(" -XX:MaxDirectMemorySize=").append(plan.memoryMib + 128 + 64).append('m');
    return java(name, options.toString(), CLASS_PATH, Main.class.getName(), words);
  }

  @Override
  protected Map<String, String> environment() throws Exception {
    var classes = Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
    return Map.of(
        "FLINK_PLUGINS_DIR",
        classes.resolveSibling("plugins").toString(),
        "AWS_EC2_METADATA_DISABLED",
        "true",
        "AWS_REGION",
        "us-east-1");
  }

  /** Kills them and starts them again. A node comes back with an empty disk. */
  void restart(List<ChildProcess> processes) throws Exception {
    processes.forEach(ChildProcess::kill);
    for (var process : processes) {
      if (nodes.contains(process)) {
        wipe("node-" + nodes.indexOf(process));
      }
      process.start();
    }
  }

  /** The rest of each line of the TaskManagers that starts so. */
  List<String> said(String start) throws IOException {
    var lines = new ArrayList<String>();
    for (var taskManager : taskManagers) {
      lines.addAll(taskManager.said(start));
    }
    return lines;
  }

  static Duration cpu(List<ChildProcess> processes) {
    return processes.stream().map(ChildProcess::cpu).reduce(Duration.ZERO, Duration::plus);
  }

  /** The folders of all jobs' checkpoints that can be restored. */
  List<String> checkpoints() throws Exception {
    var listing = URI.create("http://" + storage.await(LISTENING) + "/flink?list-type=2");
    try (var keys = new Scanner(listing.toURL().openStream(), StandardCharsets.UTF_8)) {
      return keys.findAll("<Key>([^<]+)/_metadata<")
          .map(it -> "s3p://flink/" + it.group(1))
          .toList();
    }
  }

  /** The lines of {@code tidemark snapshot list} that name a snapshot. */
  List<String> snapshots() throws Exception {
    var list =
        tidemark(
            "list-" + children.size(), "snapshot list --nodes " + String.join(",", nodeAddresses));
    return list.result().lines().filter(line -> line.matches("\\p{XDigit}{16} .*")).toList();
  }

  @Override
  public synchronized void close() {
    if (rest != null) {
      rest.close();
    }
    super.close();
  }
}

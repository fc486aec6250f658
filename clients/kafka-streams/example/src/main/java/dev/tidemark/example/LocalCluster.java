package dev.tidemark.example;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Brokers, Tidemark nodes and a job's instances, as processes on this machine. */
final class LocalCluster extends ProcessGroup {
  /** For an instance in a benchmark. */
  static final String TIMED_JVM = "-Xmx2g";

  /** Each string holds arguments with spaces between. In a node's, {dir} is a folder of its own. */
  record Plan(
      String java,
      String brokerJava,
      int brokerCount,
      String broker,
      String s3,
      int nodeCount,
      String node) {
    static Plan small(int brokerCount, String broker, String node) {
      return new Plan(SMALL_JVM, SMALL_JVM, brokerCount, broker, "", 3, node);
    }

    /** By default, object storage is as slow as in lab/bench/README.md. */
    static Plan timed(Options options, String node) {
      String java = options.find("java").orElse(TIMED_JVM);
      String flags = options.find("node").orElse(node);
      String s3 = "--latency " + options.find("storage-latency").orElse("20ms..200ms");
      return new Plan(java, "-Xmx1g", 1, "", s3, timedNodeCount(options), flags);
    }

    /** With two nodes, each partition has a standby. */
    static int timedNodeCount(Options options) {
      return options.number("node-count", 2);
    }

    Plan withBroker(String properties) {
      return new Plan(java, brokerJava, brokerCount, properties, s3, nodeCount, node);
    }

    /** Each has a share of the partitions, and none replicates another's. */
    Plan withUnreplicatedBrokers(int count) {
      String properties = broker + " default.replication.factor=1 min.insync.replicas=1";
      return new Plan(java, brokerJava, count, properties, s3, nodeCount, node);
    }
  }

  final String kafka;
  final Admin admin;
  final ChildProcess storage;
  final List<ChildProcess> brokers = new ArrayList<>();
  final List<ChildProcess> nodes = new ArrayList<>();
  private final List<String> nodeAddresses = new ArrayList<>();
  private final List<DelayProxy> proxies = new ArrayList<>();
  private final Plan plan;

  /** Has the brokers and object storage, which stand for other machines. It may be this group. */
  private final ProcessGroup remote;

  /** Of the instances that are started from now on. */
  String instanceClassPath = CLASS_PATH;

  /** In a new folder within {@code parent}. */
  LocalCluster(Path parent, Plan plan) throws Exception {
    this(parent, plan, Duration.ZERO);
  }

  /** The same, with nodes that are a {@code roundTrip} away. */
  LocalCluster(Path parent, Plan plan, Duration roundTrip) throws Exception {
    this(parent, Optional.empty(), plan, roundTrip);
  }

  /** The same, with the files of the brokers and of object storage within {@code remoteParent}. */
  LocalCluster(Path parent, Optional<Path> remoteParent, Plan plan, Duration roundTrip)
      throws Exception {
    super(parent);
    this.plan = plan;
    remote = remoteParent.isPresent() ? new ProcessGroup(remoteParent.get()) : this;
    kafka = startBrokers();
    storage = remote.tidemark("s3", "s3 --dir {dir} --listen 127.0.0.1:0 " + plan.s3);
    URI bucket = createBucket(storage, "tidemark");
    for (int i = 0; i < plan.nodeCount; i++) {
      nodeAddresses.add(PortReservations.reserve());
      // The default disk cache is outside the cluster's folder.
      String cache = plan.node.contains("--cache-dir") ? "" : "--cache-dir none ";
      String words =
          "node --storage %s --listen %s %s"
              .formatted(bucket, nodeAddresses.get(i), cache + plan.node);
      if (!roundTrip.isZero()) {
        proxies.add(new DelayProxy(nodeAddresses.get(i), roundTrip));
        words += " --advertise " + proxies.get(i).address();
      }
      nodes.add(tidemark("node-" + i, words));
      nodes.get(i).await(LISTENING);
    }
    for (ChildProcess broker : brokers) {
      broker.await(LISTENING);
    }
    admin = Admin.create(Map.of("bootstrap.servers", kafka));
  }

  /** A broker and nodes that were started by hand. Only the instances are its own. */
  LocalCluster(Path parent, Plan plan, String kafka, String nodes) throws IOException {
    super(parent);
    this.plan = plan;
    this.kafka = kafka;
    remote = this;
    storage = null;
    nodeAddresses.addAll(List.of(nodes.split(",")));
    admin = Admin.create(Map.of("bootstrap.servers", kafka));
  }

  /** Returns the brokers' addresses. */
  private String startBrokers() throws Exception {
    var addresses = new ArrayList<String>();
    var controllers = new ArrayList<String>();
    for (int i = 0; i < plan.brokerCount; i++) {
      addresses.add(PortReservations.reserve());
      controllers.add(PortReservations.reserve());
    }
    for (int id = 1; id <= plan.brokerCount; id++) {
      String words =
          "broker --dir {dir} --listen %s --id %d --controllers %s %s"
              .formatted(addresses.get(id - 1), id, String.join(",", controllers), plan.broker);
      brokers.add(
          remote.java("broker-" + id, plan.brokerJava, CLASS_PATH, Main.class.getName(), words));
    }
    return String.join(",", addresses);
  }

  String nodeAddresses() {
    return String.join(",", nodeAddresses);
  }

  Duration nodesCpu() {
    return nodes.stream().map(ChildProcess::cpu).reduce(Duration.ZERO, Duration::plus);
  }

  void create(String topic, int partitions, Map<String, String> settings) throws Exception {
    var wanted = new NewTopic(topic, Optional.of(partitions), Optional.empty()).configs(settings);
    admin.createTopics(List.of(wanted)).all().get();
    // Topic metadata reaches each broker separately.
    Wait.until("the leaders of " + topic, () -> hasLeaders(topic));
  }

  private boolean hasLeaders(String topic) throws Exception {
    try {
      return !ends(topic).isEmpty();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return false;
      }
      throw e;
    }
  }

  /** Waits until every partition, Kafka's own too, has this many in-sync replicas. */
  void awaitReplicas(int count) throws Exception {
    var names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
    Wait.until(
        count + " in-sync replicas of each of " + names,
        () ->
            admin.describeTopics(names).allTopicNames().get().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(partition -> partition.isr().size() == count));
  }

  /** Starts an instance with an empty disk. */
  ChildProcess instance(String name, String job, boolean inTidemark, String more) throws Exception {
    return instance(name, job, inTidemark, plan.java, more);
  }

  /** The same with JVM options of its own. */
  ChildProcess instance(String name, String job, boolean inTidemark, String java, String more)
      throws Exception {
    String nodes = inTidemark ? "--nodes " + nodeAddresses() : "";
    return java(
        name,
        java,
        instanceClassPath,
        Main.class.getName(),
        "instance --job %s --kafka %s %s state.dir={dir} %s".formatted(job, kafka, nodes, more));
  }

  /** Starts a {@code tidemark} command, such as {@code verify JOB}. */
  ChildProcess operate(String words) throws Exception {
    return operateOnNodes(words + " --kafka " + kafka);
  }

  /** The same for a command that needs no broker. */
  synchronized ChildProcess operateOnNodes(String words) throws Exception {
    String name = words.split(" ")[0] + "-" + children.size();
    return tidemark(name, words + " --nodes " + nodeAddresses());
  }

  /** How far the job has committed each partition of its input. */
  Map<Integer, Long> offsets(String job) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata().get();
    return offsets.entrySet().stream()
        .collect(toMap(it -> it.getKey().partition(), it -> it.getValue().offset()));
  }

  /** The same for a job with several inputs. */
  Map<TopicPartition, Long> committedOffsets(String job) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata().get();
    return offsets.entrySet().stream()
        .collect(toMap(Map.Entry::getKey, it -> it.getValue().offset()));
  }

  /** Where each partition of the topic ends. */
  Map<Integer, Long> ends(String topic) throws Exception {
    var partitions =
        admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions();
    var wanted =
        partitions.stream()
            .collect(
                toMap(it -> new TopicPartition(topic, it.partition()), it -> OffsetSpec.latest()));
    var ends = admin.listOffsets(wanted).all().get();
    return ends.entrySet().stream()
        .collect(toMap(it -> it.getKey().partition(), it -> it.getValue().offset()));
  }

  /** How many events the job has committed. */
  long committed(String job) throws Exception {
    return offsets(job).values().stream().mapToLong(offset -> offset).sum();
  }

  /** Waits until the job has committed as many events. */
  void await(String job, long events) throws Exception {
    Wait.until(
        job + " to commit " + events + " events; see " + dir, () -> committed(job) >= events);
  }

  /** Waits until the job has committed all that these {@code topics} have now. */
  void awaitAllOf(String job, List<String> topics) throws Exception {
    var committed = new HashMap<TopicPartition, Long>();
    for (String topic : topics) {
      for (var end : ends(topic).entrySet()) {
        var partition = new TopicPartition(topic, end.getKey());
        Wait.until(
            job + " to commit " + partition + "; see " + dir,
            () -> {
              // One answer has all partitions, which may be thousands.
              if (committed.getOrDefault(partition, 0L) < end.getValue()) {
                committed.putAll(committedOffsets(job));
              }
              return committed.getOrDefault(partition, 0L) >= end.getValue();
            });
      }
    }
  }

  @Override
  public synchronized void close() {
    if (admin != null) {
      admin.close(Duration.ofSeconds(1));
    }
    super.close();
    if (remote != null && remote != this) {
      remote.close();
    }
    proxies.forEach(DelayProxy::close);
  }
}

package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.POLL_TIMEOUT;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaClientSupplier;

/**
 * Reads changelogs from a real Kafka cluster, through an admin client and a consumer of its own.
 */
final class KafkaChangelogs implements Changelogs {

  private final String job;
  private final boolean usesStreamsProtocol;

  /**
   * A consumer group with no members, whose offset metadata stores the checkpoints. An import
   * shares it.
   */
  private final String checkpointGroup;

  private final KafkaClientSupplier clients;
  private final Map<String, Object> consumerConfig;
  private final Duration timeout;
  private final Admin admin;
  private final Set<String> topicsWithAgeLimits = ConcurrentHashMap.newKeySet();
  private Consumer<byte[], byte[]> consumer;
  private boolean closed;

  KafkaChangelogs(
      String job,
      boolean usesStreamsProtocol,
      KafkaClientSupplier clients,
      Map<String, Object> adminConfig,
      Map<String, Object> restoreConfig,
      Duration timeout) {
    this.job = job;
    this.usesStreamsProtocol = usesStreamsProtocol;
    this.clients = clients;
    this.timeout = timeout;
    checkpointGroup = job + "-tidemark-import";
    var ownAdminConfig = renamed(adminConfig);
    // A job sets this for Streams or its producers. Some calls here always take a second try.
    ownAdminConfig.remove(CommonClientConfigs.RETRIES_CONFIG);
    admin = clients.getAdmin(ownAdminConfig);
    consumerConfig = renamed(restoreConfig);
    // A fetch that long-polls at one partition's end would delay the next read of another.
    consumerConfig.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
  }

  private static Map<String, Object> renamed(Map<String, Object> config) {
    var copy = new HashMap<>(config);
    copy.merge(CommonClientConfigs.CLIENT_ID_CONFIG, "tidemark", (id, ours) -> id + "-" + ours);
    return copy;
  }

  /**
   * For a client that is made while the job runs. Its {@code bootstrap.servers} may have stopped
   * since its start, which Streams' own clients do not mind.
   */
  static Map<String, Object> withBrokers(Map<String, Object> config, List<String> brokers) {
    var setting = CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG;
    var all = new LinkedHashSet<Object>(brokers);
    all.addAll((List<?>) ConfigDef.parseType(setting, config.get(setting), ConfigDef.Type.LIST));
    var copy = new HashMap<>(config);
    copy.put(setting, all.stream().map(String::valueOf).collect(Collectors.joining(",")));
    return copy;
  }

  @Override
  public List<String> brokers() {
    return await(admin.describeCluster().nodes()).stream()
        .map(node -> Utils.formatAddress(node.host(), node.port()))
        .toList();
  }

  @Override
  public Extent extent(TopicPartition changelog) {
    var topic = changelog.topic();
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var description = admin.describeTopics(List.of(topic)).topicNameValues().get(topic);
    var config = admin.describeConfigs(List.of(resource)).values().get(resource);
    var start = offset(changelog, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    long timeMs = System.currentTimeMillis();
    long end = decidedEnd(changelog);
    var id = await(description).topicId();
    checkElections(topic, await(config));
    checkTimestamps(topic, await(config));
    noteAgeLimits(topic, await(config));
    return new Extent(id, await(start).offset(), end, keepsDeletesMs(await(config)), timeMs);
  }

  @Override
  public long keepsDeletesMs(TopicPartition changelog) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, changelog.topic());
    return keepsDeletesMs(await(admin.describeConfigs(List.of(resource)).values().get(resource)));
  }

  @Override
  public void checkSettings(String topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var config = await(admin.describeConfigs(List.of(resource)).values().get(resource));
    checkElections(topic, config);
    checkTimestamps(topic, config);
    noteAgeLimits(topic, config);
  }

  private void noteAgeLimits(String topic, Config config) {
    var policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    if (policy.contains(TopicConfig.CLEANUP_POLICY_DELETE)
        || Stream.of("message.timestamp.before.max.ms", "message.timestamp.difference.max.ms")
            .map(config::get)
            .anyMatch(limit -> limit != null && !limit.value().equals("" + Long.MAX_VALUE))) {
      topicsWithAgeLimits.add(topic);
    }
  }

  @Override
  public boolean keepsOldOffsets(String topic) {
    return !topicsWithAgeLimits.contains(topic);
  }

  /** A task reads its row with the timestamp that it wrote, so the changelog must keep that one. */
  private static void checkTimestamps(String topic, Config config) {
    var setting = TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG;
    var entry = config.get(setting);
    if (entry != null && "LogAppendTime".equals(entry.value())) {
      throw new Failure(
          Kind.INVALID,
          "the broker would replace the timestamps of the records of %s: set the topic's %s to CreateTime with kafka-configs, and remove topic.%<s from the job"
              .formatted(topic, setting));
    }
  }

  /** An unclean leader puts other records at offsets that the store has, and nothing shows it. */
  private static void checkElections(String topic, Config config) {
    var setting = TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;
    if (Boolean.parseBoolean(config.get(setting).value())) {
      throw new Failure(
          Kind.INVALID,
          "a new leader of %s could replace committed records: set the topic's %s to false with kafka-configs, and topic.%<s=false in the job for its later topics"
              .formatted(topic, setting));
    }
  }

  private static long keepsDeletesMs(Config topic) {
    var policy = topic.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    return policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)
        ? Long.parseLong(topic.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value())
        : Long.MAX_VALUE;
  }

  @Override
  public long decidedEnd(TopicPartition changelog) {
    return await(offset(changelog, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED)).offset();
  }

  @Override
  public long writtenEnd(TopicPartition changelog) {
    return await(offset(changelog, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED)).offset();
  }

  private KafkaFuture<ListOffsetsResultInfo> offset(
      TopicPartition changelog, OffsetSpec spec, IsolationLevel isolation) {
    var offsets = admin.listOffsets(Map.of(changelog, spec), new ListOffsetsOptions(isolation));
    return offsets.partitionResult(changelog);
  }

  @Override
  public synchronized Batch read(TopicPartition changelog, long from, long until) {
    if (closed) {
      throw new Failure(Kind.RETRY, "the worker is closed");
    }
    try {
      if (consumer == null) {
        consumer = clients.getRestoreConsumer(withBrokers(consumerConfig, brokers()));
      }
    } catch (KafkaException e) {
      throw failure(e);
    }
    return read(consumer, changelog, from, until);
  }

  @Override
  public long countWritten(TopicPartition changelog, long from, long until) {
    var config = renamed(withBrokers(consumerConfig, brokers()));
    config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_uncommitted");
    try (var uncommitted = clients.getRestoreConsumer(config)) {
      long count = 0;
      while (from < until) {
        var batch = read(uncommitted, changelog, from, until);
        count += batch.records().size();
        from = batch.end();
      }
      return count;
    } catch (KafkaException e) {
      throw failure(e);
    }
  }

  private Batch read(
      Consumer<byte[], byte[]> consumer, TopicPartition changelog, long from, long until) {
    try {
      consumer.assign(List.of(changelog));
      consumer.seek(changelog, from);
      for (long end = System.nanoTime() + timeout.toNanos(); System.nanoTime() - end < 0; ) {
        var records = consumer.poll(POLL_TIMEOUT).records(changelog);
        long position = Math.min(consumer.position(changelog), until);
        if (position > from) {
          return new Batch(records.stream().filter(r -> r.offset() < until).toList(), position);
        }
      }
      throw new Failure(Kind.RETRY, changelog + " gives nothing beyond offset " + from + " yet");
    } catch (InvalidOffsetException e) {
      throw new Failure(Kind.REOPEN, changelog + " no longer has offset " + from);
    } catch (KafkaException e) {
      throw failure(e);
    }
  }

  @Override
  public Map<Long, Integer> producerEpochs(TopicPartition changelog) {
    var answer = admin.describeProducers(List.of(changelog)).partitionResult(changelog);
    var epochs = new HashMap<Long, Integer>();
    try {
      await(answer)
          .activeProducers()
          .forEach(it -> epochs.put(it.producerId(), it.producerEpoch()));
      return epochs;
    } catch (Failure failure) {
      if (failure.getCause() instanceof UnsupportedVersionException) {
        return null;
      }
      throw failure;
    }
  }

  @Override
  public boolean hasMember(String member) {
    if (usesStreamsProtocol) {
      var group = await(admin.describeStreamsGroups(List.of(job)).describedGroups().get(job));
      return group.members().stream().anyMatch(other -> other.memberId().equals(member));
    }
    var group = await(admin.describeConsumerGroups(List.of(job)).describedGroups().get(job));
    return group.members().stream().anyMatch(other -> other.consumerId().equals(member));
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> inputOffsets() {
    return await(admin.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata());
  }

  /** The metadata has four numbers of the last one, and then each earlier one's offset and four. */
  @Override
  public List<RetentionCheckpoint> checkpoints(TopicPartition changelog) {
    var only = new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(changelog));
    var offsets = admin.listConsumerGroupOffsets(Map.of(checkpointGroup, only));
    var offset = awaitCheckpoints(offsets.partitionsToOffsetAndMetadata()).get(changelog);
    if (offset == null) {
      return List.of();
    }
    try {
      var numbers = Stream.of(offset.metadata().split(" ")).map(Long::valueOf).toList();
      var found = new ArrayList<RetentionCheckpoint>();
      for (int at = 4; at + 5 <= numbers.size(); at += 5) {
        found.add(parseCheckpoint(numbers.get(at), numbers.subList(at + 1, at + 5)));
      }
      found.add(parseCheckpoint(offset.offset(), numbers));
      return found;
    } catch (NumberFormatException | IndexOutOfBoundsException notACheckpoint) {
      return List.of();
    }
  }

  private static RetentionCheckpoint parseCheckpoint(long offset, List<Long> numbers) {
    long keepsDeletesMs = numbers.size() > 2 ? numbers.get(2) : Long.MAX_VALUE;
    var store =
        new RetentionCheckpoint.Store(numbers.get(0), numbers.size() > 3 ? numbers.get(3) : 0);
    return new RetentionCheckpoint(store, offset, numbers.get(1), keepsDeletesMs);
  }

  @Override
  public void saveCheckpoint(TopicPartition changelog, RetentionCheckpoint checkpoint) {
    var kept = checkpoint.savedAfter(checkpoints(changelog));
    var text = new StringBuilder(text(checkpoint));
    for (var earlier : kept.subList(0, kept.size() - 1)) {
      text.append(" " + earlier.offset() + " " + text(earlier));
    }
    var offsets = Map.of(changelog, new OffsetAndMetadata(checkpoint.offset(), text.toString()));
    awaitCheckpoints(admin.alterConsumerGroupOffsets(checkpointGroup, offsets).all());
  }

  private static String text(RetentionCheckpoint saved) {
    var store = saved.store();
    return store.incarnation()
        + " "
        + saved.timeMs()
        + " "
        + saved.keepsDeletesMs()
        + " "
        + store.id();
  }

  private <T> T awaitCheckpoints(KafkaFuture<T> future) {
    try {
      return await(future);
    } catch (Failure failure) {
      var advice =
          failure.isFatal() ? "the job needs Read on the group " + checkpointGroup + ". " : "";
      throw new Failure(failure.kind(), advice + failure.getMessage());
    }
  }

  private <T> T await(KafkaFuture<T> future) {
    try {
      return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw failure(e.getCause());
    } catch (TimeoutException e) {
      throw new Failure(Kind.RETRY, "Kafka did not answer in time");
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    }
  }

  private static Failure failure(Throwable cause) {
    var kind = cause instanceof AuthorizationException ? Kind.INVALID : Kind.RETRY;
    var failure = new Failure(kind, "Kafka: " + cause);
    failure.initCause(cause);
    return failure;
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement came with 4.1.
  public synchronized void close() {
    closed = true;
    admin.close(Duration.ZERO);
    if (consumer != null) {
      consumer.close(Duration.ZERO);
    }
  }
}

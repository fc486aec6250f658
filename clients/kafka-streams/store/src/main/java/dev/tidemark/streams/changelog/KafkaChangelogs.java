package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.POLL_TIMEOUT;
import static dev.tidemark.streams.changelog.Constants.REPLICA_TIMEOUT;

import dev.tidemark.client.DaemonThreads;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.streams.changelog.Changelogs.Extent;
import dev.tidemark.streams.fencing.BootstrapServers;
import dev.tidemark.streams.fencing.ProducerIdentity;
import dev.tidemark.streams.internals.BatchHeader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaClientSupplier;
import org.apache.kafka.streams.StreamsConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads changelogs from a real Kafka cluster, through an admin client and a consumer of its own.
 */
public final class KafkaChangelogs implements Changelogs {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaChangelogs.class);

  /** Streams leaves it among its restore consumer's settings, with its prefix. */
  private static final String FETCH_WAIT =
      StreamsConfig.restoreConsumerPrefix(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG);

  private final String job;

  /**
   * A consumer group with no members, whose offset metadata stores the checkpoints. An import
   * shares it.
   */
  private final String checkpointGroup;

  private final KafkaClientSupplier clients;
  private final Map<String, Object> consumerConfig;
  private final Duration timeout;
  private final Map<String, Object> ownAdminConfig;
  private volatile Admin admin;
  private final AtomicBoolean isReconnecting = new AtomicBoolean();
  private final AtomicLong madeConsumers = new AtomicLong();
  private final Set<String> topicsWithAgeLimits = ConcurrentHashMap.newKeySet();
  private final OverdueTransactions overdue;
  private final OpenLookups lookups;
  private Consumer<byte[], byte[]> consumer;
  private boolean closed;

  public KafkaChangelogs(
      String job,
      boolean usesStreamsProtocol,
      KafkaClientSupplier clients,
      Map<String, Object> adminConfig,
      Map<String, Object> restoreConfig,
      Duration timeout) {
    this.job = job;
    this.clients = clients;
    this.timeout = timeout;
    checkpointGroup = job + "-tidemark-import";
    overdue = new OverdueTransactions(this, job);
    lookups = new OpenLookups(() -> admin, job, usesStreamsProtocol, checkpointGroup);
    ownAdminConfig = renamed(adminConfig);
    // A job sets this for Streams or its producers. Some calls here always take a second try.
    ownAdminConfig.remove(CommonClientConfigs.RETRIES_CONFIG);
    admin = clients.getAdmin(ownAdminConfig);
    consumerConfig = renamed(restoreConfig);
    // A fetch that long-polls at one partition's end would delay the next read of another.
    // But brokers before 3.8 end a read of tiered storage after this time, so a job may raise it.
    consumerConfig.put(
        ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, restoreConfig.getOrDefault(FETCH_WAIT, 10));
  }

  private static Map<String, Object> renamed(Map<String, Object> config) {
    var copy = new HashMap<>(config);
    copy.merge(CommonClientConfigs.CLIENT_ID_CONFIG, "tidemark", (id, ours) -> id + "-" + ours);
    return copy;
  }

  @Override
  public List<String> brokers() {
    return await(admin.describeCluster().nodes(), "Describe on the cluster").stream()
        .map(node -> Utils.formatAddress(node.host(), node.port()))
        .toList();
  }

  /** Kafka's clients keep asking the broker that they are connected to, so it takes new ones. */
  @Override
  public void forgetLeaders() {
    if (!isReconnecting.getAndSet(true)) {
      new DaemonThreads("tidemark-reconnect").newThread(this::reconnect).start();
    }
  }

  private void reconnect() {
    var old = admin;
    try {
      admin = clients.getAdmin(BootstrapServers.withBrokers(ownAdminConfig, brokers()));
    } catch (Failure | KafkaException e) {
      LOG.warn("Cannot connect to Kafka anew", e);
      return;
    } finally {
      isReconnecting.set(false);
    }
    // Calls that are under way end first, which must not hold up the next attempt.
    synchronized (this) {
      closeConsumer();
      if (closed) {
        admin.close(Duration.ZERO);
      }
    }
    old.close(timeout);
  }

  @Override
  public List<String> existing(List<String> topics) {
    var descriptions = admin.describeTopics(topics).topicNameValues();
    var found = new ArrayList<String>();
    for (var topic : topics) {
      try {
        found.add(await(descriptions.get(topic), describing(topic)).name());
      } catch (Failure failure) {
        if (!(failure.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw failure;
        }
      }
    }
    return found;
  }

  @Override
  public Extent extent(TopicPartition changelog) {
    var topic = changelog.topic();
    var description = lookups.topics.ask(topic);
    var settings = settings(topic);
    long start = await(lookups.starts.ask(changelog), describing(topic));
    var id = await(description, describing(topic)).topicId();
    long timeMs = System.currentTimeMillis();
    long end = decidedEnd(changelog);
    if (id == null || id.equals(Uuid.ZERO_UUID)) {
      throw new Failure(
          Kind.INVALID,
          "the broker gives no id for %s, so a changelog that was made again could be taken for the old one: use brokers that have topic ids, as Kafka's do since 2.8"
              .formatted(topic));
    }
    long keepsDeletesMs = checked(settings.get()).keepsDeletesMs();
    return new Extent(id, start, end, keepsDeletesMs, timeMs);
  }

  @Override
  public long keepsDeletesMs(TopicPartition changelog) {
    return settings(changelog.topic()).get().keepsDeletesMs();
  }

  @Override
  public void checkSettings(String topic) {
    checked(settings(topic).get());
  }

  /** Asks at once. The result waits for the answer. */
  private Supplier<TopicSettings> settings(String topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var config = lookups.settings.ask(resource);
    return () -> new TopicSettings(topic, await(config, "DescribeConfigs on the topic " + topic));
  }

  private TopicSettings checked(TopicSettings settings) {
    settings.check();
    if (settings.hasAgeLimit()) {
      topicsWithAgeLimits.add(settings.topic());
    }
    return settings;
  }

  @Override
  public boolean hasRetention(String topic) {
    return settings(topic).get().hasRetention();
  }

  @Override
  public boolean keepsOldOffsets(String topic) {
    return !topicsWithAgeLimits.contains(topic);
  }

  @Override
  public long decidedEnd(TopicPartition changelog) {
    return await(lookups.decidedEnds.ask(changelog), describing(changelog.topic()));
  }

  @Override
  public Map<TopicPartition, CompletionStage<Long>> decidedEnds(List<TopicPartition> inputs) {
    var wanted = inputs.stream().collect(Collectors.toMap(it -> it, it -> OffsetSpec.latest()));
    var offsets = admin.listOffsets(wanted, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
    var ends = new HashMap<TopicPartition, CompletionStage<Long>>();
    for (var input : inputs) {
      ends.put(
          input, offsets.partitionResult(input).toCompletionStage().thenApply(it -> it.offset()));
    }
    return ends;
  }

  @Override
  public long writtenEnd(TopicPartition changelog) {
    return await(lookups.writtenEnds.ask(changelog), describing(changelog.topic()));
  }

  @Override
  public List<String> replicas(TopicPartition changelog) {
    var topic = changelog.topic();
    return await(lookups.topics.ask(topic), describing(topic)).partitions().stream()
        .filter(each -> each.partition() == changelog.partition())
        // One that counts as down may be the deposed leader, and still answer.
        .filter(each -> each.replicas().size() > 1)
        .flatMap(each -> each.replicas().stream())
        .filter(node -> !node.isEmpty())
        .map(node -> Utils.formatAddress(node.host(), node.port()))
        .toList();
  }

  /** A new consumer has its first metadata from its bootstrap server. */
  @Override
  public OptionalLong endThrough(
      String broker, TopicPartition changelog, IsolationLevel isolation, Duration limit) {
    Map<String, Object> config =
        Map.of(
            CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG,
            broker,
            ConsumerConfig.ISOLATION_LEVEL_CONFIG,
            isolation.toString());
    try (var asking = newUncommittedConsumer(config)) {
      asking.assign(List.of(changelog));
      return OptionalLong.of(asking.endOffsets(List.of(changelog), limit).get(changelog));
    } catch (KafkaException e) {
      LOG.info("{} gives no end of {}: {}", broker, changelog, e.toString());
      return e instanceof RetriableException ? OptionalLong.empty() : OptionalLong.of(0);
    }
  }

  private static String describing(String topic) {
    return "Describe on the topic " + topic;
  }

  private static String reading(TopicPartition changelog) {
    return "Read on the topic " + changelog.topic();
  }

  /**
   * A deposed leader says that it has no more, or not even that offset. Its consumer would never
   * ask another broker, so a new one does.
   */
  @Override
  public synchronized Batch read(TopicPartition changelog, long from, long until) {
    if (closed) {
      throw new Failure(Kind.RETRY, "the worker is closed");
    }
    try {
      for (long end = System.nanoTime() + timeout.toNanos(); System.nanoTime() - end < 0; ) {
        if (consumer == null) {
          consumer =
              clients.getRestoreConsumer(BootstrapServers.withBrokers(consumerConfig, brokers()));
        }
        seek(consumer, changelog, from);
        long limitNanos = Math.min(REPLICA_TIMEOUT.toNanos(), end - System.nanoTime());
        var batch = poll(consumer, changelog, from, until, limitNanos);
        if (batch.isPresent()) {
          return batch.get();
        } else if (consumer.currentLag(changelog).orElse(1) <= 0) {
          closeConsumer();
        }
      }
      throw nothingBeyond(changelog, from);
    } catch (InvalidOffsetException e) {
      closeConsumer();
      throw failedRead(e, changelog, from);
    } catch (KafkaException e) {
      throw failedRead(e, changelog, from);
    }
  }

  @Override
  public long countWritten(TopicPartition changelog, long from, long until) {
    try (var uncommitted = newUncommittedConsumer(Map.of())) {
      long count = 0;
      while (from < until) {
        seek(uncommitted, changelog, from);
        var batch = poll(uncommitted, changelog, from, until);
        count += batch.records().size();
        from = batch.end();
      }
      return count;
    } catch (KafkaException e) {
      throw failedRead(e, changelog, from);
    }
  }

  private Consumer<byte[], byte[]> newUncommittedConsumer(Map<String, Object> more) {
    var config = renamed(BootstrapServers.withBrokers(consumerConfig, brokers()));
    // Opens do this at once, and Kafka warns of two clients with one id.
    config.merge(
        CommonClientConfigs.CLIENT_ID_CONFIG,
        "-" + madeConsumers.incrementAndGet(),
        (id, number) -> "" + id + number);
    config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_uncommitted");
    config.putAll(more);
    return clients.getRestoreConsumer(config);
  }

  @Override
  public boolean hasHole(TopicPartition changelog, long from, long until) {
    var next = new AtomicLong(from);
    Predicate<BatchHeader> showsHole =
        batch ->
            batch.start() > next.getAndSet(batch.end())
                || batch.records() < batch.end() - batch.start();
    return anyBatch(changelog, from, until, showsHole).orElse(false);
  }

  /**
   * Tests the batches in order, up to the one that reaches {@code until}. Empty if the job's
   * consumers do not show them.
   */
  Optional<Boolean> anyBatch(
      TopicPartition changelog, long from, long until, Predicate<BatchHeader> test) {
    try (var uncommitted = newUncommittedConsumer(Map.of())) {
      var fetched = new ArrayDeque<BatchHeader>();
      if (!BatchHeader.collect(uncommitted, fetched)) {
        return Optional.empty();
      }
      seek(uncommitted, changelog, from);
      while (from < until) {
        long position = poll(uncommitted, changelog, uncommitted.position(changelog), until).end();
        for (var batch = fetched.poll(); batch != null && from < until; batch = fetched.poll()) {
          if (batch.end() > from && test.test(batch)) {
            return Optional.of(true);
          }
          from = Math.max(from, batch.end());
        }
        from = Math.max(from, position);
      }
      return Optional.of(false);
    } catch (KafkaException e) {
      throw failedRead(e, changelog, from);
    }
  }

  private static void seek(Consumer<?, ?> consumer, TopicPartition changelog, long from) {
    consumer.assign(List.of(changelog));
    consumer.seek(changelog, from);
  }

  private Batch poll(
      Consumer<byte[], byte[]> consumer, TopicPartition changelog, long from, long until) {
    return poll(consumer, changelog, from, until, timeout.toNanos())
        .orElseThrow(() -> nothingBeyond(changelog, from));
  }

  private static Optional<Batch> poll(
      Consumer<byte[], byte[]> consumer,
      TopicPartition changelog,
      long from,
      long until,
      long limitNanos) {
    for (long end = System.nanoTime() + limitNanos; System.nanoTime() - end < 0; ) {
      var records = consumer.poll(POLL_TIMEOUT).records(changelog);
      long position = Math.min(consumer.position(changelog), until);
      if (position > from) {
        var wanted = records.stream().filter(it -> it.offset() < until).toList();
        return Optional.of(new Batch(wanted, position));
      }
    }
    return Optional.empty();
  }

  private static Failure nothingBeyond(TopicPartition changelog, long offset) {
    return new Failure(
        Kind.RETRY,
        "%s gives nothing beyond offset %d yet. If that is in tiered storage, raise %s"
            .formatted(changelog, offset, FETCH_WAIT));
  }

  private static Failure failedRead(KafkaException cause, TopicPartition changelog, long from) {
    return cause instanceof InvalidOffsetException
        ? new Failure(Kind.REOPEN, changelog + " no longer has offset " + from)
        : failure(cause, reading(changelog));
  }

  @Override
  public Map<Long, Integer> producerEpochs(TopicPartition changelog) {
    var epochs = new HashMap<Long, Integer>();
    try {
      producers(changelog).forEach(it -> epochs.put(it.producerId(), it.producerEpoch()));
      return epochs;
    } catch (Failure failure) {
      if (failure.getCause() instanceof UnsupportedVersionException) {
        return null;
      }
      throw failure;
    }
  }

  List<ProducerState> producers(TopicPartition changelog) {
    var answer = admin.describeProducers(List.of(changelog)).partitionResult(changelog);
    return await(answer, reading(changelog)).activeProducers();
  }

  @Override
  public void abortReopenedTransactions(TopicPartition changelog) {
    new ReopenedTransactions(this, changelog).abortAll();
  }

  @Override
  public void abortOverdueTransactions() {
    overdue.watch();
  }

  void abort(AbortTransactionSpec transaction) {
    await(admin.abortTransaction(transaction).all(), "ClusterAction on the cluster");
  }

  @Override
  public boolean hasMember(String member) {
    return awaitGroup(lookups.members.ask(member));
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> inputOffsets() {
    return awaitGroup(admin.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata());
  }

  @Override
  public List<OffsetAndMetadata> offsetsOf(Set<TopicPartition> inputs) {
    return awaitGroup(lookups.groupOffsets(job, inputs)).values().stream()
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public List<RetentionCheckpoint> checkpoints(TopicPartition changelog) {
    return load(changelog).checkpoints();
  }

  @Override
  public void saveCheckpoint(TopicPartition changelog, RetentionCheckpoint checkpoint) {
    var saved = load(changelog);
    save(changelog, new SavedNotes(checkpoint.savedAfter(saved.checkpoints()), saved.identity()));
  }

  @Override
  public ProducerIdentity claimIdentity(
      TopicPartition changelog, UnaryOperator<ProducerIdentity> next) {
    var saved = load(changelog);
    var identity = next.apply(saved.identity());
    save(changelog, new SavedNotes(saved.checkpoints(), identity));
    return identity;
  }

  @Override
  public OffsetAndMetadata note(TopicPartition place) {
    return awaitCheckpoints(lookups.notes.ask(place));
  }

  private SavedNotes load(TopicPartition changelog) {
    return SavedNotes.parse(note(changelog));
  }

  private void save(TopicPartition changelog, SavedNotes notes) {
    var offsets = Map.of(changelog, notes.toOffset());
    awaitCheckpoints(admin.alterConsumerGroupOffsets(checkpointGroup, offsets).all());
  }

  private <T> T awaitGroup(Future<T> future) {
    return await(future, "Describe on the group " + job);
  }

  private <T> T awaitCheckpoints(Future<T> future) {
    return await(future, "Read on the group " + checkpointGroup);
  }

  /** {@code right} is what the request needs, in the words of {@code kafka-acls}. */
  Admin admin() {
    return admin;
  }

  <T> T await(Future<T> future, String right) {
    try {
      return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof BatchedLookup.NotSent notSent) {
        throw (RuntimeException) notSent.getCause();
      }
      throw failure(e.getCause(), right);
    } catch (TimeoutException e) {
      throw new Failure(Kind.RETRY, "Kafka did not answer in time");
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    }
  }

  /** A refused right, a refused login and a request that the broker lacks do not pass with time. */
  private static Failure failure(Throwable cause, String right) {
    String mistake = null;
    if (cause instanceof AuthorizationException) {
      mistake = "the job needs " + right;
    } else if (cause instanceof AuthenticationException) {
      mistake = "the broker has refused the job's login";
    } else if (cause instanceof UnsupportedVersionException) {
      mistake = "the broker lacks a request that Tidemark needs";
    }
    var failure =
        mistake == null
            ? new Failure(Kind.RETRY, "Kafka: " + cause)
            : new Failure(Kind.INVALID, mistake + ". Kafka: " + cause);
    failure.initCause(cause);
    return failure;
  }

  @Override
  public synchronized void close() {
    closed = true;
    overdue.close();
    admin.close(Duration.ZERO);
    closeConsumer();
  }

  @SuppressWarnings("deprecation") // Its replacement came with 4.1.
  private void closeConsumer() {
    if (consumer != null) {
      consumer.close(Duration.ZERO);
      consumer = null;
    }
  }
}

package dev.tidemark.streams;

import static java.util.function.Predicate.not;
import static org.apache.kafka.common.config.ConfigDef.Importance.HIGH;
import static org.apache.kafka.common.config.ConfigDef.Importance.LOW;
import static org.apache.kafka.common.config.ConfigDef.Range.atLeast;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Credentials;
import dev.tidemark.client.DirectMemory;
import dev.tidemark.client.Failure;
import dev.tidemark.client.SpillConfig;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.assignment.InstanceZone;
import dev.tidemark.streams.config.JobSettings;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.rows.SplitRules;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Type;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;

/** The properties that Tidemark reads, and its checks on those of Streams. */
public final class TidemarkConfig extends AbstractConfig {
  public static final String NODES = ClientConfig.NODES;
  public static final String ZONE = InstanceZone.SETTING;
  public static final String MEMORY_BYTES = JobSettings.MEMORY_BYTES;
  public static final String TAIL_FILE_BYTES = "tidemark.tail.file.bytes";
  public static final String PREFETCH = JobSettings.PREFETCH;

  /**
   * Spares a round trip for each key that cannot be learned, which at 1 ms caps a thread near 1,000
   * records a second. The rate with it was not measured. Unset since only the job can name its
   * keys. Set it if the log reports such waits and the job cannot be rehearsed. See
   * journal/kafka-prefetch.md.
   */
  public static final String PREFETCH_KEYS = JobSettings.PREFETCH_KEYS;

  /** Not text, but the object that {@link Tidemark#rehearse} was given. */
  static final String REHEARSED_TOPOLOGY = "tidemark.rehearsed.topology";

  public static final String SEGMENT_DELAY_MS = "tidemark.segment.delay.ms";
  public static final String HEDGE_AFTER_MS = "tidemark.hedge.after.ms";
  public static final String REQUEST_TIMEOUT_MS = "tidemark.request.timeout.ms";
  public static final String MAX_TIMESTAMP_AHEAD_MS = JobSettings.MAX_TIMESTAMP_AHEAD_MS;

  /**
   * The names of stores with logging off. It lets a job start that is otherwise refused, and gains
   * no speed. Empty since an outage of Tidemark could erase such a store, which has no other copy.
   * Name one only if the job can do without its rows. See journal/weaker-modes-are-chosen.md.
   */
  public static final String ALLOW_UNLOGGED_LOSS = JobSettings.ALLOW_UNLOGGED_LOSS;

  /** Where {@code tidemark split} sends the rows of the job's own stores: see docs/split.md. */
  public static final String SPLIT_RULES = SplitRules.SETTING;

  public static final String CLIENT_SUPPLIER = "tidemark.client.supplier";

  /**
   * Turns TLS on, which hides the token and rows from the network. Unset since it needs the
   * cluster's certificates. Set it if the nodes use TLS. That and tokens cost a Rust job about 6%
   * for each core, and were not measured for this client. See journal/access.md.
   */
  public static final String TLS_CA_FILE = Credentials.TLS_CA_FILE;

  public static final String TLS_SERVER_NAME = Credentials.TLS_SERVER_NAME;
  public static final String TLS_CERTIFICATE_FILE = Credentials.TLS_CERTIFICATE_FILE;
  public static final String TLS_KEY_FILE = Credentials.TLS_KEY_FILE;
  public static final String TOKEN_FILE = Credentials.TOKEN_FILE;

  /**
   * Lets the token go to other machines without TLS, which spares its cost. Off since anyone on the
   * network could then read the token. Turn it on only if the network is encrypted already, as by a
   * service mesh.
   */
  public static final String INSECURE = Credentials.INSECURE;

  static final String CONSUMER_WRAPPER = StreamsConfig.InternalConfig.INTERNAL_CONSUMER_WRAPPER;

  /** By name, since it cannot be loaded before Kafka 4.1. */
  static final String STREAMS_PROTOCOL_CONSUMER = "dev.tidemark.streams.StreamsProtocolConsumer";

  private static final long HEAP_SHARE_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final ConfigDef DEFINITIONS =
      new ConfigDef()
          .define(NODES, Type.LIST, HIGH, "The addresses of any nodes.")
          .define(ZONE, Type.STRING, null, LOW, "This instance's availability zone.")
          .define(
              MEMORY_BYTES,
              Type.LONG,
              HEAP_SHARE_BYTES,
              atLeast(1 << 16),
              HIGH,
              "Direct memory for all caches and tails.")
          .define(
              TAIL_FILE_BYTES, Type.LONG, null, LOW, "How much of the tails may wait in a file.")
          .define(PREFETCH, Type.BOOLEAN, true, LOW, "Fetch rows for polled records ahead.")
          .define(PREFETCH_KEYS, Type.CLASS, null, LOW, "Names keys that cannot be learnt.")
          .define(
              HEDGE_AFTER_MS, Type.INT, 10, atLeast(1), LOW, "When a silent node is passed over.")
          .define(
              REQUEST_TIMEOUT_MS,
              Type.INT,
              30_000,
              atLeast(1),
              LOW,
              "When a read gives its task up.")
          .define(
              SEGMENT_DELAY_MS,
              Type.LONG,
              ClientConfig.DEFAULT_SEGMENT_DELAY.toMillis(),
              ConfigDef.Range.between(0, 60_000),
              LOW,
              "How often commits go to the node, while it has no external readers.")
          .define(
              MAX_TIMESTAMP_AHEAD_MS,
              Type.LONG,
              3_600_000L,
              atLeast(0),
              LOW,
              "How far ahead of the clock a window may start or a session end.")
          .define(
              ALLOW_UNLOGGED_LOSS,
              Type.LIST,
              List.of(),
              LOW,
              "The stores with logging off whose rows the job can do without.")
          .define(SPLIT_RULES, Type.LIST, List.of(), LOW, "How a split divides the job's stores.")
          .define(
              CLIENT_SUPPLIER,
              Type.CLASS,
              DefaultKafkaClientSupplier.class,
              LOW,
              "Makes Kafka's clients.")
          .define(TLS_CA_FILE, Type.STRING, null, HIGH, "PEM certificates to trust. Turns TLS on.")
          .define(TLS_SERVER_NAME, Type.STRING, null, LOW, "The name in nodes' certificates.")
          .define(TLS_CERTIFICATE_FILE, Type.STRING, null, LOW, "The worker's own PEM chain.")
          .define(TLS_KEY_FILE, Type.STRING, null, LOW, "Its PEM key.")
          .define(TOKEN_FILE, Type.STRING, null, HIGH, "Holds the job's token.")
          .define(INSECURE, Type.BOOLEAN, false, LOW, "Send it beyond loopback without TLS.");

  /** Streams' default, which it does not publish. */
  private static final String STREAMS_TRANSACTION_TIMEOUT_MS = "10000";

  /**
   * With {@code group.protocol=streams} only the broker knows the session timeout, and the job may
   * have no right to ask. This is the least that Kafka allows a classic member by default.
   */
  private static final Duration SHORT_SESSION = Duration.ofSeconds(6);

  final ClientConfig client;

  /** By store. */
  final Map<String, Wire.SplitRule> splitRules;

  TidemarkConfig(Map<String, ?> props) {
    super(DEFINITIONS, asMeant(props), false);
    for (var name : props.keySet()) {
      boolean isTopology = name.equals(REHEARSED_TOPOLOGY) && props.get(name) instanceof Topology;
      if (name.startsWith("tidemark.") && !isTopology && !DEFINITIONS.names().contains(name)) {
        throw new ConfigException(name + " is not one of " + DEFINITIONS.names());
      }
    }
    splitRules = SplitRules.named(getList(SPLIT_RULES));
    var nodes = getList(NODES).stream().map(String::strip).filter(not(String::isEmpty)).toList();
    var hedgeAfter = Duration.ofMillis(getInt(HEDGE_AFTER_MS));
    var timeout = Duration.ofMillis(getInt(REQUEST_TIMEOUT_MS));
    client =
        new ClientConfig(
            nodes,
            getLong(MEMORY_BYTES),
            hedgeAfter,
            timeout,
            credentials(),
            Duration.ofMillis(getLong(SEGMENT_DELAY_MS)));
  }

  /** An empty setting of ours is unset, as when a template has no value for it. */
  private static Map<String, ?> asMeant(Map<String, ?> props) {
    var meant = new HashMap<String, Object>(props);
    for (var name : props.keySet()) {
      // Properties.load keeps a file's byte order mark in the first name, in either encoding.
      if (name.matches("(\uFEFF|\u00EF\u00BB\u00BF)(tidemark\\..*|processing\\.guarantee)")) {
        throw new ConfigException(
            name.replaceFirst("[^a-z]+", "")
                + " follows a byte order mark: save its file as UTF-8 without one");
      }
      if (name.startsWith("tidemark.") && props.get(name) instanceof String it && it.isBlank()) {
        meant.remove(name);
      }
    }
    // So that true in place of stores' names gets the refusal that lists those names.
    meant.computeIfPresent(ALLOW_UNLOGGED_LOSS, (name, it) -> it instanceof Boolean ? "" + it : it);
    return meant;
  }

  private Credentials credentials() {
    return new Credentials(
        file(TLS_CA_FILE),
        getString(TLS_SERVER_NAME),
        file(TLS_CERTIFICATE_FILE),
        file(TLS_KEY_FILE),
        file(TOKEN_FILE),
        getBoolean(INSECURE));
  }

  private Path file(String name) {
    try {
      return getString(name) == null ? null : Path.of(getString(name));
    } catch (InvalidPathException e) {
      throw new ConfigException(name, getString(name), e.getReason());
    }
  }

  /** Only at the start, since the files may be half replaced later. */
  void checkClient() {
    try {
      Client.check(client);
      DirectMemory.check(client.memoryBytes());
    } catch (Failure failure) {
      throw new ConfigException(failure.getMessage());
    }
  }

  static String job(Map<String, ?> props) {
    return String.valueOf(props.get(StreamsConfig.APPLICATION_ID_CONFIG)).strip();
  }

  JobSettings settings() {
    var job = job(originals());
    return new JobSettings(
        job,
        InstanceZone.normalize(
            getString(ZONE) != null
                ? getString(ZONE)
                : consumer(ConsumerConfig.CLIENT_RACK_CONFIG)),
        client,
        isTransactional(),
        maxPollInterval(),
        memberTimeout(),
        maxStall(),
        getLong(MAX_TIMESTAMP_AHEAD_MS),
        !originals().containsKey(MAX_TIMESTAMP_AHEAD_MS),
        getBoolean(PREFETCH),
        keepsBuffers(),
        (Topology) originals().get(REHEARSED_TOPOLOGY),
        Path.of(streamsOrDefault(StreamsConfig.STATE_DIR_CONFIG), job),
        tailFileBytes(),
        wipesFolders(),
        getList(ALLOW_UNLOGGED_LOSS));
  }

  /** They go where the DSL's other stores do. */
  private boolean keepsBuffers() {
    var suppliers = originals().get(StreamsConfig.DSL_STORE_SUPPLIERS_CLASS_CONFIG);
    var name = suppliers instanceof Class<?> type ? type.getName() : "" + suppliers;
    var format = "" + originals().get(StreamsConfig.DSL_STORE_FORMAT_CONFIG);
    return name.strip().equals(TidemarkDslStores.class.getName())
        && !format.strip().equalsIgnoreCase(StreamsConfig.DSL_STORE_FORMAT_HEADERS);
  }

  /** Gives a store's keys for a record, by the job's {@link PrefetchKeys}. Null if it has none. */
  BiFunction<String, ConsumerRecord<byte[], byte[]>, List<byte[]>> namedKeys() {
    var keys = getConfiguredInstance(PREFETCH_KEYS, PrefetchKeys.class);
    return keys == null ? null : keys::keys;
  }

  private long tailFileBytes() {
    Long bytes = getLong(TAIL_FILE_BYTES);
    if (bytes == null) {
      return SpillConfig.usualTailBytes(client.memoryBytes());
    }
    atLeast(0).ensureValid(TAIL_FILE_BYTES, bytes);
    return bytes;
  }

  private boolean wipesFolders() {
    var rollsBack = streams(StreamsConfig.TRANSACTIONAL_STATE_STORES_CONFIG);
    return isTransactional()
        && !(StreamsVersion.hasTransactionalStores() && Boolean.parseBoolean(rollsBack));
  }

  boolean isTransactional() {
    return !StreamsConfig.AT_LEAST_ONCE.equals(streams(StreamsConfig.PROCESSING_GUARANTEE_CONFIG));
  }

  private Duration maxPollInterval() {
    return consumerDuration(ConsumerConfig.MAX_POLL_INTERVAL_MS_CONFIG);
  }

  private Duration memberTimeout() {
    var session =
        usesStreamsProtocol(originals())
            ? SHORT_SESSION
            : consumerDuration(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG);
    return Collections.min(List.of(session, maxPollInterval()));
  }

  private Duration consumerDuration(String name) {
    return Duration.ofMillis((Integer) ConfigDef.parseType(name, consumer(name), Type.INT));
  }

  /** A setting of the main consumer. */
  private String consumer(String name) {
    var usual = ConsumerConfig.configDef().defaultValues().get(name).toString();
    var values =
        Stream.of(StreamsConfig.MAIN_CONSUMER_PREFIX, StreamsConfig.CONSUMER_PREFIX, "")
            .map(prefix -> streams(prefix + name));
    return values.filter(Objects::nonNull).findFirst().orElse(usual);
  }

  private Duration maxStall() {
    var name = ProducerConfig.TRANSACTION_TIMEOUT_CONFIG;
    var values = Stream.of(streams(StreamsConfig.PRODUCER_PREFIX + name), streams(name));
    var value = values.filter(Objects::nonNull).findFirst().orElse(STREAMS_TRANSACTION_TIMEOUT_MS);
    var timeout = Duration.ofMillis((Integer) ConfigDef.parseType(name, value, Type.INT));
    return isTransactional() && timeout.compareTo(maxPollInterval()) < 0
        ? timeout
        : maxPollInterval();
  }

  static boolean usesStreamsProtocol(Map<?, ?> props) {
    var protocol = String.valueOf(props.get(StreamsConfig.GROUP_PROTOCOL_CONFIG)).strip();
    return StreamsVersion.hasStreamsProtocol() && protocol.equalsIgnoreCase("streams");
  }

  /** Refuses the settings of Streams with which a promise would not hold. */
  void checkStreams() {
    if (streams(StreamsConfig.PROCESSING_GUARANTEE_CONFIG) == null) {
      throw new ConfigException(
          "Set processing.guarantee: a job on Tidemark must choose one. With exactly_once_v2 each record counts once, whatever fails. With at_least_once, which is Streams' default, input is processed again after a crash or a long outage of Tidemark: a count can then be too high, and a job that drops duplicates can lose output");
    }

    if ("exactly_once".equals(streams(StreamsConfig.PROCESSING_GUARANTEE_CONFIG))) {
      refuse(
          StreamsConfig.PROCESSING_GUARANTEE_CONFIG,
          "Tidemark needs one producer for each thread: upgrade to exactly_once_v2 first, on RocksDB");
    }
    if (usesStreamsProtocol(originals()) && !StreamsVersion.hasStableStreamsProtocol()) {
      refuse(
          StreamsConfig.GROUP_PROTOCOL_CONFIG,
          "before Kafka Streams 4.3, a thread of that protocol can hang or die when it gives its tasks up: upgrade to 4.3, or set it to classic");
    }
    if (usesStreamsProtocol(originals())
        && !String.valueOf(streams(CONSUMER_WRAPPER)).endsWith(STREAMS_PROTOCOL_CONSUMER)) {
      refuse(
          CONSUMER_WRAPPER,
          "with group.protocol=streams, call Tidemark.configure last, or set this to "
              + STREAMS_PROTOCOL_CONSUMER);
    }
    if (StreamsVersion.asksForOffsets() && streams(StreamsConfig.UPGRADE_FROM_CONFIG) != null) {
      refuse(
          StreamsConfig.UPGRADE_FROM_CONFIG,
          "Streams could write Tidemark's offsets into RocksDB's checkpoint files:"
              + " finish the upgrade and remove it");
    }
    var isolation = StreamsConfig.DEFAULT_INTERACTIVE_QUERY_ISOLATION_LEVEL_CONFIG;
    if ("read_committed".equalsIgnoreCase(streams(isolation))) {
      refuse(isolation, "queries of Tidemark's stores see the open transaction: remove it");
    }
  }

  /** Refuses a producer whose records could be taken for committed, and then be lost. */
  void checkProducer(Map<String, Object> props) {
    if (props.containsKey(ProducerConfig.TRANSACTIONAL_ID_CONFIG) != isTransactional()) {
      refuse(
          StreamsConfig.PROCESSING_GUARANTEE_CONFIG,
          "the job has another than Tidemark's client supplier was given: set it before TidemarkClientSupplier.around, or in Spring among the bean's first properties");
    }
    var acks = String.valueOf(props.getOrDefault(ProducerConfig.ACKS_CONFIG, "all")).strip();
    if (!acks.equalsIgnoreCase("all") && !acks.equals("-1")) {
      throw new ConfigException(
          ProducerConfig.ACKS_CONFIG,
          acks,
          "Tidemark takes only records that all in-sync replicas have: set it to all");
    }
  }

  private String streams(String name) {
    var value = originals().get(name);
    return value == null ? null : value.toString().strip();
  }

  private String streamsOrDefault(String name) {
    var standard = StreamsConfig.configDef().defaultValues().get(name);
    return Objects.requireNonNullElse(streams(name), standard.toString());
  }

  private void refuse(String name, String why) {
    throw new ConfigException(name, streams(name), why);
  }
}

package dev.tidemark.streams;

import dev.tidemark.streams.assignment.CaughtUpSubscription;
import dev.tidemark.streams.assignment.InstanceZone;
import dev.tidemark.streams.changelog.KafkaChangelogs;
import dev.tidemark.streams.config.JobSettings;
import dev.tidemark.streams.fencing.EpochGuard;
import dev.tidemark.streams.internals.JobTopology;
import dev.tidemark.streams.internals.QueryViews;
import dev.tidemark.streams.internals.SmallReads;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.internals.Suppression;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.internals.TopologyInternals;
import dev.tidemark.streams.migration.BuiltStores;
import dev.tidemark.streams.migration.CheckpointFiles;
import dev.tidemark.streams.migration.StoreMoves;
import dev.tidemark.streams.migration.UnloggedStores;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.SplitRules;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.stores.RemoteBuffer;
import dev.tidemark.streams.thread.AdminWrapper;
import dev.tidemark.streams.thread.Constants;
import dev.tidemark.streams.thread.ConsumerWrapper;
import dev.tidemark.streams.thread.ProducerWrapper;
import dev.tidemark.streams.thread.RestoreConsumerWrapper;
import dev.tidemark.streams.thread.ThreadContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaClientSupplier;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.processor.internals.InternalTopologyBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The value of {@code default.client.supplier}. It lets Tidemark see what a job polls and commits.
 * Streams makes one for each instance, so this is what the instance's stores share.
 */
public final class TidemarkClientSupplier implements KafkaClientSupplier, Configurable {

  private static final Logger LOG = LoggerFactory.getLogger(TidemarkClientSupplier.class);

  /** A stream thread whose clients are being made. It gets its context with the last of them. */
  private record NewThread(
      TidemarkClientSupplier supplier, CompletableFuture<ThreadContext> context) {}

  /** Streams makes all of a thread's clients in one call, and tells none of the others. */
  private static final ThreadLocal<NewThread> NEW_THREAD = new ThreadLocal<>();

  private TidemarkConfig config;
  private JobSettings settings;
  private KafkaClientSupplier clients;
  private Map<String, Object> adminConfig;
  private Map<String, Object> restoreConfig;
  private Map<String, StoreSpec> stores = Map.of();

  /** Null until the instance's first thread is made. */
  private Set<Integer> unloggedSubtopologies;

  private StreamThreads contexts;
  private int threads;

  /** Null if Streams has not made the consumers. */
  private StoreMoves moves;

  /** For a job that passes a supplier to {@code KafkaStreams}: it passes this one instead. */
  public static KafkaClientSupplier around(KafkaClientSupplier theirs, Properties props) {
    var ours = new TidemarkClientSupplier();
    ours.configure(Utils.propsToMap(props));
    ours.clients = SmallReads.around(theirs);
    return ours;
  }

  @Override
  public void configure(Map<String, ?> props) {
    StreamsVersion.check();
    config = new TidemarkConfig(props);
    config.checkClient();
    config.checkStreams();
    settings = config.settings();
    UnloggedStores.refuseKeptRows(settings.stateFolder());
    if (!config.isTransactional()) {
      LOG.warn(
          "With at_least_once, a store keeps the writes of input that is processed again after a"
              + " failure. A job that drops duplicates then takes that input for repeats, and can"
              + " lose its output. Such a job needs processing.guarantee=exactly_once_v2");
    }
    clients =
        SmallReads.around(
            config.getConfiguredInstance(
                TidemarkConfig.CLIENT_SUPPLIER, KafkaClientSupplier.class));
  }

  /** The first client of an instance. Streams has built its topology, and locked its folder. */
  @Override
  public synchronized Admin getAdmin(Map<String, Object> props) {
    stores = BuiltStores.take();
    CheckpointFiles.resetAll(settings, stores.keySet());

    adminConfig = props;
    return AdminWrapper.around(clients.getAdmin(props));
  }

  @Override
  public Producer<byte[], byte[]> getProducer(Map<String, Object> props) {
    config.checkProducer(props);
    var made = clients.getProducer(props);
    var producer = config.isTransactional() ? EpochGuard.around(made) : made;
    var thread = NEW_THREAD.get();
    if (thread != null) {
      thread.context.thenAccept(context -> context.producer = producer);
      if (!config.isTransactional()) {
        thread.context.thenAccept(
            context -> context.fencedProducers.configure(clients, props, producer));
      }
    } else if (ThreadContext.current() != null) {
      ThreadContext.current().producer = producer;
    }
    return ProducerWrapper.around(producer);
  }

  /** The first client that Streams makes for a new thread. */
  @Override
  public synchronized Consumer<byte[], byte[]> getRestoreConsumer(Map<String, Object> props) {
    // Without transactions of its own, Streams would restore the aborted records of earlier ones.
    var committed = new HashMap<>(props);
    committed.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    var consumer = clients.getRestoreConsumer(committed);
    restoreConfig = committed;
    var thread = new NewThread(this, new CompletableFuture<>());
    NEW_THREAD.set(thread);
    return RestoreConsumerWrapper.around(consumer, thread.context::join);
  }

  @Override
  public Consumer<byte[], byte[]> getConsumer(Map<String, Object> props) {
    var changed =
        CaughtUpSubscription.configure(props, unloggedSubtopologies(props), TidemarkAssignor.class);
    changed = new HashMap<>(InstanceZone.configure(changed));
    changed.putIfAbsent(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG, Constants.HEARTBEAT_MS);
    return wrapMainConsumer(clients.getConsumer(changed), props);
  }

  private synchronized Set<Integer> unloggedSubtopologies(Map<String, Object> consumerConfig) {
    if (unloggedSubtopologies == null) {
      replaceBuffers(TopologyInternals.ofConsumer(consumerConfig));
      unloggedSubtopologies = UnloggedStores.find(settings, consumerConfig, stores.keySet());
    }
    return unloggedSubtopologies;
  }

  /** Only a consumer's configuration leads to the topology, and no task has been built by then. */
  private void replaceBuffers(InternalTopologyBuilder topology) {
    if (topology != null && settings.keepsBuffers()) {
      Suppression.replaceBuffers(topology, RemoteBuffer::inPlaceOf)
          .forEach(name -> stores.put(name, RemoteBuffer.spec(name)));
    }
  }

  /** The last client that Streams makes for a new thread. */
  static Consumer<byte[], byte[]> wrapMainConsumer(
      Consumer<byte[], byte[]> consumer, Map<String, Object> props) {
    var thread = NEW_THREAD.get();
    if (thread == null) {
      throw new StreamsException(
          "Tidemark cannot see the job's producer. " + JobSettings.HOW_TO_CONFIGURE);
    }
    NEW_THREAD.remove();
    try {
      thread.context.complete(thread.supplier.join(props));
    } catch (RuntimeException e) {
      Utils.closeQuietly(consumer, "the consumer");
      throw e;
    }
    return ConsumerWrapper.around(consumer, thread.context.join(), thread.supplier::leave);
  }

  private synchronized ThreadContext join(Map<String, Object> consumerConfig) {
    var unlogged = unloggedSubtopologies(consumerConfig);
    if (contexts == null) {
      QueryViews.install(consumerConfig);
    }
    if (threads++ == 0) {
      var originals = config.originals();
      var log =
          new KafkaChangelogs(
              TidemarkConfig.job(originals),
              TidemarkConfig.usesStreamsProtocol(originals),
              clients,
              adminConfig,
              restoreConfig,
              config.client.timeout());
      contexts = new StreamThreads(config, log);
      contexts.worker.unloggedSubtopologies = settings.wipesFolders() ? unlogged : Set.of();
      // Without transactions a move repeats input, and a store with logging off stays behind.
      contexts.worker.mayShortenSession =
          settings.transactional()
              && unlogged.isEmpty()
              && !consumerConfig.containsKey(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG);
      var topology = TopologyInternals.ofConsumer(consumerConfig);
      moves = topology == null ? null : new StoreMoves(contexts.worker, topology, stores.keySet());
      if (topology != null) {
        var job = new JobTopology(topology, settings.transactional(), declaredStores(topology));
        contexts.worker.changelogs.topology = job::declaration;
        if (settings.transactional()) {
          job.firstRepartitionTopic().ifPresent(contexts.worker.pauses::listen);
        }
      }
    }
    contexts.worker.threads = threads;
    var context = contexts.newContext();
    if (moves != null) {
      context.listeners.add(0, moves.guarding(context));
    }
    return context;
  }

  /** By changelog. */
  private Map<String, JobTopology.Store> declaredStores(InternalTopologyBuilder topology) {
    var declared = new HashMap<String, JobTopology.Store>();
    for (var spec : stores.values()) {
      var own =
          spec.layout() == RowLayout.BUFFER
              ? SplitRules.ofBuffer(Suppression.windowBytes(topology, spec.name()))
              : SplitRules.of(spec);
      var rule = config.splitRules.getOrDefault(spec.name(), own);
      declared.put(settings.changelog(spec.name()), new JobTopology.Store(spec.shownForMs(), rule));
    }
    return declared;
  }

  private synchronized void leave() {
    // Streams waits for a thread to tell the group, and none is left that could.
    if (threads == 1 || (moves != null && moves.hasRefused())) {
      TaskInternals.stopInstanceIfAsked();
    }

    if (--threads == 0) {
      contexts.worker.close();
    } else {
      contexts.worker.threads = threads;
    }
  }

  @Override
  public Consumer<byte[], byte[]> getGlobalConsumer(Map<String, Object> props) {
    return clients.getGlobalConsumer(props);
  }
}

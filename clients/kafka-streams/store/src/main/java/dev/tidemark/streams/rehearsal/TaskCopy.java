package dev.tidemark.streams.rehearsal;

import dev.tidemark.client.Lookahead;
import dev.tidemark.streams.internals.TopologyInternals;
import dev.tidemark.streams.rehearsal.Rehearsals.Opened;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.FailOnInvalidTimestamp;
import org.apache.kafka.streams.processor.TimestampExtractor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorNode;
import org.apache.kafka.streams.processor.internals.ProcessorRecordContext;
import org.apache.kafka.streams.processor.internals.ProcessorTopology;
import org.apache.kafka.streams.processor.internals.SourceNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second set of one task's processors, built as Streams builds any task. Only those run that lead
 * to a store in Tidemark. One that has a local store does not, since that could not be shared.
 */
final class TaskCopy {
  private static final Logger LOG = LoggerFactory.getLogger(TaskCopy.class);

  private final InternalProcessorContext<?, ?> real;
  private final ProcessorTopology topology;
  private final CopyContext context;
  private final Map<String, Lookahead> lookaheads = new HashMap<>();
  private final Map<SourceNode<?, ?>, TimestampExtractor> extractors = new HashMap<>();
  private final List<ProcessorNode<?, ?, ?, ?>> started = new ArrayList<>();

  TaskCopy(Topology job, List<Opened> stores, RehearsalThread thread)
      throws ReflectiveOperationException {
    real = stores.get(0).ownership().context;
    topology = TopologyInternals.build(job, real.taskId().subtopology());
    context = new CopyContext(real, thread);
    topology.globalStateStores().forEach(store -> context.stores.put(store.name(), store));
    for (var store : stores) {
      var name = store.ownership().spec.name();
      lookaheads.put(name, new Lookahead(store.feeder().partition, context::countCalls));
      context.rehearsed.put(
          name, new CopyContext.Rehearsed(store.ownership(), lookaheads.get(name)));
    }
    for (var store : topology.stateStores()) {
      if (lookaheads.containsKey(store.name())) {
        store.init(context.proxy, store);
        context.stores.put(store.name(), store);
      }
    }
    for (var source : topology.sources()) {
      extractors.put(source, extractor(source));
    }
    try {
      topology.processors().stream().filter(this::leadsToStore).forEach(this::start);
    } catch (Throwable e) {
      close();
      throw e;
    }
  }

  private TimestampExtractor extractor(SourceNode<?, ?> source) {
    var own = TopologyInternals.extractor(source);
    var name = StreamsConfig.DEFAULT_TIMESTAMP_EXTRACTOR_CLASS_CONFIG;
    var setting =
        new ConfigDef()
            .define(
                name,
                ConfigDef.Type.CLASS,
                FailOnInvalidTimestamp.class,
                ConfigDef.Importance.LOW,
                "");
    return own != null
        ? own
        : new AbstractConfig(setting, real.appConfigs(), false)
            .getConfiguredInstance(name, TimestampExtractor.class);
  }

  private boolean leadsToStore(ProcessorNode<?, ?, ?, ?> node) {
    var names = node.stateStores == null ? List.<String>of() : node.stateStores;
    return context.stores.keySet().containsAll(names)
        && (names.stream().anyMatch(lookaheads::containsKey)
            || node.children().stream().anyMatch(this::leadsToStore));
  }

  @SuppressWarnings("unchecked")
  private void start(ProcessorNode<?, ?, ?, ?> node) {
    context.resetCalls();
    context.node = node;
    context.record = new ProcessorRecordContext(0, -1, -1, null, new RecordHeaders());
    ((ProcessorNode<?, ?, Object, Object>) node).init(context.proxy);
    context.running.add(node);
    started.add(node);
  }

  List<Lookahead> lookaheads() {
    return List.copyOf(lookaheads.values());
  }

  boolean reads(TopicPartition source) {
    return source.partition() == real.taskId().partition()
        && context.running.contains(topology.source(source.topic()));
  }

  /**
   * Returns false if it was cut short for its calls. The job's code gets copies of the record's
   * bytes, since it may change them.
   */
  boolean process(ConsumerRecord<byte[], byte[]> polled) {
    context.resetCalls();
    var source = topology.source(polled.topic());
    var headers = new RecordHeaders();
    polled.headers().forEach(header -> headers.add(header.key(), copy(header.value())));
    try {
      var key = TopologyInternals.readKey(source, polled.topic(), headers, copy(polled.key()));
      var value =
          TopologyInternals.readValue(source, polled.topic(), headers, copy(polled.value()));
      var record =
          new ConsumerRecord<>(
              polled.topic(),
              polled.partition(),
              polled.offset(),
              polled.timestamp(),
              polled.timestampType(),
              polled.serializedKeySize(),
              polled.serializedValueSize(),
              key,
              value,
              headers,
              polled.leaderEpoch());
      long time = extractors.get(source).extract(record, real.currentStreamTimeMs());
      context.record =
          new ProcessorRecordContext(
              time, polled.offset(), polled.partition(), polled.topic(), headers);
      context.process(source, new Record<>(key, value, time, headers));
    } catch (CopyContext.Overrun e) {
      return false;
    } catch (Throwable e) {
      // A row that it counts on may look absent. The task itself deals with any real error.
    }
    return true;
  }

  private static byte[] copy(byte[] bytes) {
    return bytes == null ? null : bytes.clone();
  }

  void close() {
    for (var node : started) {
      try {
        context.resetCalls();
        context.node = node;
        node.close();
      } catch (Throwable e) {
        LOG.debug("The copy of {} failed to close", node.name(), e);
      }
    }
  }
}

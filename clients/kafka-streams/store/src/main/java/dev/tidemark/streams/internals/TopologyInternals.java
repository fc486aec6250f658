package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.streams.StreamsConfig.InternalConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.internals.KTableSource;
import org.apache.kafka.streams.processor.TimestampExtractor;
import org.apache.kafka.streams.processor.internals.InternalTopologyBuilder;
import org.apache.kafka.streams.processor.internals.ProcessorNode;
import org.apache.kafka.streams.processor.internals.ProcessorTopology;
import org.apache.kafka.streams.processor.internals.SourceNode;
import org.apache.kafka.streams.processor.internals.TaskManager;
import org.apache.kafka.streams.processor.internals.assignment.ReferenceContainer;

/** What it takes to build and feed a second copy of a task's processors. */
public final class TopologyInternals {
  private static final Field BUILDER = field(Topology.class, "internalTopologyBuilder");
  private static final Field CHANGELOGS =
      field(InternalTopologyBuilder.class, "storeToChangelogTopic");
  private static final Method USES_PATTERN =
      method(InternalTopologyBuilder.class, "usesPatternSubscription");
  private static final Field EXTRACTOR = field(SourceNode.class, "timestampExtractor");
  private static final Method READ_KEY = deserializer("deserializeKey");
  private static final Method READ_VALUE = deserializer("deserializeValue");

  private TopologyInternals() {}

  private static Method deserializer(String name) {
    return method(SourceNode.class, name, String.class, Headers.class, byte[].class);
  }

  /** New processors and stores, as Streams builds them for each task. */
  public static ProcessorTopology build(Topology job, int subtopology) {
    return ((InternalTopologyBuilder) get(BUILDER, job)).buildSubtopology(subtopology);
  }

  /** On a stream thread: a new processor from the job's supplier, as a task that moves gets. */
  public static Object newProcessor(String node) {
    var tasks = (TaskManager) get(Thread.currentThread(), "taskManager");
    var job = tasks.topologyMetadata().lookupBuilderForNamedTopology(null);
    var factory = ((Map<?, ?>) get(job, "nodeFactories")).get(node);
    var built = (ProcessorNode<?, ?, ?, ?>) call(method(factory.getClass(), "build"), factory);
    return TaskInternals.processorOf(built).findAny().orElseThrow();
  }

  /** That of the thread whose consumer has this configuration. Null for any other consumer. */
  public static InternalTopologyBuilder ofConsumer(Map<String, Object> config) {
    var tasks = taskManager(config);
    return tasks == null ? null : tasks.topologyMetadata().lookupBuilderForNamedTopology(null);
  }

  static TaskManager taskManager(Map<String, Object> config) {
    var references =
        (ReferenceContainer) config.get(InternalConfig.REFERENCE_CONTAINER_PARTITION_ASSIGNOR);
    return references == null ? null : references.taskManager;
  }

  /** Null if its logging is off. It may be a source topic. */
  public static String changelogOf(InternalTopologyBuilder job, String store) {
    return (String) ((Map<?, ?>) get(CHANGELOGS, job)).get(store);
  }

  /** Whether the tasks of {@code store} may read {@code topic}. A pattern has matched none yet. */
  public static boolean mayFeed(InternalTopologyBuilder job, String topic, String store) {
    return readsByPattern(job) || job.sourceTopicsForStore(store).contains(topic);
  }

  static boolean readsByPattern(InternalTopologyBuilder job) {
    return (boolean) call(USES_PATTERN, job);
  }

  /** The stores of the DSL's tables that are read straight from any of these {@code topics}. */
  public static Stream<String> tablesOf(InternalTopologyBuilder job, Set<String> topics) {
    return job.describe().subtopologies().stream()
        .map(subtopology -> job.buildSubtopology(subtopology.id()))
        .flatMap(built -> built.sourceTopics().stream().filter(topics::contains).map(built::source))
        // A source with other children is a stream, whose new table begins with its next record.
        .filter(source -> source.children().size() == 1)
        .<ProcessorNode<?, ?, ?, ?>>flatMap(source -> source.children().stream())
        .filter(
            node ->
                TaskInternals.processorOf(node)
                    .anyMatch(it -> it.getClass().getEnclosingClass() == KTableSource.class))
        .flatMap(node -> node.stateStores.stream());
  }

  /** Null if the source has the job's default. */
  public static TimestampExtractor extractor(SourceNode<?, ?> source) {
    return (TimestampExtractor) get(EXTRACTOR, source);
  }

  public static Object readKey(SourceNode<?, ?> source, String topic, Headers headers, byte[] key) {
    return call(READ_KEY, source, topic, headers, key);
  }

  public static Object readValue(
      SourceNode<?, ?> source, String topic, Headers headers, byte[] value) {
    return call(READ_VALUE, source, topic, headers, value);
  }

  /**
   * The parameters differ between versions. Each gets the argument of its type, or an empty one.
   */
  public static <T> T construct(Class<T> type, Object... known)
      throws ReflectiveOperationException {
    var constructor = type.getConstructors()[0];
    var arguments = new ArrayList<Object>();
    for (var parameter : constructor.getParameterTypes()) {
      Object argument = parameter == long.class ? 0L : null;
      for (var candidate : known) {
        argument = parameter.isInstance(candidate) ? candidate : argument;
      }
      arguments.add(argument != null ? argument : parameter.getConstructor().newInstance());
    }
    return type.cast(constructor.newInstance(arguments.toArray()));
  }
}

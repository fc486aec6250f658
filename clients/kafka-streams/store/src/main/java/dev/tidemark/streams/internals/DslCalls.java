package dev.tidemark.streams.internals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.internals.ProcessorNode;

/**
 * Tells whether a store is being called by one of the DSL's windowed aggregations or joins. Its
 * supplier cannot know, since the DSL takes any. Only the stream thread uses it.
 */
public final class DslCalls {
  private static final Pattern OPERATOR =
      Pattern.compile(
          "org\\.apache\\.kafka\\.streams\\.kstream\\.internals\\.\\w*(WindowAggregate|Join).*");

  private final Map<ProcessorNode<?, ?, ?, ?>, Boolean> isOperator = new HashMap<>();

  /** Those that transform do not count: they run the job's own code, with the job's stores. */
  static boolean isOfDsl(Object processor) {
    var name = processor.getClass().getName();
    return name.startsWith("org.apache.kafka.streams.kstream.internals.")
        && !name.contains("Transform");
  }

  static boolean isWindowAggregate(Object processor) {
    return isOfDsl(processor) && processor.getClass().getName().contains("WindowAggregate");
  }

  /** The windowed aggregation that {@code processor} is or wraps, if any. */
  static Stream<Object> windowAggregateIn(Object processor) {
    return Wrappers.find(processor, DslCalls::isWindowAggregate, List.of(Processor.class)).stream();
  }

  /**
   * Gives the aggregation that writes {@code store} the stream time that a restart has made it
   * forget.
   */
  public static void restoreStreamTime(TaskInternals task, String store, long time) {
    task.topology().processors().stream()
        .filter(node -> RecordBuffers.uses(node, store))
        .flatMap(TaskInternals::processorOf)
        .flatMap(DslCalls::windowAggregateIn)
        .forEach(it -> Members.set(Members.field(it.getClass(), "observedStreamTime"), it, time));
  }

  /** With no {@code node}, a commit is flushing what the store's processors have cached. */
  public boolean isByOperator(ProcessorNode<?, ?, ?, ?> node) {
    return node == null
        ? isOperator.containsValue(true)
        : isOperator.computeIfAbsent(node, unknown -> isOnStack());
  }

  /** The stack also shows an operator that the job has wrapped. */
  private static boolean isOnStack() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getClassName)
                    .takeWhile(name -> !name.equals(ProcessorNode.class.getName()))
                    .anyMatch(OPERATOR.asMatchPredicate()));
  }
}

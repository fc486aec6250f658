package dev.tidemark.streams.internals;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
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

  /**
   * Gives the aggregation that writes {@code store} the stream time that a restart has made it
   * forget.
   *
   * @param unwrap gives the processor that is inside one of the library's wrappers
   */
  public static void restoreStreamTime(
      TaskInternals task, String store, long time, UnaryOperator<Object> unwrap) {
    task.topology().processors().stream()
        .filter(node -> RecordBuffers.uses(node, store))
        .flatMap(TaskInternals::processorOf)
        .map(unwrap)
        .filter(DslCalls::isWindowAggregate)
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

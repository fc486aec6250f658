package dev.tidemark.streams;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.streams.processor.internals.ProcessorNode;

/**
 * Tells whether a store belongs to one of the DSL's windowed aggregations or joins. Its supplier
 * cannot know, since the DSL takes any. Only the stream thread uses it.
 */
final class DslCalls {
  private static final Pattern OPERATOR =
      Pattern.compile(
          "org\\.apache\\.kafka\\.streams\\.kstream\\.internals\\.\\w*(WindowAggregate|Join).*");

  private final Set<ProcessorNode<?, ?, ?, ?>> checked = new HashSet<>();
  private boolean isSeen;

  /** Whether such an operator has called the store, now or before. {@code node} may be null. */
  boolean isSeen(ProcessorNode<?, ?, ?, ?> node) {
    if (!isSeen && node != null && checked.add(node)) {
      // The stack also shows an operator that the job has wrapped.
      isSeen =
          StackWalker.getInstance()
              .walk(
                  frames ->
                      frames
                          .map(StackWalker.StackFrame::getClassName)
                          .takeWhile(name -> !name.equals(ProcessorNode.class.getName()))
                          .anyMatch(OPERATOR.asMatchPredicate()));
    }
    return isSeen;
  }
}

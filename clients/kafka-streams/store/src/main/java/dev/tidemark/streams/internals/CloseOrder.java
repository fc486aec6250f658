package dev.tidemark.streams.internals;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.kafka.streams.processor.internals.ProcessorNode;

/**
 * The order in which a task's processors must close, so that each is open for what the others write
 * or forward in {@code close}. Streams closes parents before their children. But a table's record
 * cache also forwards the rows of any other processor that is connected to its store.
 */
public final class CloseOrder {
  /** For each node, those that pass it records. It has no cycle. */
  private final Map<ProcessorNode<?, ?, ?, ?>, Set<ProcessorNode<?, ?, ?, ?>>> senders =
      new HashMap<>();

  private CloseOrder() {}

  /**
   * It is Streams' own order, unless a processor of the job's is connected to such a store.
   *
   * @param unwrap gives the processor that is inside one of the library's wrappers
   */
  public static List<Object> of(TaskInternals task, UnaryOperator<Object> unwrap) {
    var graph = new CloseOrder();
    var nodes = task.topology().processors();
    nodes.forEach(node -> node.children().forEach(child -> graph.sendersOf(child).add(node)));
    for (var store : task.topology().stateStores()) {
      var users = nodes.stream().filter(node -> RecordBuffers.uses(node, store.name())).toList();
      if (ClosedProcessors.forwards(store)) {
        // The first is the table's own operator.
        users.stream()
            .skip(1)
            .filter(
                user -> !TaskInternals.processorOf(user).map(unwrap).allMatch(DslCalls::isOfDsl))
            .forEach(writer -> graph.addWriter(writer, users.get(0)));
      }
    }
    return reachable(nodes, graph::sendersOf).stream().flatMap(TaskInternals::processorOf).toList();
  }

  private Set<ProcessorNode<?, ?, ?, ?>> sendersOf(ProcessorNode<?, ?, ?, ?> node) {
    return senders.computeIfAbsent(node, none -> new LinkedHashSet<>());
  }

  /** A writer that is itself behind the table makes a cycle, in which Streams' order stays. */
  private void addWriter(ProcessorNode<?, ?, ?, ?> writer, ProcessorNode<?, ?, ?, ?> table) {
    var behind = reachable(table.children(), ProcessorNode::children);
    behind.removeAll(reachable(List.of(writer), this::sendersOf));
    behind.forEach(node -> sendersOf(node).add(writer));
  }

  private interface Edges
      extends Function<ProcessorNode<?, ?, ?, ?>, Iterable<? extends ProcessorNode<?, ?, ?, ?>>> {}

  /** Each comes after all that its edges lead to. */
  private static Set<ProcessorNode<?, ?, ?, ?>> reachable(
      Iterable<? extends ProcessorNode<?, ?, ?, ?>> from, Edges edges) {
    var found = new LinkedHashSet<ProcessorNode<?, ?, ?, ?>>();
    from.forEach(node -> visit(node, edges, found));
    return found;
  }

  private static void visit(
      ProcessorNode<?, ?, ?, ?> node, Edges edges, Set<ProcessorNode<?, ?, ?, ?>> found) {
    if (!found.contains(node)) {
      edges.apply(node).forEach(next -> visit(next, edges, found));
      found.add(node);
    }
  }
}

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
  /** For each node, those that pass it records or rows. It has no cycle. */
  private final Map<ProcessorNode<?, ?, ?, ?>, Set<ProcessorNode<?, ?, ?, ?>>> senders =
      new HashMap<>();

  private CloseOrder() {}

  /**
   * It is Streams' own order, unless a processor of the job's is connected to such a store, and one
   * behind its table has a {@code close}.
   *
   * @param unwrap gives the processor that is inside one of the library's wrappers
   */
  public static List<Object> of(TaskInternals task, UnaryOperator<Object> unwrap) {
    var graph = new CloseOrder();
    var nodes = task.topology().processors();
    nodes.forEach(node -> node.children().forEach(child -> graph.sendersOf(child).add(node)));
    var processors = task.processors().stream().map(unwrap).toList();
    var withClose =
        nodes.stream()
            .filter(
                node ->
                    TaskInternals.processorOf(node)
                        .map(unwrap)
                        .anyMatch(it -> ClosedProcessors.hasOwnClose(it, processors.stream())))
            .toList();
    // One close may read what another has saved.
    for (var store : task.topology().stateStores()) {
      var users =
          withClose.stream().filter(node -> RecordBuffers.uses(node, store.name())).toList();
      for (int at = 1; at < users.size(); at++) {
        graph.sendersOf(users.get(at)).add(users.get(at - 1));
      }
    }
    for (var store : task.topology().stateStores()) {
      var users = nodes.stream().filter(node -> RecordBuffers.uses(node, store.name())).toList();
      if (ClosedProcessors.forwards(store)) {
        // The first is the table's own operator.
        users.stream()
            .skip(1)
            .filter(
                user -> !TaskInternals.processorOf(user).map(unwrap).allMatch(DslCalls::isOfDsl))
            .forEach(writer -> graph.addWriter(writer, users.get(0), withClose));
      }
    }
    return graph.sorted(nodes).stream().flatMap(TaskInternals::processorOf).toList();
  }

  /** A node that must wait is put off, and all others keep their order. */
  private Set<ProcessorNode<?, ?, ?, ?>> sorted(List<ProcessorNode<?, ?, ?, ?>> nodes) {
    var left = new LinkedHashSet<>(nodes);
    var sorted = new LinkedHashSet<ProcessorNode<?, ?, ?, ?>>();
    while (!left.isEmpty()) {
      var next =
          left.stream().filter(it -> sorted.containsAll(sendersOf(it))).findFirst().orElseThrow();
      left.remove(next);
      sorted.add(next);
    }
    return sorted;
  }

  private Set<ProcessorNode<?, ?, ?, ?>> sendersOf(ProcessorNode<?, ?, ?, ?> node) {
    return senders.computeIfAbsent(node, none -> new LinkedHashSet<>());
  }

  /** A writer that is itself behind the table makes a cycle, in which Streams' order stays. */
  private void addWriter(
      ProcessorNode<?, ?, ?, ?> writer,
      ProcessorNode<?, ?, ?, ?> table,
      List<ProcessorNode<?, ?, ?, ?>> withClose) {
    var behind = reachable(table.children(), ProcessorNode::children);
    behind.removeAll(reachable(List.of(writer), this::sendersOf));
    behind.retainAll(withClose);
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

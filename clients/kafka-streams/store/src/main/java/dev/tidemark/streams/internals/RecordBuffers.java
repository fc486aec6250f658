package dev.tidemark.streams.internals;

import java.util.HashSet;
import java.util.function.UnaryOperator;
import org.apache.kafka.streams.processor.internals.ProcessorNode;
import org.apache.kafka.streams.processor.internals.ProcessorTopology;
import org.apache.kafka.streams.state.KeyValueStore;

/** Finds the processors of a task that can keep a committed record, and pass it on later. */
public final class RecordBuffers {
  private final ProcessorTopology topology;
  private final UnaryOperator<Object> unwrap;

  /**
   * @param unwrap gives the processor that is inside one of the library's wrappers
   */
  public RecordBuffers(TaskInternals task, UnaryOperator<Object> unwrap) {
    topology = task.topology();
    this.unwrap = unwrap;
  }

  /** Whether input may be committed before it has reached {@code store}. */
  public boolean comeBefore(String store) {
    var behind = new HashSet<ProcessorNode<?, ?, ?, ?>>();
    // Parents come before their children.
    for (var node : topology.processors()) {
      var others =
          topology.stateStores().stream()
              .filter(it -> uses(node, it.name()) && !it.name().equals(store))
              .toList();
      // The job's own processor may move records from any store to any other.
      if (!others.isEmpty() && !isOfDsl(node)) {
        behind.add(node);
      }
      // The DSL's tables have forwarded all their changes at each commit.
      if (behind.contains(node) || !others.stream().allMatch(KeyValueStore.class::isInstance)) {
        behind.addAll(node.children());
      }
    }
    return behind.stream().anyMatch(node -> uses(node, store));
  }

  static boolean uses(ProcessorNode<?, ?, ?, ?> node, String store) {
    return node.stateStores != null && node.stateStores.contains(store);
  }

  private boolean isOfDsl(ProcessorNode<?, ?, ?, ?> node) {
    return TaskInternals.processorOf(node).map(unwrap).allMatch(DslCalls::isOfDsl);
  }
}

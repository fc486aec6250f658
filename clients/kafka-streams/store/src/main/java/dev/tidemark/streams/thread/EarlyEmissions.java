package dev.tidemark.streams.thread;

import dev.tidemark.streams.internals.FinalResults;
import dev.tidemark.streams.internals.TaskInternals;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;

/** Installs {@link FinalResults} in each task that starts, whether its stores are remote or not. */
public final class EarlyEmissions implements ThreadListener {
  private final OwnedStores stores;

  /** Since the last poll. A task without a remote store is first seen once it runs. */
  private boolean hasTaskStarted;

  public EarlyEmissions(ThreadContext thread) {
    stores = thread.stores;
  }

  @Override
  public void taskStarting(Set<TopicPartition> inputs) {
    hasTaskStarted = true;
  }

  @Override
  public void polled(ConsumerRecords<byte[], byte[]> records) {
    if (hasTaskStarted) {
      hasTaskStarted = false;
      TaskInternals.running().filter(TaskInternals::isRunning).forEach(this::install);
    }
  }

  /** A punctuator may forward to it before the next poll. */
  @Override
  public void processorStarted(InternalProcessorContext<?, ?> context) {
    FinalResults.install(context.currentNode(), this::shownFrom);
  }

  private void install(TaskInternals task) {
    FinalResults.install(task, this::shownFrom);
  }

  private LongUnaryOperator shownFrom(String store) {
    var remote = stores.all().stream().map(it -> it.spec).filter(it -> it.name().equals(store));
    return remote.findAny().<LongUnaryOperator>map(spec -> spec::emitsFrom).orElse(null);
  }
}

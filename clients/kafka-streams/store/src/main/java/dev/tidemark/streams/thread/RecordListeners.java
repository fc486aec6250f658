package dev.tidemark.streams.thread;

import dev.tidemark.streams.internals.DefaultMethods;
import java.util.List;

/**
 * For each event that every record causes, the listeners that take it, in their order. A thread has
 * a dozen, and each call of an empty method would still be a virtual one.
 */
final class RecordListeners {
  final ThreadListener[] processing;
  final ThreadListener[] writing;
  final ThreadListener[] sending;
  final ThreadListener[] stopsProducer;

  RecordListeners(List<ThreadListener> all) {
    processing = overriding(all, "processing");
    writing = overriding(all, "writing");
    sending = overriding(all, "sending");
    stopsProducer = overriding(all, "stopsProducer");
  }

  private static ThreadListener[] overriding(List<ThreadListener> all, String event) {
    return all.stream()
        .filter(it -> DefaultMethods.isOverridden(it, event))
        .toArray(ThreadListener[]::new);
  }
}

package dev.tidemark.streams;

import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.state.KeyValueStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A key-value store in RocksDB with logging off, whose rows outlive an aborted transaction.
 *
 * <p>Streams deletes the folder of a task whose transaction has aborted, since it has uncommitted
 * rows, and an outage of Tidemark aborts transactions. So this keeps an undo log. At an unclean
 * close it rolls the store back, and moves its files to {@link KeptFolders}.
 */
final class UndoableStore extends ForwardingProxy<KeyValueStore<Bytes, byte[]>> {
  private static final Logger LOG = LoggerFactory.getLogger(UndoableStore.class);
  private static final int ENTRY_BYTES = 100;

  private final ThreadContext threadContext;
  private final InternalProcessorContext<?, ?> context;

  /** The committed value, or null, of each key that was written since the last commit. */
  private final Map<Bytes, byte[]> committedRows = new HashMap<>();

  private long sizeBytes;

  /** Why the store cannot be rolled back now, or null. */
  private String obstacle;

  UndoableStore(
      KeyValueStore<Bytes, byte[]> inner,
      ThreadContext threadContext,
      InternalProcessorContext<?, ?> context) {
    super(inner);
    this.threadContext = threadContext;
    this.context = context;
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    switch (method.getName()) {
      case "init" -> {
        // A task that Streams revives starts this same store again.
        KeptFolders.putBack(context.stateDir().toPath(), inner.name());
        committed();
        forward(method, args);
        threadContext.undoables.add(this);
        return null;
      }
      case "put", "putIfAbsent", "delete" -> remember((Bytes) args[0]);
      case "putAll" ->
          ((List<?>) args[0]).forEach(entry -> remember((Bytes) ((KeyValue<?, ?>) entry).key));
      case "close" -> {
        if (threadContext.undoables.remove(this) && isClosingDirty()) {
          rollBackAndClose();
          return null;
        }
      }
      default -> {}
    }
    return forward(method, args);
  }

  private void remember(Bytes key) {
    if (key == null || obstacle != null || committedRows.containsKey(key)) {
      return;
    }
    var value = inner.get(key);
    committedRows.put(Bytes.wrap(key.get().clone()), value);
    sizeBytes += ENTRY_BYTES + key.get().length + (value == null ? 0 : value.length);
    long limitBytes =
        threadContext.worker.client.config().memoryBytes() / 4 / threadContext.undoables.size();
    if (sizeBytes > limitBytes) {
      committedRows.clear();
      obstacle = "one transaction has overwritten too much for " + TidemarkConfig.MEMORY_BYTES;
    } else if (sizeBytes > limitBytes / 4) {
      context.commit();
    }
  }

  /** The producer is about to commit. */
  void committing() {
    if (!committedRows.isEmpty()) {
      obstacle = "Kafka has not told whether its transaction has committed";
    }
  }

  void committed() {
    committedRows.clear();
    sizeBytes = 0;
    obstacle = null;
  }

  /** Streams tells a store in no other way that its folder is about to be deleted. */
  private static boolean isClosingDirty() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("closeDirty")));
  }

  private void rollBackAndClose() {
    try {
      if (obstacle == null) {
        committedRows.forEach(inner::put);
      }
    } finally {
      inner.close();
    }
    if (obstacle == null) {
      KeptFolders.keep(context.stateDir().toPath(), inner.name());
    } else {
      LOG.error(
          "The store {} of task {} has logging off, and loses all its rows: {}",
          inner.name(),
          context.taskId(),
          obstacle);
    }
  }
}

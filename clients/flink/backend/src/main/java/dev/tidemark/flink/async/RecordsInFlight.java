package dev.tidemark.flink.async;

import dev.tidemark.flink.internals.PrivateField;
import dev.tidemark.flink.prefetch.Prefetcher;
import dev.tidemark.flink.rows.Codec;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.asyncprocessing.AsyncExecutionController;
import org.apache.flink.runtime.asyncprocessing.EpochManager;
import org.apache.flink.runtime.asyncprocessing.KeyAccountingUnit;
import org.apache.flink.runtime.asyncprocessing.RecordContext;
import org.apache.flink.runtime.asyncprocessing.StateExecutionController;
import org.apache.flink.runtime.state.Keyed;
import org.apache.flink.runtime.state.v2.internal.InternalPartitionedState;

/**
 * Follows each record from its start to its last callback. On RocksDB a record has ended before the
 * next record or timer starts. This keeps keys and timers right where it has not.
 */
public final class RecordsInFlight<K> {
  private static final PrivateField KEY = new PrivateField(RecordContext.class, "key");
  private static final PrivateField HOLDS_KEY =
      new PrivateField(RecordContext.class, "keyOccupied");
  private static final PrivateField DISPOSER = new PrivateField(RecordContext.class, "disposer");
  private static final PrivateField EPOCHS =
      new PrivateField(AsyncExecutionController.class, "epochManager");
  private static final PrivateField HELD_KEYS =
      new PrivateField(AsyncExecutionController.class, "keyAccountingUnit");

  final StateExecutionController<K> controller;
  final TypeSerializer<K> keys;
  final Prefetcher<K> prefetcher;
  private final EpochManager epochs;
  private final KeyAccountingUnit<Object> heldKeys;
  private final Codec codec = new Codec();

  @SuppressWarnings("unchecked")
  public RecordsInFlight(
      StateExecutionController<K> controller, TypeSerializer<K> keys, Prefetcher<K> prefetcher) {
    this.controller = controller;
    this.keys = keys;
    this.prefetcher = prefetcher;
    epochs = (EpochManager) EPOCHS.get(controller);
    heldKeys = (KeyAccountingUnit<Object>) HELD_KEYS.get(controller);
  }

  /** Call it whenever a record becomes the current one. Only the first time counts. */
  @SuppressWarnings("unchecked")
  public void start(RecordContext<K> context) {
    if (context.getExtra() != null) {
      return;
    }
    K key = context.getKey();
    var calls = new RecordCalls(codec.key(context.getKeyGroup(), keys, key));
    context.setExtra(calls);
    // A selector may reuse the object for the next record. The copy of a Row with named fields has
    // another hash, and so another key group.
    K copy = keys.copy(key);
    if (copy != key && copy.equals(key)) {
      KEY.set(context, copy);
    }
    var dispose = (Consumer<RecordContext<K>>) DISPOSER.get(context);
    Consumer<RecordContext<K>> end =
        ended -> {
          calls.end();
          // A watermark fires its timers when the last record of its epoch ends. Flink does that
          // before it frees the record's key, and would put that key's timers off until after the
          // others. So the epoch is held open until the key is free.
          epochs.onEpoch(ended.getEpoch());
          dispose.accept(ended);
          epochs.completeOneRecord(ended.getEpoch());
        };
    DISPOSER.set(context, end);
    prefetcher.onRecord(calls.key);
  }

  /** For the current record, if there is one. */
  public <N> void setNamespace(InternalPartitionedState<N> state, N namespace) {
    if (controller.getCurrentContext() != null) {
      state.setCurrentNamespace(namespace);
    }
  }

  RecordCalls calls(RecordContext<K> context) {
    start(context);
    return (RecordCalls) context.getExtra();
  }

  /** If not, an earlier record of the key is still running, and Flink holds its calls back. */
  static boolean holdsKey(RecordContext<?> context) {
    return (boolean) HOLDS_KEY.get(context);
  }

  /**
   * If Flink is about to fire the first of the processing-time timers, lets the records of its key
   * end first. One of them may delete it, and it would fire all the same once it has left the
   * queue.
   */
  public void awaitRecordsOf(Supplier<? extends Keyed<?>> firstTimer) {
    if (isHeld(firstTimer.get()) && isCalledToFire()) {
      controller.waitUntil(() -> !isHeld(firstTimer.get()));
    }
  }

  private boolean isHeld(Keyed<?> timer) {
    if (timer == null) {
      return false;
    }
    boolean isFree = heldKeys.occupy(this, timer.getKey());
    if (isFree) {
      heldKeys.release(this, timer.getKey());
    }
    return !isFree;
  }

  /** A record that sets a timer looks at the first one too, and must not wait for itself. */
  private static boolean isCalledToFire() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> frame.getClassName().startsWith("org.apache.flink."))
                    .limit(1)
                    .anyMatch(frame -> frame.getMethodName().equals("onProcessingTime")));
  }
}

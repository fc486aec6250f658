package dev.tidemark.streams.thread;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.internals.CloseOrder;
import dev.tidemark.streams.internals.ClosedProcessors;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.internals.TopologyInternals;
import dev.tidemark.streams.internals.WindowEnds;
import dev.tidemark.streams.rows.FutureTimestampLimit;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.processor.api.FixedKeyProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyProcessorContext;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a task be given up in a processor's {@code init} or {@code close}. Streams ends the thread
 * for any exception there, even a {@link TaskMigratedException}. So this catches it, keeps the
 * processor from running, and has the next poll give the thread's tasks up.
 */
final class ProcessorGuard<K, V, L, W>
    implements Processor<K, V, L, W>, FixedKeyProcessor<K, V, W> {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessorGuard.class);

  /** Of the exceptions that may be wrapped around ours. A chain of causes can be a loop. */
  private static final int MAX_CAUSES = 16;

  /** Of the two kinds, the one that Streams calls this as. */
  private Object inner;

  private final ThreadContext thread;
  private final InternalProcessorContext<?, ?> context;

  /** Any remote store of the task, which may have been closed since. Null if it has none. */
  private final StoreOwnership store;

  /** See {@link WindowEnds#slackMs}. Null if any timestamp will do. */
  private final LongUnaryOperator slackMs;

  /** The highest timestamp that has passed {@link #checkTime}. */
  private long checkedTime;

  private boolean isAbandoned;

  /** Its {@code close} has run, and may have freed what it needs for a record. */
  private boolean takesNoRecords;

  private boolean hasWarned;

  /** Its {@code init}, until that has been repeated for the rows of a later {@code close}. */
  private Runnable restart;

  /** The task's guards share it. Null until the first of them closes. */
  private Queue<ProcessorGuard<?, ?, ?, ?>> unclosed;

  /** What its {@code close} has thrown, which may have been before Streams called it. Or null. */
  private RuntimeException failedClose;

  private ProcessorGuard(
      Object inner,
      ThreadContext thread,
      InternalProcessorContext<?, ?> context,
      StoreOwnership store) {
    this.inner = inner;
    this.thread = thread;
    this.context = context;
    this.store = store;
    boolean guardsWindows = store != null && thread.worker.settings.guardsWindows();
    slackMs = guardsWindows ? WindowEnds.slackMs(inner) : null;
  }

  /** Guards each processor of the store's task, unless that has been done. */
  static void install(StoreOwnership store) {
    TaskInternals.of(store.context)
        .ifPresent(
            task ->
                task.replaceProcessors(
                    it ->
                        it instanceof ProcessorGuard
                            ? it
                            : new ProcessorGuard<>(it, store.threadContext, store.context, store)));
  }

  /** A running task with no guards has no remote store. It needs them only for a {@code close}. */
  @SuppressWarnings("unchecked")
  static void installLate(TaskInternals task, ThreadContext thread) {
    var all = task.processors();
    if (all.stream().anyMatch(ProcessorGuard.class::isInstance)
        || all.stream().noneMatch(it -> ClosedProcessors.hasOwnClose(it, all.stream()))) {
      return;
    }
    InternalProcessorContext<Object, Object> context = task.task().processorContext();
    task.replaceProcessors(
        it -> {
          var guard = new ProcessorGuard<>(it, thread, context, null);
          guard.restart =
              it instanceof Processor
                  ? () -> guard.plain().init(context)
                  : () -> guard.fixedKey().init(context);
          return guard;
        });
  }

  static Object unwrap(Object processor) {
    return processor instanceof ProcessorGuard<?, ?, ?, ?> guard ? guard.inner : processor;
  }

  @SuppressWarnings("unchecked")
  private Processor<K, V, L, W> plain() {
    return (Processor<K, V, L, W>) inner;
  }

  @SuppressWarnings("unchecked")
  private FixedKeyProcessor<K, V, W> fixedKey() {
    return (FixedKeyProcessor<K, V, W>) inner;
  }

  @Override
  public void init(ProcessorContext<L, W> context) {
    start(() -> plain().init(context));
  }

  @Override
  public void init(FixedKeyProcessorContext<K, W> context) {
    start(() -> fixedKey().init(context));
  }

  private void start(Runnable init) {
    takesNoRecords = false;
    unclosed = null;
    failedClose = null;
    restart = init;
    isAbandoned = !guard(init);
    thread.mustRejoin |= hasReadFailed();
    // Punctuators run before the next poll, and may count on what any init has loaded.
    if (thread.mustRejoin) {
      TaskInternals.of(context).ifPresent(TaskInternals::cancelPunctuators);
    }
    if (store != null) {
      thread.emit(listener -> listener.processorStarted(context));
    }
  }

  @Override
  public void process(Record<K, V> record) {
    if (admitRecord()) {
      checkTime(record);
      plain().process(record);
    }
  }

  @Override
  public void process(FixedKeyRecord<K, V> record) {
    if (admitRecord()) {
      fixedKey().process(record);
    }
  }

  /** The first that Streams calls closes them all, in their {@link CloseOrder}. */
  @Override
  public void close() {
    if (unclosed == null) {
      closeAll(TaskInternals.of(context).orElseThrow());
    }
    if (failedClose != null) {
      throw failedClose;
    }
  }

  private static void closeAll(TaskInternals task) {
    ClosedProcessors.letCachesForward(task);
    var unclosed = new ArrayDeque<ProcessorGuard<?, ?, ?, ?>>();
    CloseOrder.of(task, ProcessorGuard::unwrap)
        .forEach(it -> unclosed.add((ProcessorGuard<?, ?, ?, ?>) it));
    unclosed.forEach(guard -> guard.unclosed = unclosed);
    for (boolean isFirst = true; !unclosed.isEmpty(); isFirst = false) {
      var next = unclosed.remove();
      var place = new ThreadListener.Closing(task, isFirst, unclosed::isEmpty);
      try {
        task.runAs(next, () -> next.closeInner(place));
      } catch (RuntimeException e) {
        next.failedClose = e;
      }
    }
    task.processors().forEach(guard -> ((ProcessorGuard<?, ?, ?, ?>) guard).restart = null);
  }

  private void closeInner(ThreadListener.Closing place) {
    // Streams closes no processor whose init has thrown: it might save what it has not loaded.
    if (isAbandoned) {
      return;
    }
    Runnable close = inner instanceof Processor ? plain()::close : fixedKey()::close;
    Runnable guarded =
        () -> {
          try {
            guard(close);
          } finally {
            takesNoRecords =
                ClosedProcessors.hasOwnClose(
                    inner, place.task().processors().stream().map(ProcessorGuard::unwrap));
          }
        };
    for (var listener : thread.listeners) {
      guarded = listener.closingProcessor(place, guarded);
    }
    guarded.run();
  }

  private boolean admitRecord() {
    if (isAbandoned) {
      throw new TaskMigratedException("Tidemark gave the task up while it was starting");
    }
    if (takesNoRecords) {
      try {
        startAgain();
      } catch (RuntimeException e) {
        missRecord(e);
      }
    }
    if (store != null) {
      for (var listener : thread.perRecord().processing) {
        listener.processing(store);
      }
    }
    return !takesNoRecords;
  }

  /**
   * In a cycle no order of closes will do, so a new processor takes its place, as after a move. The
   * old one may still have the batch that it has sent.
   */
  private void startAgain() {
    var init = restart;
    restart = null;
    boolean mayStart = init != null && failedClose == null;
    if (mayStart) {
      inner = TopologyInternals.newProcessor(context.currentNode().name());
    }
    if (!mayStart || !guard(init)) {
      // No handler of the job's gets this one.
      throw new TaskMigratedException(
          inner.getClass().getName() + " has closed, and cannot take what a later close writes");
    }
    takesNoRecords = false;
    unclosed.add(this);
  }

  /**
   * In a transaction a row must not commit without its consequences. Without one, an exception
   * would undo nothing, and would have the record cache forget its other rows.
   */
  private void missRecord(RuntimeException cause) {
    if (thread.worker.settings.transactional()) {
      throw cause;
    }
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn(
          "In task {}, {} has closed, and so misses the rows that a later close has written. They are logged all the same",
          context.taskId(),
          inner.getClass().getName(),
          cause);
    }
  }

  /**
   * Refuses a record that would close a window which is open by the clock. The operator has not
   * seen it then, so the job's {@code ProcessingExceptionHandler} may go on without it.
   */
  private void checkTime(Record<K, V> record) {
    if (slackMs == null || record.timestamp() <= checkedTime || WindowEnds.ignores(inner, record)) {
      return;
    }
    long slack =
        slackMs.applyAsLong(System.currentTimeMillis() + FutureTimestampLimit.CLOCK_SKEW_MS);
    try {
      FutureTimestampLimit.withSlack(slack).checkWrite(record.timestamp());
    } catch (Failure failure) {
      throw StoreOwnership.forStreams(failure, context.currentNode().name());
    }
    checkedTime = record.timestamp();
  }

  /** Returns whether {@code call} has run to its end. */
  private boolean guard(Runnable call) {
    try {
      call.run();
      return true;
    } catch (RuntimeException e) {
      if (!isMigration(e) && !hasReadFailed()) {
        throw e;
      }
      LOG.warn("Task {} is given up in a processor's init or close", context.taskId(), e);
      thread.mustRejoin = true;
      return false;
    }
  }

  private static boolean isMigration(Throwable thrown) {
    return Stream.iterate(thrown, cause -> cause != null, Throwable::getCause)
        .limit(MAX_CAUSES)
        .anyMatch(TaskMigratedException.class::isInstance);
  }

  /** The job's code may have caught a store's exception, or have thrown another in its place. */
  private boolean hasReadFailed() {
    return thread.stores.ofTask(context).stream()
        .map(StoreOwnership::failedRead)
        .anyMatch(failure -> failure != null && !failure.isFatal());
  }
}

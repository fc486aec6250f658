package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.internals.AbstractProcessorContext;
import org.apache.kafka.streams.processor.internals.AbstractTask;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorContextImpl;
import org.apache.kafka.streams.processor.internals.ProcessorMetadata;
import org.apache.kafka.streams.processor.internals.ProcessorNode;
import org.apache.kafka.streams.processor.internals.ProcessorTopology;
import org.apache.kafka.streams.processor.internals.PunctuationQueue;
import org.apache.kafka.streams.processor.internals.PunctuationSchedule;
import org.apache.kafka.streams.processor.internals.RecordCollector;
import org.apache.kafka.streams.processor.internals.RecordCollectorImpl;
import org.apache.kafka.streams.processor.internals.StreamTask;
import org.apache.kafka.streams.processor.internals.StreamThread;
import org.apache.kafka.streams.processor.internals.StreamsProducer;
import org.apache.kafka.streams.processor.internals.Task;
import org.apache.kafka.streams.processor.internals.TaskExecutor;
import org.apache.kafka.streams.processor.internals.TaskManager;
import org.apache.kafka.streams.processor.internals.assignment.AssignorError;

/**
 * What a remote store needs of its task, and Streams offers no store. The private fields are the
 * same in every supported version. Only the stream thread uses it.
 */
public record TaskInternals(StreamTask task) {

  private static final Field TASK = field(ProcessorContextImpl.class, "streamTask");
  private static final Field TOPOLOGY = field(AbstractTask.class, "topology");
  private static final Field AWAITS_COMMIT = field(StreamTask.class, "hasPendingTxCommit");
  private static final Field COMMIT_NEEDED = field(StreamTask.class, "commitNeeded");
  private static final Field CONSUMED = field(StreamTask.class, "consumedOffsets");
  private static final Field METADATA = field(AbstractProcessorContext.class, "processorMetadata");
  private static final Field PRODUCER = field(RecordCollectorImpl.class, "streamsProducer");
  private static final Field ACKNOWLEDGED = field(RecordCollectorImpl.class, "offsets");
  private static final Field BUFFERS = field(StreamTask.class, "partitionGroup");
  private static final Method FIRST_BUFFERED =
      method(BUFFERS.getType(), "headRecordOffset", TopicPartition.class);
  private static final Field CLOCK_PUNCTUATORS =
      field(StreamTask.class, "systemTimePunctuationQueue");
  private static final List<Field> PUNCTUATORS =
      List.of(field(StreamTask.class, "streamTimePunctuationQueue"), CLOCK_PUNCTUATORS);
  private static final Field SCHEDULES = field(PunctuationQueue.class, "pq");
  private static final List<Field> PROCESSORS =
      List.of(
          field(ProcessorNode.class, "processor"), field(ProcessorNode.class, "fixedKeyProcessor"));
  private static final Field MANAGER = field(StreamThread.class, "taskManager");
  private static final Field LAST_POLL = field(StreamThread.class, "lastPollMs");
  private static final Field ERROR_CODE = field(StreamThread.class, "assignmentErrorCode");
  private static final Field EXECUTOR = field(TaskManager.class, "taskExecutor");

  /** Empty for a standby, and for a test's context. */
  public static Optional<TaskInternals> of(InternalProcessorContext<?, ?> context) {
    var task = context instanceof ProcessorContextImpl ? get(TASK, context) : null;
    return Optional.ofNullable((StreamTask) task).map(TaskInternals::new);
  }

  /** The running tasks of the calling thread, with or without a remote store. */
  public static Stream<TaskInternals> running() {
    return Thread.currentThread() instanceof StreamThread thread
        ? thread.readyOnlyAllTasks().stream()
            .filter(StreamTask.class::isInstance)
            .map(task -> new TaskInternals((StreamTask) task))
        : Stream.empty();
  }

  /** Makes the calling thread poll after its present batch, even if that ends in a commit. */
  public static void markPollOverdue() {
    if (Thread.currentThread() instanceof StreamThread thread) {
      set(LAST_POLL, thread, 0L);
    }
  }

  /** Stops the calling thread's instance, if the job's handler has chosen SHUTDOWN_APPLICATION. */
  public static void stopInstanceIfAsked() {
    if (Thread.currentThread() instanceof StreamThread thread
        && ((AtomicInteger) get(ERROR_CODE, thread)).get()
            == AssignorError.SHUTDOWN_REQUESTED.code()) {
      thread.shutdownToError();
    }
  }

  /** Commits the calling thread's transaction and running tasks, even during a rebalance. */
  public static void commitRunning() {
    commit(running().filter(TaskInternals::isRunning).map(TaskInternals::task).toList());
  }

  /**
   * Makes a task that has just started a part of its thread's next commit, with no input offset. A
   * task that is resumed or revived would commit the offsets that it had reached before, and skip
   * input.
   */
  public void commitInit() {
    ((Map<?, ?>) get(CONSUMED, task)).clear();
    set(COMMIT_NEEDED, task, true);
  }

  /** Has Streams commit a transaction soon, even if that has neither a record nor an offset. */
  public void requestTransaction() {
    call(method(StreamsProducer.class, "maybeBeginTransaction"), get(PRODUCER, collector()));
    set(COMMIT_NEEDED, task, true);
    task.processorContext().commit();
  }

  /** What its processors keep with the input's offsets, as the progress of an emission on close. */
  public ProcessorMetadata processorMetadata() {
    return (ProcessorMetadata) get(METADATA, task.processorContext());
  }

  /** Commits the calling thread's transaction, with this task's offsets even if it had no input. */
  public void commitAgain() {
    set(COMMIT_NEEDED, task, true);
    try {
      commit(List.of(task));
    } finally {
      set(COMMIT_NEEDED, task, false);
    }
  }

  private static void commit(List<StreamTask> tasks) {
    var name = "commitTasksAndMaybeUpdateCommittableOffsets";
    var executor = get(EXECUTOR, get(MANAGER, Thread.currentThread()));
    call(
        method(TaskExecutor.class, name, Collection.class, Map.class),
        executor,
        tasks,
        new HashMap<>());
  }

  /** That of the task's thread. Its records are flushed first, so that no send fails. */
  public void abortTransaction() {
    flushProducer();
    call(method(StreamsProducer.class, "abortTransaction"), get(PRODUCER, collector()));
  }

  /** Throws if a send of any of the thread's tasks has failed, which Streams then forgets. */
  public void flushProducer() {
    collector().flush();
  }

  private RecordCollector collector() {
    return ((RecordCollector.Supplier) task.processorContext()).recordCollector();
  }

  /** Whether it has restored its stores, and each processor's {@code init} has returned. */
  public boolean isRunning() {
    return task.state() == Task.State.RUNNING;
  }

  /** Unlike Streams' own {@code commitNeeded}, this moves no offset and asks no consumer. */
  public boolean hasUncommittedWork() {
    return isRunning() && (boolean) get(COMMIT_NEEDED, task);
  }

  public boolean isSuspended() {
    return task.state() == Task.State.SUSPENDED;
  }

  /** Whether its processors have been closed. */
  public boolean hasStopped() {
    return isSuspended() || task.state() == Task.State.CLOSED;
  }

  /** Local and remote, but not global. */
  public int stores() {
    return topology().stateStores().size();
  }

  /** Those of them that are remote or on disk. */
  public long persistentStores() {
    return topology().stateStores().stream().filter(StateStore::persistent).count();
  }

  /** After a timeout at its start, Streams would wait a second or more before the next try. */
  public void skipBackoff() {
    var manager = get(MANAGER, Thread.currentThread());
    ((Map<?, ?>) get(manager, "taskIdToBackoffRecord")).remove(task.id());
  }

  /**
   * For each input that has any: the tables whose changelog it is, and the stores on disk with
   * logging off.
   */
  public Map<TopicPartition, List<String>> storesWithoutChangelog() {
    var found = new HashMap<TopicPartition, List<String>>();
    for (var store : topology().stateStores()) {
      var changelog = topology().storeToChangelogTopic().get(store.name());
      for (var input : task.inputPartitions()) {
        if (changelog == null ? store.persistent() : changelog.equals(input.topic())) {
          found.computeIfAbsent(input, none -> new ArrayList<>()).add(store.name());
        }
      }
    }
    return found;
  }

  /** Those that it writes. A table's input is none. */
  public List<TopicPartition> changelogs() {
    // That map has the stores of the whole job.
    return topology().stateStores().stream()
        .map(store -> topology().storeToChangelogTopic().get(store.name()))
        .filter(Objects::nonNull)
        .map(topic -> new TopicPartition(topic, task.id().partition()))
        .filter(changelog -> !task.inputPartitions().contains(changelog))
        .toList();
  }

  /** The offset after its last record there that Kafka has acknowledged since it started, or 0. */
  public long acknowledgedEnd(TopicPartition changelog) {
    // On 3.9 a copy of this map would race with the producer's thread.
    var last = (Long) ((Map<?, ?>) get(ACKNOWLEDGED, collector())).get(changelog);
    return last == null ? 0 : last + 1;
  }

  ProcessorTopology topology() {
    return (ProcessorTopology) get(TOPOLOGY, task);
  }

  /** Starts {@code task.timeout.ms} over. Streams ends the thread once that has passed. */
  public void clearTimeout() {
    task.clearTaskTimeout();
  }

  /** Of the first record that was polled and is not yet processed. Null if there is none. */
  public Long firstBufferedOffset(TopicPartition input) {
    return task.inputPartitions().contains(input)
        ? (Long) call(FIRST_BUFFERED, get(BUFFERS, task), input)
        : null;
  }

  /** The same for each input of the calling thread that has any. */
  public static Map<TopicPartition, Long> firstBufferedOffsets() {
    var offsets = new HashMap<TopicPartition, Long>();
    running()
        .forEach(
            task ->
                task.task
                    .inputPartitions()
                    .forEach(
                        input ->
                            offsets.compute(
                                input, (same, none) -> task.firstBufferedOffset(input))));
    return offsets;
  }

  /** Whether it would take a record now if it were not held. It may wait for another input. */
  public boolean hasRecordToProcess() {
    boolean isHeld = (boolean) get(AWAITS_COMMIT, task);
    setHeld(false);
    try {
      return task.hasRecordsQueued() && task.isProcessable(System.currentTimeMillis());
    } finally {
      setHeld(isHeld);
    }
  }

  /** A held task takes no further record from its buffer. Its next commit releases it. */
  public void setHeld(boolean isHeld) {
    set(AWAITS_COMMIT, task, isHeld);
  }

  /** Takes the punctuators out of their queues. Each of the results puts one back. */
  public List<Runnable> parkPunctuators() {
    return park(PUNCTUATORS);
  }

  /** The same, for those that go by the wall clock. */
  public List<Runnable> parkClockPunctuators() {
    return park(List.of(CLOCK_PUNCTUATORS));
  }

  private List<Runnable> park(List<Field> queues) {
    var parked = new ArrayList<Runnable>();
    for (var field : queues) {
      var queue = (PunctuationQueue) get(field, task);
      for (var schedule : (Collection<?>) get(SCHEDULES, queue)) {
        parked.add(() -> queue.schedule((PunctuationSchedule) schedule));
      }
      queue.close();
    }
    return parked;
  }

  public void cancelPunctuators() {
    PUNCTUATORS.forEach(queue -> ((PunctuationQueue) get(queue, task)).close());
  }

  /** Runs {@code call} with the stores and the children of another of its processors. */
  public void runAs(Object processor, Runnable call) {
    InternalProcessorContext<?, ?> context = task.processorContext();
    var current = context.currentNode();
    var nodes = topology().processors().stream();
    context.setCurrentNode(
        nodes.filter(it -> processorOf(it).anyMatch(processor::equals)).findAny().orElseThrow());
    try {
      call.run();
    } finally {
      context.setCurrentNode(current);
    }
  }

  /** Parents come before their children. */
  public List<Object> processors() {
    return topology().processors().stream().flatMap(TaskInternals::processorOf).toList();
  }

  /** Empty for a source and for a sink. */
  static Stream<Object> processorOf(ProcessorNode<?, ?, ?, ?> node) {
    return PROCESSORS.stream().map(field -> get(field, node)).filter(Objects::nonNull);
  }

  /** Each is a {@code Processor} or a {@code FixedKeyProcessor}, and must stay one. */
  public void replaceProcessors(UnaryOperator<Object> replace) {
    for (var node : topology().processors()) {
      for (var field : PROCESSORS) {
        var processor = get(field, node);
        if (processor != null) {
          set(field, node, replace.apply(processor));
        }
      }
    }
  }
}

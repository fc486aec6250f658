package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.streams.errors.LockException;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorTopology;
import org.apache.kafka.streams.processor.internals.StreamTask;
import org.apache.kafka.streams.processor.internals.StreamThread;
import org.apache.kafka.streams.processor.internals.Task;
import org.apache.kafka.streams.processor.internals.TaskManager;

/**
 * Runs code just before and just after a task opens its stores, whoever has supplied them. By then
 * Streams has locked the task's folder, and has noted whether it is empty.
 */
public final class StoreStarts {
  private static final Method ALL_TASKS = method(TaskManager.class, "allTasks");

  /** While a task is yet to start, it only decides whether a dirty close deletes its folder. */
  private static final Field WIPES = field(StreamTask.class, "eosEnabled");

  private StoreStarts() {}

  /** It never registers, so Streams calls {@code init} at each start, and nothing else. */
  private record Hook(String name, Consumer<InternalProcessorContext<?, ?>> action)
      implements StateStore {
    @Override
    public void init(StateStoreContext context, StateStore root) {
      action.accept((InternalProcessorContext<?, ?>) context);
    }

    @Override
    public void close() {}

    @Override
    public boolean persistent() {
      return false;
    }

    @Override
    public boolean isOpen() {
      return false;
    }
  }

  /** After a poll: the calling thread's active tasks that are yet to start, and have no hooks. */
  public static Stream<TaskInternals> newTasks() {
    if (!(Thread.currentThread() instanceof StreamThread thread)) {
      return Stream.empty();
    }
    return ((Map<?, ?>) call(ALL_TASKS, get(thread, "taskManager")))
        .values().stream()
            .filter(task -> task instanceof StreamTask it && it.state() == Task.State.CREATED)
            .map(task -> new TaskInternals((StreamTask) task))
            .filter(
                task -> task.topology().stateStores().stream().noneMatch(Hook.class::isInstance));
  }

  /** The task's stores on disk that have logging off. */
  public static List<StateStore> unlogged(TaskInternals task) {
    var logged = task.topology().storeToChangelogTopic();
    return task.topology().stateStores().stream()
        .filter(store -> store.persistent() && !logged.containsKey(store.name()))
        .toList();
  }

  /**
   * They outlast a revival, and a time as a standby. Until the task first touches its folder, a
   * dirty close leaves that as it is. If {@code before} throws {@link LockException}, it has
   * touched nothing.
   */
  public static void hook(
      TaskInternals task,
      Consumer<InternalProcessorContext<?, ?>> before,
      Consumer<InternalProcessorContext<?, ?>> after) {
    var wipes = get(WIPES, task.task());
    set(WIPES, task.task(), false);
    Consumer<InternalProcessorContext<?, ?>> first =
        context -> {
          var wiped = get(WIPES, task.task());
          set(WIPES, task.task(), wipes);
          try {
            before.accept(context);
          } catch (LockException e) {
            set(WIPES, task.task(), wiped);
            throw e;
          }
        };
    var stores = new ArrayList<StateStore>();
    // No store's name has a space.
    stores.add(new Hook("before the stores", first));
    stores.addAll(task.topology().stateStores());
    stores.add(new Hook("after the stores", after));
    set(field(ProcessorTopology.class, "stateStores"), task.topology(), List.copyOf(stores));
  }

  /**
   * Runs {@code accepted} once Streams has checked the files of a task that is opening its stores.
   * The task's own log line is all that follows that check before anything else can fail.
   */
  public static void whenAccepted(TaskInternals task, Runnable accepted) {
    var log = field(StreamTask.class, "log");
    var watching =
        new ForwardingProxy<>(get(log, task.task())) {
          @Override
          public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
            if (task.task().state() == Task.State.RESTORING) {
              set(log, task.task(), inner);
              accepted.run();
            }
            return forward(method, args);
          }
        };
    set(log, task.task(), watching.as(log.getType()));
  }
}

package dev.tidemark.streams;

import static dev.tidemark.streams.assignment.TaskPlacement.NONE;

import dev.tidemark.streams.assignment.InstanceZone;
import dev.tidemark.streams.assignment.StockAssignment;
import dev.tidemark.streams.assignment.TaskPlacement;
import dev.tidemark.streams.assignment.TaskPlacement.Instance;
import dev.tidemark.streams.assignment.TaskPlacement.Primary;
import dev.tidemark.streams.assignment.TaskPlacement.Task;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.thread.ThreadContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.assignment.ApplicationState;
import org.apache.kafka.streams.processor.assignment.KafkaStreamsAssignment;
import org.apache.kafka.streams.processor.assignment.KafkaStreamsAssignment.AssignedTask;
import org.apache.kafka.streams.processor.assignment.KafkaStreamsState;
import org.apache.kafka.streams.processor.assignment.ProcessId;
import org.apache.kafka.streams.processor.assignment.TaskAssignmentUtils;
import org.apache.kafka.streams.processor.assignment.TaskAssignor;
import org.apache.kafka.streams.processor.assignment.TaskInfo;

/**
 * The value of {@code task.assignor.class}. It keeps tasks with the same primary on the same
 * instances, in that primary's zone, and otherwise moves as few as it can. It warms none up, since
 * any instance can take any task at once. A job that has a store with logging off gets {@link
 * StockAssignment} instead.
 */
public final class TidemarkAssignor implements TaskAssignor {
  private static final Primary ANY = new Primary("", null);

  /** With over this part of the tasks outside their primaries' zones, another rebalance follows. */
  private static final int TOLERATED_STRAYS_PART = 20;

  /** It follows this soon if tasks could not be regrouped, since some were on their way. */
  private static final long REGROUP_DELAY_MS = 10_000;

  /**
   * Where this thread's last assignment put each task. Streams moves a task in two rebalances, each
   * with a new assignor, and the task runs nowhere in between.
   */
  private static final ThreadLocal<Map<TaskId, ProcessId>> PLANNED =
      ThreadLocal.withInitial(HashMap::new);

  private String job;

  @Override
  public void configure(Map<String, ?> props) {
    StreamsVersion.check();
    job = TidemarkConfig.job(props);
  }

  @Override
  public TaskAssignment assign(ApplicationState application) {
    if (StockAssignment.isNeeded(application)) {
      return StockAssignment.of(application);
    }
    var assignments = new HashMap<ProcessId, KafkaStreamsAssignment>();
    for (var id : application.kafkaStreamsStates(false).keySet()) {
      assignments.put(id, KafkaStreamsAssignment.of(id, new HashSet<>()));
    }
    var stateful = tasks(application, true);
    var primaries = locate(stateful);
    int strays =
        place(
            stateful, it -> primaries.getOrDefault(it.partition(), ANY), application, assignments);
    place(tasks(application, false), task -> ANY, application, assignments);
    TaskAssignmentUtils.defaultStandbyTaskAssignment(application, assignments);
    // Primaries move without a rebalance, as when a zone or a node has come back.
    if (strays > stateful.size() / TOLERATED_STRAYS_PART) {
      long waitMs =
          areRunning(stateful, application)
              ? application.assignmentConfigs().probingRebalanceIntervalMs()
              : REGROUP_DELAY_MS;
      assignments.compute(
          Collections.min(assignments.keySet()),
          (id, first) -> first.withFollowupRebalance(Instant.now().plusMillis(waitMs)));
    }
    return new TaskAssignment(assignments.values());
  }

  /** By partition first, so that an instance gets some of each subtopology. */
  private static List<TaskId> tasks(ApplicationState application, boolean stateful) {
    return application.allTasks().values().stream()
        .filter(task -> task.isStateful() == stateful)
        .map(TaskInfo::id)
        .sorted(Comparator.comparing(TaskId::partition).thenComparing(Comparator.naturalOrder()))
        .toList();
  }

  /** Empty unless all are found: tasks then stay where they are. Streams calls this in a poll. */
  private Map<Integer, Primary> locate(List<TaskId> tasks) {
    var threadContext = ThreadContext.current();
    var numbers = tasks.stream().map(TaskId::partition).distinct().toList();
    var primaries = new HashMap<Integer, Primary>();
    if (threadContext != null) {
      var client = threadContext.worker.client;
      for (var found : client.primaries(job, numbers).entrySet()) {
        var zone = InstanceZone.normalize(client.primaryZone(job, found.getKey()));
        primaries.put(found.getKey(), new Primary(found.getValue(), zone));
      }
    }
    return primaries;
  }

  /** Returns how many of the tasks are in another zone than their primary. */
  private static int place(
      List<TaskId> ids,
      Function<TaskId, Primary> primary,
      ApplicationState application,
      Map<ProcessId, KafkaStreamsAssignment> assignments) {
    var states = new ArrayList<>(application.kafkaStreamsStates(false).values());
    states.sort(Comparator.comparing(KafkaStreamsState::processId));
    var previous = previous(states);
    var instances = new ArrayList<Instance>();
    for (var state : states) {
      int otherTasks = assignments.get(state.processId()).tasks().size();
      var zone = InstanceZone.normalize(state.rackId().orElse(null));
      instances.add(new Instance(state.numProcessingThreads(), otherTasks, zone));
    }
    var tasks =
        ids.stream().map(id -> new Task(primary.apply(id), previous.getOrDefault(id, NONE)));
    // If the second rebalance of a move regrouped other tasks, rebalances might never end.
    int[] chosen = TaskPlacement.place(tasks.toList(), instances, areRunning(ids, application));
    int strays = 0;
    for (int at = 0; at < chosen.length; at++) {
      var task = new AssignedTask(ids.get(at), AssignedTask.Type.ACTIVE);
      assignments.get(states.get(chosen[at]).processId()).assignTask(task);
      PLANNED.get().put(task.id(), states.get(chosen[at]).processId());
      var zone = instances.get(chosen[at]).zone();
      var primaryZone = primary.apply(task.id()).zone();
      strays += zone != null && primaryZone != null && !zone.equals(primaryZone) ? 1 : 0;
    }
    return strays;
  }

  private static boolean areRunning(List<TaskId> ids, ApplicationState application) {
    var running = new HashSet<TaskId>();
    application
        .kafkaStreamsStates(false)
        .values()
        .forEach(it -> running.addAll(it.previousActiveTasks()));
    return running.containsAll(ids);
  }

  /** Where each task runs, or else was to go, or else has a standby with its local stores. */
  private static Map<TaskId, Integer> previous(List<KafkaStreamsState> states) {
    var indexes = new HashMap<ProcessId, Integer>();
    states.forEach(state -> indexes.put(state.processId(), indexes.size()));
    var owners = new HashMap<TaskId, ProcessId>();
    states.forEach(it -> it.previousStandbyTasks().forEach(id -> owners.put(id, it.processId())));
    PLANNED.get().values().retainAll(indexes.keySet());
    owners.putAll(PLANNED.get());
    states.forEach(it -> it.previousActiveTasks().forEach(id -> owners.put(id, it.processId())));
    var previous = new HashMap<TaskId, Integer>();
    owners.forEach((task, owner) -> previous.put(task, indexes.get(owner)));
    return previous;
  }
}

package dev.tidemark.streams.assignment;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.TreeMap;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.assignment.ApplicationState;
import org.apache.kafka.streams.processor.assignment.AssignmentConfigs;
import org.apache.kafka.streams.processor.assignment.KafkaStreamsAssignment;
import org.apache.kafka.streams.processor.assignment.KafkaStreamsAssignment.AssignedTask;
import org.apache.kafka.streams.processor.assignment.KafkaStreamsState;
import org.apache.kafka.streams.processor.assignment.ProcessId;
import org.apache.kafka.streams.processor.assignment.TaskAssignor.TaskAssignment;
import org.apache.kafka.streams.processor.assignment.TaskInfo;
import org.apache.kafka.streams.processor.assignment.TaskTopicPartition;
import org.apache.kafka.streams.processor.internals.assignment.ClientState;
import org.apache.kafka.streams.processor.internals.assignment.HighAvailabilityTaskAssignor;
import org.apache.kafka.streams.processor.internals.assignment.RackAwareTaskAssignor;

/**
 * The assignment of Kafka's default assignor, for a job that has a store with logging off.
 *
 * <p>Such a store's rows are only where its task has run, and no instance reports them. After a
 * rolling restart several have a folder for the task. Kafka's assignor gives the same instances the
 * same tasks each time, so only it can tell which of those folders has the rows.
 */
public final class StockAssignment {
  private StockAssignment() {}

  public static boolean isNeeded(ApplicationState application) {
    return application.allTasks().values().stream().anyMatch(StockAssignment::hasUnloggedStore);
  }

  private static boolean hasUnloggedStore(TaskInfo task) {
    var changelogs = task.topicPartitions().stream().filter(TaskTopicPartition::isChangelog);
    long logged = changelogs.map(each -> each.topicPartition().topic()).distinct().count();
    return task.stateStoreNames().size() > logged;
  }

  public static TaskAssignment of(ApplicationState application) {
    var clients = new TreeMap<ProcessId, ClientState>();
    var logged = new HashSet<TaskId>();
    for (var state : application.kafkaStreamsStates(true).values()) {
      clients.put(state.processId(), client(state));
      logged.addAll(state.statefulTasksToLagSums().keySet());
    }
    var configs = application.assignmentConfigs();
    boolean probes =
        new HighAvailabilityTaskAssignor()
            .assign(
                clients, application.allTasks().keySet(), logged, withoutRacks(configs), configs);
    var assignments = new ArrayList<KafkaStreamsAssignment>();
    for (var id : clients.keySet()) {
      var tasks = new HashSet<AssignedTask>();
      var client = clients.get(id);
      client.activeTasks().forEach(it -> tasks.add(new AssignedTask(it, AssignedTask.Type.ACTIVE)));
      client
          .standbyTasks()
          .forEach(it -> tasks.add(new AssignedTask(it, AssignedTask.Type.STANDBY)));
      var assignment = KafkaStreamsAssignment.of(id, tasks);
      if (probes && assignments.isEmpty()) {
        var deadline = Instant.now().plusMillis(configs.probingRebalanceIntervalMs());
        assignment = assignment.withFollowupRebalance(deadline);
      }
      assignments.add(assignment);
    }
    return new TaskAssignment(assignments);
  }

  /** An assignor of a job's own is not given what Kafka's needs to go by racks. */
  private static RackAwareTaskAssignor withoutRacks(AssignmentConfigs configs) {
    var strategy = configs.rackAwareAssignmentStrategy();
    if (!strategy.equals(StreamsConfig.RACK_AWARE_ASSIGNMENT_STRATEGY_NONE)) {
      throw new ConfigException(
          StreamsConfig.RACK_AWARE_ASSIGNMENT_STRATEGY_CONFIG,
          strategy,
          "TidemarkAssignor would take tasks from their stores with logging off: remove task.assignor.class after Tidemark.configure");
    }
    return new RackAwareTaskAssignor(null, null, null, null, null, null, configs, Time.SYSTEM);
  }

  /** A remote store reports no offset, but its task's folder is as ready as it was on RocksDB. */
  private static ClientState client(KafkaStreamsState state) {
    var lags = new HashMap<>(state.statefulTasksToLagSums());
    var folders = state.previousStandbyTasks();
    lags.replaceAll((task, lag) -> folders.contains(task) ? 0 : lag);
    return new ClientState(
        state.previousActiveTasks(),
        folders,
        lags,
        state.clientTags(),
        state.numProcessingThreads(),
        state.processId());
  }
}

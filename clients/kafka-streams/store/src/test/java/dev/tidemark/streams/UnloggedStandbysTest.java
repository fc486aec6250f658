package dev.tidemark.streams;

import static dev.tidemark.streams.UnloggedJob.ALL;
import static dev.tidemark.streams.UnloggedJob.tasks;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.streams.UnloggedJob.Clients;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.assignment.ApplicationState;
import org.apache.kafka.streams.processor.assignment.AssignmentConfigs;
import org.apache.kafka.streams.processor.assignment.KafkaStreamsAssignment;
import org.apache.kafka.streams.processor.assignment.KafkaStreamsAssignment.AssignedTask;
import org.apache.kafka.streams.processor.assignment.ProcessId;
import org.apache.kafka.streams.processor.assignment.TaskAssignor;
import org.apache.kafka.streams.processor.internals.Task;
import org.apache.kafka.streams.processor.internals.assignment.ClientState;
import org.apache.kafka.streams.processor.internals.assignment.FallbackPriorTaskAssignor;
import org.apache.kafka.streams.processor.internals.assignment.RackAwareTaskAssignor;
import org.junit.jupiter.api.Test;

/** Several instances have a folder of a task with logging off, and only one has its rows. */
class UnloggedStandbysTest {

  /** Kafka's assignor when it cannot read the changelogs' ends. It leaves tasks where they ran. */
  public static final class Fallback extends FallbackPriorTaskAssignor {
    /** How many instances say that they run the task. */
    static volatile Long claims;

    @Override
    public boolean assign(
        Map<ProcessId, ClientState> clients,
        Set<TaskId> all,
        Set<TaskId> stateful,
        RackAwareTaskAssignor racks,
        AssignmentConfigs configs) {
      if (clients.size() == 2 && claims == null) {
        var lags = clients.values().stream().map(it -> it.lagFor(new TaskId(0, 0)));
        claims = lags.filter(lag -> lag == Task.LATEST_OFFSET).count();
      }
      return super.assign(clients, all, stateful, racks, configs);
    }
  }

  /** With two claims, the order of the instances' ids would decide. */
  @Test
  void anOldFolderIsNoClaimToATaskThatRunsElsewhere() {
    var job = new UnloggedJob(1);
    try (var first = job.start("first", Map.of())) {
      job.ask(first);
    }
    Map<String, Object> more = Map.of("internal.task.assignor.class", Fallback.class.getName());
    try (var leader = job.start(job.onRocksDb("second", more))) {
      job.ask(leader);
      try (var first = job.start("first", Map.of())) {
        first.await("the assignment", () -> Fallback.claims != null);
        assertEquals(1, Fallback.claims);
      }
    }
  }

  /** Task 1 runs on "first", and task 0 on {@link #owner}, with a standby on the other. */
  public static final class Scripted implements TaskAssignor {
    static volatile String owner;

    @Override
    public TaskAssignment assign(ApplicationState application) {
      var assignments = new ArrayList<KafkaStreamsAssignment>();
      for (var state : application.kafkaStreamsStates(false).values()) {
        var name = state.hostInfo().orElseThrow().host();
        var type = name.equals(owner) ? AssignedTask.Type.ACTIVE : AssignedTask.Type.STANDBY;
        var tasks = new HashSet<>(Set.of(new AssignedTask(new TaskId(0, 0), type)));
        if (name.equals("first")) {
          tasks.add(new AssignedTask(new TaskId(0, 1), AssignedTask.Type.ACTIVE));
        }
        assignments.add(KafkaStreamsAssignment.of(state.processId(), tasks));
      }
      return new TaskAssignment(assignments);
    }
  }

  /** Its processor wrote as it closed, and its stores have stayed open since, as a standby's. */
  @Test
  void aTaskThatComesBackDoesNotCommitTheOffsetThatItLeftWith() throws Exception {
    var job = new UnloggedJob(2);
    job.writesOnClose = true;
    var input = new TopicPartition(job.in, 0);
    Map<String, Object> more = Map.of("task.assignor.class", Scripted.class.getName());
    Scripted.owner = "first";
    try (var first = job.start("first", more)) {
      job.ask(first);
      Scripted.owner = "second";
      try (var second = job.start("second", more)) {
        second.await("the move", () -> tasks(second, true).size() == 1);
        job.ask(second);
        Clients.HIDES_OFFSETS.set(true);
        Scripted.owner = "first";
        Clients.REBALANCES.set(true);
        first.await("the move back", () -> Clients.HIDDEN.contains(input));
        job.ask(first, job.in, 1, ALL);
        var offsets = Broker.ADMIN.listConsumerGroupOffsets(job.job);
        assertEquals(2, offsets.partitionsToOffsetAndMetadata().get().get(input).offset());
      }
    } finally {
      Clients.HIDES_OFFSETS.set(false);
    }
  }
}

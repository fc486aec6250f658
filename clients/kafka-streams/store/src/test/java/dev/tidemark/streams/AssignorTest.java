package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.assignment.InstanceZone;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.StreamsBuilder;
import org.junit.jupiter.api.Test;

/** A job on a real broker and two nodes, with the assignor that it gets by default. */
class AssignorTest {
  private static final int TASKS = 16;

  private final String job = DevCluster.newJob();

  private Instance start(DevCluster dev) {
    return start(dev, Map.of());
  }

  private Instance start(DevCluster dev, Map<String, Object> more) {
    var builder = new StreamsBuilder();
    builder.stream(job).groupByKey().count();
    var props = Tidemark.configure(Instance.onRocksDb(job, more), dev.nodes().get(0));
    return new Instance(builder.build(), props);
  }

  /** Waits for even shares. The node that founds a cluster may at first have all of it. */
  private Client clientOfSettled(DevCluster dev) {
    var client = new Client(dev.config(1 << 20));
    var numbers = IntStream.range(0, TASKS).boxed().toList();
    int share = TASKS / dev.nodes().size();
    for (var node : dev.nodes()) {
      DevCluster.await(
          "even shares",
          () -> Collections.frequency(client.primaries(job, numbers).values(), node) == share);
    }
    return client;
  }

  private static List<Integer> tasks(Instance instance) {
    return instance.streams.metadataForLocalThreads().stream()
        .flatMap(thread -> thread.activeTasks().stream())
        .map(task -> task.taskId().partition())
        .toList();
  }

  @Test
  void eachInstanceGetsTheTasksWhosePrimariesAreInItsZone() {
    Broker.create(TASKS, job);
    try (var dev = new DevCluster("--nodes=4", "--", "--threads=1", "--zone=z{number}");
        var client = clientOfSettled(dev)) {
      var numbers = IntStream.range(0, TASKS).boxed().toList();
      try (var first = start(dev, Map.of("tidemark.zone", " Z1"));
          var second = start(dev, Map.of("tidemark.zone", "z2"));
          var third = start(dev, Map.of("client.rack", "z3"))) {
        Map.of("z1", first, "z2", second, "z3", third)
            .forEach(
                (zone, instance) -> {
                  var own =
                      numbers.stream()
                          .filter(it -> client.primaryZone(job, it).equals(zone))
                          .toList();
                  assertFalse(own.isEmpty());
                  instance.await("the tasks of " + zone, () -> tasks(instance).containsAll(own));
                });
      }
    }
  }

  @Test
  void aZoneThatIsMalformedOrDiffersFromTheRackIsRefused() {
    for (var settings :
        List.<Map<String, Object>>of(
            Map.of("tidemark.zone", "${ZONE}"), Map.of("tidemark.zone", "a", "client.rack", "b"))) {
      assertThrows(ConfigException.class, () -> InstanceZone.configure(settings));
    }
  }

  @Test
  void ofTwoInstancesOneReadsFromASingleNode() {
    Broker.create(TASKS, job);
    try (var dev = new DevCluster("--nodes=2", "--", "--threads=1");
        var client = clientOfSettled(dev);
        var first = start(dev)) {
      first.await("the start", () -> first.streams.state() == State.RUNNING);
      var primaries = client.primaries(job, IntStream.range(0, TASKS).boxed().toList());
      assertEquals(2, primaries.values().stream().distinct().count(), "" + primaries);
      try (var second = start(dev)) {
        second.await("half", () -> tasks(second).size() == TASKS / 2);
        first.await("half", () -> tasks(first).size() == TASKS / 2);
        long pairs = 0;
        for (var instance : List.of(first, second)) {
          pairs += tasks(instance).stream().map(primaries::get).distinct().count();
        }
        assertTrue(pairs <= 3, primaries + " " + tasks(first));
      }
    }
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.StreamsBuilder;
import org.junit.jupiter.api.Test;

/** A job on a real broker and two nodes, with the assignor that it gets by default. */
class AssignorTest {
  private static final int TASKS = 16;

  private final String job = DevCluster.newJob();

  private Instance start(DevCluster dev) {
    var builder = new StreamsBuilder();
    builder.stream(job).groupByKey().count();
    var props = Tidemark.configure(Instance.onRocksDb(job, Map.of()), dev.nodes().get(0));
    return new Instance(builder.build(), props);
  }

  private static List<Integer> tasks(Instance instance) {
    return instance.streams.metadataForLocalThreads().stream()
        .flatMap(thread -> thread.activeTasks().stream())
        .map(task -> task.taskId().partition())
        .toList();
  }

  @Test
  void ofTwoInstancesOneReadsFromASingleNode() {
    Broker.create(TASKS, job);
    try (var dev = new DevCluster("--nodes=2", "--", "--threads=1");
        var client = new Client(dev.config(1 << 20));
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

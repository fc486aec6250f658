package dev.tidemark.example;

import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Finds where a job's output ended while it stood still for a snapshot, and how long that took. */
final class CutWatch {
  private static final Duration EVERY = Duration.ofMillis(20);

  private record Sample(Map<TopicPartition, Long> offsets, long outputEnd, long nanos) {}

  /** All below {@code outputEnd} came before the snapshot. */
  record Cut(long outputEnd, double pauseSeconds) {}

  private final List<Sample> samples = new ArrayList<>();

  /** Watches for as long as the {@code command} runs. */
  CutWatch(LocalCluster cluster, String job, ChildProcess command) throws Exception {
    for (; command.isAlive(); Wait.pause(EVERY)) {
      long end = cluster.ends(FraudTopology.output(job)).get(0);
      samples.add(new Sample(cluster.committedOffsets(job), end, System.nanoTime()));
    }
  }

  /** The longest rest at the offsets that the snapshot has for the job's own {@code inputs}. */
  Cut at(Map<TopicPartition, Long> inputs) {
    var rest =
        samples.stream()
            .filter(it -> it.offsets.entrySet().containsAll(inputs.entrySet()))
            .collect(groupingBy(it -> List.of(it.offsets, it.outputEnd)))
            .values()
            .stream()
            .max(Comparator.comparing(List::size))
            .orElseThrow(() -> new IllegalStateException("the job never rested at " + inputs));
    var first = rest.get(0);
    return new Cut(first.outputEnd, (rest.get(rest.size() - 1).nanos - first.nanos) / 1e9);
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With transactions, a task's punctuator writes, and the task has had no input since its start. */
class CommitFenceTest {
  /** Returns the output, and the zombie's committed records. */
  public static final class Story implements Callable<String> {
    private final String job = DevCluster.newJob();
    private final String in = job + "-in";
    private final String out = job + "-out";
    private final Hooks hooks = new Hooks();
    private final boolean hasOffset;
    private final boolean isClassic;

    public Story(List<String> args) {
      isClassic = args.get(0).equals("classic");
      hasOffset = Boolean.parseBoolean(args.get(1));
    }

    private Instance start() {
      Map<String, Object> settings =
          isClassic ? Map.of() : Map.of("group.protocol", "streams", "max.poll.interval.ms", 4000);
      return new Instance(hooks.topology(in, out), Instance.onTidemark(job, settings));
    }

    private static List<String> keys(String topic) {
      return Broker.committed(topic).stream().map(ConsumerRecord::key).toList();
    }

    private void process(String key, Instance instance) {
      Broker.PRODUCER.send(new ProducerRecord<>(in, 0, key, "1"));
      instance.await("the answer", () -> keys(out).contains(key));
    }

    private void evict() {
      if (!isClassic) {
        // No call removes a member of such a group. It leaves when its next poll is overdue.
        DevCluster.await(
            "the eviction",
            () ->
                Broker.ADMIN
                    .describeStreamsGroups(List.of(job))
                    .all()
                    .get()
                    .get(job)
                    .members()
                    .isEmpty());
        return;
      }
      Broker.emptyGroup(job);
    }

    @Override
    public String call() {
      Broker.create(1, in, out);
      if (hasOffset) {
        try (var instance = start()) {
          process("earlier", instance);
        }
      }
      int zombiesStart = hooks.starts.get() + 1;
      var isEvicted = new AtomicBoolean();
      hooks.punctuate =
          store -> {
            if (!isEvicted.getAndSet(true)) {
              evict();
              store.put("zombie", new byte[1]);
            } else if (hooks.starts.get() > zombiesStart) {
              store.putIfAbsent("owner", new byte[1]);
            }
          };
      var changelog = job + "-s-changelog";
      try (var instance = start()) {
        instance.await("the next start", () -> hooks.starts.get() > zombiesStart);
        instance.await("the owner's write", () -> keys(changelog).contains("owner"));
      }
      try (var instance = start()) {
        process("later", instance);
      }
      return keys(out) + " " + keys(changelog).stream().filter("zombie"::equals).toList();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.2, classic, false",
    "4.2.2, classic, true",
    "built, classic, false",
    "built, classic, true",
    "built, streams, false",
    "built, streams, true"
  })
  void aZombiesWriteIsRefusedAndTheOwnersMovesNoInput(
      String version, String protocol, boolean hasOffset) throws Exception {
    assertEquals(
        hasOffset ? "[earlier, later] []" : "[later] []",
        OlderStreams.run(version, Story.class, protocol, String.valueOf(hasOffset)));
  }
}

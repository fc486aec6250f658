package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.state.KeyValueStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With transactions, a processor writes in its {@code close}, after its task's last commit. */
class LastWritesTest {
  /** A job of two tasks, each with a row that tells which it is. */
  private static final class Job {
    final String name = DevCluster.newJob();
    final Hooks hooks = new Hooks();
    final AtomicIntegerArray starts = new AtomicIntegerArray(2);
    final Map<String, Object> settings = new HashMap<>();

    Job(String protocol) {
      Broker.create(2, name + "-in", name + "-out");
      settings.put("group.protocol", protocol);
    }

    Instance start() {
      var topology = hooks.topology(name + "-in", name + "-out");
      return new Instance(topology, Instance.onTidemark(name, settings));
    }

    /** In newer versions of Streams, a task that has had no record cannot write in its close. */
    void fill(Instance instance) {
      long earlier = count("-out", "k");
      hooks.process = (store, record) -> store.put("task", new byte[record.value().length()]);
      for (int task = 0; task < 2; task++) {
        Broker.PRODUCER.send(new ProducerRecord<>(name + "-in", task, "k", "x".repeat(task)));
      }
      instance.await("the rows", () -> count("-out", "k") == earlier + 2);
    }

    static int task(KeyValueStore<String, byte[]> store) {
      return store.get("task").length;
    }

    /** The committed records of this key, in both partitions of one of the job's topics. */
    long count(String suffix, String key) {
      return IntStream.range(0, 2)
          .boxed()
          .flatMap(task -> Broker.committed(name + suffix, task).stream())
          .filter(record -> record.key().equals(key))
          .count();
    }
  }

  /** Each close counts itself in a row. Returns how many of them the next owners have missed. */
  public record Owner(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = new Job(args.get(0));
      job.hooks.isCached = Boolean.parseBoolean(args.get(1));
      var closes = new AtomicIntegerArray(2);
      var missed = new AtomicIntegerArray(2);
      try (var first = job.start()) {
        job.fill(first);
        job.hooks.close =
            store -> store.put("closes", new byte[closes.incrementAndGet(Job.task(store))]);
        job.hooks.init =
            store -> {
              int task = Job.task(store);
              var row = store.get("closes");
              missed.addAndGet(task, closes.get(task) - (row == null ? 0 : row.length));
              job.starts.incrementAndGet(task);
            };
        try (var second = job.start()) {
          second.await("a move", () -> job.starts.get(0) + job.starts.get(1) > 0);
          job.fill(second);
          job.hooks.close = store -> {};
        }
        first.await("the return", () -> job.starts.get(0) + job.starts.get(1) > 1);
        job.fill(first);
      }
      return missed + " " + (closes.get(0) + closes.get(1) - job.count("-s-changelog", "closes"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.2, classic, false",
    "4.2.2, classic, true",
    "built, classic, false",
    "built, streams, true"
  })
  void theNextOwnerHasThemAfterARebalance(String version, String protocol, String isCached)
      throws Exception {
    assertEquals("[0, 0] 0", OlderStreams.run(version, Owner.class, protocol, isCached));
  }

  /** Returns how many of the two closes have committed their row, and how many are read back. */
  public record Stop(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = new Job(args.get(0));
      job.hooks.isCached = Boolean.parseBoolean(args.get(1));
      try (var instance = job.start()) {
        job.fill(instance);
        job.hooks.close = store -> store.put("closes", new byte[1]);
      }
      job.hooks.close = store -> {};
      job.hooks.init =
          store -> job.starts.set(Job.task(store), store.get("closes") == null ? 0 : 1);
      try (var next = job.start()) {
        job.fill(next);
      }
      return job.count("-s-changelog", "closes") + " " + job.starts;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.2, classic, true",
    "4.2.2, classic, false",
    "built, classic, true",
    "built, streams, false"
  })
  void soItHasAfterAStop(String version, String protocol, String isCached) throws Exception {
    assertEquals("2 [1, 1]", OlderStreams.run(version, Stop.class, protocol, isCached));
  }

  /** The thread loses its task in that close. */
  @Test
  void butNotIfTheTaskHasMovedBeforeItsCloseEnds() {
    var job = new Job("classic");
    job.settings.put("max.poll.interval.ms", 4000);
    var isClosing = new AtomicBoolean();
    try (var first = job.start()) {
      job.fill(first);
      job.hooks.init = store -> job.starts.incrementAndGet(Job.task(store));
      job.hooks.close =
          store -> {
            if (!isClosing.getAndSet(true)) {
              DevCluster.await("the next owner", () -> job.starts.get(0) > 0);
              store.put("zombie", new byte[1]);
            }
          };
      first.streams.close(Duration.ZERO);
      first.await("its close", isClosing::get);
      try (var second = job.start()) {
        second.await("the first's end", () -> first.streams.state().hasCompletedShutdown());
        job.fill(second);
      }
    }
    assertEquals(0, job.count("-s-changelog", "zombie"));
  }

  /** A revoked task's close lasts until the task runs elsewhere. Returns what it has committed. */
  public record Zombie(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = new Job(args.get(0));
      job.settings.put("max.poll.interval.ms", 4000);
      job.settings.put("num.stream.threads", args.get(1));
      var isClosing = new AtomicBoolean();
      var hasWritten = new AtomicBoolean();
      try (var first = job.start()) {
        job.fill(first);
        job.hooks.init = store -> job.starts.incrementAndGet(Job.task(store));
        job.hooks.close =
            store -> {
              if (!isClosing.getAndSet(true)) {
                int task = Job.task(store);
                int starts = job.starts.get(task);
                DevCluster.await("the next owner", () -> job.starts.get(task) > starts);
                store.put("zombie", new byte[1]);
                hasWritten.set(true);
              }
            };
        try (var second = job.start()) {
          second.await("the write", hasWritten::get);
          first.await("its return", () -> first.streams.state() == KafkaStreams.State.RUNNING);
        }
      }
      return String.valueOf(job.count("-s-changelog", "zombie"));
    }
  }

  /** With two threads, the zombie has no other task whose offsets the group could refuse. */
  @ParameterizedTest
  @CsvSource({"3.9.2, classic, 2", "4.2.2, classic, 2", "built, classic, 2", "built, streams, 1"})
  void aZombiesAreRefused(String version, String protocol, String threads) throws Exception {
    assertEquals("0", OlderStreams.run(version, Zombie.class, protocol, threads));
  }
}

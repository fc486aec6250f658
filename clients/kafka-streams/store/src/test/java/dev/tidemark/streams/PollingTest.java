package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.prefetch.ThreadPrefetch;
import dev.tidemark.streams.thread.ThreadContext;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.api.RecordMetadata;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a stream thread with a backlog polls, and for which partitions, on a real broker. */
class PollingTest {
  /** Streams' default. */
  private static final int POLL = 1000;

  /** So many records of each of four tasks fit one poll. */
  private static final int FEW = 190;

  private final String job = DevCluster.newJob();
  private final String out = job + "-out";
  private final AtomicInteger closes = new AtomicInteger();
  private final List<Long> polledWhileSlow = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"classic", "streams"})
  void everyTaskGetsInputThoughItsThreadKeepsGivingItsTasksUp(String protocol) {
    assumeTrue(protocol.equals("classic") || StreamsVersion.hasStableStreamsProtocol());
    fill(4, 2 * POLL);
    var first = new CopyOnWriteArrayList<Integer>();
    var topology =
        counting(
            input -> {
              first.add(input.partition());
              throw new TaskMigratedException("on purpose");
            });
    Map<String, Object> settings =
        Map.of("processing.guarantee", "at_least_once", "group.protocol", protocol);
    try (var instance = new Instance(topology, Instance.onTidemark(job, settings))) {
      instance.await("twelve starts", () -> first.size() >= 12);
    }
    for (int task = 0; task < 4; task++) {
      assertTrue(Collections.frequency(first.subList(0, 12), task) >= 2, first.toString());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void aTaskNeverHasMoreThanOnePollInItsBuffer(String guarantee) {
    fill(1, 5 * POLL);
    var ahead = new CopyOnWriteArrayList<Long>();
    try (var instance = start(counting(input -> ahead.add(polled() - input.offset())), guarantee)) {
      assertCounted(instance, 1, 5 * POLL);
    }
    var range = ahead.stream().mapToLong(it -> it).summaryStatistics();
    assertTrue(range.getMax() <= POLL, range.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void aSlowThreadHandsATaskOverInTheMiddleOfAPollAndLosesNoInput(String guarantee) {
    fill(4, FEW);
    var topology = counting(input -> dawdle());
    try (var slow = start(topology, guarantee)) {
      slow.await("the first record", () -> !polledWhileSlow.isEmpty());
      send(4, FEW, POLL);
      try (var other = start(topology, guarantee)) {
        other.await("a task to move", () -> closes.get() > 0);
        assertTrue(polledWhileSlow.size() < FEW, "the rebalance has waited for the records");
        assertEquals(1, Set.copyOf(polledWhileSlow).size(), "input has piled up");
        assertCounted(slow, 4, POLL);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void aSlowThreadStopsInTheMiddleOfAPollAndLosesNoInput(String guarantee) {
    fill(1, FEW);
    var topology = counting(input -> dawdle());
    try (var slow = start(topology, guarantee)) {
      slow.await("the first record", () -> !polledWhileSlow.isEmpty());
    }
    assertTrue(polledWhileSlow.size() < FEW, "the stop has waited for the records");
    try (var next = start(topology, guarantee)) {
      assertCounted(next, 1, FEW);
    }
  }

  /** Slows the first records down, until a task has closed. */
  private void dawdle() {
    if (closes.get() == 0 && polledWhileSlow.size() < FEW) {
      polledWhileSlow.add(polled());
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
    }
  }

  /** How many records the calling stream thread has polled. */
  private static long polled() {
    return ThreadContext.current().listener(ThreadPrefetch.class).polledRecords;
  }

  private void fill(int tasks, int each) {
    Broker.create(tasks, job);
    Broker.create(1, out);
    send(tasks, 0, each);
  }

  /** Each task gets the numbers in this range. */
  private void send(int tasks, int from, int until) {
    for (int i = tasks * from; i < tasks * until; i++) {
      Broker.PRODUCER.send(new ProducerRecord<>(job, i % tasks, "" + i % tasks, "" + i / tasks));
    }
    Broker.PRODUCER.flush();
  }

  private Instance start(Topology topology, String guarantee) {
    return new Instance(
        topology, Instance.onTidemark(job, Map.of("processing.guarantee", guarantee)));
  }

  /** Each record has come out once, in order, with the count of those before it. */
  private void assertCounted(Instance instance, int tasks, int each) {
    instance.await("the output", () -> Broker.committed(out).size() >= tasks * each);
    var output = Broker.committed(out);
    for (int task = 0; task < tasks; task++) {
      var key = "" + task;
      assertEquals(
          IntStream.range(0, each).mapToObj(i -> i + " after " + i).toList(),
          output.stream().filter(it -> it.key().equals(key)).map(ConsumerRecord::value).toList());
    }
  }

  private Topology counting(Consumer<RecordMetadata> before) {
    var store =
        Stores.keyValueStoreBuilder(
            TidemarkStores.persistentKeyValueStore("counts"), Serdes.String(), Serdes.Integer());
    return new Topology()
        .addSource("in", job)
        .addProcessor("count", () -> new Counter(before), "in")
        .addStateStore(store, "count")
        .addSink("out", out, "count");
  }

  private final class Counter extends ContextualProcessor<String, String, String, String> {
    private final Consumer<RecordMetadata> before;

    Counter(Consumer<RecordMetadata> before) {
      this.before = before;
    }

    private KeyValueStore<String, Integer> counts() {
      return context().getStateStore("counts");
    }

    @Override
    public void process(Record<String, String> record) {
      before.accept(context().recordMetadata().orElseThrow());
      var found = counts().get(record.key());
      int count = found == null ? 0 : found;
      counts().put(record.key(), count + 1);
      context().forward(record.withValue(record.value() + " after " + count));
    }

    /** This write takes one more commit, which must not pass the records that are left. */
    @Override
    public void close() {
      closes.incrementAndGet();
      // Streams 4.3 throws if a task that has had no record writes.
      if (context().recordMetadata().isPresent()) {
        counts().put("closes", closes.get());
      }
    }
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.streams.KafkaClientSupplier;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A stream thread's consumer beside Kafka's own, under random input, seeks, pauses, holds and
 * rebalances. They must agree on records and pauses. They must agree on positions and lags too, as
 * Kafka's gives them when it is fresh and Streams has processed all that it has polled. For a
 * longer run, set {@code -Dtidemark.holds.seeds=FROM..UNTIL}.
 */
class ConsumerComparisonTest {
  private static final int STEPS = 300;

  private final String job = DevCluster.newJob();
  private final FullTails tails = new FullTails();
  private final List<Input> inputs = new ArrayList<>();
  private final CompletableFuture<Void> outcome = new CompletableFuture<>();
  private KafkaStreams streams;
  private Random random;
  private long time;
  private int steps;
  private boolean areTailsFull;

  /** The tails fill once so many more records have been processed. */
  private int recordsUntilFull;

  /** One partition, with a consumer of Kafka's that is told all that ours is. */
  private final class Input {
    final TopicPartition partition;
    final Set<TopicPartition> only;
    final Consumer<byte[], byte[]> kafkas;

    /** The timestamp at each offset. They rise in the order in which all records were written. */
    final List<Long> times = new ArrayList<>();

    final Queue<ConsumerRecord<byte[], byte[]>> unprocessed = new ArrayDeque<>();
    boolean isPausedByTest;

    Input(String topic, int number) {
      partition = new TopicPartition(topic, number);
      only = Set.of(partition);
      var config = Broker.config();
      config.putAll(
          Map.of(
              "group.id",
              job,
              "enable.auto.commit",
              false,
              "max.poll.records",
              1,
              "fetch.max.wait.ms",
              10));
      kafkas =
          new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      kafkas.assign(only);
    }

    void send(int count) {
      for (; count > 0; count--) {
        times.add(++time);
        Broker.PRODUCER.send(
            new ProducerRecord<>(
                partition.topic(),
                partition.partition(),
                time,
                "" + inputs.indexOf(this),
                "" + time));
      }
      Broker.PRODUCER.flush();
    }

    void startOver() {
      var committed = kafkas.committed(only).get(partition);
      kafkas.seek(partition, committed == null ? 0 : committed.offset());
      kafkas.resume(only);
      unprocessed.clear();
      isPausedByTest = false;
    }

    void checkRecord(ConsumerRecord<byte[], byte[]> record) {
      assertEquals(Set.of(), kafkas.paused(), "a record of a paused partition");
      var wanted = kafkas.poll(DevCluster.LIMIT).iterator().next();
      assertEquals(wanted.offset(), record.offset(), "the next record of " + partition);
      assertEquals(new String(wanted.value()), new String(record.value()));
      unprocessed.add(record);
    }

    long position() {
      return kafkas.position(partition) - unprocessed.size();
    }

    long lag() {
      return times.size() - kafkas.position(partition);
    }

    /** Any consumer's lag may be old. But at 0 Streams takes the records of the other input. */
    void checkLag(long lag) {
      assertTrue(lag <= lag(), "the lag of " + partition + " is too high");
      if (lag == 0 && lag() > 0) {
        long next = times.get((int) kafkas.position(partition));
        var other = inputs.get(inputs.indexOf(this) ^ 1);
        assertTrue(
            other.unprocessed.stream().allMatch(record -> record.timestamp() < next),
            "a lag of 0 hides earlier records of " + partition);
      }
    }
  }

  private Input input(Object partition) {
    return inputs.stream().filter(it -> it.partition.equals(partition)).findAny().orElseThrow();
  }

  /** It is between Streams and our consumer, so all steps and checks run on the stream thread. */
  private final class Comparison extends ForwardingProxy<Consumer<byte[], byte[]>> {
    Comparison(Consumer<byte[], byte[]> ours) {
      super(ours);
    }

    @Override
    @SuppressWarnings("unchecked")
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      var name = method.getName();
      if (name.equals("subscribe")) {
        args[1] = followingRebalances((ConsumerRebalanceListener) args[1]);
      } else if (name.equals("poll")
          && streams.state() == KafkaStreams.State.RUNNING
          && inner.assignment().size() == inputs.size()) {
        compare();
        step((Consumer<?, ?>) proxy);
      }
      var result = forward(method, args);
      switch (name) {
        case "poll" ->
            ((ConsumerRecords<byte[], byte[]>) result)
                .forEach(
                    it -> input(new TopicPartition(it.topic(), it.partition())).checkRecord(it));
        case "pause" ->
            ((Collection<?>) args[0]).forEach(it -> input(it).kafkas.pause(input(it).only));
        case "resume" ->
            ((Collection<?>) args[0]).forEach(it -> input(it).kafkas.resume(input(it).only));
        case "seek" -> method.invoke(input(args[0]).kafkas, args);
        case "currentLag" -> ((OptionalLong) result).ifPresent(input(args[0])::checkLag);
        default -> {}
      }
      return result;
    }

    private void compare() {
      for (var input : inputs) {
        var partition = input.partition;
        assertEquals(input.position(), inner.position(partition), "the position of " + partition);
        assertEquals(
            input.kafkas.paused().contains(partition),
            inner.paused().contains(partition),
            "the pause of " + partition);
      }
    }
  }

  private ConsumerRebalanceListener followingRebalances(ConsumerRebalanceListener listener) {
    return new ForwardingProxy<>(listener) {
      @Override
      public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
        if (method.getName().equals("onPartitionsAssigned")) {
          ((Collection<?>) args[0]).forEach(it -> input(it).startOver());
        }
        return forward(method, args);
      }
    }.as(ConsumerRebalanceListener.class);
  }

  private void step(Consumer<?, ?> both) {
    tails.attach();
    if (++steps > STEPS) {
      recordsUntilFull = 0;
      setTailsFull(false);
      inputs.forEach(input -> resume(both, input));
      if (inputs.stream().allMatch(input -> input.position() == input.times.size())) {
        outcome.complete(null);
      }
      return;
    }
    var input = inputs.get(random.nextInt(inputs.size()));
    int count = 1 + random.nextInt(40);
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3, 4 -> input.send(count);
      case 5 -> {
        input.isPausedByTest |= !both.paused().contains(input.partition);
        both.pause(input.only);
      }
      case 6, 7 -> inputs.forEach(each -> resume(both, each));
      case 8 -> {
        // Streams too seeks only where it has nothing buffered.
        if (input.unprocessed.isEmpty()) {
          both.seek(input.partition, Math.max(0, input.position() - count));
        }
      }
      case 9 -> setTailsFull(true);
      case 10 -> recordsUntilFull = count;
      case 11, 12, 13 -> setTailsFull(false);
      case 14 -> {
        if (count <= 5) {
          throw new TaskMigratedException("on purpose");
        } else if (count <= 15) {
          both.enforceRebalance();
        }
      }
      default -> {}
    }
  }

  private static void resume(Consumer<?, ?> both, Input input) {
    if (input.isPausedByTest) {
      input.isPausedByTest = false;
      both.resume(input.only);
    }
  }

  private void setTailsFull(boolean areFull) {
    if (areFull && !areTailsFull) {
      tails.fill();
    } else if (!areFull && areTailsFull) {
      tails.flush();
    }
    areTailsFull = areFull;
  }

  private void process(String input, String value) {
    assertEquals(
        new String(inputs.get(Integer.parseInt(input)).unprocessed.remove().value()), value);
    if (--recordsUntilFull == 0) {
      setTailsFull(true);
    }
  }

  static LongStream seeds() {
    return RandomHoldsTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ourConsumerAnswersAsKafkasDoes(long seed) throws Exception {
    random = new Random(seed);
    var topics = List.of(job + "-a", job + "-b");
    Broker.create(2, topics.toArray(String[]::new));
    List.of(0, 1).forEach(task -> topics.forEach(topic -> inputs.add(new Input(topic, task))));
    var builder = new StreamsBuilder();
    builder.<String, String>stream(topics).peek(this::process).groupByKey().count();
    var settings = new HashMap<>(FullTails.SETTINGS);
    settings.put("processing.guarantee", seed % 2 == 0 ? "exactly_once_v2" : "at_least_once");
    settings.putAll(Map.of("statestore.cache.max.bytes", 0, "commit.interval.ms", 100));
    settings.putAll(
        Map.of("max.poll.records", 5 + random.nextInt(40), "buffered.records.per.partition", 30));
    var config = new StreamsConfig(Instance.onTidemark(job, settings));
    var clients =
        new ForwardingProxy<>(config.getKafkaClientSupplier()) {
          @Override
          @SuppressWarnings("unchecked")
          public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
            var client = forward(method, args);
            return method.getName().equals("getConsumer")
                ? new Comparison((Consumer<byte[], byte[]>) client).as(Consumer.class)
                : client;
          }
        };
    streams = new KafkaStreams(builder.build(), config, clients.as(KafkaClientSupplier.class));
    try {
      streams.setUncaughtExceptionHandler(
          thrown -> {
            outcome.completeExceptionally(thrown);
            return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
          });
      streams.start();
      outcome.get(DevCluster.LIMIT.toSeconds(), TimeUnit.SECONDS);
    } finally {
      streams.close();
      inputs.forEach(input -> input.kafkas.close());
    }
  }
}

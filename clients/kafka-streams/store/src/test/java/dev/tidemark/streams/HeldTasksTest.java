package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.thread.ConsumerWrapper;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.ProcessorSupplier;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** To hold a task, or to pause its input, changes no answer and always ends. */
class HeldTasksTest {
  private static final int RECORDS = 100;

  private final String job = DevCluster.newJob();
  private final String first = job + "-first";
  private final String second = job + "-second";
  private final String out = job + "-out";
  private final FullTails tails = new FullTails();
  private final Hooks hooks = new Hooks();
  private final Map<String, Object> settings = new HashMap<>(FullTails.SETTINGS);

  @BeforeEach
  void createTopics() {
    Broker.create(1, first, second, out);
    hooks.init = store -> tails.attach();
  }

  private Instance start(Topology topology) {
    return new Instance(topology, Instance.onTidemark(job, settings));
  }

  /** The number is the record's key, value and timestamp. */
  private static void send(String topic, int number) {
    Broker.PRODUCER.send(new ProducerRecord<>(topic, 0, (long) number, "" + number, "" + number));
  }

  private List<String> awaitOutput(Instance instance, int count) {
    instance.await("the output", () -> Broker.committed(out).size() >= count);
    return Broker.committed(out).stream().map(ConsumerRecord::value).toList();
  }

  @ParameterizedTest
  @CsvSource({"exactly_once_v2,classic", "at_least_once,classic", "exactly_once_v2,streams"})
  void aSourceTableKeepsTheRowsThatWereBufferedWhenItsTaskLeft(String guarantee, String protocol) {
    assumeTrue(protocol.equals("classic") || StreamsVersion.hasStableStreamsProtocol());
    settings.putAll(Map.of("processing.guarantee", guarantee, "group.protocol", protocol));
    settings.putAll(Map.of("topology.optimization", "all", "commit.interval.ms", 100));
    settings.put("statestore.cache.max.bytes", 0);
    var props = Instance.onTidemark(job, settings);
    var changes = new AtomicInteger();
    var builder = new StreamsBuilder();
    var table = builder.<String, String>table(first, Materialized.as("local"));
    table
        .toStream()
        .peek(
            (key, value) -> {
              if (changes.incrementAndGet() == 10) {
                tails.attach();
                tails.fill();
              }
            })
        .groupByKey()
        .count(Materialized.as("remote"));
    builder.<String, String>stream(second).leftJoin(table, (event, row) -> "" + row).to(out);
    var topology = builder.build(props);
    IntStream.range(0, RECORDS).forEach(number -> send(first, number));
    Broker.PRODUCER.flush();
    try (var instance = new Instance(topology, props)) {
      FullTails.awaitPolls(instance);
    }
    assertTrue(changes.get() < RECORDS, "no record was left in the buffer");
    try (var other = start(topology)) {
      other.await("the other rows", () -> changes.get() == RECORDS);
    }
    IntStream.range(0, RECORDS).forEach(number -> send(second, number));
    try (var back = new Instance(topology, props)) {
      assertEquals(0, Collections.frequency(awaitOutput(back, RECORDS), "null"), "missing rows");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "streams"})
  void afterAPauseATaskTakesItsInputsInTheOrderOfTheirTimestamps(String protocol) {
    assumeTrue(protocol.equals("classic") || StreamsVersion.hasStableStreamsProtocol());
    settings.putAll(Map.of("max.poll.records", 10, "group.protocol", protocol));
    var builder = new StreamsBuilder();
    var both = builder.<String, String>stream(List.of(first, second));
    both.peek((key, value) -> tails.attach()).groupByKey().count();
    both.to(out);
    send(first, 0);
    send(second, 1);
    Broker.PRODUCER.flush();
    try (var instance = start(builder.build())) {
      awaitOutput(instance, 2);
      tails.fill();
      FullTails.awaitPolls(instance);
      IntStream.range(2, RECORDS).forEach(number -> send(number % 2 == 0 ? first : second, number));
      Broker.PRODUCER.flush();
      tails.flush();
      assertEquals(
          IntStream.range(0, RECORDS).mapToObj(String::valueOf).toList(),
          awaitOutput(instance, RECORDS));
    }
  }

  /** In each of the thread's slow rounds, the first input gets a record with an old timestamp. */
  @Test
  void aRecordDoesNotWaitForWhatItsOtherInputHasGotSinceItWasPolled() {
    var rounds = new AtomicInteger();
    var isProcessed = new AtomicBoolean();
    hooks.process = (store, record) -> isProcessed.compareAndSet(false, record.key().equals("2"));
    afterEachPoll(
        records -> {
          rounds.incrementAndGet();
          // The consumer hears of it only in its next poll, so it says a lag of 0 until then.
          send(first, 1);
          Broker.PRODUCER.flush();
          Utils.sleep(550);
        });
    send(first, 1);
    var topology =
        hooks
            .topology(second, out)
            .addSource("other", first)
            .addProcessor(
                "joined",
                (ProcessorSupplier<String, String, Void, Void>)
                    () ->
                        new ContextualProcessor<>() {
                          @Override
                          public void process(Record<String, String> record) {}
                        },
                "other");
    try (var instance = start(topology.connectProcessorAndStateStores("joined", "s"))) {
      instance.await("a round", () -> rounds.get() > 0);
      send(second, 2);
      instance.await("the record", () -> isProcessed.get() || rounds.get() > 20);
    }
    assertTrue(isProcessed.get(), "not in 20 rounds");
  }

  /** Its admin clients get each offset later than a thread waits for it. */
  public static final class FarBrokers extends DefaultKafkaClientSupplier {
    @Override
    public Admin getAdmin(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getAdmin(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          var result = forward(method, args);
          if (!(result instanceof ListOffsetsResult offsets)) {
            return result;
          }
          var later = CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS);
          var delayed = new HashMap<TopicPartition, KafkaFuture<ListOffsetsResultInfo>>();
          for (var asked : ((Map<?, ?>) args[0]).keySet()) {
            var answer = new KafkaFutureImpl<ListOffsetsResultInfo>();
            offsets
                .partitionResult((TopicPartition) asked)
                .toCompletionStage()
                .handleAsync(
                    (end, error) ->
                        error == null ? answer.complete(end) : answer.completeExceptionally(error),
                    later);
            delayed.put((TopicPartition) asked, answer);
          }
          return new ListOffsetsResult(delayed);
        }
      }.as(Admin.class);
    }
  }

  @Test
  void aJoinGoesOnThoughEachEndTakesLongToCome() {
    settings.putAll(Map.of("default.client.supplier", FarBrokers.class, "max.task.idle.ms", 1000));
    var builder = new StreamsBuilder();
    builder.stream(List.of(first, second)).to(out);
    send(first, 1);
    try (var instance = start(builder.build())) {
      assertEquals(List.of("1"), awaitOutput(instance, 1));
    }
  }

  /** The table is quiet. Streams itself would pause the stream only once its buffer is full. */
  @Test
  void soItDoesThoughItsInputGetsARecordInEveryPoll() {
    settings.putAll(
        Map.of(
            "default.client.supplier",
            FarBrokers.class,
            "buffered.records.per.partition",
            Integer.MAX_VALUE));
    var builder = new StreamsBuilder();
    var hasJoined = new AtomicBoolean();
    builder.stream(List.of(first, second)).foreach((key, value) -> hasJoined.set(true));
    var polls = new AtomicInteger();
    settings.put("poll.ms", 5000);
    afterEachPoll(polled -> send(first, polls.incrementAndGet()));
    send(first, 0);
    try (var instance = start(builder.build())) {
      instance.await("a result", () -> hasJoined.get() || polls.get() > 20);
    }
    assertTrue(hasJoined.get(), "not in 20 polls");
  }

  public static final class AfterPoll implements ConsumerInterceptor<byte[], byte[]> {
    private Consumer<ConsumerRecords<byte[], byte[]>> step;

    @Override
    @SuppressWarnings("unchecked")
    public void configure(Map<String, ?> config) {
      step = (Consumer<ConsumerRecords<byte[], byte[]>>) config.get("after.poll");
    }

    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
      if (!records.isEmpty()) {
        step.accept(records);
      }
      return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void close() {}
  }

  /** Of those that bring records. */
  private void afterEachPoll(Consumer<ConsumerRecords<byte[], byte[]>> step) {
    settings.put("main.consumer.interceptor.classes", AfterPoll.class.getName());
    settings.put("main.consumer.after.poll", step);
  }

  /** Its consumers get the first topic a poll late and say a lag of 0, as with a slower leader. */
  public static final class LateFetches extends DefaultKafkaClientSupplier {
    @Override
    public org.apache.kafka.clients.consumer.Consumer<byte[], byte[]> getConsumer(
        Map<String, Object> config) {
      return new ForwardingProxy<>(super.getConsumer(config)) {
        private boolean isDue;

        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("currentLag")) {
            return OptionalLong.of(0);
          }
          if (!method.getName().equals("poll")) {
            return forward(method, args);
          }
          var left =
              inner.assignment().stream()
                  .filter(it -> it.topic().endsWith("first") != isDue)
                  .toList();
          inner.pause(left);
          var records = inner.poll((Duration) args[0]);
          inner.resume(left.stream().filter(inner.assignment()::contains).toList());
          isDue ^= !records.isEmpty();
          return records;
        }
      }.as(org.apache.kafka.clients.consumer.Consumer.class);
    }
  }

  @Test
  void aJoinFindsARowThatReachedItsTopicJustBeforeTheRecord() {
    settings.put("default.client.supplier", LateFetches.class);
    var rows = new CopyOnWriteArrayList<String>();
    Runnable sendNext =
        () -> {
          int number = rows.size();
          send(first, number);
          Broker.PRODUCER.flush();
          Broker.PRODUCER.send(new ProducerRecord<>(second, 0, number + 1L, "" + number, ""));
        };
    var builder = new StreamsBuilder();
    builder.<String, String>stream(second)
        .leftJoin(builder.<String, String>table(first), (event, row) -> "" + row)
        .foreach(
            (key, row) -> {
              rows.add(row);
              sendNext.run();
            });
    try (var instance = start(builder.build())) {
      instance.await("the start", () -> instance.streams.state() == KafkaStreams.State.RUNNING);
      sendNext.run();
      instance.await("the results", () -> rows.size() >= 20);
    }
    assertEquals(0, Collections.frequency(rows, "null"), "missing rows");
  }

  @Test
  void wallClockPunctuatorsPauseAndResumeWithTheInput() {
    var punctuations = new AtomicInteger();
    hooks.punctuate = store -> punctuations.incrementAndGet();
    try (var instance = start(hooks.topology(first, out))) {
      instance.await("a punctuation", () -> punctuations.get() > 0);
      tails.fill();
      FullTails.awaitPolls(instance);
      int before = punctuations.get();
      FullTails.awaitPolls(instance);
      assertEquals(before, punctuations.get());
      tails.flush();
      instance.await("the next punctuation", () -> punctuations.get() > before);
    }
  }

  private static final class SlowReporter
      extends ContextualProcessor<String, String, String, String> {
    @Override
    public void init(ProcessorContext<String, String> context) {
      super.init(context);
      context.schedule(
          Duration.ofMillis(1),
          PunctuationType.WALL_CLOCK_TIME,
          now -> {
            Utils.sleep(1100);
            context.forward(new Record<>("report", "report", now));
          });
    }

    @Override
    public void process(Record<String, String> record) {
      context().forward(record);
    }
  }

  @Test
  void aSlowPunctuatorThatIsAlwaysDueKeepsNoInputOut() {
    var seen = new CopyOnWriteArrayList<String>();
    var builder = new StreamsBuilder();
    var reported = builder.<String, String>stream(first).process(SlowReporter::new);
    reported.peek((key, value) -> seen.add(key)).to(out);
    builder.stream(first).groupByKey().count();
    try (var instance = start(builder.build())) {
      instance.await("a report", () -> !seen.isEmpty());
      send(first, 1);
      instance.await("the record", () -> seen.contains("1") || seen.size() > 20);
    }
    assertTrue(seen.contains("1"), "no input in 20 rounds");
  }

  /** With group.protocol=streams, the consumer's own thread takes partitions away. */
  @Test
  @SuppressWarnings("deprecation") // Its replacement came with 4.0.
  void aPauseThatFailsHalfWayLeavesNoPartitionPaused() {
    var kept = new TopicPartition(first, 0);
    var taken = new TopicPartition(second, 0);
    var kafkas =
        new MockConsumer<byte[], byte[]>(
            org.apache.kafka.clients.consumer.OffsetResetStrategy.EARLIEST) {
          @Override
          public synchronized void pause(Collection<TopicPartition> partitions) {
            if (partitions.contains(taken)) {
              super.pause(List.of(kept));
              assign(List.of(kept));
            }
            super.pause(partitions);
          }
        };
    kafkas.assign(List.of(kept, taken));
    kafkas.seek(kept, 0);
    try (var thread = new FakeStreamThread(job, new MemoryChangelog(), settings)) {
      thread.threadContext.makeCurrent();
      tails.attach();
      tails.fill();
      ConsumerWrapper.around(kafkas, thread.threadContext, () -> {}).poll(Duration.ZERO);
    }
    assertEquals(Set.of(kept), kafkas.assignment());
    assertEquals(Set.of(), kafkas.paused());
  }
}

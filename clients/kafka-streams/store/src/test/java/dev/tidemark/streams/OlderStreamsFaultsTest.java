package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.WriteLimiter;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.apache.kafka.streams.processor.TimestampExtractor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of older versions of Streams that a job on Tidemark must not meet. */
class OlderStreamsFaultsTest {
  /** Streams skips a record with a negative timestamp, as it does one that it cannot read. */
  public static final class EverySeventh implements TimestampExtractor {
    @Override
    public long extract(ConsumerRecord<Object, Object> record, long partitionTime) {
      return record.offset() % 7 == 0 ? 1 : -1;
    }
  }

  /** Its argument is the size of a full buffer. */
  public record SkippedRecords(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(1, job, out);
      IntStream.range(0, 7000)
          .forEach(at -> Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "1")));
      Broker.PRODUCER.flush();
      Map<String, Object> settings =
          Map.of(
              "default.timestamp.extractor",
              EverySeventh.class,
              "buffered.records.per.partition",
              args.get(0));
      try (var instance =
          new Instance(new Hooks().topology(job, out), Instance.onTidemark(job, settings))) {
        instance.await("the output", () -> Broker.committed(out).size() >= 1000);
      }
      return Broker.committed(out).size() + " records";
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1000", "100"})
  void aPartitionIsResumedThoughRecordsOfItsFullBufferWereSkipped(String full) throws Exception {
    assertEquals("1000 records", OlderStreams.run("3.9.0", SkippedRecords.class, full));
  }

  /** Gives the start of a repartition topic, less the offset that the job has committed. */
  public record PurgeWhileHeld(List<String> args) implements Callable<String> {
    @Override
    public String call() throws Exception {
      var job = DevCluster.newJob();
      Broker.create(1, job);
      var tails = new FullTails();
      var records = new AtomicInteger();
      var builder = new StreamsBuilder();
      builder.<String, String>stream(job)
          .repartition(Repartitioned.as("r"))
          .peek(
              (key, value) -> {
                if (records.incrementAndGet() == 10) {
                  tails.attach();
                  tails.fill();
                }
              })
          .groupByKey()
          .count();
      IntStream.range(0, 200)
          .forEach(at -> Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "")));
      Broker.PRODUCER.flush();
      var props = Instance.onTidemark(job, FullTails.SETTINGS);
      props.putAll(Map.of("repartition.purge.interval.ms", 0, "statestore.cache.max.bytes", 0));
      try (var instance = new Instance(builder.build(), props)) {
        FullTails.awaitPolls(instance);
      }
      var topic = new TopicPartition(job + "-r-repartition", 0);
      return "" + (startOffset(topic) - committedOffset(job, topic));
    }
  }

  @Test
  void noRecordThatAHeldTaskHasBufferedIsPurged() throws Exception {
    long lost = Long.parseLong(OlderStreams.run("3.9.0", PurgeWhileHeld.class));
    assertTrue(lost <= 0, lost + " offsets");
  }

  /**
   * One thread keeps a rebalance waiting, while the other counts records of a repartition topic and
   * then fails. Gives the records that the next instance's count lacks. Its argument is the engine.
   */
  public record PurgeInARebalance(List<String> args) implements Callable<String> {
    private static final int UNCOMMITTED = 10;

    @Override
    public String call() throws Exception {
      var job = DevCluster.newJob();
      var out = job + "-out";
      var topic = new TopicPartition(job + "-r-repartition", 0);
      Broker.create(1, job, out);
      var isStuck = new CompletableFuture<Void>();
      var hasFailed = new CompletableFuture<Void>();
      var seen = new AtomicInteger();
      var builder = new StreamsBuilder();
      builder.<String, String>stream(job)
          .filter(
              (key, value) -> {
                isStuck.complete(null);
                hasFailed.join();
                return false;
              })
          .repartition(Repartitioned.as("r"))
          .peek(
              (key, value) -> {
                if (value.equals("last") && hasFailed.complete(null)) {
                  throw new IllegalStateException("on purpose");
                }
                seen.incrementAndGet();
              })
          .groupByKey()
          .aggregate(() -> "", (key, value, all) -> all + (value.equals("last") ? "." : "x"))
          .toStream()
          .to(out);
      var topology = builder.build();
      int sent = 0;
      try (var instance = new Instance(topology, settings(job))) {
        try {
          awaitTaskOnEachThread(instance);
          do {
            Broker.PRODUCER.send(new ProducerRecord<>(topic.topic(), "k", ""));
            int wanted = ++sent;
            instance.await("the record", () -> seen.get() >= wanted);
            if (sent == 1) {
              instance.await("its commit", () -> committedOffset(job, topic) == 1);
              Broker.PRODUCER.send(new ProducerRecord<>(job, "k", ""));
              instance.await("the other thread", isStuck::isDone);
              instance.streams.addStreamThread();
            }
          } while (sent - committedOffset(job, topic) < UNCOMMITTED);
          // Without a guard this has passed the committed offset long since.
          instance.await("a purge", () -> startOffset(topic) >= committedOffset(job, topic));
          Broker.PRODUCER.send(new ProducerRecord<>(topic.topic(), "k", "last"));
          DevCluster.await("the failure", hasFailed::isDone);
        } finally {
          hasFailed.complete(null);
        }
      }
      try (var instance = new Instance(topology, settings(job))) {
        instance.await("the last record", () -> lastValue(out).endsWith("."));
      }
      return "" + (sent + 1 - lastValue(out).length());
    }

    private Properties settings(String job) {
      Map<String, Object> more =
          Map.of(
              "num.stream.threads", 2,
              "commit.interval.ms", 0,
              "repartition.purge.interval.ms", 0,
              "statestore.cache.max.bytes", 0);
      return args.get(0).equals("RocksDB")
          ? Instance.onRocksDb(job, more)
          : Instance.onTidemark(job, more);
    }

    private static String lastValue(String topic) {
      return Broker.committed(topic).stream().map(it -> it.value()).reduce("", (a, b) -> b);
    }
  }

  @Test
  void noRecordIsPurgedWhileARebalancePutsItsCommitOff() throws Exception {
    assertEquals("0", OlderStreams.run("3.9.0", PurgeInARebalance.class, "Tidemark"));
  }

  @Test
  void onRocksDbThoseRecordsAreLost() throws Exception {
    long lost = Long.parseLong(OlderStreams.run("3.9.0", PurgeInARebalance.class, "RocksDB"));
    assertTrue(lost > 0, lost + " records");
  }

  private static long startOffset(TopicPartition topic) throws Exception {
    var starts = Broker.ADMIN.listOffsets(Map.of(topic, OffsetSpec.earliest()));
    return starts.partitionResult(topic).get().offset();
  }

  private static long committedOffset(String job, TopicPartition topic) throws Exception {
    var offsets = Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata();
    var committed = offsets.get().get(topic);
    return committed == null ? 0 : committed.offset();
  }

  private static void addThread(Instance instance) {
    instance.streams.addStreamThread();
    awaitTaskOnEachThread(instance);
  }

  private static void awaitTaskOnEachThread(Instance instance) {
    instance.await(
        "a task on each thread",
        () ->
            instance.streams.metadataForLocalThreads().stream()
                    .filter(it -> !it.activeTasks().isEmpty())
                    .count()
                == 2);
  }

  public record HeldTaskCloses(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(2, job);
      Broker.create(1, out);
      var tails = new FullTails();
      var hooks = new Hooks();
      var hasClosed = new AtomicBoolean();
      hooks.init = store -> tails.attach();
      hooks.close =
          store -> {
            // It stands for what another task has written during the rebalance.
            var large = new ProducerRecord<>(out, new byte[1], new byte[1 << 20]);
            var thread = ThreadContext.current();
            thread.listener(WriteLimiter.class).sending(large, thread.stores.all().get(0), null);
            hasClosed.set(true);
          };
      Runnable send =
          () ->
              List.of(0, 1)
                  .forEach(task -> Broker.PRODUCER.send(new ProducerRecord<>(job, task, "k", "1")));
      send.run();
      try (var instance =
          new Instance(hooks.topology(job, out), Instance.onTidemark(job, FullTails.SETTINGS))) {
        instance.await("the output", () -> Broker.committed(out).size() == 2);
        tails.fill();
        FullTails.awaitPolls(instance);
        instance.streams.addStreamThread();
        instance.await("a task to close", hasClosed::get);
        FullTails.awaitPolls(instance);
        tails.flush();
        send.run();
        instance.await("more output", () -> Broker.committed(out).size() >= 4);
      }
      return Broker.committed(out).size() + " records";
    }
  }

  @Test
  void aHeldTaskThatARebalanceClosesEndsNoThread() throws Exception {
    assertEquals("4 records", OlderStreams.run("4.2.2", HeldTaskCloses.class));
  }

  /** Its argument is the one task of two that has had input. */
  public record RevocationInATransaction(List<String> args) implements Callable<String> {
    @Override
    public String call() throws Exception {
      var job = DevCluster.newJob();
      var out = job + "-out";
      Broker.create(2, job);
      Broker.create(1, out);
      var hooks = new Hooks();
      var hasRun = new AtomicBoolean();
      hooks.process = hooks.process.andThen((store, record) -> hasRun.set(true));
      var props = Instance.onTidemark(job, Map.of("commit.interval.ms", 170_000));
      try (var instance = new Instance(hooks.topology(job, out), props)) {
        instance.await("the start", () -> instance.streams.state() == KafkaStreams.State.RUNNING);
        Broker.PRODUCER.send(new ProducerRecord<>(job, Integer.valueOf(args.get(0)), "k", "1"));
        instance.await("the record", hasRun::get);
        addThread(instance);
        instance.await("its output", () -> !Broker.committed(out).isEmpty());
        var offsets =
            Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata().get();
        long inputs = offsets.values().stream().mapToLong(OffsetAndMetadata::offset).sum();
        return inputs + " in, " + Broker.committed(out).size() + " out";
      }
    }
  }

  /** In one of the two, the task that moves is the idle one. */
  @ParameterizedTest
  @ValueSource(strings = {"0", "1"})
  void aRevocationCommitsNoOutputWithoutItsInput(String busyTask) throws Exception {
    assertEquals(
        "1 in, 1 out", OlderStreams.run("3.9.0", RevocationInATransaction.class, busyTask));
  }
}

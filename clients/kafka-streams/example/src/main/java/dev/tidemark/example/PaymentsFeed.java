package dev.tidemark.example;

import dev.tidemark.example.payments.PaymentsJob;
import dev.tidemark.example.payments.TaskInput;
import dev.tidemark.example.payments.Workload;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongDeserializer;

/** Sends one {@link PaymentsJob} its input, and checks every score that it commits. */
final class PaymentsFeed implements AutoCloseable {
  /** A saturated task has this many records waiting, and what it has done in the last second. */
  private static final int LEAST_BACKLOG = 4000;

  private static final long SECOND_NANOS = 1_000_000_000;

  private record Sent(long score, long dueNanos) {}

  private static final class Task {
    final int number;
    final TaskInput input;
    final ArrayDeque<Sent> unanswered = new ArrayDeque<>();

    /** When each answer of the last second came. */
    final ArrayDeque<Long> answeredAt = new ArrayDeque<>();

    Task(Workload workload, int number) {
      this.number = number;
      input = new TaskInput(workload, number);
    }
  }

  private final String job;
  private final ChildProcess instance;
  private final List<Task> tasks;
  private final KafkaProducer<byte[], byte[]> producer;
  private final KafkaConsumer<byte[], Long> consumer;
  private final AtomicReference<Exception> sendFailure = new AtomicReference<>();
  private long checked;
  private long progressNanos;

  PaymentsFeed(String kafka, String job, ChildProcess instance, Workload workload) {
    this.job = job;
    this.instance = instance;
    tasks = IntStream.range(0, workload.tasks()).mapToObj(n -> new Task(workload, n)).toList();
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka, "batch.size", 256 << 10, "linger.ms", 1),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                kafka,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                100_000),
            new ByteArrayDeserializer(),
            new LongDeserializer());
    consumer.assign(
        tasks.stream()
            .map(it -> new TopicPartition(FraudTopology.output(job), it.number))
            .toList());
  }

  /** How many records have been committed, all with the right score. */
  long checked() {
    return checked;
  }

  void loadHistory() throws Exception {
    for (Task task : tasks) {
      while (task.input.hasHistoryLeft()) {
        send(task, System.nanoTime());
      }
    }
    drain();
  }

  /** Keeps a backlog before every task for this long. */
  void saturate(Duration time) throws Exception {
    for (long start = System.nanoTime(); System.nanoTime() - start < time.toNanos(); ) {
      long now = System.nanoTime();
      for (Task task : tasks) {
        while (!task.answeredAt.isEmpty() && now - task.answeredAt.peek() > SECOND_NANOS) {
          task.answeredAt.remove();
        }
        while (task.unanswered.size() < LEAST_BACKLOG + task.answeredAt.size()) {
          send(task, now);
        }
      }
      receive(nanos -> {});
    }
  }

  /**
   * Sends at a fixed rate, whether the job keeps up or not. Returns how long after it was due each
   * record's score was seen committed, in nanoseconds and sorted.
   */
  long[] pace(double perSecond, Duration time) throws Exception {
    var latencies = LongStream.builder();
    long count = (long) Math.ceil(perSecond * time.toNanos() / SECOND_NANOS);
    long start = System.nanoTime();
    for (long sent = 0; sent < count || isAwaiting(); receive(latencies)) {
      for (; sent < count; sent++) {
        long due = start + (long) (sent * SECOND_NANOS / perSecond);
        if (due - System.nanoTime() > 0) {
          break;
        }
        send(tasks.get((int) (sent % tasks.size())), due);
      }
    }
    return latencies.build().sorted().toArray();
  }

  /** Waits for the score of everything that was sent. */
  void drain() throws Exception {
    while (isAwaiting()) {
      receive(nanos -> {});
    }
    tasks.forEach(task -> task.answeredAt.clear());
  }

  private boolean isAwaiting() {
    return tasks.stream().anyMatch(task -> !task.unanswered.isEmpty());
  }

  private void send(Task task, long dueNanos) {
    if (task.unanswered.isEmpty()) {
      progressNanos = System.nanoTime();
    }
    var entry = task.input.next();
    task.unanswered.add(new Sent(entry.score(), dueNanos));
    producer.send(
        new ProducerRecord<>(
            PaymentsJob.input(job), task.number, entry.timeMs(), entry.key(), entry.value()),
        (place, error) -> sendFailure.compareAndSet(null, error));
  }

  private void receive(LongConsumer latencies) throws Exception {
    var records = consumer.poll(Duration.ofMillis(1));
    Long now = System.nanoTime();
    for (var record : records) {
      Task task = tasks.get(record.partition());
      Sent sent = task.unanswered.poll();
      if (sent == null || sent.score != record.value()) {
        throw new IllegalStateException(
            "%s has the score %d at offset %d of partition %d, where %s is due. It says:%n%s"
                .formatted(
                    job,
                    record.value(),
                    record.offset(),
                    record.partition(),
                    sent == null ? "none" : sent.score,
                    instance.output()));
      }
      task.answeredAt.add(now);
      latencies.accept(now - sent.dueNanos);
      progressNanos = now;
      checked++;
    }
    if (sendFailure.get() != null) {
      throw sendFailure.get();
    }
    if (!instance.isAlive() || now - progressNanos > Wait.TIMEOUT.toNanos()) {
      throw new TimeoutException(job + " commits nothing, and says:\n" + instance.output());
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    consumer.close();
  }
}

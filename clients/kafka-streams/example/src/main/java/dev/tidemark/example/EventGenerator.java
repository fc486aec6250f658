package dev.tidemark.example;

import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Generates the job's input. One event in ten is a login and one in twenty a duplicate. Where event
 * time is slow enough to show it, one in ten is late.
 */
final class EventGenerator implements AutoCloseable {
  private static final int MOST_STEPS_LATE = 30;

  private final KafkaProducer<String, String> producer;
  private final String topic;
  private final Shape shape;
  private final SplittableRandom random;

  /** Event time may run faster than the clock, and a broker rejects future timestamps. */
  private final long startMs = System.currentTimeMillis() - Duration.ofHours(20).toMillis();

  private final Made[] recent = new Made[MOST_STEPS_LATE];
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private long count;
  private Thread flow;
  private volatile boolean stops;

  private record Made(String card, Event event, long timeMs) {}

  /**
   * The cards' popularity follows Zipf's law, unless it {@code isEven}. A second of event time has
   * {@code perSecond} events. A benchmark keeps that near its real rate, or RocksDB would spend its
   * time making and dropping the segments of its window stores.
   */
  record Shape(int cards, boolean isEven, int perSecond) {}

  EventGenerator(String kafka, String topic, Shape shape, long seed) {
    Map<String, Object> config = Map.of("bootstrap.servers", kafka, "batch.size", 1 << 17);
    this.producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    this.topic = topic;
    this.shape = shape;
    this.random = new SplittableRandom(seed);
  }

  /** The name of the card of this rank. Popular ones are scattered among the others. */
  static String card(long rank) {
    return Long.toHexString(rank * 0x9e3779b97f4a7c15L);
  }

  void send(int events) {
    for (int i = 0; i < events; i++) {
      Made made = next();
      producer.send(
          new ProducerRecord<>(topic, null, made.timeMs, made.card, made.event.toString()),
          (place, error) -> failure.compareAndSet(null, error));
    }
  }

  /** Keeps sending until it is closed. */
  EventGenerator flow(int perSecond) {
    Runnable send =
        () -> {
          for (long start = System.nanoTime(), before = count;
              !stops;
              Wait.pause(Duration.ofMillis(5))) {
            send((int) (before + (System.nanoTime() - start) / 1e9 * perSecond - count));
          }
        };
    flow = new Thread(send, "feed");
    flow.start();
    return this;
  }

  private Made next() {
    Made made = recent[random.nextInt(recent.length)];
    int slot = (int) (count++ % recent.length);
    if (made != null && random.nextInt(20) == 0) {
      recent[slot] = null;
      return made;
    }
    // No two have the same time, if there is room: see "Duplicates" in
    // docs/internals/kafka-rows.md.
    int stepMs = Math.max(1, 1000 / shape.perSecond);
    int late = random.nextInt(10) == 0 ? random.nextInt(Math.min(stepMs, MOST_STEPS_LATE)) : 0;
    boolean isPayment = random.nextInt(10) > 0;
    String id = Long.toHexString(random.nextLong());
    Event event = new Event(isPayment, id, isPayment ? random.nextInt(1, 50_000) : 0);
    long timeMs = startMs + (count - late) * 1000 / shape.perSecond + late;
    return recent[slot] = new Made(card(rank(isPayment)), event, timeMs);
  }

  /** Nobody logs in to the very busiest cards, or the join would write little else. */
  private long rank(boolean isPayment) {
    double first = isPayment ? 1 : Math.max(1, shape.cards / 20_000);
    double last = shape.cards + 1;
    double draw = random.nextDouble();
    return (long) (shape.isEven ? 1 + draw * shape.cards : first * Math.pow(last / first, draw));
  }

  @Override
  public void close() throws Exception {
    stops = true;
    if (flow != null) {
      flow.join();
    }
    producer.close();
    if (failure.get() != null) {
      throw failure.get();
    }
  }
}

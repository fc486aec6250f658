package dev.tidemark.example.operators;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A job's input. Its first events name each card once, which builds the state. The rest draw their
 * cards evenly, so that no cache helps much. Events are up to half a second out of order.
 *
 * @param events in each topic
 */
public record Input(int cards, int events, long seed) {
  public static final int PARTITIONS = 4;

  /** No event is smaller. */
  private static final int EVENT_BYTES = 400;

  private static final long START_MS = 1_600_000_000_000L;

  /** Event time passes this far while each card has one event. */
  static final long ROUND_MS = 36_000;

  private static final int DISORDER_MS = 500;

  /** Streams emits what has closed once a second, and a fast job has then gone this far. */
  private static final int MAX_EVENTS_PER_SECOND = 300_000;

  /** The jobs' grace period, and the disorder. */
  private static final int CLOSE_MS = 1000 + DISORDER_MS;

  /** A prime, so that multiplying by it shuffles the cards. */
  private static final long SHUFFLE = 2_654_435_761L;

  /** Enough cards that one event of each takes this much, and then so many events for 100 cards. */
  public static Input forState(long stateBytes, int laterPercent, long seed) {
    long cards = stateBytes / EVENT_BYTES;
    return new Input((int) cards, Math.toIntExact(cards * (100 + laterPercent) / 100), seed);
  }

  /** The job's output up to this time depends on the input alone, and not on the clock. */
  public long settledMs(Job job) {
    long lagMs = Math.min(ROUND_MS * 3 / 4, ROUND_MS * MAX_EVENTS_PER_SECOND / cards + CLOSE_MS);
    return START_MS + ROUND_MS * events / cards - (job.closeMs() < 0 ? 0 : job.closeMs() + lagMs);
  }

  /** Fills the job's topics. */
  public void send(String kafka, Job job) throws IOException {
    send(kafka, job, 0, events());
  }

  /** Sends only the events of these numbers. */
  public void send(String kafka, Job job, int from, int until) throws IOException {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", kafka, "batch.size", 256 << 10, "linger.ms", 20);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
      for (int side = 0; side < job.topics().size(); side++) {
        var random = new SplittableRandom(seed + side + from);
        for (int id = from; id < until; id++) {
          long card = id < cards ? (id + side * (cards / 3L)) * SHUFFLE % cards : draw(random);
          // Two topics never have the same time, so the order between them is fixed.
          long time = (START_MS + ROUND_MS * id / cards - random.nextInt(DISORDER_MS)) / 2 * 2;
          byte[] value = job.format().bytes(payment(id, card, random));
          producer.send(
              new ProducerRecord<>(job.topics().get(side), null, time + side, card(card), value));
        }
      }
    }
  }

  private long draw(SplittableRandom random) {
    return random.nextInt(cards);
  }

  private static String card(long number) {
    return "card-" + number;
  }

  /** Each card has a merchant of its own, so there is as much state by merchant as by card. */
  private Payment payment(int id, long card, SplittableRandom random) {
    var tags = new ArrayList<String>();
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      tags.add(word(random, random.nextInt(3, 12)));
    }
    return new Payment(
        (id * SHUFFLE + seed) & 0xffff_ffffL,
        random.nextBoolean() ? word(random, random.nextInt(4, 16)) : null,
        tags,
        Long.toString(card * SHUFFLE % 1_000_000_007, Character.MAX_RADIX) + "-shop",
        card(draw(random)),
        word(random, EVENT_BYTES - random.nextInt(30)));
  }

  private static String word(SplittableRandom random, int length) {
    var letters = new char[length];
    for (int at = 0; at < length; at++) {
      letters[at] = (char) ('a' + random.nextInt(26));
    }
    return new String(letters);
  }
}

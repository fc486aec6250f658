package dev.tidemark.example.flink.payments;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.flink.api.common.state.StateTtlConfig;

/** What one payment has read of its card. Every byte follows from the card and its count. */
final class CardState {
  /** The history is a ring: an event replaces the one that is this much older. */
  static final int EVENTS = 10;

  static final StateTtlConfig SEEN_TTL = StateTtlConfig.newBuilder(Duration.ofDays(1)).build();

  private static final int PROFILE_BYTES = 352;
  private static final int EVENT_BYTES = 208;
  static final int BYTES = PROFILE_BYTES + EVENTS * EVENT_BYTES;

  final List<byte[]> history = new ArrayList<>(EVENTS);
  boolean isSeen;
  byte[] profile;

  static byte[] profile(long card, long payments) {
    return fill(PROFILE_BYTES, ~card, payments);
  }

  /** Those that a card is opened with have negative numbers. */
  static byte[] event(long card, long number) {
    return fill(EVENT_BYTES, card, number);
  }

  static int slot(long event) {
    return Math.floorMod(event, EVENTS);
  }

  static Map<Integer, byte[]> firstHistory(long card) {
    return LongStream.range(-EVENTS, 0)
        .boxed()
        .collect(Collectors.toMap(CardState::slot, number -> event(card, number)));
  }

  /** It starts with the number. Half of it is random, and half compresses well. */
  private static byte[] fill(int length, long card, long number) {
    var bytes = ByteBuffer.allocate(length).putLong(number);
    var random = new SplittableRandom(card ^ Workload.mix(number));
    while (bytes.position() < length / 2) {
      bytes.putLong(random.nextLong());
    }
    return bytes.array();
  }

  /** Throws unless it is exactly what the payment should find. */
  void check(Payment payment) {
    PaymentsJob.require(profile != null, payment, "its card has no profile");
    long count = ByteBuffer.wrap(profile).getLong();
    boolean isRepeat = payment.kind() == Payment.Kind.REPEAT;
    if (isRepeat ? count <= payment.earlier() : count != payment.earlier()) {
      PaymentsJob.require(false, payment, "its card has had " + count + " payments");
    }
    PaymentsJob.require(isSeen == isRepeat, payment, "its id is wrongly known or unknown");
    PaymentsJob.require(
        Arrays.equals(profile, profile(payment.card(), count)),
        payment,
        "the profile has other bytes");
    int slots = 0;
    for (var event : history) {
      long number = ByteBuffer.wrap(event).getLong();
      boolean isRecent = number < count && number >= count - EVENTS;
      PaymentsJob.require(
          isRecent && Arrays.equals(event, event(payment.card(), number)),
          payment,
          "the history has a wrong event");
      slots |= 1 << slot(number);
    }
    PaymentsJob.require(
        history.size() == EVENTS && Integer.bitCount(slots) == EVENTS,
        payment,
        "the history is incomplete");
  }
}

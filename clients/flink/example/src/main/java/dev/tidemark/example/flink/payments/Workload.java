package dev.tidemark.example.flink.payments;

import java.io.Serializable;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The input, as a function of a lane and a position in it. A card belongs to one lane, so its
 * payments keep their order.
 *
 * <p>A lane first opens its cards. They fall into tiers, each half as large as the last, and each
 * tier gets the same share of payments, which is Zipf's law in steps. A tier goes through all its
 * cards, in a new order each time. So a card's count of payments needs no state.
 */
public record Workload(long seed, int cardsPerLane) implements Serializable {
  public static final int LANES = 12;

  private static final int REPEAT_ONE_IN = 100;
  private static final int MAX_REPEAT_AGE = 10_000;

  /** Each is above any tier's size, so multiplying by it permutes the tier. */
  private static final long[] PRIMES = {
    1_000_000_007, 1_190_494_759, 1_610_612_741, 1_999_999_973, 2_147_483_647
  };

  /** With enough cards that their profiles and histories take this much. */
  public static Workload ofSize(long seed, long stateBytes) {
    return new Workload(seed, Math.toIntExact(Math.max(2, stateBytes / CardState.BYTES / LANES)));
  }

  public long cards() {
    return (long) cardsPerLane * LANES;
  }

  static long mix(long number) {
    return new SplittableRandom(number).nextLong();
  }

  private int tiers() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(cardsPerLane);
  }

  private int tierStart(int tier) {
    return cardsPerLane >> tier + 1;
  }

  private int tierSize(int tier) {
    return (cardsPerLane >> tier) - tierStart(tier);
  }

  private long card(int lane, long index) {
    return mix(mix(seed) + index * LANES + lane);
  }

  private long card(int lane, int tier, long pass, long slot) {
    int shuffle = (int) (mix(seed + pass) >>> 33);
    return card(
        lane,
        tierStart(tier) + (slot * PRIMES[shuffle % PRIMES.length] + shuffle) % tierSize(tier));
  }

  Payment at(int lane, long position) {
    if (position < cardsPerLane) {
      return new Payment(Payment.Kind.OPEN, card(lane, position), 0);
    }
    long number = newPaymentsBefore(position);
    if (newPaymentsBefore(position + 1) > number) {
      return payment(Payment.Kind.NEW, lane, number);
    }
    return payment(
        Payment.Kind.REPEAT,
        lane,
        number - 1 - Math.floorMod(mix(position), Math.min(number, MAX_REPEAT_AGE)));
  }

  private long newPaymentsBefore(long position) {
    long payments = position - cardsPerLane;
    return payments - payments / REPEAT_ONE_IN;
  }

  private Payment payment(Payment.Kind kind, int lane, long number) {
    int tier = (int) (number % tiers());
    long ofTier = number / tiers();
    long pass = ofTier / tierSize(tier);
    return new Payment(kind, card(lane, tier, pass, ofTier % tierSize(tier)), pass);
  }

  /** One for each card of a lane that has stopped at {@code position}, after opening them all. */
  Stream<Payment> closings(int lane, long position) {
    return IntStream.range(0, tiers())
        .boxed()
        .flatMap(
            tier -> {
              long ofTier = (newPaymentsBefore(position) + tiers() - 1 - tier) / tiers();
              int size = tierSize(tier);
              long pass = ofTier / size;
              return IntStream.range(0, size)
                  .mapToObj(
                      slot ->
                          new Payment(
                              Payment.Kind.CLOSE,
                              card(lane, tier, pass, slot),
                              pass + (slot < ofTier % size ? 1 : 0)));
            });
  }
}

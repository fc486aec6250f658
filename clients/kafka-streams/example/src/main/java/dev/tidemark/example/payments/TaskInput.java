package dev.tidemark.example.payments;

import static dev.tidemark.example.payments.PaymentsJob.UNSCORED;
import static dev.tidemark.example.payments.Workload.checksum;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One task's input: its history, and then payments whose cards follow Zipf's law. It works out each
 * score from checksums alone, so all of a store's output is checked, however far it gets.
 */
public final class TaskInput {
  private static final double ZIPF_EXPONENT = 0.99;
  private static final int REPEAT_ONE_IN = 100;
  private static final int HISTORY_EVENTS_PER_RECORD = 100;

  /** A record to send, and the score that the job must give it. */
  public record Entry(byte[] key, byte[] value, long timeMs, long score) {}

  private final Workload workload;
  private final int task;
  private final SplittableRandom random;

  /** For each card, the sum of its popularity and that of the cards before it. */
  private final double[] popularity;

  private final int[] profileChecksums;

  /** Each card's newest events, newest first. A time of 0 means none. */
  private final long[] eventTimes;

  private final int[] eventChecksums;
  private long nextEvent;

  /** The last payment, unless that was a repeat. */
  private Entry repeatable;

  public TaskInput(Workload workload, int task) {
    this.workload = workload;
    this.task = task;
    random = new SplittableRandom(workload.seed() + task);
    int cards = workload.cards();
    popularity = new double[cards];
    // The ranks of all cards are dealt out to the tasks in turn.
    Arrays.setAll(
        popularity, card -> Math.pow((double) card * workload.tasks() + task + 1, -ZIPF_EXPONENT));
    Arrays.parallelPrefix(popularity, Double::sum);
    profileChecksums = new int[cards];
    eventTimes = new long[Math.multiplyExact(cards, workload.newest())];
    eventChecksums = new int[eventTimes.length];
    long end = workload.historyEvents();
    for (long event = Math.max(0, end - eventTimes.length); event < end; event++) {
      int card = (int) (event % cards);
      int checksum = checksum(workload.payment(task, event));
      addEvent(card, Workload.timeMs(event), checksum);
      if (end - event <= cards) {
        profileChecksums[card] = checksum(Workload.profile(0, checksum));
      }
    }
  }

  public boolean hasHistoryLeft() {
    return nextEvent < workload.historyEvents();
  }

  public Entry next() {
    if (hasHistoryLeft()) {
      long from = nextEvent;
      nextEvent = Math.min(from + HISTORY_EVENTS_PER_RECORD, workload.historyEvents());
      var stretch = ByteBuffer.allocate(2 * Long.BYTES).putLong(from).putLong(nextEvent);
      return new Entry(null, stretch.array(), Workload.timeMs(from), UNSCORED);
    }
    long event = nextEvent++;
    long nowMs = Workload.timeMs(event);
    if (repeatable != null && random.nextInt(REPEAT_ONE_IN) == 0) {
      var repeat = new Entry(repeatable.key, repeatable.value, nowMs, UNSCORED);
      repeatable = null;
      return repeat;
    }
    int card = drawCard();
    byte[] payment = workload.payment(task, event);
    long score = score(card, checksum(payment), nowMs);
    return repeatable = new Entry(workload.card(task, card), payment, nowMs, score);
  }

  private int drawCard() {
    int at = Arrays.binarySearch(popularity, random.nextDouble(popularity[popularity.length - 1]));
    return at < 0 ? ~at : at;
  }

  private long score(int card, int payment, long nowMs) {
    long score = profileChecksums[card];
    profileChecksums[card] = checksum(Workload.profile(profileChecksums[card], payment));
    for (int at = card * workload.newest(); at < (card + 1) * workload.newest(); at++) {
      if (eventTimes[at] >= nowMs - workload.eventsKeptMs()) {
        score = Workload.fold(score, eventTimes[at], eventChecksums[at]);
      }
    }
    addEvent(card, nowMs, payment);
    return score;
  }

  private void addEvent(int card, long timeMs, int checksum) {
    int first = card * workload.newest();
    System.arraycopy(eventTimes, first, eventTimes, first + 1, workload.newest() - 1);
    System.arraycopy(eventChecksums, first, eventChecksums, first + 1, workload.newest() - 1);
    eventTimes[first] = timeMs;
    eventChecksums[first] = checksum;
  }
}

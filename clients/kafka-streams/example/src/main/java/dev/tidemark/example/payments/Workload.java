package dev.tidemark.example.payments;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * The job's data, all of which follows from the seed.
 *
 * <p>A task's events are numbered, and a millisecond apart. The first {@link #historyEvents} go
 * round its cards {@code depth} times, and build the state. Events are kept for as long as that
 * history lasts, so the state keeps its size while the job runs.
 *
 * @param cards how many each task has
 * @param depth how many events each card starts with
 * @param newest how many of its card's events a payment reads
 */
public record Workload(long seed, int tasks, int cards, int depth, int eventBytes, int newest) {
  /** Of a card and of a payment's id. */
  public static final int KEY_BYTES = 16;

  private static final int PROFILE_BYTES = 400;

  /** What a window store adds to a key. */
  private static final int TIME_BYTES = 12;

  private static final long START_MS = 1_600_000_000_000L;
  private static final byte[] BEFORE_ID = "{\"id\":\"".getBytes(US_ASCII);
  private static final byte[] AFTER_ID = "\",\"note\":\"".getBytes(US_ASCII);
  private static final byte[] END = "\"}".getBytes(US_ASCII);
  private static final int LEAST_EVENT_BYTES = 80;

  public Workload {
    if (tasks < 1 || cards < 1 || depth < 1 || newest < 1 || eventBytes < LEAST_EVENT_BYTES) {
      throw new IllegalArgumentException(
          "each task needs a card, each card an event, and each event %d bytes"
              .formatted(LEAST_EVENT_BYTES));
    }
  }

  /** With enough cards that the keys and values of their events and profiles take this much. */
  public static Workload ofSize(
      long stateBytes, long seed, int tasks, int depth, int eventBytes, int newest) {
    long cardBytes =
        KEY_BYTES + PROFILE_BYTES + (long) depth * (KEY_BYTES + TIME_BYTES + eventBytes);
    int cards = Math.toIntExact(stateBytes / cardBytes / Math.max(1, tasks) + 1);
    return new Workload(seed, tasks, cards, depth, eventBytes, newest);
  }

  /** One word for a command line, which {@link #parse} reads. */
  public String word() {
    return "%d,%d,%d,%d,%d,%d".formatted(seed, tasks, cards, depth, eventBytes, newest);
  }

  public static Workload parse(String word) {
    long[] n = Arrays.stream(word.split(",")).mapToLong(Long::parseLong).toArray();
    return new Workload(n[0], (int) n[1], (int) n[2], (int) n[3], (int) n[4], (int) n[5]);
  }

  /** In each task. */
  long historyEvents() {
    return (long) cards * depth;
  }

  /** How far back a payment looks for its card's events. */
  long eventsKeptMs() {
    return historyEvents();
  }

  /** How far back it looks for its id. */
  long idsKeptMs() {
    return Math.max(1, historyEvents() / 10);
  }

  static long timeMs(long event) {
    return START_MS + event;
  }

  /** Popular cards are scattered among the others. */
  byte[] card(int task, int card) {
    return name((long) card * tasks + task);
  }

  /** The id of a payment that repeats no other. */
  byte[] id(int task, long event) {
    return name(~(event * tasks + task));
  }

  /** No two numbers have the same name. */
  private byte[] name(long number) {
    return HexFormat.of().toHexDigits((number + seed) * 0x9e3779b97f4a7c15L).getBytes(US_ASCII);
  }

  /** A payment as JSON, which is also what the job stores as its event. */
  byte[] payment(int task, long event) {
    var json = ByteBuffer.allocate(eventBytes).put(BEFORE_ID).put(id(task, event)).put(AFTER_ID);
    fill(json, eventBytes - END.length, seed + event * tasks + task);
    return json.put(END).array();
  }

  static byte[] idOf(byte[] payment) {
    return Arrays.copyOfRange(payment, BEFORE_ID.length, BEFORE_ID.length + KEY_BYTES);
  }

  /** The profile that follows from the checksums of the last one and of a payment. */
  static byte[] profile(int lastChecksum, int paymentChecksum) {
    var profile = ByteBuffer.allocate(PROFILE_BYTES);
    fill(profile, PROFILE_BYTES, ((long) lastChecksum << Integer.SIZE) + paymentChecksum);
    return profile.array();
  }

  /** Half random letters and half padding, so that LZ4 halves it, as it does typical JSON. */
  private static void fill(ByteBuffer text, int end, long seed) {
    var random = new SplittableRandom(seed);
    while (text.position() < end / 2) {
      text.putLong((random.nextLong() & 0x0f0f0f0f0f0f0f0fL) + 0x6161616161616161L);
    }
    Arrays.fill(text.array(), text.position(), end, (byte) '.');
    text.position(end);
  }

  static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /** Adds an event that was read to a score. */
  static long fold(long score, long timeMs, int checksum) {
    return (score * 31 + timeMs) * 0x9e3779b97f4a7c15L + checksum;
  }
}

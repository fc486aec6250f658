package dev.tidemark.example;

import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One thing that a task asks of a store. Keys are in hex, which keeps their order.
 *
 * @param from a window's start, a session's start, or the lower end of a span of time
 * @param to a session's end, or the upper end of a span
 * @param limit how many rows are taken before the iterator is closed
 */
record StoreCall(Kind kind, String key, String lastKey, long from, long to, int limit) {
  static final long RETENTION_MS = 30_000;
  static final long WINDOW_MS = 500;

  private static final int KEYS = 40_000;

  /** Many keys begin with others, and hold the bytes that window keys have to escape. */
  private static final String[] DIGITS = {"00", "01", "61", "80", "ff"};

  /** A store's name in the topology, and what its name in Tidemark adds. */
  enum Store {
    VALUES("values", ""),
    WINDOWS("windows", ".window"),
    SESSIONS("sessions", ".session");

    final String title;
    final String suffix;

    Store(String title, String suffix) {
      this.title = title;
      this.suffix = suffix;
    }

    String changelog() {
      return RecordingProcessor.JOB + "-" + title + "-changelog";
    }
  }

  enum Kind {
    GET(Store.VALUES, 12),
    PUT(Store.VALUES, 12),
    DELETE(Store.VALUES, 3),
    RANGE(Store.VALUES, 2),
    RANGE_BACK(Store.VALUES, 2),
    PREFIX(Store.VALUES, 3),
    /** The iterator is opened first and read afterwards, so it must not show the put. */
    PUT_IN_RANGE(Store.VALUES, 1),
    WINDOW_GET(Store.WINDOWS, 4),
    WINDOW_PUT(Store.WINDOWS, 8),
    WINDOW_DELETE(Store.WINDOWS, 2),
    WINDOWS(Store.WINDOWS, 3),
    WINDOWS_BACK(Store.WINDOWS, 2),
    WINDOWS_OF_KEYS(Store.WINDOWS, 1),
    SESSION_GET(Store.SESSIONS, 2),
    SESSION_PUT(Store.SESSIONS, 6),
    SESSION_DELETE(Store.SESSIONS, 2),
    SESSIONS(Store.SESSIONS, 3),
    SESSIONS_BACK(Store.SESSIONS, 2),
    SESSIONS_OF_KEYS(Store.SESSIONS, 1);

    final Store store;
    private final int weight;

    Kind(Store store, int weight) {
      this.store = store;
      this.weight = weight;
    }

    boolean puts() {
      return this == PUT || this == PUT_IN_RANGE || this == WINDOW_PUT || this == SESSION_PUT;
    }

    boolean deletes() {
      return this == DELETE || this == WINDOW_DELETE || this == SESSION_DELETE;
    }
  }

  private static final List<Kind> DECK =
      List.of(Kind.values()).stream()
          .flatMap(kind -> Collections.nCopies(kind.weight, kind).stream())
          .toList();

  /** Popularity follows Zipf's law, and the popular keys are the short ones. */
  static String key(SplittableRandom random) {
    var key = new StringBuilder();
    for (int rank = (int) Math.pow(KEYS, random.nextDouble()); rank > 0; rank = (rank - 1) / 5) {
      key.append(DIGITS[(rank - 1) % 5]);
    }
    return key.toString();
  }

  /** Mostly about the record's own key and time, so that prefetching has something to learn. */
  static StoreCall draw(SplittableRandom random, String recordKey, long nowMs) {
    Kind kind = DECK.get(random.nextInt(DECK.size()));
    String key = random.nextInt(4) > 0 ? recordKey : key(random);
    long lateMs = random.nextInt(4) > 0 ? 0 : random.nextLong(RETENTION_MS * 5 / 4);
    long time = (nowMs - lateMs) / WINDOW_MS * WINDOW_MS;
    long since = time - (random.nextBoolean() ? 10 * WINDOW_MS : 2 * RETENTION_MS);
    int limit = random.nextInt(200) == 0 ? 1500 : 1 + random.nextInt(20);
    return switch (kind) {
      case GET, PUT, DELETE, PREFIX -> new StoreCall(kind, key, key, 0, 0, limit);
      case PUT_IN_RANGE -> new StoreCall(kind, key, key + "000000", 0, 0, 1500);
      case RANGE, RANGE_BACK -> {
        String other = key(random);
        boolean isFirst = key.compareTo(other) < 0;
        yield new StoreCall(kind, isFirst ? key : other, isFirst ? other : key, 0, 0, limit);
      }
      case WINDOW_GET, WINDOW_PUT, WINDOW_DELETE -> new StoreCall(kind, key, key, time, time, 1);
      case SESSION_GET, SESSION_PUT, SESSION_DELETE ->
          new StoreCall(kind, key, key, time - random.nextInt(2) * 4 * WINDOW_MS, time, 1);
      case WINDOWS, WINDOWS_BACK, SESSIONS, SESSIONS_BACK ->
          new StoreCall(kind, key, key, since, time, limit);
      // Kafka promises no order among keys, so these are read to their end.
      case WINDOWS_OF_KEYS, SESSIONS_OF_KEYS ->
          new StoreCall(kind, key, key + "0001", since, time, Integer.MAX_VALUE);
    };
  }

  static byte[] bytes(String hex) {
    return HexFormat.of().parseHex(hex);
  }

  static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  static StoreCall parse(String text) {
    String[] words = text.split(" ");
    return new StoreCall(
        Kind.valueOf(words[0]),
        words[1],
        words[2],
        Long.parseLong(words[3]),
        Long.parseLong(words[4]),
        Integer.parseInt(words[5]));
  }

  @Override
  public String toString() {
    return kind + " " + key + " " + lastKey + " " + from + " " + to + " " + limit;
  }
}

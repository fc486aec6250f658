package dev.tidemark.example;

import dev.tidemark.example.StoreCall.Store;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The expected contents of one store of one task, written from docs/internals/kafka-rows.md and
 * Kafka's interfaces. Row keys are as on that page, in hex.
 */
final class StoreModel {
  /** Sorts after all hex. */
  private static final String BEYOND = "g";

  final NavigableMap<String, String> rows;
  private final Store store;
  private long streamTimeMs;

  StoreModel(Store store) {
    this.store = store;
    this.rows = new TreeMap<>();
  }

  StoreModel(StoreModel other) {
    this.store = other.store;
    this.rows = new TreeMap<>(other.rows);
    this.streamTimeMs = other.streamTimeMs;
  }

  static String row(Store store, String key, long from, long to) {
    var hex = HexFormat.of();
    return switch (store) {
      case VALUES -> key;
      case WINDOWS -> escaped(key) + hex.toHexDigits(from) + "00000000";
      case SESSIONS -> escaped(key) + hex.toHexDigits(to) + hex.toHexDigits(from);
    };
  }

  /** The row of a changelog record's key. */
  static String row(Store store, String logged) {
    int end = logged.length() - timeDigits(store);
    return store == Store.VALUES
        ? logged
        : escaped(logged.substring(0, end)) + logged.substring(end);
  }

  /** A digest of a value: the id of its write, and a hash of its bytes. */
  static String brief(String value) {
    return value.substring(0, value.indexOf(':') + 1) + Integer.toHexString(value.hashCode());
  }

  /** A digest of an answer, whose rows are each {@code key=brief}. */
  static String summary(List<String> rows) {
    return rows.size() <= 2
        ? rows.toString()
        : "[" + rows.get(0) + ", " + rows.size() + " rows, hash " + rows.hashCode() + "]";
  }

  /** No value: a delete. */
  void write(String row, String value) {
    if (store != Store.VALUES) {
      streamTimeMs = Math.max(streamTimeMs, time(row));
    }
    rows.compute(row, (same, old) -> value);
  }

  boolean isLive(String row) {
    return store == Store.VALUES || time(row) > streamTimeMs - StoreCall.RETENTION_MS;
  }

  /** A delete of a value is answered with what it deleted. */
  List<String> answer(StoreCall call) {
    String key = call.key();
    String row = row(store, key, call.from(), call.to());
    Predicate<String> all = any -> true;
    return switch (call.kind()) {
      case PUT, WINDOW_PUT, WINDOW_DELETE, SESSION_PUT, SESSION_DELETE -> List.of();
      case GET, DELETE, WINDOW_GET, SESSION_GET -> take(between(row, row), all, 1);
      case RANGE -> take(between(key, call.lastKey()), all, call.limit());
      case RANGE_BACK, PUT_IN_RANGE ->
          take(between(key, call.lastKey()).descendingMap(), all, call.limit());
      case PREFIX -> take(between(key, key + BEYOND), all, call.limit());
      case WINDOWS, WINDOWS_OF_KEYS, SESSIONS, SESSIONS_OF_KEYS ->
          take(ofKeys(call), it -> overlaps(it, call), call.limit());
      case WINDOWS_BACK, SESSIONS_BACK ->
          take(ofKeys(call).descendingMap(), it -> overlaps(it, call), call.limit());
    };
  }

  private NavigableMap<String, String> between(String first, String last) {
    return rows.subMap(first, true, last, true);
  }

  private NavigableMap<String, String> ofKeys(StoreCall call) {
    return between(escaped(call.key()), escaped(call.lastKey()) + BEYOND);
  }

  private boolean overlaps(String row, StoreCall call) {
    long start =
        store == Store.WINDOWS ? time(row) : Long.parseLong(row.substring(row.length() - 16), 16);
    return time(row) >= call.from() && start <= call.to();
  }

  private List<String> take(Map<String, String> part, Predicate<String> wanted, int limit) {
    var taken = new ArrayList<String>();
    for (var row : part.entrySet()) {
      if (taken.size() == limit) {
        break;
      }
      if (isLive(row.getKey()) && wanted.test(row.getKey())) {
        taken.add(row.toString());
      }
    }
    return taken;
  }

  /** A window's start, or a session's end. */
  private long time(String row) {
    int at = row.length() - timeDigits(store);
    return Long.parseLong(row, at, at + 16, 16);
  }

  private static int timeDigits(Store store) {
    return store == Store.WINDOWS ? 24 : 32;
  }

  private static String escaped(String key) {
    var escaped = new StringBuilder();
    for (int at = 0; at < key.length(); at += 2) {
      escaped.append(key, at, at + 2).append(key.startsWith("00", at) ? "ff" : "");
    }
    return escaped.append("0001").toString();
  }
}

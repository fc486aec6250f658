package dev.tidemark.example;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The result of checking a history: counts of what was checked, and violations. */
final class AuditResult {
  private static final int MOST_SHOWN = 10;

  enum Promise {
    /**
     * The changelog holds each input's writes, with transactions exactly once, and durable offsets
     * never fall.
     */
    SAVED,
    /** An external read is the changelog's state at its offset. */
    EXACT_PREFIX,
    /** A task reads what was committed before it, and its own writes. Offsets are heeded. */
    FRESH,
    /** No fault ends a stream thread. */
    RECOVERS
  }

  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<Promise, List<String>> shown = new TreeMap<>();

  synchronized void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  synchronized long counted(String what) {
    return counts.getOrDefault(what, 0L);
  }

  synchronized void violate(Promise promise, String how) {
    count("violations", 1);
    var earlier = shown.computeIfAbsent(promise, first -> new ArrayList<>());
    if (earlier.size() < MOST_SHOWN) {
      earlier.add(how);
    }
  }

  synchronized List<Promise> broken() {
    return List.copyOf(shown.keySet());
  }

  @Override
  public synchronized String toString() {
    var text = new StringBuilder();
    counts.forEach((what, count) -> text.append("%,12d %s%n".formatted(count, what)));
    shown.forEach((promise, all) -> all.forEach(how -> text.append(promise + ": " + how + "\n")));
    return text.append(shown.isEmpty() ? "no violation" : "broken: " + broken()).toString();
  }
}

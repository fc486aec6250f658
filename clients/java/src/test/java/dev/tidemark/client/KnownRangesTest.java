package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the scripts of {@code known-ranges.txt}, which say what an owner must answer without a node.
 *
 * <p>As in Streams, an abort is a reopen. {@code cache} is all of the worker's memory, tails
 * included, and {@code prefix} is the one that a range is said to share.
 */
class KnownRangesTest {
  private static final Pattern TERM = Pattern.compile("\\{([ir])([+*]?)(\\d*)}");
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private record Stored(String value, long written) {}

  private record Undo(String key, Stored old) {}

  private final String job = DevCluster.newJob();
  private final TreeMap<String, Stored> model = new TreeMap<>();

  /** The open transaction's writes, the last first. */
  private final Deque<Undo> undo = new ArrayDeque<>();

  private List<String> header;
  private TestOwner owner;
  private long retentionMs;
  private long time;
  private long committedTime;
  private long timestamp;
  private long serial;
  private long waits;

  static Stream<Named<List<List<String>>>> scripts() throws IOException {
    var scripts = new ArrayList<Named<List<List<String>>>>();
    for (var line : SharedTestVectors.read("known-ranges.txt")) {
      if (line.get(0).equals("case")) {
        scripts.add(Named.of(line.get(1), new ArrayList<>()));
      }
      if (!line.get(0).isEmpty()) {
        scripts.get(scripts.size() - 1).getPayload().add(line);
      }
    }
    return scripts.stream();
  }

  @ParameterizedTest
  @MethodSource("scripts")
  void anOwnerAnswersWhatItKnowsByItself(List<List<String>> script) {
    header = script.get(0);
    retentionMs = option("retention=", 0);
    open();
    try {
      script.stream().skip(1).forEach(this::run);
    } finally {
      owner.close();
    }
  }

  private int option(String name, int otherwise) {
    var words = header.stream().filter(word -> word.startsWith(name));
    return words
        .mapToInt(word -> Integer.parseInt(word.substring(name.length())))
        .findAny()
        .orElse(otherwise);
  }

  private void open() {
    var settings = Wire.Settings.newBuilder().setRetentionMs(retentionMs).build();
    owner = new TestOwner(DevCluster.shared().config(option("cache=", 64 << 20)), job, settings);
    waits = 0;
  }

  private void run(List<String> words) {
    switch (words.get(0)) {
      case "for" -> repeat(words);
      case "put" -> write(words.get(1), digits(++serial, 8).repeat(option("value=", 100) / 8));
      case "delete" -> write(words.get(1), null);
      case "time" -> timestamp = Long.parseLong(words.get(1));
      case "get" -> get(words.get(1));
      case "range" -> range(words);
      case "commit" -> commit();
      case "flush" -> assertTrue(commit().flush(DevCluster.LIMIT));
      case "reopen" -> {
        commit();
        reopen();
      }
      case "abort" -> {
        while (!undo.isEmpty()) {
          var write = undo.pop();
          model.compute(write.key, (key, row) -> write.old);
        }
        time = committedTime;
        reopen();
      }
      case "waits" -> {
        var report = "%s: %d of %s waits".formatted(header.get(1), waits, words.get(1));
        System.out.println(report);
        assertTrue(waits <= Long.parseLong(words.get(1)), report);
        waits = 0;
      }
      default -> throw new AssertionError("unknown command: " + words);
    }
  }

  private void repeat(List<String> words) {
    var commands = String.join(" ", words.subList(3, words.size()));
    long until = Long.parseLong(words.get(2).replace(":", ""));
    for (long next = Long.parseLong(words.get(1)); next < until; next++) {
      long index = next;
      var expanded = TERM.matcher(commands).replaceAll(term -> digits(evaluate(term, index), 6));
      Stream.of(expanded.split("; ")).forEach(command -> run(List.of(command.split(" "))));
    }
  }

  private static long evaluate(MatchResult term, long index) {
    return switch (term.group(1) + term.group(2)) {
      case "r" -> Long.rotateLeft(index * GOLDEN_RATIO, 31) * GOLDEN_RATIO >>> 24;
      case "i+" -> index + Long.parseLong(term.group(3));
      case "i*" -> index * Long.parseLong(term.group(3));
      default -> index;
    };
  }

  private static String digits(long number, int least) {
    var text = Long.toString(number);
    return "0".repeat(Math.max(0, least - text.length())) + text;
  }

  private void write(String key, String value) {
    owner.put(key, value, timestamp);
    time = Math.max(time, timestamp);
    undo.push(
        new Undo(key, value == null ? model.remove(key) : model.put(key, new Stored(value, time))));
  }

  private Partition commit() {
    if (!undo.isEmpty()) {
      owner.commit();
    }
    undo.clear();
    committedTime = time;
    return owner.partition;
  }

  private void reopen() {
    assertTrue(owner.partition.flush(DevCluster.LIMIT));
    owner.close();
    open();
  }

  private boolean isLive(Stored row) {
    return row != null && (retentionMs == 0 || row.written + retentionMs > time);
  }

  private long requests() {
    return owner.partition.counters().misses.sum();
  }

  private void get(String key) {
    long before = requests();
    var row = model.get(key);
    assertEquals(isLive(row) ? row.value : null, owner.get(key), key);
    waits += Math.min(1, requests() - before);
  }

  private void range(List<String> words) {
    var start = words.get(1).equals("-") ? "" : words.get(1);
    var end = words.get(2).equals("-") ? null : words.get(2);
    boolean reverse = words.contains("reverse");
    int limit =
        words.contains("limit")
            ? Integer.parseInt(words.get(words.indexOf("limit") + 1))
            : Integer.MAX_VALUE;
    var range = new Range(bytes(start), bytes(end));
    var shared = Arrays.copyOf(range.start(), option("prefix=", 0));
    var part = end == null ? model.tailMap(start, true) : model.subMap(start, true, end, false);
    var keys = new ArrayList<String>();
    long before = requests();
    try (var rows = owner.partition.range(range, reverse, shared)) {
      for (var expected : (reverse ? part.descendingMap() : part).entrySet()) {
        if (keys.size() == limit) {
          break;
        } else if (isLive(expected.getValue())) {
          var row = rows.next();
          assertEquals(expected.getKey(), new String(row.key, UTF_8), words::toString);
          assertEquals(expected.getValue().value, new String(row.value, UTF_8), words::toString);
          keys.add(expected.getKey());
        }
      }
      assertTrue(keys.size() == limit || !rows.hasNext(), words::toString);
    }
    // Each page of a scan counts as a read.
    waits += words.contains("scan") ? requests() - before : Math.min(1, requests() - before);
    if (words.contains("delete")) {
      keys.forEach(key -> write(key, null));
    }
  }
}

package dev.tidemark.streams;

import dev.tidemark.streams.KeyRule.Constant;
import dev.tidemark.streams.KeyRule.Field;
import dev.tidemark.streams.KeyRule.Input;
import dev.tidemark.streams.KeyRule.Own;
import dev.tidemark.streams.KeyRule.Part;
import dev.tidemark.streams.KeyRule.Piece;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Finds the simplest rule that gives the key of each of some examples. It is a search for a
 * shortest path, whose places are how much of each key has been explained.
 */
final class RuleSearch {
  /** A constant costs 1 for each byte. */
  private static final int FIELD_COST = 3;

  /** Any 8 bytes that differ only where a field does can pass for one, so it costs more. */
  private static final int DEADLINE_COST = 8;

  private static final int MAX_PLACES = 96;

  /** Larger parts are searched only this far. */
  private static final int MAX_PART_BYTES = 16 << 10;

  record Example(Input input, byte[] key) {}

  /** A field's start in each example. */
  private record Start(Part part, byte[][] bytes, FieldLocator locator, int[] positions) {}

  /** A field, and what it is in the first example. */
  private record Candidate(Start start, FieldReader reader, byte[] first) {}

  private record Path(Path before, Piece piece, int[] explained, int cost, int order) {}

  private final List<Example> examples;
  private final boolean isPrefix;
  private final List<Start> starts = new ArrayList<>();
  private final List<Candidate> common = new ArrayList<>();
  private final PriorityQueue<Path> queue =
      new PriorityQueue<>(Comparator.comparingInt(Path::cost).thenComparingInt(Path::order));
  private int paths;

  private RuleSearch(List<Example> examples, boolean isPrefix) {
    this.examples = examples;
    this.isPrefix = isPrefix;
    var parts = new ArrayList<Part>(List.of(Own.values()));
    for (var header : examples.get(0).input.record().headers()) {
      parts.add(new KeyRule.Header(header.key()));
    }
    if (isPrefix) {
      // The ends of a range of times share their first digits by chance.
      parts.remove(Own.TIMESTAMP);
    }
    parts.forEach(this::addStarts);
  }

  /** Null if there is none. For {@code isPrefix}, it gives as much of the keys as fields can. */
  static KeyRule find(List<Example> examples, boolean isPrefix) {
    var path = new RuleSearch(examples, isPrefix).shortest();
    var pieces = new ArrayList<Piece>();
    for (; path != null && path.piece != null; path = path.before) {
      if (path.piece instanceof Constant head
          && !pieces.isEmpty()
          && pieces.get(0) instanceof Constant tail) {
        pieces.set(0, constant(KeyRule.concat(head.bytes().array(), tail.bytes().array())));
      } else {
        pieces.add(0, path.piece);
      }
    }
    return pieces.stream().anyMatch(Field.class::isInstance) ? new KeyRule(pieces) : null;
  }

  private static Constant constant(byte... bytes) {
    return new Constant(ByteBuffer.wrap(bytes));
  }

  private void addStarts(Part part) {
    var bytes = examples.stream().map(it -> part.of(it.input)).toArray(byte[][]::new);
    if (Arrays.stream(bytes).anyMatch(it -> it == null || it.length == 0)) {
      return;
    }
    var heads =
        Arrays.stream(bytes).map(it -> Arrays.copyOf(it, Math.min(it.length, MAX_PART_BYTES)));
    var seen = new HashSet<List<Integer>>();
    for (var locator : FieldLocator.candidates(heads.toArray(byte[][]::new))) {
      var positions = Arrays.stream(bytes).mapToInt(locator::find).toArray();
      if (isWithin(bytes, positions) && seen.add(Arrays.stream(positions).boxed().toList())) {
        var start = new Start(part, bytes, locator, positions);
        starts.add(start);
        FieldReader.COMMON.forEach(reader -> addCommon(start, reader));
      }
    }
  }

  private static boolean isWithin(byte[][] bytes, int[] positions) {
    for (int example = 0; example < bytes.length; example++) {
      if (positions[example] < 0 || positions[example] >= bytes[example].length) {
        return false;
      }
    }
    return true;
  }

  private void addCommon(Start start, FieldReader reader) {
    var key = examples.get(0).key;
    var first = reader.read(start.bytes[0], start.positions[0]);
    for (int at = 0; first != null && at + first.length <= key.length; at++) {
      if (KeyRule.matches(key, at, first)) {
        common.add(new Candidate(start, reader, first));
        return;
      }
    }
  }

  private Path shortest() {
    var seen = new HashSet<List<Integer>>();
    Path longest = null;
    queue.add(new Path(null, null, new int[examples.size()], 0, paths++));
    while (!queue.isEmpty() && seen.size() < MAX_PLACES) {
      var path = queue.remove();
      if (!seen.add(Arrays.stream(path.explained).boxed().toList())) {
        continue;
      }
      if (isWhole(path)) {
        return isPrefix ? longer(longest, path) : path;
      }
      longest = longer(longest, path);
      extend(path);
    }
    return isPrefix ? longest : null;
  }

  /** A prefix ends with a field, or with the one byte behind that which may be a separator. */
  private static Path longer(Path longest, Path path) {
    boolean mayEnd =
        path.piece instanceof Field || (path.before != null && path.before.piece instanceof Field);
    return mayEnd && (longest == null || path.explained[0] > longest.explained[0]) ? path : longest;
  }

  private boolean isWhole(Path path) {
    for (int example = 0; example < examples.size(); example++) {
      if (path.explained[example] < examples.get(example).key.length) {
        return false;
      }
    }
    return true;
  }

  private void extend(Path path) {
    var key = examples.get(0).key;
    int at = path.explained[0];
    if (at == key.length) {
      return;
    }
    for (var candidate : common) {
      if (KeyRule.matches(key, at, candidate.first)) {
        offer(path, candidate.start, candidate.reader);
      }
    }
    for (var start : starts) {
      var bytes = start.bytes[0];
      int from = start.positions[0];
      for (int length = matching(path, start); length > 0; length--) {
        FieldReader.taking(bytes, from, length).forEach(reader -> offer(path, start, reader));
      }
      for (var reader : FieldReader.Deadline.between(bytes, from, key, at)) {
        offer(path, start, reader);
      }
    }
    var explained = Arrays.stream(path.explained).map(length -> length + 1).toArray();
    for (int example = 0; example < examples.size(); example++) {
      if (!KeyRule.matches(
          examples.get(example).key, path.explained[example], new byte[] {key[at]})) {
        return;
      }
    }
    queue.add(new Path(path, constant(key[at]), explained, path.cost + 1, paths++));
  }

  /** How many bytes match in the first example, if some do in all. */
  private int matching(Path path, Start start) {
    int length = 0;
    for (int example = examples.size() - 1; example >= 0; example--) {
      var key = examples.get(example).key;
      var bytes = start.bytes[example];
      int from = path.explained[example];
      length =
          Arrays.mismatch(key, from, key.length, bytes, start.positions[example], bytes.length);
      length = length < 0 ? key.length - from : length;
      if (length == 0) {
        break;
      }
    }
    return length;
  }

  /** Extends the path if the field comes next in every key, and is not the same in all. */
  private void offer(Path path, Start start, FieldReader reader) {
    var explained = path.explained.clone();
    byte[] last = null;
    boolean varies = false;
    for (int example = 0; example < examples.size(); example++) {
      var field = reader.read(start.bytes[example], start.positions[example]);
      if (field == null || !KeyRule.matches(examples.get(example).key, explained[example], field)) {
        return;
      }
      explained[example] += field.length;
      varies |= last != null && !Arrays.equals(last, field);
      last = field;
    }
    // Records that were polled together often have the same time.
    if (varies || (start.part == Own.TIMESTAMP && last.length >= Long.BYTES)) {
      var piece = new Field(start.part, start.locator, reader);
      int cost = reader instanceof FieldReader.Deadline ? DEADLINE_COST : FIELD_COST;
      queue.add(new Path(path, piece, explained, path.cost + cost, paths++));
    }
  }
}

package dev.tidemark.streams.keyrules;

import dev.tidemark.streams.keyrules.KeyRule.Constant;
import dev.tidemark.streams.keyrules.KeyRule.Field;
import dev.tidemark.streams.keyrules.KeyRule.Input;
import dev.tidemark.streams.keyrules.KeyRule.Own;
import dev.tidemark.streams.keyrules.KeyRule.Part;
import dev.tidemark.streams.keyrules.KeyRule.Piece;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Finds the simplest rule that gives the key of each of some examples. It is a search for a
 * shortest path, whose places are how much of each key has been explained. It stops when its budget
 * is spent. The examples are {@link Excerpts}.
 */
final class RuleSearch {
  /** A constant costs 1 for each byte. */
  private static final int FIELD_COST = 3;

  /** Any 8 bytes that differ only where a field does can pass for one, so it costs more. */
  private static final int DEADLINE_COST = 8;

  private static final int MAX_PLACES = 96;

  /** What a path in the queue is charged, which also bounds their memory. */
  private static final int PATH_STEPS = 256;

  /** Parts above this size are searched last, since they may take all of the budget. */
  private static final int LARGE_PART_BYTES = 2 << 10;

  /** A field is at most this many times as long as what it gives, as in a change of case. */
  private static final int MAX_SHRINKING = 3;

  /** And this much longer, for a length or the digits of a number. */
  private static final int FIELD_SLACK_BYTES = 32;

  record Example(Input input, byte[] key) {}

  /** A field's start in each example. */
  private record Start(Part part, byte[][] bytes, FieldLocator locator, int[] positions) {}

  /** A field, and what it is in the first example. */
  private record Candidate(Start start, FieldReader reader, byte[] first) {}

  private record Path(Path before, Piece piece, int[] explained, int cost, int order) {}

  private final List<Example> examples;
  private final boolean isPrefix;
  private final WorkBudget budget;
  private final List<Start> starts = new ArrayList<>();
  private final List<Candidate> common = new ArrayList<>();
  private final PriorityQueue<Path> queue =
      new PriorityQueue<>(Comparator.comparingInt(Path::cost).thenComparingInt(Path::order));
  private int paths;

  private RuleSearch(List<Example> examples, boolean isPrefix, WorkBudget budget) {
    this.budget = budget;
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
    parts.sort(Comparator.comparing(this::isLarge));
    parts.forEach(part -> addStarts(part, budget.half()));
  }

  private boolean isLarge(Part part) {
    var bytes = part.of(examples.get(0).input);
    return bytes != null && bytes.length > LARGE_PART_BYTES;
  }

  /** Null if there is none. For {@code isPrefix}, it gives as much of the keys as fields can. */
  static KeyRule find(List<Example> examples, boolean isPrefix, WorkBudget budget) {
    var path = new RuleSearch(examples, isPrefix, budget).shortest();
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

  private void addStarts(Part part, WorkBudget share) {
    var bytes = examples.stream().map(it -> part.of(it.input)).toArray(byte[][]::new);
    if (share.isSpent() || Arrays.stream(bytes).anyMatch(it -> it == null || it.length == 0)) {
      return;
    }
    var seen = new HashSet<List<Integer>>();
    for (var locator : FieldLocator.candidates(bytes, share.half())) {
      if (share.isSpent()) {
        return;
      }
      var positions = locate(locator, bytes, share);
      if (positions != null && seen.add(Arrays.stream(positions).boxed().toList())) {
        var start = new Start(part, bytes, locator, positions);
        starts.add(start);
        addCommon(start, share);
      }
    }
  }

  /** Null unless each example has the field. */
  private static int[] locate(FieldLocator locator, byte[][] bytes, WorkBudget share) {
    var positions = new int[bytes.length];
    for (int example = 0; example < bytes.length; example++) {
      int at = positions[example] = locator.find(bytes[example]);
      boolean isWithin = at >= 0 && at < bytes[example].length;
      share.spend(
          locator instanceof FieldLocator.Offset ? 0 : isWithin ? at : bytes[example].length);
      if (!isWithin) {
        return null;
      }
    }
    return positions;
  }

  private void addCommon(Start start, WorkBudget share) {
    var key = examples.get(0).key;
    // Some readers take all the rest. What is cut off here is too long for the key in any case.
    int from = start.positions[0];
    int until = from + MAX_SHRINKING * key.length + FIELD_SLACK_BYTES;
    var field = Arrays.copyOfRange(start.bytes[0], from, Math.min(until, start.bytes[0].length));
    for (var reader : FieldReader.COMMON) {
      var first = reader.read(field, 0);
      share.spend(first == null ? 0 : first.length + key.length);
      if (first != null && contains(key, first, share)) {
        common.add(new Candidate(start, reader, first));
      }
    }
  }

  private static boolean contains(byte[] key, byte[] field, WorkBudget share) {
    for (int at = 0; at + field.length <= key.length && !share.isSpent(); at++) {
      int same = Arrays.mismatch(key, at, at + field.length, field, 0, field.length);
      if (same < 0) {
        return true;
      } else if (same > 0) {
        share.spend(same);
      }
    }
    return false;
  }

  private Path shortest() {
    var seen = new HashSet<List<Integer>>();
    Path longest = null;
    queue.add(new Path(null, null, new int[examples.size()], 0, paths++));
    // What was found before the budget ran out is still looked at.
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
    if (at == key.length || budget.isSpent()) {
      return;
    }
    for (var candidate : common) {
      budget.spend(candidate.first.length);
      if (budget.isSpent()) {
        return;
      } else if (KeyRule.matches(key, at, candidate.first)) {
        offer(path, candidate.start, candidate.reader);
      }
    }
    for (var start : starts) {
      budget.spend(0);
      var bytes = start.bytes[0];
      int from = start.positions[0];
      for (int length = matching(path, start); length > 0 && !budget.isSpent(); length--) {
        FieldReader.taking(bytes, from, length).forEach(reader -> offer(path, start, reader));
      }
      for (var reader : FieldReader.Deadline.between(bytes, from, key, at)) {
        offer(path, start, reader);
      }
      for (var reader : FieldReader.Bucket.between(bytes, from, key, at)) {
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
      budget.spend(field == null ? 0 : field.length);
      if (field == null || !KeyRule.matches(examples.get(example).key, explained[example], field)) {
        return;
      }
      explained[example] += field.length;
      varies |= last != null && !Arrays.equals(last, field);
      last = field;
    }
    // Records that were polled together often have the same time.
    boolean isOfTime =
        reader instanceof FieldReader.Bucket
            || (start.part == Own.TIMESTAMP && last.length >= Long.BYTES);
    if (varies || isOfTime) {
      budget.spend(PATH_STEPS);
      var piece = new Field(start.part, start.locator, reader);
      int cost = reader instanceof FieldReader.Deadline ? DEADLINE_COST : FIELD_COST;
      queue.add(new Path(path, piece, explained, path.cost + cost, paths++));
    }
  }
}

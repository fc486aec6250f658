package dev.tidemark.streams.keyrules;

import dev.tidemark.streams.rows.Varints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;

/**
 * Finds a field of Avro by stepping over those before it. Avro's bytes do not say what they are, so
 * the steps are guessed: a wrong one soon runs off one of the examples.
 */
record AvroPath(List<Step> steps) implements FieldLocator {
  private static final int MAX_PATHS = 1024;

  /** Shorter runs of printable bytes are often numbers. */
  private static final int MIN_TEXT_BYTES = 3;

  /** One field. */
  interface Step {
    /** The position behind the field at {@code at}, or the complement of where it failed. */
    int skip(byte[] bytes, int at);

    boolean hasText();
  }

  enum Plain implements Step {
    TEXT,
    /** Also a boolean, an enum, and a union's index. */
    NUMBER,
    FLOAT,
    DOUBLE,
    BYTES;

    @Override
    public int skip(byte[] bytes, int at) {
      return switch (this) {
        case TEXT -> skipText(bytes, at);
        case NUMBER -> Varints.end(bytes, at);
        case FLOAT -> at + Float.BYTES;
        case DOUBLE -> at + Double.BYTES;
        case BYTES -> Varints.endOfBytes(bytes, at, true);
      };
    }

    private static int skipText(byte[] bytes, int at) {
      int end = Varints.endOfBytes(bytes, at, true);
      for (int next = Varints.end(bytes, at); next < end; next++) {
        if (bytes[next] >= 0 && bytes[next] < '\t') {
          return ~next;
        }
      }
      return end;
    }

    @Override
    public boolean hasText() {
      return this == TEXT;
    }
  }

  /** A union of null and one type. */
  record Nullable(Plain type, boolean isNullFirst) implements Step {
    @Override
    public int skip(byte[] bytes, int at) {
      if (bytes[at] != 0 && bytes[at] != 2) {
        return -1;
      }
      return (bytes[at] == 0) == isNullFirst ? at + 1 : type.skip(bytes, at + 1);
    }

    @Override
    public boolean hasText() {
      return type.hasText();
    }
  }

  /** An array or a map, whose items each have these fields. */
  record Repeated(List<Plain> item) implements Step {
    @Override
    public int skip(byte[] bytes, int at) {
      int reached = at;
      for (int start; (start = Varints.end(bytes, at)) >= 0; ) {
        long count = Varints.value(bytes, at, true);
        if (count <= 0 || count > bytes.length) {
          return count == 0 ? start : ~start;
        }
        at = start;
        for (long field = 0; field < count * item.size() && at >= 0; field++) {
          reached = at;
          at = item.get((int) (field % item.size())).skip(bytes, at);
        }
      }
      return Math.min(at, ~reached);
    }

    @Override
    public boolean hasText() {
      return item.contains(Plain.TEXT);
    }
  }

  private static final List<Step> STEPS = allSteps();

  private static List<Step> allSteps() {
    var steps = new ArrayList<Step>(List.of(Plain.values()));
    var types = List.of(Plain.TEXT, Plain.NUMBER, Plain.DOUBLE);
    for (var type : types) {
      steps.add(new Nullable(type, true));
      steps.add(new Nullable(type, false));
      steps.add(new Repeated(List.of(type)));
    }
    for (var first : types) {
      for (var second : types) {
        steps.add(new Repeated(List.of(first, second)));
        types.forEach(third -> steps.add(new Repeated(List.of(first, second, third))));
      }
    }
    return List.copyOf(steps);
  }

  @Override
  public int find(byte[] bytes) {
    int at = 0;
    for (int step = 0; step < steps.size() && at >= 0; step++) {
      at = at < bytes.length ? steps.get(step).skip(bytes, at) : -1;
    }
    return at;
  }

  /** A breadth-first search of the paths that fit all the examples. Those over text go first. */
  static List<AvroPath> candidates(byte[][] examples, WorkBudget budget) {
    record Reached(AvroPath path, int[] positions) {}
    var paths = new ArrayList<AvroPath>();
    var seen = new HashSet<List<Integer>>();
    var queue = new ArrayDeque<Reached>();
    queue.add(new Reached(new AvroPath(List.of()), new int[examples.length]));
    while (!queue.isEmpty() && paths.size() < MAX_PATHS && !budget.isSpent()) {
      var from = queue.remove();
      if (!seen.add(Arrays.stream(from.positions).boxed().toList())) {
        continue;
      }
      paths.add(from.path);
      for (var step : STEPS) {
        var positions = skipAll(step, examples, from.positions, budget);
        if (positions == null) {
          continue;
        }
        budget.spend(from.path.steps.size());
        var steps = new ArrayList<>(from.path.steps);
        steps.add(step);
        var next = new Reached(new AvroPath(steps), positions);
        if (!step.hasText() || longest(from.positions, positions) <= MIN_TEXT_BYTES) {
          queue.addLast(next);
        } else {
          queue.addFirst(next);
          if (step == Plain.TEXT) {
            // Any other step would only lead into the text.
            break;
          }
        }
      }
    }
    return paths;
  }

  /** Null if it runs off an example. */
  private static int[] skipAll(Step step, byte[][] examples, int[] from, WorkBudget budget) {
    var positions = new int[from.length];
    for (int example = 0; example < from.length; example++) {
      var bytes = examples[example];
      positions[example] = from[example] < bytes.length ? step.skip(bytes, from[example]) : -1;
      budget.spend(Math.max(0, Math.abs(positions[example]) - from[example]));
      if (positions[example] < 0 || positions[example] >= bytes.length) {
        return null;
      }
    }
    return positions;
  }

  private static int longest(int[] from, int[] to) {
    int longest = 0;
    for (int example = 0; example < from.length; example++) {
      longest = Math.max(longest, to[example] - from[example]);
    }
    return longest;
  }
}

package dev.tidemark.streams.keyrules;

import dev.tidemark.streams.rows.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;

/** Finds where a field starts, with no schema. Any bytes may be passed. */
interface FieldLocator {
  /** How far from either end fields at a fixed place are looked for. */
  int MAX_OFFSET = 256;

  int MAX_LABEL_BYTES = 48;
  int MAX_SEPARATORS = 64;
  int MAX_NESTING = 4;

  /** Negative if there is no such field. */
  int find(byte[] bytes);

  /** As in a binary struct. A negative one counts from the end. */
  record Offset(int offset) implements FieldLocator {
    @Override
    public int find(byte[] bytes) {
      return offset < 0 ? bytes.length + offset : offset;
    }
  }

  /** After so many separators, as in a line of fields. */
  record Counted(byte separator, int count) implements FieldLocator {
    @Override
    public int find(byte[] bytes) {
      int left = count;
      for (int at = 0; at < bytes.length; at++) {
        if (bytes[at] == separator && --left == 0) {
          return at + 1;
        }
      }
      return -1;
    }
  }

  /** After a label, as in JSON or XML. */
  record Labelled(ByteBuffer label) implements FieldLocator {
    @Override
    public int find(byte[] bytes) {
      var wanted = label.array();
      for (int at = 0; at < bytes.length; at++) {
        if (bytes[at] == wanted[0] && KeyRule.matches(bytes, at, wanted)) {
          return at + wanted.length;
        }
      }
      return -1;
    }
  }

  /**
   * Behind a tag of protobuf's. The message is at {@code start}, or behind the {@code outer} tag.
   */
  record Tagged(int start, Tagged outer, long tag) implements FieldLocator {
    /** A schema registry's header has 5 bytes, and 6 with the message's index. */
    private static final List<Integer> STARTS = List.of(0, 5, 6);

    @Override
    public int find(byte[] bytes) {
      int at = start;
      int end = bytes.length;
      if (outer != null) {
        at = outer.find(bytes);
        end = Varints.endOfBytes(bytes, at, false);
        at = Varints.end(bytes, at);
      }
      for (; at < end && Varints.end(bytes, at) >= 0; at = next(bytes, at)) {
        if (Varints.value(bytes, at, false) == tag) {
          return Varints.end(bytes, at);
        }
      }
      return -1;
    }

    /** The position behind the field whose tag is at {@code at}, or -1. */
    private static int next(byte[] bytes, int at) {
      int field = Varints.end(bytes, at);
      return switch (field < 0 || bytes[at] == 0 ? -1 : bytes[at] & 7) {
        case 0 -> Varints.end(bytes, field);
        case 1 -> field + Long.BYTES;
        case 2 -> Varints.endOfBytes(bytes, field, false);
        case 5 -> field + Integer.BYTES;
        default -> -1;
      };
    }

    /** All the fields between two positions. None unless those hold a message. */
    private static List<Tagged> within(byte[] bytes, int start, int end, Tagged outer, int depth) {
      var fields = new ArrayList<Tagged>();
      for (int at = start, next; at < end; at = next) {
        next = next(bytes, at);
        if (next < 0 || next > end) {
          return List.of();
        }
        var field = new Tagged(outer == null ? start : 0, outer, Varints.value(bytes, at, false));
        fields.add(field);
        if ((field.tag & 7) == 2 && depth < MAX_NESTING) {
          int inner = Varints.end(bytes, Varints.end(bytes, at));
          fields.addAll(within(bytes, inner, next, field, depth + 1));
        }
      }
      return fields;
    }
  }

  /**
   * Candidates for the fields of these examples, those first that are likeliest to hold for more.
   */
  static List<FieldLocator> candidates(byte[][] examples, WorkBudget budget) {
    var bytes = examples[0];
    var locators = new ArrayList<FieldLocator>(List.of(new Offset(0)));
    addLabels(bytes, locators, budget.half());
    for (int start : Tagged.STARTS) {
      locators.addAll(Tagged.within(bytes, start, bytes.length, null, 1));
    }
    int reach = Math.min(bytes.length, MAX_OFFSET);
    for (int offset = 1; offset < reach; offset++) {
      locators.add(new Offset(offset));
    }
    var counts = new int[1 << Byte.SIZE];
    for (byte next : bytes) {
      if (",;:|/ \t\n_-#\0\1".indexOf(next) >= 0 && ++counts[next] <= MAX_SEPARATORS) {
        locators.add(new Counted(next, counts[next]));
      }
    }
    locators.addAll(AvroPath.candidates(examples, budget));
    for (int offset = 1; offset < reach; offset++) {
      locators.add(new Offset(-offset));
    }
    return locators;
  }

  /**
   * A label goes back to the field before, or for nested fields of one name to the one before that.
   */
  private static void addLabels(byte[] bytes, List<FieldLocator> locators, WorkBudget budget) {
    var seen = new HashSet<FieldLocator>();
    for (int end = 2; end < bytes.length && !budget.isSpent(); end++) {
      if ("\":=> ".indexOf(bytes[end - 1]) < 0) {
        continue;
      }
      int labels = 0;
      budget.spend(2 * MAX_LABEL_BYTES);
      for (int start = end - 2; start >= Math.max(0, end - MAX_LABEL_BYTES); start--) {
        boolean isFirst = start == 0 || ",{&;<\n".indexOf(bytes[start - 1]) >= 0;
        if (isFirst && labels++ < 2) {
          var label = new Labelled(ByteBuffer.wrap(Arrays.copyOfRange(bytes, start, end)));
          if (seen.add(label)) {
            locators.add(label);
          }
        }
      }
    }
  }
}

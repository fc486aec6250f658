package dev.tidemark.client.cache;

import dev.tidemark.client.Range;
import java.util.Map;
import java.util.TreeMap;

/**
 * The spans of one {@link SpanIndex}, by their starts. It keeps them listed in the {@link
 * SpanDirectory}.
 *
 * <p>Most prefixes have one span. That is listed by its address alone, so it keeps no object alive.
 * Any other spans are in a tree on the heap.
 */
final class SpanMap {
  private final SpanDirectory directory;
  private final SpanIndex index;

  /** Null for a prefix with fewer than two spans. */
  private TreeMap<byte[], Span> tree;

  /** The span of a prefix that has one. */
  private Span only;

  /** What {@link #containing} found last, since a write mostly follows a read. May be null. */
  private Span recent;

  SpanMap(SpanDirectory directory, SpanIndex index) {
    this.directory = directory;
    this.index = index;
    tree = index.prefix == null ? new TreeMap<>(Range::compare) : null;
  }

  /** Takes the span that the directory lists for its prefix. */
  void load(Span span) {
    only = span;
  }

  /** The span that has {@code key}, or null. */
  Span containing(byte[] key) {
    if (recent == null || !recent.range.contains(key)) {
      var span = floor(key);
      recent = span != null && span.range.contains(key) ? span : null;
    }
    return recent;
  }

  /** The last span that starts at or below {@code key}, or null. */
  Span floor(byte[] key) {
    if (tree != null) {
      return value(tree.floorEntry(key));
    }
    return only != null && Range.compare(only.range.start(), key) <= 0 ? only : null;
  }

  /** The last span that starts below {@code bound}, which is null for no end. Or else null. */
  Span lower(byte[] bound) {
    if (tree != null) {
      return value(bound == null ? tree.lastEntry() : tree.lowerEntry(bound));
    }
    return only != null && (bound == null || Range.compare(only.range.start(), bound) < 0)
        ? only
        : null;
  }

  /** The first span that starts above {@code key}, or null. */
  Span higher(byte[] key) {
    if (tree != null) {
      return value(tree.higherEntry(key));
    }
    return floor(key) == null ? only : null;
  }

  private static Span value(Map.Entry<byte[], Span> entry) {
    return entry == null ? null : entry.getValue();
  }

  void add(Span span) {
    if (tree == null && only == null) {
      only = span;
      directory.single.add(span.rows.address);
      return;
    }
    if (tree == null) {
      directory.single.remove(only.rows.address);
      directory.several.put(index.prefix, index);
      tree = new TreeMap<>(Range::compare);
      addToTree(only);
      only = null;
    }
    addToTree(span);
  }

  private void addToTree(Span span) {
    tree.put(span.range.start(), span);
    directory.heapBytes += span.heapBytes();
  }

  void remove(Span span) {
    recent = null;
    if (tree == null) {
      directory.single.remove(span.rows.address);
      only = null;
      return;
    }
    tree.remove(span.range.start());
    directory.heapBytes -= span.heapBytes();
    if (index.prefix != null && tree.size() == 1) {
      var last = tree.firstEntry().getValue();
      directory.heapBytes -= last.heapBytes();
      directory.several.remove(index.prefix);
      tree = null;
      add(last);
    }
  }

  /** {@code span} has changed. The others are its former address, start and size on the heap. */
  void rewritten(Span span, long address, byte[] start, long heapBytes) {
    if (tree == null) {
      directory.single.move(address, span.rows.address);
      return;
    }
    directory.heapBytes += span.heapBytes() - heapBytes;
    if (span.range.start() != start) {
      tree.put(span.range.start(), tree.remove(start));
    }
  }
}

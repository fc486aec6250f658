package dev.tidemark.flink.prefetch;

import dev.tidemark.flink.rows.SerializedKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.VoidNamespace;

/**
 * Finds the namespaces in which many records read a state, so that the next ones will too: none but
 * the default, one tumbling window, or all panes of a sliding one. A session is only one key's.
 *
 * <p>In PyFlink, reads are noted on other threads. A count that is lost so costs only a hint.
 */
final class ReadNamespaces<N> {
  /** More than the panes of a day that slides by the minute. */
  private static final int MAX_NAMESPACES = 2048;

  private static final class Reads {
    final SerializedKey firstKey;
    boolean hasOtherKeys;
    int count = 1;

    Reads(SerializedKey firstKey) {
      this.firstKey = firstKey;
    }
  }

  private final TypeSerializer<N> serializer;
  private final Map<N, Reads> reads = new ConcurrentHashMap<>();
  private List<N> common = List.of();
  private boolean hasOwnNamespaces;

  /** {@code serializer} is that of the thread which notes the reads. */
  ReadNamespaces(TypeSerializer<N> serializer) {
    this.serializer = serializer;
  }

  void note(SerializedKey key, N namespace) {
    if (namespace == null) {
      return;
    }
    var own = reads.get(namespace);
    if (own != null) {
      own.count++;
      own.hasOtherKeys = own.hasOtherKeys || !Arrays.equals(key.bytes(), own.firstKey.bytes());
    } else if (reads.size() < MAX_NAMESPACES) {
      var first = new Reads(key);
      first.hasOtherKeys = namespace instanceof VoidNamespace;
      reads.put(serializer.copy(namespace), first);
    }
  }

  boolean hasReads() {
    return !reads.isEmpty();
  }

  /** Goes by the reads since the last call. It takes more than {@code leastReads} to count. */
  void choose(long leastReads) {
    common =
        reads.entrySet().stream()
            .filter(it -> it.getValue().hasOtherKeys && it.getValue().count > leastReads)
            .map(Map.Entry::getKey)
            .toList();
    long own = reads.values().stream().filter(it -> !it.hasOtherKeys).count();
    hasOwnNamespaces = own > leastReads && own > common.size();
    reads.clear();
  }

  void keepOnlyTheDefault() {
    common = common.stream().filter(VoidNamespace.class::isInstance).toList();
    hasOwnNamespaces = false;
  }

  /** Those that several keys have read. */
  List<N> common() {
    return common;
  }

  /** Whether many namespaces have been read by only one key each. */
  boolean hasOwnNamespaces() {
    return hasOwnNamespaces;
  }
}

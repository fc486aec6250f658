package dev.tidemark.flink.prefetch;

import dev.tidemark.flink.rows.SerializedKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.api.common.typeutils.TypeSerializer;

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
    int count;

    Reads(SerializedKey firstKey) {
      this.firstKey = firstKey;
    }
  }

  private final TypeSerializer<N> serializer;
  private final Map<N, Reads> reads = new ConcurrentHashMap<>();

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
      reads.put(serializer.copy(namespace), new Reads(key));
    }
  }

  /** Those that several keys have read since the last call, in all at least so often. */
  List<N> takeCommon(long leastReads) {
    var common =
        reads.entrySet().stream()
            .filter(it -> it.getValue().hasOtherKeys && it.getValue().count >= leastReads)
            .map(Map.Entry::getKey)
            .toList();
    reads.clear();
    return common;
  }
}

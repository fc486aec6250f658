package dev.tidemark.flink.prefetch;

import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.cache.Hint;
import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.rows.LongKeys;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.SerializedKey;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.RowPrefix;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeutils.TypeSerializer;

/**
 * What the {@link Prefetcher} knows of one state: in which namespaces it is often read, and which
 * keys records look up in it if it is a map.
 */
public final class PrefetchedState<N> {
  /** One lookup in this many is compared with its record. It is a prime, as they come in turns. */
  private static final int LOOKUPS_PER_SAMPLE = 31;

  /** Until a rule is found, the first lookups after each choice are all compared. */
  private static final int EAGER_SAMPLES = 4;

  private final Prefetcher<?> prefetcher;
  private final Shape shape;
  private final Hint.Kind kind;
  private final TypeSerializer<N> namespaces;
  private final KeyCodec<?, N> keys;
  private final ReadNamespaces<N> reads;
  private final ReadNamespaces<N> lookups;

  /** By input. */
  private final MapKeyGuess[] guesses;

  private boolean knowsMapKeys;
  private int lookupCount;

  PrefetchedState(
      Prefetcher<?> prefetcher,
      Catalog.KeyedState<N, ?> state,
      TypeSerializer<?> keySerializer,
      int inputs) {
    this.prefetcher = prefetcher;
    var table = state.table();
    shape = table.shape;
    kind =
        switch (shape) {
          case LIST -> Hint.Kind.LIST;
          case MAP -> Hint.Kind.MAP;
          default -> Hint.Kind.VALUE;
        };
    namespaces = state.namespaces();
    keys = new KeyCodec<>(table.id, table.shape, keySerializer, namespaces.duplicate());
    reads = new ReadNamespaces<>(namespaces.duplicate());
    lookups = new ReadNamespaces<>(namespaces.duplicate());
    guesses = Stream.generate(MapKeyGuess::new).limit(inputs).toArray(MapKeyGuess[]::new);
  }

  /** Call it for each read that blocks the task, but for a lookup in a map. */
  public void noteRead(SerializedKey key, N namespace) {
    reads.note(key, namespace);
  }

  /**
   * Call it for each such lookup. If its key cannot be foretold, one that finds a row counts as a
   * read of the map. Absent keys do not, or a set of ids would be fetched whole to look for each.
   */
  public void noteLookup(SerializedKey key, N namespace, byte[] rowKey, boolean isFound) {
    if (knowsMapKeys) {
      lookups.note(key, namespace);
    } else if (isFound) {
      reads.note(key, namespace);
    }
    if (++lookupCount % LOOKUPS_PER_SAMPLE == 0
        || (!knowsMapKeys && lookupCount <= EAGER_SAMPLES)) {
      prefetcher.withCurrentRecord(
          (record, input) -> {
            var mapKey = Arrays.copyOfRange(rowKey, RowKeys.suffixStart(rowKey), rowKey.length);
            guesses[input].sample(record, mapKey);
            knowsMapKeys = Stream.of(guesses).anyMatch(MapKeyGuess::isTrusted);
          });
    }
  }

  /** Whether it has been read since the last {@link #choose}. */
  boolean wasRead() {
    return reads.hasReads() || lookups.hasReads();
  }

  /** Goes by the reads since the last call. */
  void choose(long leastReads) {
    reads.choose(leastReads);
    lookups.choose(leastReads);
    lookupCount = 0;
  }

  /** For when records read nothing as they come. A window will have ended by the time they do. */
  void keepOnlyTheDefaultNamespace() {
    reads.keepOnlyTheDefault();
    lookups.keepOnlyTheDefault();
  }

  /** Whether records read it in namespaces that are their keys' own, as sessions are. */
  boolean hasOwnNamespaces() {
    return reads.hasOwnNamespaces();
  }

  /** How many hints it has for a key. */
  int hintsPerKey() {
    return reads.common().size() + lookups.common().size();
  }

  private RowPrefix prefix(SerializedKey key, N namespace) {
    return new RowPrefix(keys.prefix(key, namespace), shape);
  }

  /** Adds what any record with this key will read. */
  void addHints(SerializedKey key, List<Hint> hints) {
    for (N namespace : reads.common()) {
      hints.add(new Hint(kind, prefix(key, namespace), null));
    }
  }

  /** Adds what this record of that input will look up. */
  void addHints(SerializedKey key, byte[] record, int input, List<Hint> hints) {
    var mapKey = lookups.common().isEmpty() ? null : guesses[input].of(record);
    if (mapKey != null) {
      for (N namespace : lookups.common()) {
        var prefix = prefix(key, namespace);
        var entry = RowKeys.withSuffix(prefix.bytes, mapKey, 0, mapKey.length);
        hints.add(
            new Hint(Hint.Kind.ENTRY, prefix, new CacheKey(LongKeys.storedKey(entry, shape))));
      }
    }
  }

  /** Adds what a timer will read, if it has this state's kind of namespace. */
  @SuppressWarnings("unchecked")
  void addHint(
      SerializedKey key, TypeSerializer<?> timersNamespaces, Object namespace, List<Hint> hints) {
    if (timersNamespaces.equals(namespaces)) {
      hints.add(new Hint(kind, prefix(key, (N) namespace), null));
    }
  }
}

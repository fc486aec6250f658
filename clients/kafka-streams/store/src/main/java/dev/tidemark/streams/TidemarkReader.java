package dev.tidemark.streams;

import dev.tidemark.client.Client;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.streams.rows.RowLayout;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.kstream.Window;
import org.apache.kafka.streams.kstream.internals.SessionWindow;

/**
 * Reads a job's stores from another service, whether the job runs or not. It needs no broker, sees
 * only committed rows, and may be shared by any number of threads.
 *
 * <p>A read throws {@link InvalidStateStoreException} if it may work later, and otherwise a {@link
 * StreamsException}. Close each stream that it returns. Windows and sessions expire as they do for
 * the job's interactive queries.
 */
public final class TidemarkReader implements AutoCloseable {
  private final String job;
  private final Client client;

  /** Takes the job's {@code application.id}, and the settings for nodes, timeout, TLS and token. */
  public TidemarkReader(Properties props) {
    var settings = Utils.propsToMap(props);
    if (!settings.containsKey(StreamsConfig.APPLICATION_ID_CONFIG)) {
      throw new ConfigException("Set application.id to that of the job whose stores are read");
    }
    var config = new TidemarkConfig(settings);
    config.checkClient();
    job = TidemarkConfig.job(settings);
    // It caches nothing.
    client = new Client(config.client.withMemoryBytes(0));
  }

  /** A store by its name in the topology. {@code partitions} is how many its changelog has. */
  public <K, V> KeyValues<K, V> keyValueStore(
      String name, int partitions, Serde<K> keys, Serde<V> values) {
    return new KeyValues<>(
        ExternalStore.open(client, job, name, RowLayout.KEY_VALUE, partitions, keys, values));
  }

  /** The same for a window store. */
  public <K, V> Windows<K, V> windowStore(
      String name, int partitions, Serde<K> keys, Serde<V> values) {
    return new Windows<>(
        ExternalStore.open(client, job, name, RowLayout.WINDOW, partitions, keys, values));
  }

  /** The same for a session store. */
  public <K, V> Sessions<K, V> sessionStore(
      String name, int partitions, Serde<K> keys, Serde<V> values) {
    return new Sessions<>(
        ExternalStore.open(client, job, name, RowLayout.SESSION, partitions, keys, values));
  }

  @Override
  public void close() {
    client.close();
  }

  /**
   * What all kinds of store have. A key is looked for where Kafka's default partitioner puts it.
   */
  public abstract static class Store<K, V, S> {
    final ExternalStore<K, V> store;

    Store(ExternalStore<K, V> store) {
      this.store = store;
    }

    abstract S over(ExternalStore<K, V> other);

    /** Reads only this partition, as for a job whose input has a partitioner of its own. */
    public final S inPartition(int partition) {
      return over(store.inPartition(partition));
    }

    /** Its reads wait until each of these partitions has its changelog up to that offset. */
    public final S atLeast(Map<Integer, Long> offsets) {
      return over(store.atLeast(offsets));
    }
  }

  /** A key-value store, timestamped or not. */
  public static final class KeyValues<K, V> extends Store<K, V, KeyValues<K, V>> {
    private KeyValues(ExternalStore<K, V> store) {
      super(store);
    }

    @Override
    KeyValues<K, V> over(ExternalStore<K, V> other) {
      return new KeyValues<>(other);
    }

    /** Null if it is absent. */
    public V get(K key) {
      return getAll(Collections.singletonList(key)).get(0);
    }

    /** Each key's value, or null in its place. It asks their partitions at once. */
    public List<V> getAll(List<K> keys) {
      return store.getAll(keys);
    }

    /**
     * The rows between two keys, inclusive, or without a bound where one is null. They come by
     * partition, and then by the keys' bytes.
     */
    public Stream<KeyValue<K, V>> range(K from, K to) {
      var start = from == null ? new byte[0] : store.bytes(from);
      var range = new Range(start, to == null ? null : Range.after(store.bytes(to)));
      return store
          .scanAll(range)
          .map(row -> KeyValue.pair(store.key(row.key), store.value(row.value)));
    }
  }

  /** A window store, timestamped or not. */
  public static final class Windows<K, V> extends Store<K, V, Windows<K, V>> {
    private Windows(ExternalStore<K, V> store) {
      super(store);
    }

    @Override
    Windows<K, V> over(ExternalStore<K, V> other) {
      return new Windows<>(other);
    }

    /** A key's windows that start between these times, inclusive, by their starts. */
    public Stream<KeyValue<Instant, V>> fetch(K key, Instant from, Instant to) {
      return store.scanKey(key, millis(from), millis(to), false).map(this::window);
    }

    /** The same, newest first. */
    public Stream<KeyValue<Instant, V>> backwardFetch(K key, Instant from, Instant to) {
      return store.scanKey(key, millis(from), millis(to), true).map(this::window);
    }

    private static long millis(Instant time) {
      boolean isLate = time.isAfter(Instant.ofEpochMilli(Long.MAX_VALUE));
      return time.isBefore(Instant.EPOCH) ? -1 : isLate ? Long.MAX_VALUE : time.toEpochMilli();
    }

    private KeyValue<Instant, V> window(Row row) {
      return KeyValue.pair(
          Instant.ofEpochMilli(RowLayout.WINDOW.time(row.key)), store.value(row.value));
    }
  }

  /** A session store. */
  public static final class Sessions<K, V> extends Store<K, V, Sessions<K, V>> {
    private Sessions(ExternalStore<K, V> store) {
      super(store);
    }

    @Override
    Sessions<K, V> over(ExternalStore<K, V> other) {
      return new Sessions<>(other);
    }

    /** A key's sessions, by their ends. */
    public Stream<KeyValue<Window, V>> fetch(K key) {
      return store.scanKey(key, 0, Long.MAX_VALUE, false).map(this::session);
    }

    /** The same, newest first. */
    public Stream<KeyValue<Window, V>> backwardFetch(K key) {
      return store.scanKey(key, 0, Long.MAX_VALUE, true).map(this::session);
    }

    private KeyValue<Window, V> session(Row row) {
      var window =
          new SessionWindow(RowLayout.sessionStart(row.key), RowLayout.SESSION.time(row.key));
      return KeyValue.pair(window, store.value(row.value));
    }
  }
}

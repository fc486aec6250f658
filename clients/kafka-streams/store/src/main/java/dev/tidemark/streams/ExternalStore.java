package dev.tidemark.streams;

import dev.tidemark.client.Client;
import dev.tidemark.client.ExternalReader;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.internals.JobTopology;
import dev.tidemark.streams.rows.RowLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterators.AbstractSpliterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.errors.StreamsException;

/**
 * One store of a {@link TidemarkReader}: finds a key's partition, and reads its rows.
 *
 * @param first with {@code count}, the partitions that are read
 * @param offsets the least offset of each partition that has one
 */
record ExternalStore<K, V>(Source<K, V> source, int first, int count, Map<Integer, Long> offsets) {
  /** Serdes get the changelog's {@code topic}, as in the job. */
  record Source<K, V>(
      Client client,
      Wire.Partition id,
      RowLayout layout,
      String topic,
      Serde<K> keys,
      Serde<V> values) {
    Wire.Partition id(int partition) {
      return id.toBuilder().setTask(partition).build();
    }
  }

  /** With a wrong count of partitions, most keys would seem absent. So that is checked. */
  static <K, V> ExternalStore<K, V> open(
      Client client,
      String job,
      String name,
      RowLayout layout,
      int count,
      Serde<K> keys,
      Serde<V> values) {
    var id = Wire.Partition.newBuilder().setJob(job).setStore(layout.storeName(name)).build();
    var source = new Source<>(client, id, layout, job + "-" + name + "-changelog", keys, values);
    var store = new ExternalStore<>(source, 0, count, Map.of());
    if (count < 1 || store.exists(count)) {
      throw new StreamsException(
          store
              + " has more partitions than "
              + count
              + ": give the number that "
              + source.topic
              + " has");
    } else if (!store.exists(count - 1)) {
      throw new InvalidStateStoreException(
          "%s has no partition %d. Check the store's name, its kind and its number of partitions, or wait until the job has started"
              .formatted(store, count - 1));
    }
    return store;
  }

  private boolean exists(int partition) {
    return call(() -> source.client.describeFromMemory(source.id(partition)).getExists());
  }

  ExternalStore<K, V> inPartition(int partition) {
    if (partition < first || partition >= first + count) {
      throw new IllegalArgumentException(this + " has no partition " + partition);
    }
    return new ExternalStore<>(source, partition, 1, offsets);
  }

  ExternalStore<K, V> atLeast(Map<Integer, Long> least) {
    var both = new HashMap<>(offsets);
    least.forEach((partition, offset) -> both.merge(partition, offset, Math::max));
    return new ExternalStore<>(source, first, count, Map.copyOf(both));
  }

  byte[] bytes(K key) {
    return source
        .keys
        .serializer()
        .serialize(source.topic, Objects.requireNonNull(key, "key cannot be null"));
  }

  K key(byte[] bytes) {
    return source.keys.deserializer().deserialize(source.topic, bytes);
  }

  V value(byte[] stamped) {
    return stamped == null
        ? null
        : source.values.deserializer().deserialize(source.topic, RowLayout.unstamp(stamped));
  }

  private int partitionOf(byte[] key) {
    return first + Utils.toPositive(Utils.murmur2(key)) % count;
  }

  private ExternalReader reader(int partition) {
    return source.client.reader(source.id(partition), offsets.getOrDefault(partition, 0L));
  }

  List<V> getAll(List<K> keys) {
    var bytes = keys.stream().map(this::bytes).toList();
    var places = new HashMap<Integer, List<Integer>>();
    for (int at = 0; at < bytes.size(); at++) {
      places.computeIfAbsent(partitionOf(bytes.get(at)), none -> new ArrayList<>()).add(at);
    }
    var values = new ArrayList<V>(Collections.nCopies(keys.size(), null));
    var answers = new ArrayList<Runnable>();
    places.forEach(
        (partition, own) -> {
          var asked = reader(partition).startGetAll(own.stream().map(bytes::get).toList());
          answers.add(
              () -> {
                var found = call(asked).value().iterator();
                own.forEach(at -> values.set(at, value(found.next())));
              });
        });
    answers.forEach(Runnable::run);
    return values;
  }

  /** The windows or sessions of {@code key} whose times are from {@code from} to {@code to}. */
  Stream<Row> scanKey(K key, long from, long to, boolean reverse) {
    var bytes = bytes(key);
    // Times are compared without their sign, so this is right even if it overflows.
    var range =
        new Range(RowLayout.bound(bytes, Math.max(0, from)), RowLayout.bound(bytes, to + 1));
    int partition = partitionOf(bytes);
    return new Rows(partition, 1, range, reverse).stream().filter(new Unexpired(partition));
  }

  /**
   * Nodes keep windows and sessions for longer than their job shows them. It asks once a row has
   * come, so that stream time is no older than the rows.
   */
  private final class Unexpired implements Predicate<Row> {
    private final int partition;

    /** Rows of this time or earlier are hidden. Null until it has asked. */
    private Long expired;

    Unexpired(int partition) {
      this.partition = partition;
    }

    @Override
    public boolean test(Row row) {
      if (expired == null) {
        expired = call(this::ask);
      }
      return source.layout.time(row.key) > expired;
    }

    private long ask() {
      var found = source.client.describeFromMemory(source.id(partition));
      long shownForMs = JobTopology.shownForMs(found.getTopology(), source.topic);
      return shownForMs == 0 ? -1 : found.getStreamTimeMs() - shownForMs;
    }
  }

  Stream<Row> scanAll(Range range) {
    return new Rows(first, count, range, false).stream();
  }

  /** Of one partition after another. A stream's {@code flatMap} could load a whole one at once. */
  private final class Rows extends AbstractSpliterator<Row> {
    private int partition;
    private final int end;
    private final Range range;
    private final boolean reverse;
    private RowIterator rows = RowIterator.of(List.of());

    Rows(int partition, int partitions, Range range, boolean reverse) {
      super(Long.MAX_VALUE, ORDERED);
      this.partition = partition;
      end = partition + partitions;
      this.range = range;
      this.reverse = reverse;
    }

    Stream<Row> stream() {
      return StreamSupport.stream(this, false).onClose(() -> rows.close());
    }

    @Override
    public boolean tryAdvance(Consumer<? super Row> action) {
      var row = call(this::next);
      if (row != null) {
        action.accept(row);
      }
      return row != null;
    }

    private Row next() {
      for (; !rows.hasNext() && partition < end; partition++) {
        rows = reader(partition).scan(range, reverse).value();
      }
      return rows.hasNext() ? rows.next() : null;
    }
  }

  private <T> T call(Supplier<T> read) {
    try {
      return read.get();
    } catch (Failure failure) {
      var why = "Cannot read " + this + ": " + failure.getMessage();
      throw failure.isFatal()
          ? new StreamsException(why, failure)
          : new InvalidStateStoreException(why, failure);
    }
  }

  @Override
  public String toString() {
    return source.id.getJob() + "/" + source.id.getStore();
  }
}

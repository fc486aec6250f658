package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.MAX_OFFSET_METADATA_BYTES;

import dev.tidemark.client.Wire;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.streams.processor.internals.TopicPartitionMetadata;

/**
 * How far a task's changelogs went at one commit, kept in the metadata of its input offsets. The
 * next owner need then not believe a leader that was deposed and does not know it. By them {@code
 * tidemark snapshot create} also tells whether a task has written since its last commit.
 *
 * <p>Other entries name the task's stores that have no changelog of their own, so that an instance
 * with any disk knows where their rows were.
 *
 * <p>The entries follow Streams' own bytes, where Streams passes over them. So a job that goes back
 * to RocksDB drops them at its next commit.
 */
public final class CommittedEnds {
  /** A store's {@link #key} and its end, or its {@link #positionKey} and its position. */
  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** A version, the partition's time, and the number of the processors' entries. */
  private static final int LEAST_STREAMS_BYTES = 1 + Long.BYTES + Integer.BYTES;

  private CommittedEnds() {}

  /**
   * For a commit, once Kafka has acknowledged its records. As many entries are added as fit.
   *
   * @param positions the last record of this input that has reached a store, if that may be behind
   * @param local the stores that have no changelog of their own
   */
  public static OffsetAndMetadata addTo(
      OffsetAndMetadata offset,
      List<SegmentFeeder> stores,
      Map<SegmentFeeder, Long> positions,
      List<String> local) {
    var bytes = ByteBuffer.allocate(MAX_OFFSET_METADATA_BYTES / 4 * 3);
    var streams = streamsPart(offset.metadata());
    if (streams.length > bytes.remaining()) {
      return offset;
    }
    bytes.put(streams);
    stores.stream()
        .limit(bytes.remaining() / ENTRY_BYTES)
        .forEach(store -> bytes.putLong(key(store)).putLong(store.commits.loggedEnd()));
    positions.entrySet().stream()
        .limit(bytes.remaining() / ENTRY_BYTES)
        .forEach(it -> bytes.putLong(positionKey(it.getKey())).putLong(it.getValue()));
    local.stream()
        .limit(bytes.remaining() / ENTRY_BYTES)
        .forEach(store -> bytes.putLong(localKey(store)).putLong(0));
    // A restore or a drop can raise an incarnation so far that it hides the changelog in a key.
    stores.stream()
        .filter(store -> store.partition.incarnation() >>> Integer.SIZE != 0)
        .limit(bytes.remaining() / ENTRY_BYTES)
        .forEach(store -> bytes.putLong(key(store.opened.id(), 0)).putLong(0));
    stores.forEach(store -> putDropped(bytes, store));
    var metadata =
        Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), bytes.position()));
    return new OffsetAndMetadata(offset.offset(), offset.leaderEpoch(), metadata);
  }

  /** The highest that any of a task's {@code offsets} has for {@code store}. */
  static OptionalLong find(Collection<OffsetAndMetadata> offsets, SegmentFeeder store) {
    return find(offsets, key(store));
  }

  /**
   * The last record of an input that had reached {@code store} at the commit of this {@code
   * offset}.
   */
  public static OptionalLong findPosition(OffsetAndMetadata offset, SegmentFeeder store) {
    return find(List.of(offset), positionKey(store));
  }

  private static void putDropped(ByteBuffer bytes, SegmentFeeder store) {
    int room = bytes.remaining() / ENTRY_BYTES - 1;
    store.dropped.fit(Math.max(0, room));
    if (room >= 0 && store.dropped.below() > 0) {
      long key = droppedKey(store, store.commits.loggedEnd());
      bytes.putLong(key).putLong(store.dropped.below());
      store.dropped.late().forEach(row -> bytes.putLong(lateKey(key)).putLong(row));
    }
  }

  /** Its last {@link SegmentFeeder#dropped}, or none if it may have been written since. */
  public static DroppedRows findDropped(
      Collection<OffsetAndMetadata> offsets, SegmentFeeder store) {
    long end = store.opened.end();
    // A transaction's marker follows its records.
    for (long key : List.of(droppedKey(store, end), droppedKey(store, end - 1))) {
      for (var offset : offsets) {
        var below = findAll(offset, key).max();
        if (below.isPresent()) {
          var late = findAll(offset, lateKey(key)).boxed().collect(Collectors.toSet());
          return new DroppedRows(below.getAsLong(), late);
        }
      }
    }
    return new DroppedRows(0, Set.of());
  }

  private static long lateKey(long droppedKey) {
    return droppedKey ^ Long.MIN_VALUE;
  }

  private static long droppedKey(SegmentFeeder store, long end) {
    return ~key(store) + end;
  }

  /** Whether {@code store} had no changelog of its own when this {@code offset} was committed. */
  public static boolean wasLocal(OffsetAndMetadata offset, String store) {
    return find(List.of(offset), localKey(store)).isPresent();
  }

  private static long localKey(String store) {
    return UUID.nameUUIDFromBytes(store.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
  }

  /** A store that is made anew from its changelog has the same position. */
  private static long positionKey(SegmentFeeder store) {
    return store.opened.id().getMostSignificantBits();
  }

  private static OptionalLong find(Collection<OffsetAndMetadata> offsets, long wanted) {
    return offsets.stream().flatMapToLong(offset -> findAll(offset, wanted)).max();
  }

  private static LongStream findAll(OffsetAndMetadata offset, long wanted) {
    return findAll(offset, key -> key == wanted);
  }

  private static LongStream findAll(OffsetAndMetadata offset, LongPredicate isWanted) {
    var values = LongStream.builder();
    for (var entries = entries(offset); entries.remaining() >= ENTRY_BYTES; ) {
      long key = entries.getLong();
      long value = entries.getLong();
      if (isWanted.test(key)) {
        values.add(value);
      }
    }
    return values.build();
  }

  /** An end says nothing of a topic or a store that was made anew, nor of a clone's. */
  private static long key(SegmentFeeder store) {
    return key(store.opened.id(), store.partition.incarnation());
  }

  private static long key(Uuid changelog, long incarnation) {
    return changelog.getLeastSignificantBits() ^ incarnation;
  }

  /**
   * Whether a task had {@code store} open when it committed any of these {@code offsets}. Another
   * task's partition of the store may have the same key.
   */
  public static boolean names(Collection<OffsetAndMetadata> offsets, Wire.Description store) {
    var id = store.getChangelogId().asReadOnlyByteBuffer();
    return id.remaining() == 2 * Long.BYTES
        && find(offsets, key(new Uuid(id.getLong(), id.getLong()), store.getIncarnation()))
            .isPresent();
  }

  /** Whether an owner of {@code store} has committed this {@code offset}, which may be null. */
  public static boolean names(OffsetAndMetadata offset, SegmentFeeder store) {
    return offset != null && find(List.of(offset), store).isPresent();
  }

  /**
   * The same of any store of that changelog. In an earlier release's offsets, it finds only one
   * whose incarnation has at most so many {@code bits}.
   */
  static boolean namesAnyStore(Collection<OffsetAndMetadata> offsets, Uuid changelog, int bits) {
    LongPredicate isOfIt = key -> (key ^ key(changelog, 0)) >>> bits == 0;
    return offsets.stream().flatMapToLong(offset -> findAll(offset, isOfIt)).count() > 0;
  }

  private static ByteBuffer entries(OffsetAndMetadata offset) {
    var metadata = offset == null ? "" : offset.metadata();
    try {
      var bytes = ByteBuffer.wrap(Base64.getDecoder().decode(metadata));
      return bytes.position(Math.min(bytes.limit(), streamsPart(metadata).length));
    } catch (IllegalArgumentException anotherToolsText) {
      return ByteBuffer.allocate(0);
    }
  }

  /** Streams leaves out a number of 0 entries, and would take our first bytes for it. */
  private static byte[] streamsPart(String metadata) {
    var bytes = Base64.getDecoder().decode(TopicPartitionMetadata.decode(metadata).encode());
    return Arrays.copyOf(bytes, Math.max(bytes.length, LEAST_STREAMS_BYTES));
  }
}

package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.COVERAGE_MEMORY_DIVISOR;
import static dev.tidemark.streams.changelog.Constants.LONG_REPLAY_OFFSETS;

import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.Changelogs.Extent;
import dev.tidemark.streams.fencing.WriterHeader;
import dev.tidemark.streams.fencing.ZombieRecords;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.processor.internals.TopicPartitionMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a changelog covers a store, so that the store may be dropped and replayed.
 *
 * <p>It does if it starts at offset 0. If it was trimmed, it must still have a record for the key
 * of every row that has not expired. Nothing short of reading both can tell: Kafka deletes records
 * by its clock or on request, and rows expire by stream time. The Rust client has the same rule.
 *
 * <p>A zombie's record gives no row back, though log compaction keeps it in the rightful one's
 * place.
 */
public record LogCoverage(
    ChangelogAccess access, StoreSpec spec, Wire.Partition id, TopicPartition changelog) {
  private static final Logger LOG = LoggerFactory.getLogger(LogCoverage.class);

  /**
   * Whether a store at {@code applied} has a row whose delete is forgotten, whatever its {@code
   * checkpoint} says: the topic's settings may have been changed and changed back. Such a delete
   * leaves a hole, and takes its key's older records along. After a trim that shows nothing.
   */
  boolean lacksDelete(long applied, Extent extent, RetentionCheckpoint checkpoint) {
    // It would be checked again at each move of its task, and might never end.
    boolean isLongReplay =
        extent.forgetsDeletes()
            ? checkpoint.offset() == 0 && extent.end() > LONG_REPLAY_OFFSETS
            : extent.end() - applied > LONG_REPLAY_OFFSETS;
    if (applied == 0
        || applied >= extent.end()
        || extent.start() > 0
        || isLongReplay
        || !access.log.hasHole(changelog, applied, extent.end())) {
      return false;
    }
    LOG.info("Log compaction has passed the store of {}, so their keys are compared", changelog);
    return !hasAllKeys(access.client.describeFromMemory(id))
        && access.log.extent(changelog).start() == 0;
  }

  boolean covers(Wire.Description store) {
    return (access.log.extent(changelog).start() == 0 || hasAllKeys(store))
        && hasRightfulRows(store);
  }

  private boolean hasAllKeys(Wire.Description store) {
    long memoryBytes = access.client.config().memoryBytes() / COVERAGE_MEMORY_DIVISOR;
    // One at a time, so that all of a worker's opens share that memory.
    synchronized (access.coverageLock) {
      return covers(store, (int) Math.min(1 << 30, memoryBytes / Long.BYTES));
    }
  }

  /**
   * Reads both once for each share of the changelog's keys. A share has at most {@code maxKeys}.
   */
  public boolean covers(Wire.Description store, int maxKeys) {
    long emitsFrom = emitsFrom();
    for (var logged = new KeyShare(Long.MIN_VALUE, maxKeys); logged != null; ) {
      var share = logged;
      long streamTime = readKeys(store, access.log.extent(changelog), share);
      if (!access.client.allKeysMatch(
          id,
          store,
          spec.layout().loggedKeys(),
          key -> !share.lacks(key) || hasExpired(key, streamTime, emitsFrom))) {
        return false;
      }
      logged = share.next();
    }
    return true;
  }

  /** Whether a replay would take no zombie's record that the store's next owner would leave out. */
  private boolean hasRightfulRows(Wire.Description store) {
    var extent = access.log.extent(changelog);
    long applied = Math.max(store.getApplied(), extent.start());
    var own = new WriterHeader(extent.id().hashCode(), extent.end(), store.getEpoch(), 0);
    var zombies = new ZombieRecords(own, applied);
    var late = new HashSet<Long>();
    forEachRecord(
        applied,
        extent.end(),
        record -> {
          if (zombies.needsHistory(record)) {
            var last = new ArrayList<ConsumerRecord<byte[], byte[]>>();
            forEachRecord(
                extent.start(),
                applied,
                earlier -> {
                  zombies.noteWriterOf(earlier);
                  last.clear();
                  last.add(earlier);
                });
            zombies.noteHistory(record, last);
          }
          if (!zombies.admits(record, key -> true)) {
            late.add(record.offset());
          }
        });
    return zombies.isEmpty() || leavesOut(zombies, late, store, extent);
  }

  /**
   * Whether a replay leaves out the records at the {@code late} offsets. It may take one if its key
   * has no rightful record. That is harmless only for the delete of a row that the store lacks too.
   */
  private boolean leavesOut(
      ZombieRecords zombies, Set<Long> late, Wire.Description store, Extent extent) {
    var replay = new ZombieRecords(zombies.own, 0);
    var takenIsPut = new HashMap<Bytes, Boolean>();
    long streamTime = Math.min(store.getStreamTimeMs(), extent.timeMs());
    forEachRecord(
        extent.start(),
        extent.end(),
        record -> {
          var rowKey = Bytes.wrap(spec.layout().rowKey(record.key()));
          boolean isTaken = replay.admits(record, key -> !zombies.contains(key));
          if (!late.contains(record.offset())) {
            zombies.remove(record.key());
            takenIsPut.remove(rowKey);
          } else if (isTaken) {
            takenIsPut.put(rowKey, record.value() != null);
          }
        });
    takenIsPut.keySet().removeIf(key -> hasExpired(key.get(), streamTime, 0));
    return takenIsPut.isEmpty()
        || (!takenIsPut.containsValue(true)
            && access.client.allKeysMatch(
                id,
                store,
                spec.layout().loggedKeys(),
                key -> !takenIsPut.containsKey(Bytes.wrap(key))));
  }

  private void forEachRecord(long from, long until, Consumer<ConsumerRecord<byte[], byte[]>> each) {
    while (from < until) {
      var batch = access.log.read(changelog, from, until);
      batch.records().stream().filter(record -> record.key() != null).forEach(each);
      from = batch.end();
    }
  }

  /**
   * By the job's own retention. The store may keep rows for much longer than its changelog, above
   * all after an import. A session that has yet to be emitted is read for a segment more.
   */
  private boolean hasExpired(byte[] key, long streamTime, long emitsFrom) {
    long time = spec.layout().rowTimestamp(key, 0);
    long slackMs = spec.layout() == RowLayout.SESSION && time >= emitsFrom ? spec.segmentMs() : 0;
    return spec.layout().isTimed() && streamTime - time - slackMs > spec.retentionMs();
  }

  /** The earliest end of a session that may yet be emitted on close. */
  private long emitsFrom() {
    if (spec.layout() != RowLayout.SESSION || (spec.isOfDsl() && !spec.emitsFinal())) {
      return Long.MAX_VALUE;
    }
    // The DSL commits this with its input.
    return access.log.inputOffsets(changelog).stream()
        .map(offset -> TopicPartitionMetadata.decode(offset.metadata()))
        .map(metadata -> metadata.processorMetadata().get(spec.name()))
        .filter(Objects::nonNull)
        .min(Long::compare)
        .orElse(0L);
  }

  /** Returns stream time at the log's end. A record from the future must not expire every row. */
  private long readKeys(Wire.Description store, Extent extent, KeyShare share) {
    var layout = spec.layout();
    var ceiling = store.getCeiling();
    long streamTime = Math.min(store.getStreamTimeMs(), extent.timeMs());
    for (long from = extent.start(); from < extent.end(); ) {
      var batch = access.log.read(changelog, from, extent.end());
      for (var record : batch.records()) {
        if (record.key() != null) {
          var key = layout.rowKey(record.key());
          share.add(key);
          long time = layout.rowTimestamp(key, record.timestamp());
          boolean counts =
              record.offset() >= ceiling.getEnd() || time <= ceiling.getMaxTimestampMs();
          if (counts && time <= extent.timeMs()) {
            streamTime = Math.max(streamTime, time);
          }
        }
      }
      from = batch.end();
    }
    share.sort();
    return streamTime;
  }

  /** The hashes of those keys whose hashes are in a range, which narrows until they fit. */
  private static final class KeyShare {
    private final long lowest;
    private final int maxKeys;
    private long highest = Long.MAX_VALUE;
    private long[] hashes = new long[2];
    private int count;

    KeyShare(long lowest, int maxKeys) {
      this.lowest = lowest;
      this.maxKeys = maxKeys;
    }

    void add(byte[] key) {
      if (count == hashes.length) {
        makeRoom();
      }
      long hash = hash(key);
      if (lowest <= hash && hash <= highest) {
        hashes[count++] = hash;
      }
    }

    private void makeRoom() {
      sort();
      if (count > hashes.length / 2 && hashes.length <= maxKeys / 2) {
        hashes = Arrays.copyOf(hashes, 2 * hashes.length);
      } else if (count > hashes.length / 2) {
        count = hashes.length / 2;
        highest = hashes[count - 1];
      }
    }

    /** Also removes duplicates. */
    void sort() {
      Arrays.sort(hashes, 0, count);
      int distinct = 0;
      for (int at = 0; at < count; at++) {
        if (distinct == 0 || hashes[at] != hashes[distinct - 1]) {
          hashes[distinct++] = hashes[at];
        }
      }
      count = distinct;
    }

    /** False for a key of another share. It must be sorted. */
    boolean lacks(byte[] key) {
      long hash = hash(key);
      return lowest <= hash && hash <= highest && Arrays.binarySearch(hashes, 0, count, hash) < 0;
    }

    /** Null after the last. */
    KeyShare next() {
      return highest == Long.MAX_VALUE ? null : new KeyShare(highest + 1, maxKeys);
    }

    /** FNV-1a. */
    private static long hash(byte[] key) {
      long hash = 0xcbf29ce484222325L;
      for (byte part : key) {
        hash = (hash ^ (part & 0xff)) * 0x100000001b3L;
      }
      return hash;
    }
  }
}

package dev.tidemark.client.filter;

import static dev.tidemark.client.filter.Constants.FILE_FILTER_PERCENT;
import static dev.tidemark.client.filter.Constants.MIN_WRITTEN_KEYS;
import static dev.tidemark.client.filter.Constants.STEP_WRITES;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import dev.tidemark.client.Failure;
import dev.tidemark.client.MemoryBudget;
import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Wire.FilterList;
import dev.tidemark.client.Wire.FilterPage;
import dev.tidemark.client.Wire.FilterRun;
import dev.tidemark.client.Wire.ReadFilter;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.tail.Overlay;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * A filter of one partition's whole keys, or of its declared prefixes. It needs the partition's
 * lock.
 *
 * <p>It has two parts. The files' filters are the node's own, as of a durable offset at or above
 * the floor. The written keys are all that the overlay had when those files were listed, and all
 * since. Every row is in one or the other, however far the floor rises.
 */
public final class KeyFilter {
  private static final Hasher64 XXH3 = Hashing.xxh3_64();
  private static final FileFilter[][] NO_RUNS = {};

  public final boolean isOfPrefixes;

  private final Overlay overlay;
  private final MemoryBudget memory;
  private final PagePool pool;
  private final Deque<FileFilter> unloaded = new ArrayDeque<>(0);

  /** Each in the order of keys. */
  private FileFilter[][] runs = NO_RUNS;

  /** Null until it has begun. */
  private WrittenKeys written;

  /** It knows nothing of keys from here on. May be null. */
  private byte[] end;

  /** The overlay's writes from the first of these numbers up to the second are yet to be added. */
  private long backlog;

  private long backlogEnd;

  /** Stream time when the files were listed. */
  private long listedAt;

  private long reservedBytes;

  public KeyFilter(boolean isOfPrefixes, Overlay overlay, MemoryBudget memory, PagePool pool) {
    this.isOfPrefixes = isOfPrefixes;
    this.overlay = overlay;
    this.memory = memory;
    this.pool = pool;
  }

  static long hash(Prefix key) {
    return XXH3.hashBytesToLong(key.key, 0, key.length);
  }

  public long sizeBytes() {
    return reservedBytes;
  }

  /** Only then does it answer. */
  public boolean isWhole() {
    return written != null && backlog == backlogEnd && unloaded.isEmpty();
  }

  /** Whether it is time to list the files again. */
  public boolean isStale() {
    return written.isFull() || listedAt <= overlay.expired();
  }

  public void noteWrite(byte[] key) {
    if (written != null) {
      var prefix = isOfPrefixes ? Prefix.escaped(key) : new Prefix(key, key.length);
      if (!isOfPrefixes || prefix.isClosed()) {
        written.add(hash(prefix));
      }
    }
  }

  /** Whether {@code key} certainly has no row written after {@code dead}. It must be whole. */
  public boolean excludes(Prefix key, long dead) {
    if (end != null && compareStarts(key, end) >= 0) {
      return false;
    }
    long hash = hash(key);
    // It does not stop at the first that passes, so that no probe waits for the one before.
    boolean passes = written.mayHold(hash);
    for (var run : runs) {
      for (int at = firstReaching(run, key);
          at < run.length && compareStarts(key, run[at].first) >= 0;
          at++) {
        passes |= run[at].newest > dead && run[at].mayHold(hash);
      }
    }
    return !passes;
  }

  /**
   * 0 if either starts with the other: bounds are cut short, and a prefix stands for longer keys.
   */
  private static int compareStarts(Prefix key, byte[] bound) {
    int length = Math.min(key.length, bound.length);
    return Arrays.compareUnsigned(key.key, 0, length, bound, 0, length);
  }

  private static int firstReaching(FileFilter[] run, Prefix key) {
    int low = 0;
    for (int high = run.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareStarts(key, run[middle].last) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** For the overlay's keys and as many again. With fewer, it would be stale too soon. */
  private long leastWrittenKeys() {
    return 2 * (overlay.endWrite() - overlay.firstWrite()) + MIN_WRITTEN_KEYS;
  }

  /** How much of the files' filters it could hold now. */
  public long maxFileBytes() {
    long roomBytes =
        reservedBytes + memory.filterRoomBytes() - WrittenKeys.sizeBytes(leastWrittenKeys());
    return Math.max(0, roomBytes / 100 * FILE_FILTER_PERCENT);
  }

  /** Starts over with the files of {@code list}, which is at or above the floor. */
  public void begin(FilterList list) {
    list.getRunsList().forEach(KeyFilter::checkOrder);
    var files = list.getRunsList().stream().flatMap(run -> run.getFilesList().stream());
    long fileBytes = files.mapToLong(file -> file.getSizeBytes() + FileFilter.HEAP_BYTES).sum();
    // The files' filters have about a byte for each row, so this is for half as many keys again.
    long writtenKeys = leastWrittenKeys() + fileBytes / 2;
    long neededBytes = fileBytes + WrittenKeys.sizeBytes(writtenKeys);
    if (!memory.reserveForFilter(neededBytes - reservedBytes)) {
      throw new Failure(Failure.Kind.RETRY, "there is no memory for it");
    }
    reservedBytes = neededBytes;
    replaceFiles(list);
    written = new WrittenKeys(pool, writtenKeys);
    end = list.hasEnd() ? list.getEnd().toByteArray() : null;
    backlog = overlay.firstWrite();
    backlogEnd = overlay.endWrite();
    listedAt = overlay.time;
  }

  private static void checkOrder(FilterRun run) {
    var previous = new byte[0];
    for (var file : run.getFilesList()) {
      for (var bound : new byte[][] {file.getFirst().toByteArray(), file.getLast().toByteArray()}) {
        if (Range.compare(previous, bound) > 0) {
          throw Failure.malformed("a run's files are out of order");
        }
        previous = bound;
      }
    }
  }

  /**
   * Drops the written keys too. Files never change, so what has come of those that stay is kept.
   */
  private void replaceFiles(FilterList list) {
    Map<ByteString, FileFilter> earlier = new HashMap<>();
    Arrays.stream(runs).flatMap(Arrays::stream).forEach(file -> earlier.put(file.id, file));
    runs = new FileFilter[list.getRunsCount()][];
    Arrays.setAll(
        runs,
        run ->
            list.getRuns(run).getFilesList().stream()
                .map(
                    it ->
                        earlier.containsKey(it.getId())
                            ? earlier.remove(it.getId())
                            : new FileFilter(it, pool))
                .toArray(FileFilter[]::new));
    earlier.values().forEach(file -> file.fingerprints.clear());
    unloaded.clear();
    Arrays.stream(runs).flatMap(Arrays::stream).filter(it -> !it.isLoaded()).forEach(unloaded::add);
    if (written != null) {
      written.words.clear();
      written = null;
    }
  }

  /** Whether the floor has passed writes before they were added. It must then begin again. */
  public boolean hasMissedWrites() {
    return backlog < backlogEnd && backlog < overlay.firstWrite();
  }

  /** Adds some of the overlay's keys. Returns false if there were none left. */
  public boolean addBacklog() {
    long until = Math.min(backlogEnd, backlog + STEP_WRITES);
    boolean hasAny = backlog < until;
    while (backlog < until) {
      noteWrite(overlay.keyOf(backlog++));
    }
    return hasAny;
  }

  /** The next page to ask for, or null if it has all. */
  public ReadFilter.Builder nextPage() {
    var file = unloaded.peek();
    return file == null
        ? null
        : ReadFilter.newBuilder()
            .setFile(file.id)
            .setStart((int) file.fingerprints.end())
            .setOfPrefixes(isOfPrefixes);
  }

  /** Takes the reply for {@link #nextPage}. */
  public void addPage(FilterPage page) {
    if (page.getOfPrefixes() != isOfPrefixes) {
      throw Failure.malformed("it is not the filter that was asked for");
    }
    unloaded.getFirst().add(page);
    if (unloaded.getFirst().isLoaded()) {
      unloaded.removeFirst();
    }
  }

  /** Gives its memory back. */
  public void clear() {
    replaceFiles(FilterList.getDefaultInstance());
    memory.reserveForFilter(-reservedBytes);
    reservedBytes = 0;
  }
}

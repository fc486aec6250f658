package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.EXPIRY_CHECK_INTERVAL;
import static dev.tidemark.streams.stores.Constants.SWEEPS_PER_RETENTION;
import static dev.tidemark.streams.stores.Constants.SWEEP_PAGE_INTERVAL;
import static dev.tidemark.streams.stores.Constants.SWEEP_REST_FACTOR;

import dev.tidemark.client.PageCursor;
import dev.tidemark.client.Range;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.rows.RowLayout;
import java.time.Duration;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.processor.Cancellable;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.Punctuator;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * Deletes a key-value store's expired rows, with ordinary deletes that go to its changelog. So no
 * row is ever hidden that a rebuild, or RocksDB, would show again.
 *
 * <p>A read by the task deletes what it finds expired. The rest is swept by a punctuator, a page at
 * a time. It lasts for one open of the store, and only the stream thread uses it.
 */
final class RowExpiry {
  final SegmentFeeder feeder;
  private final RemoteKeyValueStore store;
  private final InternalProcessorContext<?, ?> context;

  /** The layer above the store, which logs its writes. */
  private final KeyValueStore<Bytes, byte[]> logged;

  /** In a processor's {@code init}, Streams would not commit a delete. */
  private boolean isRunning;

  /** No row is older, but for those that the sweep under way has yet to come to. */
  private long oldest = Long.MIN_VALUE;

  /** Null between sweeps. */
  private PageCursor sweep;

  private Cancellable sweeping;
  private long sweptUpTo = Long.MIN_VALUE;
  private long restUntil = System.nanoTime();

  RowExpiry(
      RemoteKeyValueStore store,
      SegmentFeeder feeder,
      InternalProcessorContext<?, ?> context,
      KeyValueStore<Bytes, byte[]> logged) {
    this.store = store;
    this.feeder = feeder;
    this.context = context;
    this.logged = logged;
    schedule(EXPIRY_CHECK_INTERVAL, now -> check());
  }

  private Cancellable schedule(Duration interval, Punctuator work) {
    ProcessorContext<?, ?> scheduler = context;
    return scheduler.schedule(interval, PunctuationType.WALL_CLOCK_TIME, work);
  }

  /** Rows up to this time have expired. One record from the future must not delete them all. */
  private long expired() {
    long now = Math.min(context.currentStreamTimeMs(), context.currentSystemTimeMs());
    return now - store.spec.retentionMs();
  }

  void noteWrite(long timestamp) {
    oldest = Math.min(oldest, timestamp);
  }

  /** Deletes {@code key} if its row has expired. Returns whether {@code stamped} has. */
  boolean expire(byte[] key, byte[] stamped) {
    if (stamped == null || RowLayout.timestamp(stamped) > expired()) {
      return false;
    }
    isRunning = isRunning || store.isRunning();
    if (isRunning) {
      // An iterator's row may have been written again since.
      var present = store.read(rows -> rows.get(key));
      if (present != null && RowLayout.timestamp(present) <= expired() && !CallStack.isInClose()) {
        logged.put(Bytes.wrap(key.clone()), null);
      }
    }
    return isRunning;
  }

  /** A small store is swept at once. A large one waits until that is worth its cost. */
  private void check() {
    long expired = expired();
    boolean isDue =
        System.nanoTime() - restUntil >= 0
            || expired >= sweptUpTo + store.spec.retentionMs() / SWEEPS_PER_RETENTION;
    if (sweep == null && expired >= 0 && oldest <= expired && isDue) {
      oldest = Long.MAX_VALUE;
      sweptUpTo = expired;
      restUntil = System.nanoTime();
      sweep = feeder.partition.pages(Range.ALL);
      sweeping = schedule(SWEEP_PAGE_INTERVAL, now -> sweepPage());
    }
  }

  private void sweepPage() {
    long started = System.nanoTime();
    var page = store.read(rows -> sweep.next());
    if (page == null) {
      sweep = null;
      sweeping.cancel();
      return;
    }
    long expired = expired();
    for (var row : page) {
      long timestamp = RowLayout.timestamp(row.value);
      if (timestamp <= expired) {
        logged.put(Bytes.wrap(row.key.clone()), null);
      } else {
        noteWrite(timestamp);
      }
    }
    restUntil += SWEEP_REST_FACTOR * (System.nanoTime() - started);
  }
}

package dev.tidemark.streams.stores;

import dev.tidemark.streams.internals.StoreLayers;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.util.function.Supplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.TimeWindow;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.ReadOnlyWindowStore;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.WindowStoreIterator;

/** A window store. */
public final class RemoteWindowStore extends RemoteTimedStore
    implements WindowStore<Bytes, byte[]> {
  final boolean duplicates;
  private final long sizeMs;

  /** The task is in a call of {@link #pastCache}. */
  private boolean isPastCache;

  /**
   * Mirrors the sequence number that the changelog layer above gives duplicates, and does not pass
   * on.
   */
  private int sequence;

  public RemoteWindowStore(StoreSpec spec, long sizeMs, boolean duplicates) {
    super(spec);
    this.sizeMs = sizeMs;
    this.duplicates = duplicates;
  }

  @Override
  public void init(StateStoreContext context, StateStore root) {
    if (duplicates
        || StoreLayers.recordCache(root) != null
        || AdapterFront.aboveAdapter(root) != null) {
      WindowStoreFront.insert(root, this);
    }
    super.init(context, root);
  }

  @Override
  public void put(Bytes key, byte[] value, long start) {
    int next = duplicates ? (sequence + 1) & Integer.MAX_VALUE : 0;
    write(RowLayout.windowKey(key.get(), start, next), value, start);
    sequence = next;
  }

  @Override
  public byte[] fetch(Bytes key, long start) {
    if (start < earliest()) {
      return null;
    }
    return get(key, start, RowLayout.windowKey(key.get(), start, sequence));
  }

  @Override
  public WindowStoreIterator<byte[]> fetch(Bytes key, long from, long to) {
    return new EntryIterator.OfWindows(this, rows(key, Math.max(from, earliest()), to, false));
  }

  @Override
  public WindowStoreIterator<byte[]> backwardFetch(Bytes key, long from, long to) {
    return new EntryIterator.OfWindows(this, rows(key, Math.max(from, earliest()), to, true));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> fetch(
      Bytes keyFrom, Bytes keyTo, long from, long to) {
    return entries(keyFrom, keyTo, from, to, false);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetch(
      Bytes keyFrom, Bytes keyTo, long from, long to) {
    return entries(keyFrom, keyTo, from, to, true);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> fetchAll(long from, long to) {
    return entries(null, null, from, to, false);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetchAll(long from, long to) {
    return entries(null, null, from, to, true);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> all() {
    return fetchAll(0, Long.MAX_VALUE);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardAll() {
    return backwardFetchAll(0, Long.MAX_VALUE);
  }

  @Override
  public ReadOnlyWindowStore<Bytes, byte[]> readOnly(IsolationLevel level) {
    checkIsolation(level);
    return this;
  }

  @Override
  long closesAfterMs() {
    return sizeMs;
  }

  @Override
  boolean hasDuplicates() {
    return duplicates;
  }

  private long earliest() {
    return Math.max(0, streamTime() - spec.shownForMs() + 1);
  }

  /**
   * Whether this caller's scan of all keys goes by time. An operator's is for windows that close.
   */
  boolean scansByTime() {
    return isTask() && (spec.emitsFinal() || isOperator());
  }

  /** Runs a scan of the task whose rows the record cache will not merge with its own. */
  <T> T pastCache(Supplier<T> scan) {
    isPastCache = true;
    try {
      return scan.get();
    } finally {
      isPastCache = false;
    }
  }

  private KeyValueIterator<Windowed<Bytes>, byte[]> entries(
      Bytes keyFrom, Bytes keyTo, long from, long to, boolean reverse) {
    long start = Math.max(from, earliest());
    boolean isByTime =
        keyFrom == null && keyTo == null && !reverse && scansByTime() && (!cached || isPastCache);
    var rows = isByTime ? rowsByTime(start, to) : rows(keyFrom, keyTo, start, to, reverse);
    return new EntryIterator<>(this, rows, this::windowed);
  }

  Windowed<Bytes> windowed(byte[] rowKey) {
    long start = RowLayout.WINDOW.time(rowKey);
    long end = start + sizeMs < 0 ? Long.MAX_VALUE : start + sizeMs;
    return new Windowed<>(Bytes.wrap(RowLayout.WINDOW.userKey(rowKey)), new TimeWindow(start, end));
  }
}

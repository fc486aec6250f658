package dev.tidemark.streams.stores;

import dev.tidemark.client.Failure;
import dev.tidemark.client.RowIterator;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.ReadOnlySessionStore;
import org.apache.kafka.streams.state.SessionStore;

/** A session store. */
public final class RemoteSessionStore extends RemoteTimedStore
    implements SessionStore<Bytes, byte[]> {
  public RemoteSessionStore(StoreSpec spec) {
    super(spec);
  }

  @Override
  public void put(Windowed<Bytes> key, byte[] value) {
    write(rowKey(key), value, key.window().end());
  }

  @Override
  public void remove(Windowed<Bytes> key) {
    remove(rowKey(key), key.window().end());
  }

  private static byte[] rowKey(Windowed<Bytes> key) {
    return RowLayout.sessionKey(key.key().get(), key.window().start(), key.window().end());
  }

  @Override
  public byte[] fetchSession(Bytes key, long start, long end) {
    if (end <= expired()) {
      return null;
    }
    return get(key, end, RowLayout.sessionKey(key.get(), start, end));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> findSessions(
      Bytes key, long earliestEnd, long latestStart) {
    return entries(rows(key, live(earliestEnd), Long.MAX_VALUE, false), latestStart);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFindSessions(
      Bytes key, long earliestEnd, long latestStart) {
    return entries(rows(key, live(earliestEnd), Long.MAX_VALUE, true), latestStart);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> findSessions(
      Bytes keyFrom, Bytes keyTo, long earliestEnd, long latestStart) {
    return entries(rows(keyFrom, keyTo, live(earliestEnd), Long.MAX_VALUE, false), latestStart);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFindSessions(
      Bytes keyFrom, Bytes keyTo, long earliestEnd, long latestStart) {
    return entries(rows(keyFrom, keyTo, live(earliestEnd), Long.MAX_VALUE, true), latestStart);
  }

  /** For emitting sessions as they close. RocksDB shows expired ones here until it drops them. */
  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> findSessions(long earliestEnd, long latestEnd) {
    long from = Math.max(0, Math.max(earliestEnd, spec.firstSegment(streamTime())));
    if (!isTask()) {
      return entries(rows(null, null, from, latestEnd, false), Long.MAX_VALUE);
    }
    // The open has checked this only if the DSL made the supplier.
    if (!spec.keepsSegment(feeder().partition.retentionMs())) {
      var why = "it was made for a shorter retention, and would lose sessions as they close";
      throw ownership().readFailed(new Failure(Failure.Kind.CORRUPT, why));
    }
    return entries(rowsByTime(from, latestEnd), Long.MAX_VALUE);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> fetch(Bytes key) {
    return findSessions(key, 0, Long.MAX_VALUE);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetch(Bytes key) {
    return backwardFindSessions(key, 0, Long.MAX_VALUE);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> fetch(Bytes keyFrom, Bytes keyTo) {
    return findSessions(keyFrom, keyTo, 0, Long.MAX_VALUE);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetch(Bytes keyFrom, Bytes keyTo) {
    return backwardFindSessions(keyFrom, keyTo, 0, Long.MAX_VALUE);
  }

  @Override
  public ReadOnlySessionStore<Bytes, byte[]> readOnly(IsolationLevel level) {
    checkIsolation(level);
    return this;
  }

  @Override
  long closesAfterMs() {
    return 0;
  }

  private long live(long earliestEnd) {
    return Math.max(earliestEnd, expired() + 1);
  }

  private KeyValueIterator<Windowed<Bytes>, byte[]> entries(RowIterator rows, long latestStart) {
    var started = rows.filter(row -> RowLayout.sessionStart(row.key) <= latestStart);
    return new EntryIterator<>(this, started, RemoteSessionStore::windowed);
  }

  private static Windowed<Bytes> windowed(byte[] rowKey) {
    var window = new SessionWindow(RowLayout.sessionStart(rowKey), RowLayout.SESSION.time(rowKey));
    return new Windowed<>(Bytes.wrap(RowLayout.SESSION.userKey(rowKey)), window);
  }
}

package dev.tidemark.streams.stores;

import static dev.tidemark.streams.internals.CachedDeletes.appliedTo;

import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.ReadOnlySessionStore;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.internals.WrappedStateStore;

/** A layer of ours above a session store's record cache, whose scans would show deleted rows. */
final class SessionCacheFront extends WrappedStateStore<SessionStore<Bytes, byte[]>, byte[], byte[]>
    implements SessionStore<Bytes, byte[]> {
  SessionCacheFront(SessionStore<Bytes, byte[]> cache) {
    super(cache);
  }

  @Override
  public void put(Windowed<Bytes> session, byte[] value) {
    wrapped().put(session, value);
  }

  @Override
  public void remove(Windowed<Bytes> session) {
    wrapped().remove(session);
  }

  @Override
  public byte[] fetchSession(Bytes key, long start, long end) {
    return wrapped().fetchSession(key, start, end);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> findSessions(long earliestEnd, long latestEnd) {
    return appliedTo(wrapped().findSessions(earliestEnd, latestEnd));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> findSessions(
      Bytes key, long earliestEnd, long latestStart) {
    return appliedTo(wrapped().findSessions(key, earliestEnd, latestStart));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFindSessions(
      Bytes key, long earliestEnd, long latestStart) {
    return appliedTo(wrapped().backwardFindSessions(key, earliestEnd, latestStart));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> findSessions(
      Bytes keyFrom, Bytes keyTo, long earliestEnd, long latestStart) {
    return appliedTo(wrapped().findSessions(keyFrom, keyTo, earliestEnd, latestStart));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFindSessions(
      Bytes keyFrom, Bytes keyTo, long earliestEnd, long latestStart) {
    return appliedTo(wrapped().backwardFindSessions(keyFrom, keyTo, earliestEnd, latestStart));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> fetch(Bytes key) {
    return appliedTo(wrapped().fetch(key));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetch(Bytes key) {
    return appliedTo(wrapped().backwardFetch(key));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> fetch(Bytes keyFrom, Bytes keyTo) {
    return appliedTo(wrapped().fetch(keyFrom, keyTo));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetch(Bytes keyFrom, Bytes keyTo) {
    return appliedTo(wrapped().backwardFetch(keyFrom, keyTo));
  }

  @Override
  public ReadOnlySessionStore<Bytes, byte[]> readOnly(IsolationLevel level) {
    RemoteStore.checkIsolation(level);
    return this;
  }
}

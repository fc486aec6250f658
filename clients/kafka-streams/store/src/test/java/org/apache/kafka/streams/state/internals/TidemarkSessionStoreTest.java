package org.apache.kafka.streams.state.internals;

import dev.tidemark.streams.FakeStreamThread;
import dev.tidemark.streams.TidemarkStores;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.Stores;

/** Kafka's own tests, which expect of it what they do of RocksDB's most capable session store. */
class TidemarkSessionStoreTest extends AbstractSessionBytesStoreTest {
  @Override
  StoreType storeType() {
    return StoreType.RocksDBTimeOrderedSessionStoreWithIndex;
  }

  @Override
  <K, V> SessionStore<K, V> buildSessionStore(long retention, Serde<K> keys, Serde<V> values) {
    var supplier = TidemarkStores.persistentSessionStore("sessions", Duration.ofMillis(retention));
    return FakeStreamThread.remote(
        Stores.sessionStoreBuilder(supplier, keys, values).build(), SessionStore.class);
  }
}

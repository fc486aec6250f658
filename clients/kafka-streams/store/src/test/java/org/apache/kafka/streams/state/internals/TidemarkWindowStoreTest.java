package org.apache.kafka.streams.state.internals;

import static java.time.Duration.ofMillis;

import dev.tidemark.streams.FakeStreamThread;
import dev.tidemark.streams.TidemarkStores;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;

/** Kafka's own tests. They are in its package because this method is. */
class TidemarkWindowStoreTest extends AbstractWindowBytesStoreTest {
  @Override
  <K, V> WindowStore<K, V> buildWindowStore(
      long retention, long size, boolean duplicates, Serde<K> keys, Serde<V> values) {
    var supplier =
        TidemarkStores.persistentWindowStore(
            "windows", ofMillis(retention), ofMillis(size), duplicates);
    return FakeStreamThread.remote(
        Stores.windowStoreBuilder(supplier, keys, values).build(), WindowStore.class);
  }
}

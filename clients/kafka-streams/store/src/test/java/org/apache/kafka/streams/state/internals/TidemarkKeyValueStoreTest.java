package org.apache.kafka.streams.state.internals;

import dev.tidemark.streams.FakeStreamThread;
import dev.tidemark.streams.TidemarkStores;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;

/** Kafka's own tests. */
class TidemarkKeyValueStoreTest extends AbstractKeyValueStoreTest {
  @Override
  @SuppressWarnings("unchecked")
  protected <K, V> KeyValueStore<K, V> createKeyValueStore(StateStoreContext context) {
    var supplier = TidemarkStores.persistentKeyValueStore("my-store");
    var builder =
        Stores.keyValueStoreBuilder(
            supplier, (Serde<K>) context.keySerde(), (Serde<V>) context.valueSerde());
    var store = FakeStreamThread.remote(builder.build(), KeyValueStore.class);
    store.init(context, store);
    return store;
  }
}

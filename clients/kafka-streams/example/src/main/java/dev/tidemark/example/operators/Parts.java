package dev.tidemark.example.operators;

import dev.tidemark.streams.TidemarkStores;
import java.time.Duration;
import java.util.Arrays;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.Stores;

/** What a job is built from. */
record Parts(StreamsBuilder builder, Format format, String output, boolean inTidemark) {
  KStream<String, byte[]> left() {
    return builder.stream(Job.LEFT);
  }

  KStream<String, byte[]> right() {
    return builder.stream(Job.RIGHT);
  }

  /** Adds a key-value store, and returns its name. */
  String store(String name) {
    return add(
        inTidemark
            ? TidemarkStores.persistentKeyValueStore(name)
            : Stores.persistentKeyValueStore(name));
  }

  /** The same for one that only Tidemark has. */
  String expiringStore(String name, Duration retention) {
    return add(TidemarkStores.persistentKeyValueStore(name, retention));
  }

  private String add(KeyValueBytesStoreSupplier supplier) {
    builder.addStateStore(
        Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.ByteArray()));
    return supplier.name();
  }

  /** The same for a window store. */
  String windowStore(String name, Duration retention) {
    var supplier =
        inTidemark
            ? TidemarkStores.persistentWindowStore(name, retention, retention, false)
            : Stores.persistentWindowStore(name, retention, retention, false);
    builder.addStateStore(Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.ByteArray()));
    return name;
  }

  void emit(KTable<?, byte[]> results) {
    emit(results.toStream());
  }

  /** Only a value's hash is written, so that the stores are most of the work. */
  void emit(KStream<?, byte[]> results) {
    results
        .map((key, value) -> KeyValue.pair(key.toString(), Arrays.hashCode(value)))
        .to(output, Produced.with(Serdes.String(), Serdes.Integer()));
  }

  /** {@code event}, with its last byte changed by all of {@code earlier}. Either may be null. */
  static byte[] fold(byte[] earlier, byte[] event) {
    var folded = (event == null ? earlier : event).clone();
    folded[folded.length - 1] ^= (byte) Arrays.hashCode(earlier);
    return folded;
  }
}

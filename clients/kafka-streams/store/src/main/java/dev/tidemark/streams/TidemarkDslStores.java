package dev.tidemark.streams;

import org.apache.kafka.streams.DslStoreFormat;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.kstream.EmitStrategy.StrategyType;
import org.apache.kafka.streams.state.DslKeyValueParams;
import org.apache.kafka.streams.state.DslSessionParams;
import org.apache.kafka.streams.state.DslStoreSuppliers;
import org.apache.kafka.streams.state.DslWindowParams;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.SessionBytesStoreSupplier;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;

/** The value of {@code dsl.store.suppliers.class}, or of one {@code Materialized.withStoreType}. */
public final class TidemarkDslStores implements DslStoreSuppliers {
  public TidemarkDslStores() {
    StreamsVersion.check();
  }

  @Override
  public KeyValueBytesStoreSupplier keyValueStore(DslKeyValueParams params) {
    return isTimestamped(params.name(), params.dslStoreFormat())
        ? TidemarkStores.persistentTimestampedKeyValueStore(params.name())
        : TidemarkStores.persistentKeyValueStore(params.name());
  }

  @Override
  public WindowBytesStoreSupplier windowStore(DslWindowParams params) {
    boolean emitsFinal = params.emitStrategy().type() == StrategyType.ON_WINDOW_CLOSE;
    boolean timestamped = isTimestamped(params.name(), params.dslStoreFormat());
    var spec =
        TidemarkStores.spec(params.name(), RowLayout.WINDOW, timestamped, params.retentionPeriod());
    return TidemarkStores.windows(spec, params.windowSize(), params.retainDuplicates(), emitsFinal);
  }

  @Override
  public SessionBytesStoreSupplier sessionStore(DslSessionParams params) {
    isTimestamped(params.name(), params.storeFormat());
    return TidemarkStores.persistentSessionStore(params.name(), params.retentionPeriod());
  }

  private static boolean isTimestamped(String store, DslStoreFormat format) {
    if (format == DslStoreFormat.HEADERS) {
      throw new StreamsException(
          "The store "
              + store
              + " cannot live in Tidemark, which stores no headers. Keep it local, or remove dsl.store.format, after which reads return no headers");
    }
    return format != DslStoreFormat.PLAIN;
  }
}

package dev.tidemark.streams;

import static org.apache.kafka.streams.state.BuiltInDslStoreSuppliers.ROCKS_DB;

import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.stores.LocalFallbackStore;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.streams.DslStoreFormat;
import org.apache.kafka.streams.kstream.EmitStrategy.StrategyType;
import org.apache.kafka.streams.state.DslKeyValueParams;
import org.apache.kafka.streams.state.DslSessionParams;
import org.apache.kafka.streams.state.DslStoreSuppliers;
import org.apache.kafka.streams.state.DslWindowParams;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.SessionBytesStoreSupplier;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;

/** The value of {@code dsl.store.suppliers.class}, or of one {@code Materialized.withStoreType}. */
// The parameters' isTimestamped is deprecated, but all that versions before 4.3 have.
@SuppressWarnings("deprecation")
public final class TidemarkDslStores implements DslStoreSuppliers {
  private final boolean hasFormats = StreamsVersion.hasStoreFormats();
  private final Set<String> warned = ConcurrentHashMap.newKeySet();

  public TidemarkDslStores() {
    StreamsVersion.check();
  }

  @Override
  public KeyValueBytesStoreSupplier keyValueStore(DslKeyValueParams params) {
    if (hasFormats && needsHeaders(params.name(), params.dslStoreFormat())) {
      return ROCKS_DB.keyValueStore(params);
    }
    boolean timestamped =
        hasFormats ? params.dslStoreFormat() != DslStoreFormat.PLAIN : params.isTimestamped();
    return TidemarkStores.keyValues(params.name(), timestamped);
  }

  @Override
  public WindowBytesStoreSupplier windowStore(DslWindowParams params) {
    var stock = ROCKS_DB.windowStore(params);
    if (hasFormats && needsHeaders(params.name(), params.dslStoreFormat())) {
      return stock;
    }
    boolean timestamped =
        hasFormats ? params.dslStoreFormat() != DslStoreFormat.PLAIN : params.isTimestamped();
    boolean emitsFinal = params.emitStrategy().type() == StrategyType.ON_WINDOW_CLOSE;
    return TidemarkStores.windows(stock, timestamped, emitsFinal);
  }

  @Override
  public SessionBytesStoreSupplier sessionStore(DslSessionParams params) {
    var stock = ROCKS_DB.sessionStore(params);
    return hasFormats && needsHeaders(params.name(), params.storeFormat())
        ? stock
        : TidemarkStores.sessions(stock);
  }

  private boolean needsHeaders(String store, DslStoreFormat format) {
    if (format == DslStoreFormat.HEADERS && warned.add(store)) {
      LocalFallbackStore.warnLocal(store, "dsl.store.format asks for headers, which rows lack");
    }
    return format == DslStoreFormat.HEADERS;
  }
}

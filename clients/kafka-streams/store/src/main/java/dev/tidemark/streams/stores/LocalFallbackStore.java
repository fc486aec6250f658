package dev.tidemark.streams.stores;

import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.StoreLayers;
import dev.tidemark.streams.migration.BuiltStores;
import dev.tidemark.streams.migration.StoreFolders;
import dev.tidemark.streams.rehearsal.CopyContext;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.thread.ThreadContext;
import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorContextImpl;
import org.apache.kafka.streams.processor.internals.ProcessorContextUtils;
import org.apache.kafka.streams.processor.internals.Task.TaskType;
import org.apache.kafka.streams.state.StoreSupplier;
import org.apache.kafka.streams.state.TimestampedBytesStore;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;
import org.apache.kafka.streams.state.internals.RocksDbIndexedTimeOrderedWindowBytesStoreSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store that lives in Tidemark, or in RocksDB if it has no changelog of its own. Streams tells
 * that only at {@code init}. Such a store cannot be given a changelog later: that would start
 * empty.
 */
public final class LocalFallbackStore extends ForwardingProxy<StateStore> {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFallbackStore.class);
  private static final String MOCK_CONTEXT =
      "org.apache.kafka.streams.processor.api.MockProcessorContext";

  private final StoreSpec spec;
  private final StoreSupplier<? extends StateStore> stock;

  private LocalFallbackStore(RemoteStore remote, StoreSupplier<? extends StateStore> stock) {
    super(remote);
    this.spec = remote.spec;
    this.stock = stock;
  }

  /** {@code stock} is the supplier that the job would use without Tidemark. */
  @SuppressWarnings("unchecked")
  public static <S extends StateStore> S of(
      Class<?> type, Supplier<RemoteStore> remote, StoreSupplier<S> stock) {
    if (CallStack.isInTestDriver()) {
      return stock.get();
    }
    var store = new LocalFallbackStore(remote.get(), stock);
    BuiltStores.add(store.spec);
    // Without the marker interface Streams strips the timestamps.
    return (S)
        (store.spec.timestamped() ? store.as(type, TimestampedBytesStore.class) : store.as(type));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    if (method.getName().equals("init") && inner instanceof RemoteStore) {
      BuiltStores.remove(spec);
      var why = whyLocal((StateStoreContext) args[0]);
      if (why != null) {
        fallBack((StateStore) args[1], why);
        if (args[0] instanceof ProcessorContextImpl task) {
          new StoreFolders(task.stateDir(), spec.name()).markLocal();
        }
      }
    }
    return forward(method, args);
  }

  /** Null if it can live in Tidemark. */
  private String whyLocal(StateStoreContext storeContext) {
    // In some versions a processor's unit test has an internal context too, whose methods throw.
    if (!(storeContext instanceof InternalProcessorContext<?, ?> context)
        || context.getClass().getName().startsWith(MOCK_CONTEXT)) {
      return "it belongs to no task";
    }
    if (CopyContext.rehearsed(storeContext, spec.name()) != null) {
      return null;
    }
    if (context.taskType() == TaskType.GLOBAL) {
      return "it is global";
    }
    var topic = context.changelogFor(spec.name());
    if (topic == null) {
      return "its logging is off";
    }
    var own = ProcessorContextUtils.changelogFor(storeContext, spec.name(), true);
    return topic.equals(own) ? null : "its source topic is its changelog";
  }

  private void fallBack(StateStore root, String why) {
    var cache = StoreLayers.recordCache(root);
    if (cache != null && spec.layout() != RowLayout.KEY_VALUE) {
      alignSegments(cache, why);
    }
    inner = stock.get();
    var threadContext = ThreadContext.current();
    if (threadContext == null || threadContext.worker.localStores.add(spec.name())) {
      warnLocal(spec.name(), why);
    }
  }

  public static void warnLocal(String store, String why) {
    LOG.warn("The store {} stays local, in RocksDB: {}", store, why);
  }

  /**
   * The record cache merges its rows with the store's by segment first. It was built for Tidemark's
   * single segment, and must now use RocksDB's.
   */
  private void alignSegments(StateStore cache, String why) {
    // That store is ordered by time, and needs another kind of cache.
    if (stock instanceof RocksDbIndexedTimeOrderedWindowBytesStoreSupplier) {
      throw cannotFallBack(why);
    }
    long segmentMs =
        stock instanceof WindowBytesStoreSupplier windows
            ? windows.segmentIntervalMs()
            : spec.segmentMs();
    StoreLayers.setSegmentInterval(cache, segmentMs);
  }

  private StreamsException cannotFallBack(String why) {
    return new StreamsException(
        "The store %s cannot live in Tidemark, since %s. Keep it local, with Materialized.withStoreType(BuiltInDslStoreSuppliers.ROCKS_DB)"
            .formatted(spec.name(), why));
  }
}

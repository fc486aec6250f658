package dev.tidemark.flink.sync;

import dev.tidemark.flink.prefetch.Prefetcher;
import dev.tidemark.flink.rows.SerializedKey;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeutils.TypeSerializer;

/**
 * What a subtask's synchronous states share.
 *
 * @param currentKey gives null until a key has been set
 */
public record SyncContext<K>(
    TypeSerializer<K> keys,
    int maxParallelism,
    Supplier<SerializedKey> currentKey,
    Prefetcher<K> prefetcher) {}

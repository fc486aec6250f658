package dev.tidemark.flink.internals;

import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.fs.Path;
import org.apache.flink.runtime.state.CheckpointMetadataOutputStream;
import org.apache.flink.runtime.state.filesystem.FsCheckpointStorageAccess;
import org.apache.flink.runtime.state.ttl.TtlAwareSerializerSnapshot;
import org.apache.flink.runtime.state.ttl.TtlAwareSerializerSnapshotWrapper;
import org.apache.flink.runtime.state.ttl.TtlStateFactory;

/** The calls that differ between the jars, as Flink 2 has them. */
public final class VersionedCalls {
  /** The releases on which this jar is tested. */
  static final List<String> RELEASES = List.of("2.2", "2.3");

  private VersionedCalls() {}

  public static Path checkpointsDirectory(FsCheckpointStorageAccess storage) {
    return storage.getCheckpointsDirectory();
  }

  /** Only Flink 2.2.2, 2.3.1 and later patches have this method, and only they call ours. */
  public static Path exclusiveDirectory(CheckpointMetadataOutputStream metadata) {
    return metadata.getExclusiveCheckpointDir();
  }

  /** Whether it is the wrapper that lets a state gain or lose a TTL, and says that it has one. */
  public static boolean isWrapperWithTtl(TypeSerializerSnapshot<?> row) {
    return row instanceof TtlAwareSerializerSnapshot<?> wrapper && wrapper.isTtlEnabled();
  }

  /** Whether a value that gains or loses a TTL can be rewritten for its new serializer. */
  public static <T> TypeSerializerSchemaCompatibility<T> fitAcrossTtl(
      TypeSerializerSnapshot<?> wanted, TypeSerializerSnapshot<?> stored) {
    return withoutTtl(wanted).resolveSchemaCompatibility(withoutTtl(stored)).isIncompatible()
        ? TypeSerializerSchemaCompatibility.incompatible()
        : TypeSerializerSchemaCompatibility.compatibleAfterMigration();
  }

  /** In Flink's wrapper, which a stored one may have already. */
  @SuppressWarnings("unchecked")
  private static TypeSerializerSnapshot<Object> withoutTtl(TypeSerializerSnapshot<?> value) {
    if (value instanceof TtlStateFactory.TtlSerializerSnapshot<?> timeAndValue) {
      return withoutTtl(timeAndValue.getNestedSerializerSnapshots()[1]);
    }
    return new TtlAwareSerializerSnapshotWrapper<>((TypeSerializerSnapshot<Object>) value)
        .getTtlAwareSerializerSnapshot();
  }
}

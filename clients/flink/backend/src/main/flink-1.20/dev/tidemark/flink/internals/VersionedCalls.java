package dev.tidemark.flink.internals;

import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.fs.Path;
import org.apache.flink.runtime.state.CheckpointMetadataOutputStream;
import org.apache.flink.runtime.state.filesystem.FsCheckpointStorageAccess;

/** The calls that differ between the jars, as Flink 1.20 has them. */
public final class VersionedCalls {
  /** The releases on which this jar is tested. */
  static final List<String> RELEASES = List.of("1.20");

  private static final PrivateField CHECKPOINTS =
      new PrivateField(FsCheckpointStorageAccess.class, "checkpointsDirectory");

  private VersionedCalls() {}

  public static Path checkpointsDirectory(FsCheckpointStorageAccess storage) {
    return (Path) CHECKPOINTS.get(storage);
  }

  /** Flink 1.20's streams name none. */
  public static Path exclusiveDirectory(CheckpointMetadataOutputStream metadata) {
    return null;
  }

  /** Flink 1.20 has no wrapper that lets a state gain or lose a TTL. */
  public static boolean isWrapperWithTtl(TypeSerializerSnapshot<?> row) {
    return false;
  }

  /** So the job's serializer is asked about the one with the TTL, and Flink's own all refuse. */
  @SuppressWarnings("unchecked")
  public static <T> TypeSerializerSchemaCompatibility<T> fitAcrossTtl(
      TypeSerializerSnapshot<?> wanted, TypeSerializerSnapshot<?> stored) {
    var fit =
        ((TypeSerializerSnapshot<T>) wanted)
            .resolveSchemaCompatibility((TypeSerializerSnapshot<T>) stored);
    return fit.isIncompatible()
        ? fit
        : TypeSerializerSchemaCompatibility.compatibleAfterMigration();
  }
}

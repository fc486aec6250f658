package dev.tidemark.flink.internals;

import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.fs.Path;
import org.apache.flink.runtime.state.CheckpointMetadataOutputStream;
import org.apache.flink.runtime.state.filesystem.FsCheckpointStorageAccess;
import org.apache.flink.util.StateMigrationException;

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

  /** So it refuses such a change on every backend. */
  public static <T> TypeSerializerSchemaCompatibility<T> fitAcrossTtl(
      TypeSerializerSnapshot<?> wanted, TypeSerializerSnapshot<?> stored) {
    var message = "Flink 1.20 cannot add a TTL to a state or remove one: use a new state";
    throw new IllegalStateException(message, new StateMigrationException(message));
  }
}

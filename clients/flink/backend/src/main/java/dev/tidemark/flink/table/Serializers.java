package dev.tidemark.flink.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.util.StateMigrationException;

/**
 * Compares a job's serializers with those that wrote its rows.
 *
 * <p>Only the job's own serializer is asked whether it fits. A reconfigured one may answer for the
 * original, as that of an enum does.
 */
public final class Serializers {
  private Serializers() {}

  /**
   * For a part of rows' keys, which cannot be migrated: a serializer that writes the same bytes as
   * all earlier ones.
   */
  public static <T> TypeSerializer<T> forKeys(
      String what, TypeSerializer<T> wanted, List<TypeSerializerSnapshot<T>> earlier)
      throws StateMigrationException {
    TypeSerializer<T> chosen = null;
    for (var snapshot : earlier) {
      var reader =
          reader(wanted, wanted.snapshotConfiguration().resolveSchemaCompatibility(snapshot));
      if (reader == null) {
        throw new StateMigrationException(
            "the new %s (%s) must be compatible with the old one, without a migration"
                .formatted(what, wanted));
      } else if (chosen == null) {
        chosen = reader;
      } else if (!chosen.equals(reader) && !areSame(chosen, reader)) {
        throw new StateMigrationException(
            "earlier subtasks differ in their %s, so one cannot take over from them: restore at the old parallelism"
                .formatted(what));
      }
    }
    return chosen == null ? wanted : chosen;
  }

  /** The form of {@code wanted} that reads the old bytes as they are. Null if there is none. */
  static <T> TypeSerializer<T> reader(
      TypeSerializer<T> wanted, TypeSerializerSchemaCompatibility<T> fit) {
    if (fit.isCompatibleWithReconfiguredSerializer()) {
      return fit.getReconfiguredSerializer();
    }
    return fit.isCompatibleAsIs() ? wanted : null;
  }

  /** Stricter than {@code equals}, which leaves out how a POJO's subclasses are written. */
  static boolean areSame(TypeSerializer<?> one, TypeSerializer<?> other) {
    return one == other
        || bytes(one.snapshotConfiguration()).equals(bytes(other.snapshotConfiguration()));
  }

  static ByteBuffer bytes(TypeSerializerSnapshot<?> snapshot) {
    var out = new DataOutputSerializer(256);
    try {
      TypeSerializerSnapshot.writeVersionedSnapshot(out, snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.wrapAsByteBuffer();
  }
}

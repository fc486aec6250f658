package dev.tidemark.flink.table;

import static org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshotReadersWriters.CURRENT_STATE_META_INFO_SNAPSHOT_VERSION;

import java.io.IOException;
import java.util.Arrays;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.state.RegisteredStateMetaInfoBase;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshotReadersWriters;

/**
 * Saves the serializers of a state that the job has not registered, so that they still describe its
 * old rows.
 *
 * <p>Flink writes a snapshot under the present version of its class, which is wrong if only the
 * version tells the format. A new snapshot of the restored serializer is right then, but wrong for
 * Avro, where it names the present schema. So that is taken only if the first proves to be wrong.
 */
final class RestoredMeta {
  private RestoredMeta() {}

  static StateMetaInfoSnapshot toSave(StateMetaInfoSnapshot restored, ClassLoader userCode) {
    StateMetaInfoSnapshot renewed;
    byte[] meaning;
    try {
      renewed = renew(restored);
      meaning = bytes(renewed);
    } catch (IOException | RuntimeException classesAreGone) {
      // A state that the job has given up must not fail its checkpoints.
      return restored;
    }
    try {
      var readBack =
          StateMetaInfoSnapshotReadersWriters.getReader(CURRENT_STATE_META_INFO_SNAPSHOT_VERSION)
              .readStateMetaInfoSnapshot(new DataInputDeserializer(bytes(restored)), userCode);
      return Arrays.equals(meaning, bytes(renew(readBack))) ? readBack : renewed;
    } catch (IOException | RuntimeException cannotBeWrittenAfterARead) {
      return renewed;
    }
  }

  private static StateMetaInfoSnapshot renew(StateMetaInfoSnapshot meta) {
    return RegisteredStateMetaInfoBase.fromMetaInfoSnapshot(meta).snapshot();
  }

  private static byte[] bytes(StateMetaInfoSnapshot meta) throws IOException {
    var out = new DataOutputSerializer(256);
    StateMetaInfoSnapshotReadersWriters.getWriter().writeStateMetaInfoSnapshot(meta, out);
    return out.getCopyOfBuffer();
  }
}

package dev.tidemark.flink.comparison;

import java.io.IOException;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/** Writes a count plus its own version, so that each new version needs a migration. */
public final class CountSerializer extends TypeSerializer<Long> {
  private static final long serialVersionUID = 1;
  private final int version;

  CountSerializer(int version) {
    this.version = version;
  }

  @Override
  public void serialize(Long count, DataOutputView out) throws IOException {
    out.writeLong(count + version);
  }

  @Override
  public Long deserialize(DataInputView in) throws IOException {
    return in.readLong() - version;
  }

  @Override
  public Long deserialize(Long reuse, DataInputView in) throws IOException {
    return deserialize(in);
  }

  @Override
  public boolean isImmutableType() {
    return true;
  }

  @Override
  public TypeSerializer<Long> duplicate() {
    return this;
  }

  @Override
  public Long createInstance() {
    return 0L;
  }

  @Override
  public Long copy(Long count) {
    return count;
  }

  @Override
  public Long copy(Long count, Long reuse) {
    return count;
  }

  @Override
  public void copy(DataInputView in, DataOutputView out) throws IOException {
    out.write(in, Long.BYTES);
  }

  @Override
  public int getLength() {
    return Long.BYTES;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CountSerializer it && it.version == version;
  }

  @Override
  public int hashCode() {
    return version;
  }

  @Override
  public TypeSerializerSnapshot<Long> snapshotConfiguration() {
    var snapshot = new Snapshot();
    snapshot.version = version;
    return snapshot;
  }

  public static final class Snapshot implements TypeSerializerSnapshot<Long> {
    private int version;

    @Override
    public int getCurrentVersion() {
      return 1;
    }

    @Override
    public void writeSnapshot(DataOutputView out) throws IOException {
      out.writeInt(version);
    }

    @Override
    public void readSnapshot(int format, DataInputView in, ClassLoader userCode)
        throws IOException {
      version = in.readInt();
    }

    @Override
    public TypeSerializer<Long> restoreSerializer() {
      return new CountSerializer(version);
    }

    @Override
    public TypeSerializerSchemaCompatibility<Long> resolveSchemaCompatibility(
        TypeSerializerSnapshot<Long> old) {
      return ((Snapshot) old).version == version
          ? TypeSerializerSchemaCompatibility.compatibleAsIs()
          : TypeSerializerSchemaCompatibility.compatibleAfterMigration();
    }
  }
}

package dev.tidemark.flink.table;

import static org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshotReadersWriters.CURRENT_STATE_META_INFO_SNAPSHOT_VERSION;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshotSerializationUtil;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataInputViewStreamWrapper;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.state.KeyedBackendSerializationProxy;
import org.apache.flink.runtime.state.RegisteredStateMetaInfoBase;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshotReadersWriters;

/**
 * The serializers of a restored state, with the very bytes that described its rows. Those are saved
 * again until the job registers the state.
 *
 * <p>Flink writes a snapshot only from its object, under the present version of its class. So the
 * original bytes go with it as options, which other backends pass over.
 */
public final class RestoredMeta extends StateMetaInfoSnapshot {
  /** With a number, the option that has one piece of the original. It is stored data. */
  private static final String ORIGINAL = "tidemark.original.";

  /** Flink writes an option in up to 64 KiB of UTF-8. */
  private static final int PIECE_CHARS = 32_000;

  /** One char for each byte. */
  final String original;

  private final ClassLoader userCode;

  private RestoredMeta(StateMetaInfoSnapshot meta, String original, ClassLoader userCode) {
    super(
        meta.getName(),
        meta.getBackendStateType(),
        meta.getOptionsImmutable(),
        meta.getSerializerSnapshotsImmutable());
    this.original = original;
    this.userCode = userCode;
  }

  /** Reads {@code header}, and returns its states. */
  public static List<RestoredMeta> readAll(
      KeyedBackendSerializationProxy<?> header, DataInputView in, ClassLoader userCode)
      throws IOException {
    var copy = new ByteArrayOutputStream();
    header.read(
        new DataInputViewStreamWrapper(
            new InputStream() {
              @Override
              public int read() throws IOException {
                int next = in.readUnsignedByte();
                copy.write(next);
                return next;
              }
            }));
    // Only a second reading tells where each state begins. A version and a flag come first.
    var text = copy.toString(StandardCharsets.ISO_8859_1);
    var again = input(text);
    again.skipBytesToRead(Integer.BYTES + 1);
    TypeSerializerSnapshotSerializationUtil.readSerializerSnapshot(again, userCode);
    var states = new ArrayList<RestoredMeta>();
    for (int left = again.readShort(); left > 0; left--) {
      int start = again.getPosition();
      var options = parse(again, userCode).getOptionsImmutable();
      var kept = new StringBuilder();
      for (int piece = 0; options.containsKey(ORIGINAL + piece); piece++) {
        kept.append(options.get(ORIGINAL + piece));
      }
      var original = kept.isEmpty() ? text.substring(start, again.getPosition()) : kept.toString();
      states.add(new RestoredMeta(parse(input(original), userCode), original, userCode));
    }
    return states;
  }

  /** What to give Flink to write, for any state. */
  public static StateMetaInfoSnapshot toSave(StateMetaInfoSnapshot meta) {
    if (!(meta instanceof RestoredMeta restored)) {
      return meta;
    }
    var options = new HashMap<>(meta.getOptionsImmutable());
    var original = restored.original;
    for (int at = 0; at < original.length(); at += PIECE_CHARS) {
      options.put(
          ORIGINAL + at / PIECE_CHARS,
          original.substring(at, Math.min(original.length(), at + PIECE_CHARS)));
    }
    return new StateMetaInfoSnapshot(
        meta.getName(),
        meta.getBackendStateType(),
        options,
        restored.forOtherBackends().getSerializerSnapshotsImmutable());
  }

  /**
   * The snapshot that was read is wrong if only its version tells the format. A new one of the
   * restored serializer is wrong for Avro, where it names the present schema. So that is taken only
   * if the first proves to be wrong.
   */
  private StateMetaInfoSnapshot forOtherBackends() {
    StateMetaInfoSnapshot renewed;
    String meaning;
    try {
      renewed = renew(this);
      meaning = text(renewed);
    } catch (IOException | RuntimeException classesAreGone) {
      // A state that the job has given up must not fail its checkpoints.
      return this;
    }
    try {
      var readBack = parse(input(text(this)), userCode);
      return meaning.equals(text(renew(readBack))) ? readBack : renewed;
    } catch (IOException | RuntimeException cannotBeWrittenAfterARead) {
      return renewed;
    }
  }

  private static StateMetaInfoSnapshot renew(StateMetaInfoSnapshot meta) {
    return RegisteredStateMetaInfoBase.fromMetaInfoSnapshot(meta).snapshot();
  }

  private static DataInputDeserializer input(String text) {
    return new DataInputDeserializer(text.getBytes(StandardCharsets.ISO_8859_1));
  }

  private static StateMetaInfoSnapshot parse(DataInputView in, ClassLoader userCode)
      throws IOException {
    return StateMetaInfoSnapshotReadersWriters.getReader(CURRENT_STATE_META_INFO_SNAPSHOT_VERSION)
        .readStateMetaInfoSnapshot(in, userCode);
  }

  private static String text(StateMetaInfoSnapshot meta) throws IOException {
    var out = new DataOutputSerializer(256);
    StateMetaInfoSnapshotReadersWriters.getWriter().writeStateMetaInfoSnapshot(meta, out);
    return new String(out.getCopyOfBuffer(), StandardCharsets.ISO_8859_1);
  }
}

package dev.tidemark.example.flink.payments;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/** A split of the input, and how far it has been read. */
final class Lane implements SourceSplit {
  final int number;
  long position;

  Lane(int number, long position) {
    this.number = number;
    this.position = position;
  }

  @Override
  public String splitId() {
    return String.valueOf(number);
  }

  /** For anything that can be written as lanes. */
  static <T> SimpleVersionedSerializer<T> serializer(
      Function<T, List<Lane>> toLanes, Function<List<Lane>, T> fromLanes) {
    return new SimpleVersionedSerializer<>() {
      @Override
      public int getVersion() {
        return 1;
      }

      @Override
      public byte[] serialize(T value) {
        var lanes = toLanes.apply(value);
        var bytes = ByteBuffer.allocate(lanes.size() * (Integer.BYTES + Long.BYTES));
        lanes.forEach(lane -> bytes.putInt(lane.number).putLong(lane.position));
        return bytes.array();
      }

      @Override
      public T deserialize(int version, byte[] serialized) {
        var lanes = new ArrayList<Lane>();
        for (var bytes = ByteBuffer.wrap(serialized); bytes.hasRemaining(); ) {
          lanes.add(new Lane(bytes.getInt(), bytes.getLong()));
        }
        return fromLanes.apply(lanes);
      }
    };
  }
}

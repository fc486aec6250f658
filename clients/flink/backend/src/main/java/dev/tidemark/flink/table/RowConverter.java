package dev.tidemark.flink.table;

import dev.tidemark.flink.rows.Codec;
import dev.tidemark.flink.rows.Shape;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.ttl.TtlTimeProvider;
import org.apache.flink.runtime.state.ttl.TtlValue;
import org.apache.flink.util.FlinkRuntimeException;
import org.apache.flink.util.StateMigrationException;

/** Rewrites the values of one schema's rows for another serializer, on one thread. */
final class RowConverter {
  private final Schema source;
  private final Shape shape;
  private final TypeSerializer<Object> from;
  private final TypeSerializer<Object> to;
  private final boolean toTtl;
  private final TtlTimeProvider clock;
  private final Codec codec = new Codec();

  /** {@code values} is the new serializer of the whole state. */
  RowConverter(Schema source, TypeSerializer<?> values, boolean toTtl, TtlTimeProvider clock) {
    this.source = source;
    this.toTtl = toTtl;
    this.clock = clock;
    shape = Shape.of(source.meta());
    from = shape.rowSerializer(source.values().restoreSerializer());
    to = shape.rowSerializer(values);
  }

  /** Null if the row is to be deleted: without a TTL, a value state has no row for null. */
  byte[] convert(byte[] row) {
    return shape.mapItems(row, this::convertItem);
  }

  private byte[] convertItem(byte[] row) {
    try {
      var value = codec.readValue(shape, from, row);
      if (toTtl && !source.hasTtl()) {
        // A map's null needs a time too, or Flink takes the entry for absent.
        value = new TtlValue<>(value, clock.currentTimestamp());
      } else if (!toTtl && source.hasTtl() && value != null) {
        value = ((TtlValue<?>) value).getUserValue();
      }
      return value == null && shape == Shape.VALUE ? null : codec.value(shape, to, value);
    } catch (RuntimeException e) {
      var message =
          "could not migrate the state %s: %s"
              .formatted(
                  source.meta().getName(),
                  shape.isNull(row)
                      ? "it has a null, which its serializer cannot write with a TTL"
                      : e);
      throw new FlinkRuntimeException(message, new StateMigrationException(message, e));
    }
  }
}

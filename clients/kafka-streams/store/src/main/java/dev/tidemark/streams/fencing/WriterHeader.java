package dev.tidemark.streams.fencing;

import dev.tidemark.streams.rows.Varints;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * The header that names the owner who wrote a changelog record: docs/internals/kafka-rows.md.
 *
 * @param log tells the topic from others, whose offsets mean nothing here. Mirrors keep headers.
 * @param since the changelog's end at the owner's open. Unlike the epoch, it rises from one owner
 *     to the next even if the job has moved to another cluster.
 * @param expected the record's offset, unless another writer's records have just come before it
 */
public record WriterHeader(int log, long since, long epoch, long expected) {
  /** Of a record that counts for nothing if it comes after one of a later owner. */
  public static final String UNFENCED = "tidemark";

  /** Of a record that always counts, since its transaction may have committed input. */
  public static final String FENCED = "tidemark-fenced";

  private static final Comparator<WriterHeader> OWNER_ORDER =
      Comparator.comparingLong(WriterHeader::since).thenComparingLong(WriterHeader::epoch);

  public boolean isBefore(WriterHeader other) {
    return OWNER_ORDER.compare(this, other) < 0;
  }

  public WriterHeader expecting(long offset) {
    return new WriterHeader(log, since, epoch, offset);
  }

  public ProducerRecord<byte[], byte[]> addTo(ProducerRecord<byte[], byte[]> record, String name) {
    var first = Varints.encode(since, false);
    var second = Varints.encode(epoch, false);
    var third = Varints.encode(expected - since, true);
    var value = ByteBuffer.allocate(Integer.BYTES + first.length + second.length + third.length);
    return withHeader(record, name, value.putInt(log).put(first).put(second).put(third).array());
  }

  /** A copy of {@code record}, since Streams may share the record's own headers. */
  static ProducerRecord<byte[], byte[]> withHeader(
      ProducerRecord<byte[], byte[]> record, String name, byte[] value) {
    var copy =
        new ProducerRecord<>(
            record.topic(),
            record.partition(),
            record.timestamp(),
            record.key(),
            record.value(),
            List.of(record.headers().toArray()));
    copy.headers().add(name, value);
    return copy;
  }

  /**
   * Whether {@code record} begins a transaction, and is not its owner's first. A marker then lies
   * between it and that owner's last record.
   */
  public static boolean followsMarker(ConsumerRecord<byte[], byte[]> record, int log) {
    var writer = of(record, FENCED, log);
    return writer != null && writer.expected > writer.since;
  }

  /** Under either name. */
  public static WriterHeader ofAny(ConsumerRecord<byte[], byte[]> record, int log) {
    var unfenced = of(record, UNFENCED, log);
    return unfenced != null ? unfenced : of(record, FENCED, log);
  }

  /** Null if {@code record} has none that was written to the topic {@code log}. */
  static WriterHeader of(ConsumerRecord<byte[], byte[]> record, String name, int log) {
    var header = record.headers().lastHeader(name);
    var value = header == null ? null : header.value();
    if (value == null) {
      return null;
    }
    int second = Varints.end(value, Integer.BYTES);
    int third = Varints.end(value, second);
    if (Varints.end(value, third) < 0 || ByteBuffer.wrap(value).getInt() != log) {
      return null;
    }
    long since = Varints.value(value, Integer.BYTES, false);
    long expected = since + Varints.value(value, third, true);
    return since > record.offset()
        ? null
        : new WriterHeader(log, since, Varints.value(value, second, false), expected);
  }
}

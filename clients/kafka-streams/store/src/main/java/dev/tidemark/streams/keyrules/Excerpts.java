package dev.tidemark.streams.keyrules;

import static dev.tidemark.streams.keyrules.Constants.EXCERPT_BYTES;

import dev.tidemark.client.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;

/** Cuts a miss down to what a search for a rule looks at, which is all that is kept of it. */
public final class Excerpts {
  /** The objects of a header. */
  public static final int HEADER_BYTES = 96;

  private Excerpts() {}

  public static <S> KeyRules.Miss<S> of(KeyRules.Miss<S> miss) {
    return new KeyRules.Miss<>(of(miss.record()), miss.key(), of(miss.rows()));
  }

  /** The start, and as much of the end as a field may be counted from. */
  private static byte[] of(byte[] bytes) {
    if (bytes == null || bytes.length <= EXCERPT_BYTES) {
      return bytes;
    }
    var excerpt = Arrays.copyOf(bytes, EXCERPT_BYTES);
    int last = FieldLocator.MAX_OFFSET;
    System.arraycopy(bytes, bytes.length - last, excerpt, EXCERPT_BYTES - last, last);
    return excerpt;
  }

  /** The headers together have one excerpt's room. Those that do not fit are left out. */
  private static ConsumerRecord<byte[], byte[]> of(ConsumerRecord<byte[], byte[]> record) {
    var headers = new RecordHeaders();
    long room = EXCERPT_BYTES;
    for (var header : record.headers()) {
      var value = header.value();
      long bytes = HEADER_BYTES + header.key().length() + (value == null ? 0 : value.length);
      if (bytes <= room) {
        room -= bytes;
        headers.add(header);
      }
    }
    return new ConsumerRecord<>(
        record.topic(),
        record.partition(),
        record.offset(),
        record.timestamp(),
        record.timestampType(),
        record.serializedKeySize(),
        record.serializedValueSize(),
        of(record.key()),
        of(record.value()),
        headers,
        Optional.empty());
  }

  /** Each store's rows are taken until they fill one excerpt. */
  private static <S> Map<S, List<Row>> of(Map<S, List<Row>> rows) {
    var excerpts = new LinkedHashMap<S, List<Row>>();
    rows.forEach(
        (store, all) -> {
          var taken = new ArrayList<Row>();
          for (int room = EXCERPT_BYTES; room > 0 && taken.size() < all.size(); ) {
            var row = all.get(taken.size());
            taken.add(row.withValue(of(row.value)));
            room -= row.sizeBytes();
          }
          excerpts.put(store, taken);
        });
    return excerpts;
  }
}

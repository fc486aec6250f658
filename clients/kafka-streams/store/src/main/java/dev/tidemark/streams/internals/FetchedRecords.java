package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.internals.AbstractFetch;
import org.apache.kafka.clients.consumer.internals.CompletedFetch;
import org.apache.kafka.clients.consumer.internals.FetchBuffer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.Utils;

/**
 * Copies the records that a consumer has fetched and not yet returned. It reads the fetched bytes
 * through a cursor of its own, and changes nothing in the consumer.
 *
 * <p>They are only hints: a poll may return others first, and never those of aborted transactions.
 */
public final class FetchedRecords {
  private static final Method IN_LINE = method(FetchBuffer.class, "nextInLineFetch");
  private static final Field QUEUED = field(FetchBuffer.class, "completedFetches");
  private static final Field SOURCE = field(CompletedFetch.class, "partition");
  private static final Field DATA = field(CompletedFetch.class, "partitionData");
  private static final Field POSITION = field(CompletedFetch.class, "nextFetchOffset");
  private static final Method RECORDS = method(PartitionData.class, "records");

  // These classes have changed their packages between versions.
  private static final Class<?> BATCH = field(CompletedFetch.class, "currentBatch").getType();
  private static final Class<?> RECORD = field(CompletedFetch.class, "lastRecord").getType();
  private static final Class<?> BUFFERS =
      field(CompletedFetch.class, "decompressionBufferSupplier").getType();
  private static final Method BATCHES =
      method(Members.type(BATCH.getPackageName() + ".Records"), "batches");
  private static final Method LAST_OFFSET = method(BATCH, "lastOffset");
  private static final Method IS_CONTROL = method(BATCH, "isControlBatch");
  private static final Method ITERATE = method(BATCH, "streamingIterator", BUFFERS);
  private static final Method OFFSET = method(RECORD, "offset");
  private static final Method TIMESTAMP = method(RECORD, "timestamp");
  private static final Method KEY = method(RECORD, "key");
  private static final Method VALUE = method(RECORD, "value");
  private static final Method HEADERS = method(RECORD, "headers");

  private final FetchBuffer fetches;
  private final Object buffers = call(method(BUFFERS, "create"), null);

  private FetchedRecords(FetchBuffer fetches) {
    this.fetches = fetches;
  }

  /** Empty if the job's wrapper hides Kafka's consumer. */
  public static Optional<FetchedRecords> of(Consumer<?, ?> consumer) {
    var layers = List.<Class<?>>of(Consumer.class, AbstractFetch.class, FetchBuffer.class);
    var found = Wrappers.find(consumer, FetchBuffer.class, layers);
    return found.size() == 1 ? Optional.of(new FetchedRecords(found.get(0))) : Optional.empty();
  }

  /** Up to {@code limit} records in all, in a list for each partition. None is empty. */
  public List<List<ConsumerRecord<byte[], byte[]>>> next(int limit) {
    var waiting = new ArrayList<Object>((Collection<?>) get(QUEUED, fetches));
    waiting.add(0, call(IN_LINE, fetches));
    var found = new ArrayList<List<ConsumerRecord<byte[], byte[]>>>();
    for (int at = 0; at < waiting.size() && limit > 0; at++) {
      if (waiting.get(at) instanceof CompletedFetch fetch && !fetch.isConsumed()) {
        var records = read(fetch, limit);
        limit -= records.size();
        found.add(records);
      }
    }
    found.removeIf(List::isEmpty);
    return found;
  }

  private List<ConsumerRecord<byte[], byte[]>> read(CompletedFetch fetch, int limit) {
    var copies = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    var source = (TopicPartition) get(SOURCE, fetch);
    long position = (long) get(POSITION, fetch);
    var bytes = call(RECORDS, get(DATA, fetch));
    for (var batch : bytes == null ? List.of() : (Iterable<?>) call(BATCHES, bytes)) {
      if (copies.size() == limit) {
        break;
      } else if ((long) call(LAST_OFFSET, batch) < position || (boolean) call(IS_CONTROL, batch)) {
        continue;
      }
      var records = (Iterator<?>) call(ITERATE, batch, buffers);
      try {
        while (copies.size() < limit && records.hasNext()) {
          var record = records.next();
          if ((long) call(OFFSET, record) >= position) {
            copies.add(copy(source, record));
          }
        }
      } finally {
        Utils.closeQuietly((AutoCloseable) records, "a batch");
      }
    }
    return copies;
  }

  private static ConsumerRecord<byte[], byte[]> copy(TopicPartition source, Object record) {
    return new ConsumerRecord<>(
        source.topic(),
        source.partition(),
        (long) call(OFFSET, record),
        (long) call(TIMESTAMP, record),
        TimestampType.CREATE_TIME,
        ConsumerRecord.NULL_SIZE,
        ConsumerRecord.NULL_SIZE,
        Utils.toNullableArray((ByteBuffer) call(KEY, record)),
        Utils.toNullableArray((ByteBuffer) call(VALUE, record)),
        new RecordHeaders((Header[]) call(HEADERS, record)),
        Optional.empty());
  }
}

package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.internals.ConsumerNetworkClient;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * The header of a record batch, as a broker stores it. A consumer shows neither markers nor
 * producers, so these are read from its fetch responses.
 *
 * @param records fewer than its offsets if log compaction has removed some. A marker counts as one.
 */
public record BatchHeader(long start, long end, int records, long producer) {
  // Where the fields are in Kafka's message format 2.
  private static final int LENGTH = 8;
  private static final int MAGIC = 16;
  private static final int LAST_OFFSET_DELTA = 23;
  private static final int PRODUCER = 43;
  private static final int RECORDS = 57;
  private static final int BYTES = 61;

  /**
   * From now on the polls of {@code consumer} add all that they fetch to {@code fetched}. Returns
   * false if the job's wrapper hides Kafka's consumer.
   */
  public static boolean collect(Consumer<?, ?> consumer, Collection<BatchHeader> fetched) {
    var layers = List.<Class<?>>of(Consumer.class, ConsumerNetworkClient.class);
    var found = Wrappers.find(consumer, ConsumerNetworkClient.class, layers);
    if (found.size() != 1) {
      return false;
    }
    var requests = found.get(0);
    var network = field(requests.getClass(), "client");
    var tap =
        new ForwardingProxy<>((KafkaClient) get(network, requests)) {
          @Override
          public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
            var result = forward(method, args);
            if (method.getName().equals("poll")) {
              ((List<?>) result).forEach(each -> parse((ClientResponse) each, fetched));
            }
            return result;
          }
        };
    set(network, requests, tap.as(KafkaClient.class));
    return true;
  }

  private static void parse(ClientResponse response, Collection<BatchHeader> into) {
    if (response.responseBody() instanceof FetchResponse fetch) {
      for (var topic : fetch.data().responses()) {
        for (var partition : topic.partitions()) {
          // Its class is in another package in later versions.
          var records = call(method(partition.getClass(), "records"), partition);
          if (records != null) {
            parse(((ByteBuffer) call(method(records.getClass(), "buffer"), records)).slice(), into);
          }
        }
      }
    }
  }

  /** The last batch may be cut off. The next fetch begins with it. */
  private static void parse(ByteBuffer bytes, Collection<BatchHeader> into) {
    for (int at = 0; at + BYTES <= bytes.limit(); ) {
      int size = LENGTH + Integer.BYTES + bytes.getInt(at + LENGTH);
      if (size <= MAGIC || size > bytes.limit() - at) {
        return;
      }
      if (bytes.get(at + MAGIC) == 2) {
        long start = bytes.getLong(at);
        long end = start + bytes.getInt(at + LAST_OFFSET_DELTA) + 1;
        into.add(
            new BatchHeader(start, end, bytes.getInt(at + RECORDS), bytes.getLong(at + PRODUCER)));
      }
      at += size;
    }
  }
}

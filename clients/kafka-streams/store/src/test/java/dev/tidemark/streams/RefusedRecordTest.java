package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.thread.ConsumerWrapper;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.ErrorHandlerContext;
import org.apache.kafka.streams.errors.ProductionExceptionHandler;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Input is not committed if its write is not in the changelog, whatever the job's handler says. */
class RefusedRecordTest {
  private final String job = DevCluster.newJob();

  public static final class Continues implements ProductionExceptionHandler {
    @Override
    public Response handleError(
        ErrorHandlerContext context, ProducerRecord<byte[], byte[]> record, Exception error) {
      return Response.resume();
    }

    @Override
    public void configure(Map<String, ?> props) {}
  }

  /** The record cache sends the write only in the commit itself, so no poll comes between. */
  @ParameterizedTest
  @CsvSource({"at_least_once, classic", "at_least_once, streams", "exactly_once_v2, classic"})
  void aRecordThatIsTooLargeStopsTheJobBeforeItsInputIsCommitted(String guarantee, String protocol)
      throws Exception {
    Broker.create(1, job);
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "v".repeat(20_000)));
    var builder = new StreamsBuilder();
    builder.table(job, Materialized.as("s"));
    var settings = new HashMap<String, Object>();
    settings.put("processing.guarantee", guarantee);
    settings.put("group.protocol", protocol);
    settings.put("commit.interval.ms", 100);
    settings.put("producer.max.request.size", 10_000);
    settings.put("production.exception.handler", Continues.class);
    try (var instance = new Instance(builder.build(), Instance.onTidemark(job, settings))) {
      DevCluster.await("the failure", () -> instance.death != null);
      UnsupportedSettingsTest.assertSays("max.request.size", instance.death);
    }
    var offsets = Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata().get();
    // With transactions the offset of the first record is committed before that is taken.
    var committed = offsets.values().stream().map(OffsetAndMetadata::offset).toList();
    assertEquals(guarantee.equals("at_least_once") ? List.of() : List.of(0L), committed);
  }

  @Test
  void afterASendThatTimedOutTheInputIsProcessedAgain() {
    try (var thread = new FakeStreamThread(job, new MemoryChangelog(false), Map.of())) {
      var supplier = TidemarkStores.persistentKeyValueStore("s");
      var store =
          thread.start(
              Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()).build());
      var consumer =
          ConsumerWrapper.around(new MockConsumer<>("none"), thread.threadContext, () -> {});
      thread.writer.nextError = new TimeoutException();
      store.put("k", "v");
      thread.producer.flush();
      assertThrows(CommitFailedException.class, () -> consumer.commitSync(Map.of()));
    }
  }
}

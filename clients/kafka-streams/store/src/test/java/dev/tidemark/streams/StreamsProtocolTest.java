package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.internals.SubscriptionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.StreamsBuilder;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** A job with {@code group.protocol=streams}, on a real broker. */
class StreamsProtocolTest {
  private final String job = DevCluster.newJob();
  private final String out = job + "-out";

  private Instance start() {
    var builder = new StreamsBuilder();
    builder.<String, String>stream(job).groupByKey().reduce(String::concat).toStream().to(out);
    return new Instance(
        builder.build(), Instance.onTidemark(job, Map.of("group.protocol", "streams")));
  }

  private static Object field(Object of, String name) throws Exception {
    var fields =
        ReflectionSupport.findFields(
            of.getClass(), it -> it.getName().equals(name), HierarchyTraversalMode.BOTTOM_UP);
    return ReflectionSupport.tryToReadFieldValue(fields.get(0), of).get();
  }

  /** As the consumer's background thread did in an audit, when it had no tasks. */
  private static void dropSubscription(Instance instance) throws Exception {
    var thread = ((List<?>) field(instance.streams, "threads")).get(0);
    var consumer = field(field(thread, "mainConsumer"), "delegate");
    ((SubscriptionState) field(consumer, "subscriptions")).unsubscribe();
  }

  @Test
  void aThreadWhoseConsumerLosesItsSubscriptionJoinsAgain() throws Exception {
    assumeTrue(StreamsVersion.hasStableStreamsProtocol());
    Broker.create(1, job, out);
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "a"));
    try (var first = start()) {
      first.await("the first output", () -> Broker.committed(out).size() == 1);
      try (var second = start()) {
        second.await("the start", () -> second.streams.state() == State.RUNNING);
        dropSubscription(second);
        first.close();
        Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "b"));
        second.await("the second output", () -> Broker.committed(out).size() == 2);
      }
    }
    assertEquals("ab", Broker.committed(out).get(1).value());
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** A job with {@code group.protocol=streams}, on a real broker. */
class StreamsProtocolTest {
  /** Most of them meet the race. */
  private static final int REJOINS = 12;

  private final String job = DevCluster.newJob();
  private final String out = job + "-out";
  private final AtomicInteger rejoins = new AtomicInteger();

  @Test
  void aThreadThatIsFencedWhileItGivesItsTasksUpJoinsAgain() {
    assumeTrue(StreamsVersion.hasStableStreamsProtocol());
    Broker.create(1, job, out);
    Broker.PRODUCER.send(new ProducerRecord<>(job, "k", "v"));
    var builder = new StreamsBuilder();
    builder.<String, String>stream(job).process(Quitter::new).to(out);
    var props = Instance.onTidemark(job, Map.of("group.protocol", "streams"));
    try (var instance = new Instance(builder.build(), props)) {
      instance.await("the output", () -> Broker.committed(out).size() == 1);
    }
  }

  /** Gives its task up, and spoils the member's epoch just before Streams unsubscribes. */
  private final class Quitter extends ContextualProcessor<String, String, String, String> {
    private boolean quits;

    @Override
    public void process(Record<String, String> record) {
      quits = rejoins.getAndIncrement() < REJOINS;
      if (quits) {
        throw new TaskMigratedException("on purpose");
      }
      context().forward(record);
    }

    @Override
    public void close() {
      if (quits) {
        try {
          spoilEpoch();
        } catch (IllegalAccessException e) {
          throw new AssertionError(e);
        }
      }
    }
  }

  private static void spoilEpoch() throws IllegalAccessException {
    Object at = Thread.currentThread();
    var path =
        "mainConsumer delegate applicationEventHandler networkThread requestManagers"
            + " streamsMembershipManager";
    for (var name : path.split(" ")) {
      at = field(at, name).get(at);
    }
    var membership = ((Optional<?>) at).orElseThrow();
    field(membership, "memberEpoch").setInt(membership, Integer.MAX_VALUE);
  }

  private static Field field(Object of, String name) {
    var fields =
        ReflectionSupport.findFields(
            of.getClass(), it -> it.getName().equals(name), HierarchyTraversalMode.BOTTOM_UP);
    return ReflectionSupport.makeAccessible(fields.get(0));
  }
}

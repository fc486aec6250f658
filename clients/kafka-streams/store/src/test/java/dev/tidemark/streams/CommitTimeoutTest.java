package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit that times out in Kafka's own producer costs no thread, and counts once. */
class CommitTimeoutTest {
  private static final int MAX_BLOCK_MS = 2000;

  /** The call that is to time out next, and a topic that nobody reads. */
  private record Stall(String call, String topic) {}

  private static final AtomicReference<Stall> STALL = new AtomicReference<>();

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";

  /** Its producers hear nothing of the broker for as long as two commits take to time out. */
  public static final class Stalling extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          var stall = STALL.get();
          if (stall != null && method.getName().equals(stall.call)) {
            // A callback runs on the producer's only network thread.
            var hasStalled = new CompletableFuture<Void>();
            inner.send(
                new ProducerRecord<>(stall.topic, new byte[1]),
                (metadata, error) -> {
                  hasStalled.complete(null);
                  var end = new CompletableFuture<Void>();
                  end.completeOnTimeout(null, 5 * MAX_BLOCK_MS / 2, TimeUnit.MILLISECONDS).join();
                });
            hasStalled.join();
            STALL.set(null);
          }
          // So that a failure of this test does not hang it.
          if (method.getName().equals("close")) {
            inner.close(DevCluster.LIMIT.plusSeconds(10));
            return null;
          }
          return forward(method, args);
        }
      }.as(Producer.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sendOffsetsToTransaction", "commitTransaction"})
  void theJobGoesOn(String call) {
    Broker.create(1, in, out, job);
    Map<String, Object> settings =
        Map.of("default.client.supplier", Stalling.class, "producer.max.block.ms", MAX_BLOCK_MS);
    // Streams closes the task between the commit and the next poll.
    var hooks = new Hooks();
    hooks.process = (store, record) -> {};
    hooks.close = store -> store.put("closed", new byte[1]);
    var props = Instance.onTidemark(job, settings);
    try (var instance = new Instance(hooks.topology(in, out), props)) {
      for (var key : new String[] {"before", "during", "after"}) {
        STALL.set(key.equals("during") ? new Stall(call, job) : null);
        Broker.PRODUCER.send(new ProducerRecord<>(in, key, "1"));
        instance.await(
            key,
            () ->
                STALL.get() == null
                    && Broker.committed(out).stream().anyMatch(it -> it.key().equals(key)));
      }
      assertNull(instance.death);
    }
    assertEquals(3, Broker.committed(out).size());
  }

  private static final AtomicReference<String> REFUSAL = new AtomicReference<>();

  /** Reports the next send as Kafka's producer does if the broker has ended its transaction. */
  public static final class Refusing extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          var how = method.getName().equals("send") ? REFUSAL.getAndSet(null) : null;
          if (how == null) {
            return forward(method, args);
          }
          var refusal = new InvalidTxnStateException("on purpose");
          if (how.equals("thrown")) {
            throw new KafkaException("we are in an error state", refusal);
          }
          ((Callback) args[1]).onCompletion(null, refusal);
          return CompletableFuture.failedFuture(refusal);
        }
      }.as(Producer.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"thrown", "called back"})
  void soItDoesIfASendFindsThatTheTransactionHasEnded(String how) {
    Broker.create(1, in, out);
    REFUSAL.set(how);
    var props = Instance.onTidemark(job, Map.of("default.client.supplier", Refusing.class));
    try (var instance = new Instance(new Hooks().topology(in, out), props)) {
      Broker.PRODUCER.send(new ProducerRecord<>(in, "k", "1"));
      instance.await("the output", () -> !Broker.committed(out).isEmpty());
    }
    assertNull(REFUSAL.get());
  }
}

package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.prefetch.ThreadPrefetch;
import dev.tidemark.streams.thread.ThreadContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job gives the same output whatever goes wrong in a rehearsal, or in naming its keys. */
class FailingHintsTest {
  /** No loop of a processor here needs more than two. It ends the test, which would hang. */
  private static final long ENDLESS_TURNS = 1_000_000;

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";
  private final AtomicLong turns = new AtomicLong();
  private final Map<String, Object> settings = new HashMap<>();
  private final CompletableFuture<ThreadContext> streamThread = new CompletableFuture<>();

  private interface Step
      extends BiFunction<KeyValueStore<String, String>, Record<String, String>, String> {}

  @BeforeEach
  void createTopics() {
    Broker.create(1, in, out);
  }

  private Instance start(boolean rehearses, Step step) {
    class Work extends ContextualProcessor<String, String, String, String> {
      @Override
      public void init(ProcessorContext<String, String> context) {
        super.init(context);
        // The task starts before its copy.
        streamThread.complete(ThreadContext.current());
      }

      @Override
      public void process(Record<String, String> record) {
        context().forward(record.withValue(step.apply(context().getStateStore("rows"), record)));
      }
    }
    var supplier = TidemarkStores.persistentKeyValueStore("rows");
    var topology =
        new Topology()
            .addSource("in", in)
            .addProcessor("work", Work::new, "in")
            .addSink("out", out, "work")
            .addStateStore(
                Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()), "work");
    if (!rehearses) {
      settings.put(TidemarkConfig.PREFETCH_KEYS, Broken.class);
    }
    var props = Instance.onTidemark(job, settings);
    return new Instance(topology, rehearses ? Tidemark.rehearse(props, topology) : props);
  }

  /** Sends each value once the one before has been answered, and returns the answers. */
  private List<String> run(boolean rehearses, Step step, String... values) {
    try (var instance = start(rehearses, step)) {
      int earlier = Broker.committed(out).size();
      for (int sent = 1; sent <= values.length; sent++) {
        Broker.PRODUCER.send(new ProducerRecord<>(in, 0, "card", values[sent - 1]));
        int count = earlier + sent;
        instance.await("the answer", () -> Broker.committed(out).size() == count);
      }
      instance.await("the primary", () -> instance.total("applied-offset") > 0);
    }
    return Broker.committed(out).stream().map(ConsumerRecord::value).toList();
  }

  private static List<String> keys(KeyValueStore<String, String> rows, String prefix) {
    var keys = new ArrayList<String>();
    try (var all = rows.prefixScan(prefix, new StringSerializer())) {
      all.forEachRemaining(row -> keys.add(row.key));
    }
    return keys;
  }

  /** Keeps a card's last two payments: it drops the oldest until there is room for the new one. */
  @Test
  void aLoopThatWaitsForItsOwnDeleteEnds() {
    Step keepTwo =
        (rows, record) -> {
          var prefix = record.key() + "/";
          for (List<String> kept; (kept = keys(rows, prefix)).size() >= 2; ) {
            rows.delete(kept.get(0));
            if (turns.incrementAndGet() >= ENDLESS_TURNS) {
              break;
            }
          }
          rows.put(prefix + record.value(), "");
          return keys(rows, prefix).toString();
        };
    assertEquals(
        List.of("[card/1]", "[card/1, card/2]", "[card/2, card/3]"),
        run(true, keepTwo, "1", "2", "3"));
    assertTrue(turns.get() < ENDLESS_TURNS, "the stream thread was in a loop that has no end");
  }

  /** Runs a loop that the task leaves at once, and the copy only if it is stopped. */
  private void assertCopyIsStopped(Predicate<KeyValueStore<String, String>> findsRow) {
    Step check =
        (rows, record) -> {
          rows.put("k", record.value());
          while (!findsRow.test(rows) && turns.incrementAndGet() < ENDLESS_TURNS) {}
          return record.value();
        };
    assertEquals(List.of("1"), run(true, check, "1"));
    assertTrue(turns.get() < ENDLESS_TURNS, "the stream thread was in a loop that has no end");
  }

  /** As Scala's {@code Try} does. */
  @Test
  void aLoopThatCatchesAllButFatalErrorsEnds() {
    assertCopyIsStopped(
        rows -> {
          try {
            return rows.get("k") != null;
          } catch (VirtualMachineError | LinkageError e) {
            throw e;
          } catch (Throwable e) {
            return false;
          }
        });
  }

  @Test
  void aLoopThatCatchesEveryErrorEnds() {
    assertCopyIsStopped(
        rows -> {
          try {
            return rows.get("k") != null;
          } catch (Throwable e) {
            return false;
          }
        });
  }

  /** Nothing can end it but the test. The job goes on, also in a later instance, with no copy. */
  @Test
  void aLoopThatCallsNoStoreIsLeftBehind() {
    var copies = new CopyOnWriteArrayList<Thread>();
    var callsAfterwards = new AtomicLong();
    var isOver = new AtomicBoolean();
    Step spin =
        (rows, record) -> {
          rows.put("k", record.value());
          if (!record.value().equals(rows.get("k"))) {
            copies.add(Thread.currentThread());
            long end = System.nanoTime() + DevCluster.LIMIT.plusSeconds(10).toNanos();
            while (!isOver.get() && System.nanoTime() - end < 0) {
              LockSupport.parkNanos(1_000_000);
            }
            rows.get("k");
            callsAfterwards.incrementAndGet();
          }
          return record.value();
        };
    settings.put("producer.transaction.timeout.ms", 8000);
    try {
      assertEquals(List.of("1", "2"), run(true, spin, "1", "2"));
      assertEquals(List.of("1", "2", "3"), run(true, spin, "3"));
    } finally {
      isOver.set(true);
    }
    assertTrue(copies.size() <= 1, "it went on rehearsing");
    DevCluster.await("the copy's end", () -> copies.stream().noneMatch(Thread::isAlive));
    assertEquals(0, callsAfterwards.get(), "a copy that was left behind has read the task's store");
  }

  /** The first poll has three records. The job is rehearsed again at the next. */
  @Test
  void aCopyThatHasUsedUpItsBudgetBeginsNoFurtherRecord() {
    var rehearsed = new CopyOnWriteArrayList<String>();
    Step slow =
        (rows, record) -> {
          if (!streamThread.join().isCurrent()) {
            rehearsed.add(record.value());
            if (record.value().equals("slow")) {
              DevCluster.await(
                  "the budget's end",
                  streamThread.join().listener(ThreadPrefetch.class).rehearsals.thread::isLate);
            }
          }
          return record.value();
        };
    settings.put("producer.transaction.timeout.ms", 16_000);
    for (var value : List.of("slow", "2", "3")) {
      Broker.PRODUCER.send(new ProducerRecord<>(in, 0, "card", value));
    }
    Broker.PRODUCER.flush();
    try (var instance = start(true, slow)) {
      instance.await("the answers", () -> Broker.committed(out).size() == 3);
      Broker.PRODUCER.send(new ProducerRecord<>(in, 0, "card", "4"));
      instance.await("the last answer", () -> Broker.committed(out).size() == 4);
    }
    assertEquals(List.of("slow", "4"), rehearsed);
  }

  /** Scala's {@code assert} throws this, and so does Java's where it is on. */
  @Test
  void anAssertionThatFailsOnlyInTheCopyEndsNoThread() {
    Step check =
        (rows, record) -> {
          rows.put(record.key(), record.value());
          if (rows.get(record.key()) == null) {
            throw new AssertionError("the row was put just now");
          }
          return record.value();
        };
    assertEquals(List.of("1"), run(true, check, "1"));
  }

  /** As when the class path lacks what it parses records with. */
  public static final class Broken implements PrefetchKeys {
    @Override
    public List<byte[]> keys(String store, ConsumerRecord<byte[], byte[]> record) {
      throw new NoClassDefFoundError("on purpose");
    }
  }

  @Test
  void anErrorInNamingKeysEndsNoThread() {
    Step add = (rows, record) -> rows.putIfAbsent(record.value(), "") == null ? "new" : "old";
    // A store that starts empty is wholly known.
    run(false, add, "1");
    assertEquals(List.of("new", "old", "new"), run(false, add, "1", "2"));
  }
}

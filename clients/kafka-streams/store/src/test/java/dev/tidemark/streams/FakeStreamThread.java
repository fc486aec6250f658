package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Partition;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.thread.InputGate;
import dev.tidemark.streams.thread.ProducerWrapper;
import dev.tidemark.streams.thread.StoreOwnership;
import dev.tidemark.streams.thread.ThreadContext;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.processor.StateStoreContext;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.MockStreamsMetrics;
import org.apache.kafka.streams.processor.internals.RecordBatchingStateRestoreCallback;
import org.apache.kafka.streams.processor.internals.Task.TaskType;
import org.apache.kafka.streams.state.internals.RecordConverters;
import org.apache.kafka.streams.state.internals.ThreadCache;
import org.apache.kafka.streams.state.internals.WrappedStateStore;
import org.apache.kafka.test.InternalMockProcessorContext;
import org.apache.kafka.test.MockRecordCollector;
import org.apache.kafka.test.TestUtils;

/** Acts as a stream thread with one store, on a real node and a {@link MemoryChangelog}. */
public final class FakeStreamThread implements AutoCloseable {
  final String job;
  final MemoryChangelog log;
  final MemoryChangelog.Writer writer;
  final Producer<byte[], byte[]> producer;
  public final ThreadContext threadContext;
  volatile TaskType role = TaskType.ACTIVE;
  public InternalMockProcessorContext<?, ?> mock;

  private StateStore root;
  private TopicPartition changelog;
  private RecordBatchingStateRestoreCallback callback;
  private long restored;

  public FakeStreamThread(String job, MemoryChangelog log, Map<String, Object> settings) {
    this.job = job;
    this.log = log;
    var props = new HashMap<String, Object>(settings);
    props.putIfAbsent(TidemarkConfig.NODES, DevCluster.shared().nodes());
    props.putIfAbsent(TidemarkConfig.REQUEST_TIMEOUT_MS, (int) DevCluster.LIMIT.toMillis());
    props.put("processing.guarantee", log.transactional ? "exactly_once_v2" : "at_least_once");
    threadContext = new StreamThreads(new TidemarkConfig(props), log).newContext();
    threadContext.polled(ConsumerRecords.empty(), UUID.randomUUID().toString());
    synchronized (log) {
      log.members.add(threadContext.member);
    }
    writer = log.new Writer();
    threadContext.producer = writer;
    producer = ProducerWrapper.around(writer);
  }

  FakeStreamThread() {
    this(DevCluster.newJob(), new MemoryChangelog(), Map.of());
  }

  /** Another worker of the same job. */
  FakeStreamThread next() {
    return new FakeStreamThread(job, log, Map.of());
  }

  /**
   * It never evicts, since what it shows of expired rows depends on that. It is made by reflection,
   * since {@code LogContext} changed its package in Kafka 4.4.
   */
  private static ThreadCache newCache() {
    var constructor = ThreadCache.class.getConstructors()[0];
    try {
      var logContext = constructor.getParameterTypes()[0].getConstructor().newInstance();
      var metrics = new MockStreamsMetrics(new Metrics());
      return (ThreadCache) constructor.newInstance(logContext, 1L << 30, metrics);
    } catch (ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
  }

  static InternalMockProcessorContext<?, ?> mockContext() {
    var context =
        new InternalMockProcessorContext<>(
            TestUtils.tempDirectory(),
            Serdes.String(),
            Serdes.String(),
            new MockRecordCollector(),
            newCache());
    context.setTime(1);
    return context;
  }

  /** As Streams starts a task: init, then restore. */
  public <S extends StateStore> S start(S store) {
    init(store, mockContext());
    restore(Long.MAX_VALUE);
    return store;
  }

  void init(StateStore store, InternalMockProcessorContext<?, ?> context) {
    root = store;
    mock = context;
    changelog = new TopicPartition(job + "-" + store.name() + "-changelog", 0);
    threadContext.makeCurrent();
    store.init(new Context().as(InternalProcessorContext.class), store);
    for (long end = System.nanoTime() + DevCluster.LIMIT.toNanos(); !askOffset(); ) {
      assertTrue(System.nanoTime() - end < 0, "Waited in vain for the open");
    }
  }

  private boolean askOffset() {
    try {
      restored = root.committedOffset(changelog) + 1;
      return true;
    } catch (org.apache.kafka.common.errors.TimeoutException e) {
      return false;
    }
  }

  void restore(long until) {
    boolean timestamped = WrappedStateStore.isTimestamped(root);
    var converter =
        timestamped ? RecordConverters.rawValueToTimestampedValue() : RecordConverters.identity();
    for (until = Math.min(until, log.decidedEnd(changelog)); restored < until; ) {
      var batch = log.read(changelog, restored, until);
      callback.restoreBatch(batch.records().stream().map(converter::convert).toList());
      restored = batch.end();
    }
  }

  /** Kafka's mock restores records that were never logged, and gives them all the offset 0. */
  private void logAndRestore(Collection<ConsumerRecord<byte[], byte[]>> records) {
    records.forEach(r -> writer.send(new ProducerRecord<>(r.topic(), 0, 0L, r.key(), r.value())));
    writer.commitTransaction();
    restore(Long.MAX_VALUE);
    DevCluster.flushAndEvict(partition());
  }

  public void commit() {
    threadContext.makeCurrent();
    producer.commitTransaction();
  }

  /** As at a poll. */
  boolean admitsInput() {
    return threadContext.listener(InputGate.class).admitsInput();
  }

  public StoreOwnership ownership() {
    return threadContext.stores.of(changelog);
  }

  public Partition partition() {
    return ownership().openFeeder().partition;
  }

  @Override
  public void close() {
    if (root != null && root.isOpen()) {
      threadContext.makeCurrent();
      root.close();
    }
    threadContext.worker.close();
    ThreadContext.clearCurrent();
  }

  /** For Kafka's own tests: every read of {@code store} that follows a write goes to the node. */
  public static <S extends StateStore> S remote(S store, Class<?> type) {
    return new Remote<>(store).as(type);
  }

  private static final class Remote<S extends StateStore> extends ForwardingProxy<S> {
    private FakeStreamThread thread;
    private boolean written;

    Remote(S store) {
      super(store);
    }

    private void open(InternalMockProcessorContext<?, ?> context) {
      // Some of those tests have windows near the end of time.
      Map<String, Object> anyTime = Map.of(TidemarkConfig.MAX_TIMESTAMP_AHEAD_MS, Long.MAX_VALUE);
      thread = new FakeStreamThread(DevCluster.newJob(), new MemoryChangelog(), anyTime);
      thread.init(inner, context);
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      var name = method.getName();
      if (name.equals("init")) {
        open((InternalMockProcessorContext<?, ?>) args[0]);
        return null;
      }
      // One test reads a store that it has closed, expects nothing, and then restores it.
      if (name.equals("fetch") && !inner.isOpen()) {
        open(thread.mock);
      }
      if (name.equals("close") && thread != null) {
        thread.close();
        return null;
      }
      if (thread != null && inner.isOpen()) {
        thread.threadContext.makeCurrent();
        if (written && !name.equals("put")) {
          thread.commit();
          DevCluster.flushAndEvict(thread.partition());
        }
        written = name.matches("put.*|delete|remove");
      }
      return forward(method, args);
    }
  }

  /** Kafka's mock, with a changelog that goes through the producer. */
  private final class Context extends ForwardingProxy<StateStoreContext> {
    Context() {
      super(mock);
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      switch (method.getName()) {
        case "applicationId":
          return job;
        case "changelogFor":
          return changelog.topic();
        case "taskType":
          return role;
        case "register":
          callback = (RecordBatchingStateRestoreCallback) args[1];
          args[1] = (RecordBatchingStateRestoreCallback) FakeStreamThread.this::logAndRestore;
          break;
        case "logChange":
          var key = ((Bytes) args[1]).get();
          producer.send(
              new ProducerRecord<>(changelog.topic(), 0, (Long) args[3], key, (byte[]) args[2]),
              null);
          break;
        default:
      }
      return forward(method, args);
    }
  }
}

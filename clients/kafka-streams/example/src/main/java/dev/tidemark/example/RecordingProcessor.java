package dev.tidemark.example;

import dev.tidemark.example.StoreCall.Kind;
import dev.tidemark.example.StoreCall.Store;
import dev.tidemark.streams.TidemarkStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.internals.WrappedStateStore;

/**
 * A processor that makes random store calls, and records each with its answer. A life lasts from
 * {@code init} to {@code close}, and has one file. Each life makes different calls for the same
 * input, so that reprocessing cannot overwrite what an aborted transaction left behind.
 */
final class RecordingProcessor implements Processor<Bytes, String, Void, Void> {
  static final String JOB = "probe";

  /** Every input writes this key first, so the changelog tells which life has committed it. */
  static final String MARK = "7a";

  /** Ends the name of a life whose writes count, but whose answers are not Tidemark's. */
  static final String ON_ROCKSDB = "-rocksdb";

  static final String COUNTED = "counted ";

  /** Starts the lines that say where a life's stores began. */
  static final String BEGINS = "begins\t";

  /** Starts the line that a life writes before each delete. */
  static final String DELETING = "deleting\t";

  /** Besides the mark. */
  static final int CALLS_PER_INPUT = 5;

  static final RestoreEnds RESTORES = new RestoreEnds();

  private static final Serde<Bytes> KEYS = Serdes.Bytes();

  private final Path folder;
  private final boolean inTidemark;
  private final SplittableRandom random = new SplittableRandom();
  private final Map<MetricName, Long> counted = new HashMap<>();
  private ProcessorContext<Void, Void> context;
  private KeyValueStore<Bytes, String> values;
  private WindowStore<Bytes, String> windows;
  private SessionStore<Bytes, String> sessions;
  private String life;
  private long inputs;
  private long writes;
  private int valueBytes;
  private Writer record;

  private RecordingProcessor(Path folder, boolean inTidemark) {
    this.inTidemark = inTidemark;
    this.folder = folder;
  }

  static Topology topology(Path folder, boolean inTidemark) {
    var retention = Duration.ofMillis(StoreCall.RETENTION_MS);
    var size = Duration.ofMillis(StoreCall.WINDOW_MS);
    var values = TidemarkStores.persistentKeyValueStore(Store.VALUES.title);
    var windows = TidemarkStores.persistentWindowStore(Store.WINDOWS.title, retention, size, false);
    var sessions = TidemarkStores.persistentSessionStore(Store.SESSIONS.title, retention);
    if (!inTidemark) {
      values = Stores.persistentKeyValueStore(Store.VALUES.title);
      windows = Stores.persistentWindowStore(Store.WINDOWS.title, retention, size, false);
      sessions = Stores.persistentSessionStore(Store.SESSIONS.title, retention);
    }
    return new Topology()
        .addSource("input", KEYS.deserializer(), Serdes.String().deserializer(), JobInstance.INPUT)
        .addProcessor(JOB, () -> new RecordingProcessor(folder, inTidemark), "input")
        .addStateStore(Stores.keyValueStoreBuilder(values, KEYS, Serdes.String()), JOB)
        .addStateStore(Stores.windowStoreBuilder(windows, KEYS, Serdes.String()), JOB)
        .addStateStore(Stores.sessionStoreBuilder(sessions, KEYS, Serdes.String()), JOB);
  }

  @Override
  public void init(ProcessorContext<Void, Void> context) {
    this.context = context;
    // A task that was a standby in between has the same processor.
    inputs = 0;
    values = context.getStateStore(Store.VALUES.title);
    windows = context.getStateStore(Store.WINDOWS.title);
    sessions = context.getStateStore(Store.SESSIONS.title);
    life = context.taskId().partition() + "-" + Long.toString(random.nextLong(1L << 50), 36);
    life += inTidemark ? "" : ON_ROCKSDB;
    System.out.printf("%tT.%<tL life %s begins%n", System.currentTimeMillis(), life);
    try {
      record = Files.newBufferedWriter(folder.resolve(life));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void process(Record<Bytes, String> input) {
    String key = StoreCall.hex(input.key().get());
    valueBytes = Integer.parseInt(input.value());
    if (++inputs % 500 == 0) {
      sayCounters();
    }
    try {
      try {
        if (inputs == 1 && inTidemark && !isTransactional()) {
          recordBeginning(input.key());
        }
        make(new StoreCall(Kind.PUT, MARK, MARK, 0, 0, 1), input.timestamp());
        for (int i = 0; i < CALLS_PER_INPUT; i++) {
          make(StoreCall.draw(random, key, input.timestamp()), input.timestamp());
        }
      } finally {
        // Before the commit, so a kill loses no record of what was committed.
        record.flush();
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void close() {
    try {
      if (record != null) {
        record.close();
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private boolean isTransactional() {
    return !"at_least_once".equals(context.appConfigs().get("processing.guarantee"));
  }

  /** Without transactions, an input does not tell which writes came before it. */
  private void recordBeginning(Bytes key) throws IOException {
    // A read waits until its store is open.
    values.get(key);
    windows.fetch(key, 0);
    sessions.fetchSession(key, 0, 0);
    for (Store store : Store.values()) {
      long due = RESTORES.of(new TopicPartition(store.changelog(), context.taskId().partition()));
      var claimed =
          ownMetrics()
              .filter(it -> it.metricName().name().equals("committed-offset"))
              .filter(it -> it.metricName().tags().containsValue(store.title));
      record.write(
          BEGINS
              + store
              + "\t"
              + due
              + "\t"
              + claimed.findAny().orElseThrow().metricValue()
              + "\n");
    }
  }

  private Stream<? extends Metric> ownMetrics() {
    return context.metrics().metrics().values().stream()
        .filter(it -> it.metricName().tags().containsKey("tidemark-state-id"))
        .filter(it -> context.taskId().toString().equals(it.metricName().tags().get("task-id")));
  }

  /** Prints the increase in the client's counters, so that a run shows which paths it took. */
  private void sayCounters() {
    for (var metric : ownMetrics().toList()) {
      MetricName name = metric.metricName();
      if (name.name().endsWith("-total")) {
        long now = ((Number) metric.metricValue()).longValue();
        System.out.println(COUNTED + name.name() + " " + (now - counted.getOrDefault(name, 0L)));
        counted.put(name, now);
      }
    }
  }

  private void make(StoreCall call, long input) throws IOException {
    String value = null;
    if (call.kind().puts()) {
      int padding = random.nextInt(2 * valueBytes + (random.nextInt(300) == 0 ? 20_000 : 0));
      value = life + "." + writes++ + ":" + noise(call.key().equals(MARK) ? 0 : padding);
    }
    String written = value == null ? "-" : StoreModel.brief(value);
    if (call.kind().deletes() && !isTransactional()) {
      // A value names its life, but only this shows who asked for a delete just before a kill.
      record.write(DELETING + input + "\t" + call + "\t-\t-\n");
      record.flush();
    }
    String answer = StoreModel.summary(ask(call, value));
    record.write(input + "\t" + call + "\t" + written + "\t" + answer + "\n");
  }

  private String noise(int length) {
    byte[] bytes = new byte[length / 2];
    random.nextBytes(bytes);
    return StoreCall.hex(bytes);
  }

  private List<String> ask(StoreCall call, String value) {
    Bytes key = Bytes.wrap(StoreCall.bytes(call.key()));
    Bytes last = Bytes.wrap(StoreCall.bytes(call.lastKey()));
    long from = call.from();
    long to = call.to();
    Function<Bytes, String> plain = it -> StoreCall.hex(it.get());
    Function<Long, String> start = it -> StoreModel.row(Store.WINDOWS, call.key(), it, it);
    Function<Windowed<Bytes>, String> timed =
        it ->
            StoreModel.row(
                call.kind().store, plain.apply(it.key()), it.window().start(), it.window().end());
    return switch (call.kind()) {
      case GET -> one(call, values.get(key));
      case PUT -> none(() -> values.put(key, value));
      case DELETE -> one(call, values.delete(key));
      case RANGE -> many(call, values.range(key, last), plain);
      case RANGE_BACK -> many(call, values.reverseRange(key, last), plain);
      case PREFIX -> many(call, values.prefixScan(key, KEYS.serializer()), plain);
      case PUT_IN_RANGE -> {
        var found = values.reverseRange(key, last);
        values.put(key, value);
        yield many(call, found, plain);
      }
      case WINDOW_GET -> one(call, windows.fetch(key, from));
      case WINDOW_PUT, WINDOW_DELETE -> none(() -> windows.put(key, value, from));
      case WINDOWS -> many(call, windows.fetch(key, from, to), start);
      case WINDOWS_BACK -> many(call, windows.backwardFetch(key, from, to), start);
      case WINDOWS_OF_KEYS -> sorted(many(call, windows.fetch(key, last, from, to), timed));
      case SESSION_GET -> one(call, sessions.fetchSession(key, from, to));
      case SESSION_PUT -> none(() -> sessions.put(session(key, from, to), value));
      case SESSION_DELETE -> none(() -> sessions.remove(session(key, from, to)));
      case SESSIONS -> many(call, sessions.findSessions(key, from, to), timed);
      case SESSIONS_BACK -> many(call, undecorated().backwardFindSessions(key, from, to), timed);
      case SESSIONS_OF_KEYS ->
          sorted(many(call, sessions.findSessions(key, last, from, to), timed));
    };
  }

  /** Before 4.3, the decorator that Streams hands a processor has no backward reads of sessions. */
  @SuppressWarnings("unchecked")
  private SessionStore<Bytes, String> undecorated() {
    return (SessionStore<Bytes, String>) ((WrappedStateStore<?, ?, ?>) sessions).wrapped();
  }

  private static Windowed<Bytes> session(Bytes key, long start, long end) {
    return new Windowed<>(key, new SessionWindow(start, end));
  }

  private static List<String> none(Runnable write) {
    write.run();
    return List.of();
  }

  private static List<String> one(StoreCall call, String value) {
    String row = StoreModel.row(call.kind().store, call.key(), call.from(), call.to());
    return value == null ? List.of() : List.of(row + "=" + StoreModel.brief(value));
  }

  private static <K> List<String> many(
      StoreCall call, KeyValueIterator<K, String> found, Function<K, String> row) {
    try (found) {
      var rows = new ArrayList<String>();
      while (rows.size() < call.limit() && found.hasNext()) {
        var next = found.next();
        rows.add(row.apply(next.key) + "=" + StoreModel.brief(next.value));
      }
      return rows;
    }
  }

  private static List<String> sorted(List<String> rows) {
    return rows.stream().sorted().toList();
  }
}

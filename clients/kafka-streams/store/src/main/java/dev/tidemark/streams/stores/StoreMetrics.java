package dev.tidemark.streams.stores;

import dev.tidemark.client.Partition;
import dev.tidemark.streams.internals.StoreLayers;
import dev.tidemark.streams.thread.InputGate;
import dev.tidemark.streams.thread.StoreOwnership;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.metrics.Gauge;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.internals.metrics.StreamsMetricsImpl;

/** A store's metrics, beside Streams' own in {@code stream-state-metrics}. Streams removes them. */
public record StoreMetrics(
    StreamsMetricsImpl metrics, TaskId task, String store, StoreOwnership ownership) {
  /** Streams tags a store's metrics with {@code tidemark-state-id}. */
  public static final String SCOPE = "tidemark";

  private static final long NANOS_PER_MS = 1_000_000;

  static void add(StreamsMetricsImpl metrics, TaskId task, String store, StoreOwnership ownership) {
    var gauges = new StoreMetrics(metrics, task, store, ownership);
    var counters = ownership.counters;
    var threadContext = ownership.threadContext;
    var gate = threadContext.listener(InputGate.class);
    gauges.add("cache-hit-total", "Reads that memory answered", counters.hits::sum);
    gauges.add("cache-miss-total", "Requests that a read waited for", counters.misses::sum);
    gauges.add(
        "read-wait-ms-total",
        "Time that reads waited",
        () -> counters.waitNanos.sum() / NANOS_PER_MS);
    gauges.add("prefetch-total", "Keys fetched ahead", counters.prefetches::sum);
    gauges.add("prefetch-used-total", "Those that were then read", counters.usedPrefetches::sum);
    gauges.add("hedged-read-total", "Reads sent to a second node", counters.hedgedReads::sum);
    gauges.add("standby-read-total", "Reads sent to the standby", counters.standbyReads::sum);
    gauges.add("replayed-record-total", "Records replayed", counters.replayedRecords::sum);
    gauges.add("resent-segment-total", "Segments sent again", counters.resentSegments::sum);
    gauges.add(
        "blocked-ms-total",
        "Time that the thread took no input",
        () -> gate.blockedNanos() / NANOS_PER_MS);
    gauges.add(
        "worker-memory-bytes",
        "All stores' memory",
        threadContext.worker.client.memory()::usedBytes);
    var worker = threadContext.worker;
    gauges.add("worker-file-bytes", "All stores' temporary file", worker.client::spillFileBytes);
    gauges.add("node-bytes-total", "All stores' traffic with nodes", worker.client::nodeBytes);
    gauges.add(
        "cross-zone-bytes-total",
        "That with nodes of other zones",
        () -> worker.client.crossZoneBytes(worker.settings.zone()));
    gauges.addOwned("cache-bytes", "Rows in memory", Partition::cacheBytes);
    gauges.addOwned("tail-bytes", "Writes that wait for a flush", Partition::tailBytes);
    gauges.addOwned("committed-offset", "In the changelog", owned -> owned.offsets().committed());
    gauges.addOwned("applied-offset", "At the primary", owned -> owned.offsets().applied());
    gauges.addOwned(
        "unflushed-offsets",
        "Committed, and yet to be flushed",
        owned -> owned.offsets().unflushed());
  }

  private void addOwned(String name, String description, ToLongFunction<Partition> value) {
    add(
        name,
        description,
        () -> {
          var feeder = ownership.openFeeder();
          return feeder == null ? 0 : value.applyAsLong(feeder.partition);
        });
  }

  private void add(String name, String description, LongSupplier value) {
    Gauge<Long> gauge = (config, now) -> value.getAsLong();
    StoreLayers.addGauge(metrics, task, SCOPE, store, name, description, gauge);
  }
}

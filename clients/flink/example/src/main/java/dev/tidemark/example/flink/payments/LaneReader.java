package dev.tidemark.example.flink.payments;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.core.io.InputStatus;

/** Takes one record from each of its lanes in turn. */
final class LaneReader implements SourceReader<Payment, Lane> {
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run);

  private final Workload workload;
  private final long pauseNanos;
  private final boolean closes;
  private final List<Lane> lanes = new ArrayList<>();
  private long emitted;
  private long dueNanos = System.nanoTime();

  LaneReader(Workload workload, long pauseNanos, boolean closes) {
    this.workload = workload;
    this.pauseNanos = pauseNanos;
    this.closes = closes;
  }

  @Override
  public InputStatus pollNext(ReaderOutput<Payment> output) {
    if (closes) {
      lanes.forEach(lane -> workload.closings(lane.number, lane.position).forEach(output::collect));
      return InputStatus.END_OF_INPUT;
    } else if (lanes.isEmpty() || !isDue()) {
      return InputStatus.NOTHING_AVAILABLE;
    }
    var lane = lanes.get((int) (emitted++ % lanes.size()));
    output.collect(workload.at(lane.number, lane.position++));
    if (lane.position == workload.cardsPerLane()) {
      System.out.println(PaymentsJob.LANE_LOADED + lane.number);
    }
    return InputStatus.MORE_AVAILABLE;
  }

  private boolean isDue() {
    if (pauseNanos == 0) {
      return true;
    }
    long now = System.nanoTime();
    if (dueNanos > now) {
      return false;
    }
    dueNanos = Math.max(dueNanos, now - MAX_BURST_NANOS) + pauseNanos;
    return true;
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    return CompletableFuture.runAsync(() -> {}, SOON);
  }

  @Override
  public List<Lane> snapshotState(long checkpoint) {
    return lanes.stream().map(it -> new Lane(it.number, it.position)).toList();
  }

  @Override
  public void addSplits(List<Lane> more) {
    lanes.addAll(more);
  }

  @Override
  public void start() {}

  @Override
  public void notifyNoMoreSplits() {}

  @Override
  public void close() {}
}

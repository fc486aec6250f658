package dev.tidemark.example.flink.payments;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/**
 * Generates a {@link Workload}.
 *
 * @param perSecond the most records of all subtasks together, or 0 for no limit
 * @param closes in place of further payments, it closes each card and ends
 */
public record PaymentSource(Workload workload, int perSecond, boolean closes)
    implements Source<Payment, Lane, List<Lane>> {
  @Override
  public Boundedness getBoundedness() {
    return Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public SourceReader<Payment, Lane> createReader(SourceReaderContext context) {
    long pauseNanos =
        perSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(context.currentParallelism()) / perSecond;
    return new LaneReader(workload, pauseNanos, closes);
  }

  @Override
  public SplitEnumerator<Lane, List<Lane>> createEnumerator(SplitEnumeratorContext<Lane> context) {
    return restoreEnumerator(
        context, IntStream.range(0, Workload.LANES).mapToObj(it -> new Lane(it, 0)).toList());
  }

  @Override
  public SplitEnumerator<Lane, List<Lane>> restoreEnumerator(
      SplitEnumeratorContext<Lane> context, List<Lane> unassigned) {
    return new Dealer(context, new ArrayList<>(unassigned));
  }

  @Override
  public SimpleVersionedSerializer<Lane> getSplitSerializer() {
    return Lane.serializer(List::of, lanes -> lanes.get(0));
  }

  @Override
  public SimpleVersionedSerializer<List<Lane>> getEnumeratorCheckpointSerializer() {
    return Lane.serializer(lanes -> lanes, lanes -> lanes);
  }

  private record Dealer(SplitEnumeratorContext<Lane> context, List<Lane> unassigned)
      implements SplitEnumerator<Lane, List<Lane>> {
    @Override
    public void addReader(int subtask) {
      var own =
          unassigned.stream()
              .filter(it -> it.number % context.currentParallelism() == subtask)
              .toList();
      unassigned.removeAll(own);
      own.forEach(lane -> context.assignSplit(lane, subtask));
    }

    @Override
    public void addSplitsBack(List<Lane> lanes, int subtask) {
      unassigned.addAll(lanes);
    }

    @Override
    public List<Lane> snapshotState(long checkpoint) {
      return List.copyOf(unassigned);
    }

    @Override
    public void start() {}

    @Override
    public void handleSplitRequest(int subtask, String host) {}

    @Override
    public void close() {}
  }
}

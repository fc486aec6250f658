package dev.tidemark.example;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.StateRestoreListener;

/** Where Streams found each changelog to end, when it last began to restore it. */
final class RestoreEnds implements StateRestoreListener {
  private final Map<TopicPartition, Long> ends = new ConcurrentHashMap<>();

  long of(TopicPartition changelog) {
    return ends.get(changelog);
  }

  @Override
  public void onRestoreStart(TopicPartition changelog, String store, long from, long end) {
    ends.put(changelog, end);
    // After a wrong answer, this tells whether the store went on from what it had.
    System.out.printf(
        "%tT.%<tL restores %s from %d to %d%n", System.currentTimeMillis(), changelog, from, end);
  }

  @Override
  public void onBatchRestored(TopicPartition changelog, String store, long last, long count) {}

  @Override
  public void onRestoreEnd(TopicPartition changelog, String store, long count) {}
}

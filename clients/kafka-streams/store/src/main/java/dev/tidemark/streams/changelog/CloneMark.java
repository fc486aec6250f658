package dev.tidemark.streams.changelog;

import dev.tidemark.streams.changelog.Changelogs.Extent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * The record with which {@code tidemark clone} begins a changelog. The clone's first rows are in no
 * changelog, and its store begins after the mark. So only a store that lacks them replays the mark.
 */
final class CloneMark {
  private static final long OFFSET = 1;
  private static final String ROW_HEADER = "tidemark-clone-row";
  private static final String HEADER = "tidemark-clone-origin";
  private static final byte[] KEY = (HEADER + "\0".repeat(16)).getBytes(StandardCharsets.UTF_8);

  /** How the header begins in the changelogs of a split. */
  private static final String OF_SPLIT = "split ";

  private static final String TIME_ZERO = "tidemark-clone-time";

  private CloneMark() {}

  static boolean is(ConsumerRecord<byte[], byte[]> record) {
    return record.offset() <= OFFSET && record.headers().lastHeader(HEADER) != null;
  }

  /** The command trims its marks, and its rows follow them. */
  static boolean isFirstRow(ConsumerRecord<byte[], byte[]> record) {
    return record.offset() == OFFSET + 1 && record.headers().lastHeader(ROW_HEADER) != null;
  }

  /** Whether a second command has written it, perhaps after a pause. It is no row. */
  static boolean isLate(ConsumerRecord<byte[], byte[]> record) {
    return Arrays.equals(record.key(), KEY)
        && record.offset() > OFFSET
        && record.headers().lastHeader(HEADER) != null;
  }

  /** The command cannot write a record's time of 0, so it writes 1 and a header. */
  static long timeOf(ConsumerRecord<byte[], byte[]> record) {
    boolean isZero = record.timestamp() == 1 && record.headers().lastHeader(TIME_ZERO) != null;
    return isZero ? 0 : record.timestamp();
  }

  static boolean begins(Changelogs log, TopicPartition changelog) {
    return begins(log, changelog, log.extent(changelog), "");
  }

  /** {@code tidemark split} fills the store while its mark is there, and trims that last. */
  static boolean isOfUnfinishedSplit(Changelogs log, TopicPartition changelog, Extent extent) {
    return begins(log, changelog, extent, OF_SPLIT);
  }

  private static boolean begins(
      Changelogs log, TopicPartition changelog, Extent extent, String originStart) {
    for (long from = extent.start(); from == OFFSET && from < extent.end(); ) {
      var batch = log.read(changelog, from, from + 1);
      var origins =
          batch.records().stream()
              .filter(CloneMark::is)
              .map(
                  it ->
                      new String(it.headers().lastHeader(HEADER).value(), StandardCharsets.UTF_8));
      if (origins.anyMatch(it -> it.startsWith(originStart))) {
        return true;
      }
      from = batch.end();
    }
    return false;
  }
}

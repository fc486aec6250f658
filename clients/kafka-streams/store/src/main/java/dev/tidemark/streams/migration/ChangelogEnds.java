package dev.tidemark.streams.migration;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.changelog.Changelogs;
import dev.tidemark.streams.internals.TaskInternals;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/**
 * How far a task's changelogs go, without the markers that follow their last records. They tell its
 * commits apart where its input offsets cannot, as after a punctuator's. Requests throw {@link
 * Failure}.
 */
record ChangelogEnds(TaskInternals task, Changelogs log) {
  /** For a changelog that cannot be the one that was saved. */
  private static final long UNKNOWN = -1;

  /** All that the task restores is below these. */
  Map<TopicPartition, Long> atStart() {
    var ends = new HashMap<TopicPartition, Long>();
    task.changelogs().forEach(changelog -> ends.put(changelog, log.writtenEnd(changelog)));
    return ends;
  }

  /** With the records that Kafka has acknowledged since. */
  Map<TopicPartition, Long> after(Map<TopicPartition, Long> before) {

    var ends = new HashMap<>(before);
    ends.replaceAll((changelog, end) -> Math.max(end, task.acknowledgedEnd(changelog)));
    return ends;
  }

  /** They equal the {@code saved} ends of a commit only if no later record has committed. */
  Map<TopicPartition, Long> committed(List<Map<TopicPartition, Long>> saved) {
    var ends = new HashMap<TopicPartition, Long>();
    for (var changelog : task.changelogs()) {
      var known =
          saved.stream().map(it -> it.get(changelog)).filter(Objects::nonNull).sorted().toList();
      ends.put(
          changelog,
          known.isEmpty()
              ? UNKNOWN
              : committed(changelog, known.get(0), known.get(known.size() - 1)));
    }
    return ends;
  }

  private long committed(TopicPartition changelog, long lowest, long highest) {
    long until = log.writtenEnd(changelog);
    if (log.decidedEnd(changelog) < until) {
      throw new Failure(Failure.Kind.RETRY, changelog + " has an open transaction");
    }
    if (until < lowest) {
      return UNKNOWN;
    }
    // A trim may have taken the marker that follows the last record, but nothing more.
    for (long from : List.of(lowest, lowest + 1)) {
      try {
        return Math.max(lowest, lastEnd(changelog, from, until, highest));
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.REOPEN) {
          throw failure;
        }
      }
    }
    return UNKNOWN;
  }

  /** After the last committed record in that range, or 0. It reads little beyond {@code enough}. */
  private long lastEnd(TopicPartition changelog, long from, long until, long enough) {
    long end = 0;
    while (from < until && end <= enough) {
      var batch = log.read(changelog, from, until);
      for (var record : batch.records()) {
        end = record.offset() + 1;
      }
      from = batch.end();
    }
    return end;
  }
}

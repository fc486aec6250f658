package dev.tidemark.streams;

import dev.tidemark.client.Client;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** What all of one instance's opens and replays share. */
final class ChangelogAccess {
  final Client client;
  final Changelogs log;
  final Verifier verifier;

  /** Exactly-once. Otherwise a record is committed once Kafka has acknowledged it. */
  final boolean transactional;

  final FutureTimestampLimit timeLimit;

  /** Gives the deadline of a replay within an open, which no stream thread waits for. */
  final Supplier<Replay.Deadline> openDeadline;

  /** Held while a {@link LogCoverage} reads a changelog. */
  final Object coverageLock = new Object();

  /**
   * For each changelog whose store is to be replayed with a longer retention, how many more opens
   * may try that. See {@link RemoteTimedStore#checkKept}.
   */
  final Map<TopicPartition, Integer> replayAttempts = new ConcurrentHashMap<>();

  ChangelogAccess(
      Client client, Changelogs log, JobSettings settings, Supplier<Replay.Deadline> openDeadline) {
    this.client = client;
    this.log = log;
    this.openDeadline = openDeadline;
    verifier = new Verifier(log);
    transactional = settings.transactional();
    timeLimit = new FutureTimestampLimit(settings.maxTimestampAheadMs());
  }
}

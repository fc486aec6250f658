package dev.tidemark.streams.changelog;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Client;
import dev.tidemark.streams.config.JobSettings;
import dev.tidemark.streams.rows.FutureTimestampLimit;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** What all of one instance's opens and replays share. */
public final class ChangelogAccess {
  public final Client client;
  public final Changelogs log;
  public final Verifier verifier;

  /** Exactly-once. Otherwise a record is committed once Kafka has acknowledged it. */
  final boolean transactional;

  final FutureTimestampLimit timeLimit;

  /** Gives the deadline of a replay within an open, which no stream thread waits for. */
  final Supplier<Replay.Deadline> openDeadline;

  /** Held while a {@link LogCoverage} reads a changelog. */
  final Object coverageLock = new Object();

  /**
   * For each changelog whose store is to be replayed with a longer retention, how many more opens
   * may try that. See {@code RemoteTimedStore.checkKept}.
   */
  public final Map<TopicPartition, Integer> replayAttempts = new ConcurrentHashMap<>();

  /** Gives what each open declares of the job. */
  public volatile Supplier<ByteString> topology = () -> ByteString.EMPTY;

  public ChangelogAccess(
      Client client, Changelogs log, JobSettings settings, Supplier<Replay.Deadline> openDeadline) {
    this.client = client;
    this.log = log;
    this.openDeadline = openDeadline;
    verifier = new Verifier(log);
    transactional = settings.transactional();
    timeLimit = new FutureTimestampLimit(settings.maxTimestampAheadMs());
  }
}

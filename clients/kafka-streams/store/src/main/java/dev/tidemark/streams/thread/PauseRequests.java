package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.KEEP_REQUEST_NANOS;
import static dev.tidemark.streams.thread.Constants.PAUSED_POLL_MS;
import static dev.tidemark.streams.thread.Constants.PAUSE_POLL_MS;
import static dev.tidemark.streams.thread.Constants.PAUSE_REQUEST_NANOS;

import dev.tidemark.client.DaemonThreads;
import dev.tidemark.streams.changelog.Changelogs;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hears when {@code tidemark snapshot create} needs the whole job to stand still, so that it can
 * tell which records are in flight between tasks. The request comes through Kafka, since a task
 * without a store calls no node.
 *
 * <p>A request counts only for a while after it has changed, so a command that has died pauses
 * nothing. The command checks by Kafka's offsets whether the job has obeyed.
 */
public final class PauseRequests implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PauseRequests.class);
  private static final String PAUSE = "pause";

  private final Changelogs log;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DaemonThreads("tidemark-pauses"));

  private boolean hasLooked;
  private OffsetAndMetadata last;
  private volatile long pausesUntil = System.nanoTime();
  private volatile long keepsUntil = pausesUntil;

  PauseRequests(Changelogs log) {
    this.log = log;
  }

  /** From now on. The {@code topic} is the job's first repartition topic, by name. */
  public void listen(String topic) {
    thread.execute(() -> look(new TopicPartition(topic, 0)));
  }

  private void look(TopicPartition place) {
    try {
      var request = log.note(place);
      if (hasLooked && request != null && !Objects.equals(request, last)) {
        obey(request.metadata().equals(PAUSE));
      }
      hasLooked = true;
      last = request;
    } catch (RuntimeException e) {
      LOG.debug("Cannot read whether a snapshot needs a pause: {}", e.toString());
    }
    if (!thread.isShutdown()) {
      long delayMs = pauses() ? PAUSED_POLL_MS : PAUSE_POLL_MS;
      thread.schedule(() -> look(place), delayMs, TimeUnit.MILLISECONDS);
    }
  }

  private void obey(boolean isPause) {
    if (isPause && !pauses()) {
      LOG.info("This instance takes no input until a snapshot of the job is taken");
    }
    long now = System.nanoTime();
    keepsUntil = now + KEEP_REQUEST_NANOS;
    pausesUntil = now + (isPause ? PAUSE_REQUEST_NANOS : 0);
  }

  /** Whether each thread is to commit, and do nothing more. */
  boolean pauses() {
    return System.nanoTime() - pausesUntil < 0;
  }

  /** Whether no repartition topic may be purged. */
  boolean keepsRecords() {
    return System.nanoTime() - keepsUntil < 0;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}

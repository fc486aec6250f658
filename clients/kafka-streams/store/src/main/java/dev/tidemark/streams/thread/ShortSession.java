package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.HEARTBEATS_PER_SESSION;
import static dev.tidemark.streams.thread.Constants.SHORT_SESSION_MS;
import static org.apache.kafka.clients.consumer.ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG;

import dev.tidemark.streams.internals.GroupSession;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.errors.InvalidSessionTimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session timeout below Kafka's default, for which a lost instance's tasks would stand still.
 *
 * <p>It is set on the consumer, and not in its settings, so that it can be taken back. Only a
 * refused join tells a job without rights on the cluster what its broker allows.
 */
final class ShortSession {
  private static final Logger LOG = LoggerFactory.getLogger(ShortSession.class);

  private static final int DEFAULT_MS =
      (Integer) ConsumerConfig.configDef().defaultValues().get(SESSION_TIMEOUT_MS_CONFIG);

  /** Null unless it has the short timeout. */
  private GroupSession shortened;

  ShortSession(Consumer<?, ?> consumer, WorkerContext worker) {
    if (worker.mayShortenSession) {
      GroupSession.of(consumer).ifPresent(this::shorten);
    }
  }

  private void shorten(GroupSession session) {
    int ms = Math.max(SHORT_SESSION_MS, HEARTBEATS_PER_SESSION * session.heartbeatMs());
    // The job's own client supplier may have set another. A static member restarts within it.
    if (session.timeoutMs() == DEFAULT_MS && ms < DEFAULT_MS && !session.isStatic()) {
      session.setTimeoutMs(ms);
      shortened = session;
      LOG.info("The job sets no {}, so this thread joins with {}", SESSION_TIMEOUT_MS_CONFIG, ms);
    }
  }

  /** The next poll joins with Kafka's default. Throws if the refused timeout was not ours. */
  void noteRefused(InvalidSessionTimeoutException refusal) {
    if (shortened == null) {
      throw refusal;
    }
    LOG.warn(
        "The broker refuses a session timeout of {} ms, so this thread joins with {}. Set session.timeout.ms to the broker's group.min.session.timeout.ms, and a lost instance's tasks move sooner",
        shortened.timeoutMs(),
        DEFAULT_MS);
    shortened.setTimeoutMs(DEFAULT_MS);
    shortened = null;
  }
}

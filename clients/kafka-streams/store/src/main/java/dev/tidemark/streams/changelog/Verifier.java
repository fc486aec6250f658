package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.CHECK_SETTINGS_MS;
import static dev.tidemark.streams.changelog.Constants.VERIFY_EVERY_MS;

import dev.tidemark.client.DaemonThreads;
import dev.tidemark.client.Failure;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that compares an instance's open stores with their changelogs. */
public final class Verifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Verifier.class);

  /** Each is dropped once its partition has failed or closed. */
  public final Set<SegmentFeeder> feeders = ConcurrentHashMap.newKeySet();

  private final Changelogs log;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DaemonThreads("tidemark-verifier"));

  Verifier(Changelogs log) {
    this.log = log;
    thread.scheduleWithFixedDelay(this::verify, 0, VERIFY_EVERY_MS, TimeUnit.MILLISECONDS);
    thread.scheduleWithFixedDelay(
        this::checkSettings, CHECK_SETTINGS_MS, CHECK_SETTINGS_MS, TimeUnit.MILLISECONDS);
  }

  private void verify() {
    feeders.removeIf(feeder -> feeder.partition.failure() != null);
    for (var feeder : feeders) {
      try {
        feeder.verify();
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.RETRY) {
          feeder.partition.fail(failure);
        }
        LOG.debug(
            "Cannot compare {} with its changelog: {}", feeder.partition, failure.getMessage());
      } catch (RuntimeException e) {
        feeder.partition.fail(new Failure(Failure.Kind.REOPEN, "its audit failed: " + e));
      }
    }
  }

  /** Each open has checked them, but an operator can change them at any time. */
  private void checkSettings() {
    var byTopic = feeders.stream().collect(Collectors.groupingBy(it -> it.changelog.topic()));
    for (var topic : byTopic.keySet()) {
      try {
        log.checkSettings(topic);
      } catch (RuntimeException e) {
        if (!(e instanceof Failure failure && failure.isFatal())) {
          LOG.debug("Cannot check the settings of {}: {}", topic, e.toString());
          return;
        }
        byTopic.get(topic).forEach(feeder -> feeder.partition.fail(failure));
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}

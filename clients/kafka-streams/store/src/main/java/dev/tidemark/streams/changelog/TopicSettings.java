package dev.tidemark.streams.changelog;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_DELETE;
import static org.apache.kafka.common.config.TopicConfig.DELETE_RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Config;

/**
 * What a topic's settings mean. One that the broker leaves out has Kafka's documented default, and
 * a time below zero is for ever. Redpanda, for one, does both.
 */
public record TopicSettings(String topic, Config config) {
  private static final long DEFAULT_DELETE_RETENTION_MS = Duration.ofDays(1).toMillis();
  private static final long DEFAULT_RETENTION_MS = Duration.ofDays(7).toMillis();

  /** Throws if the changelog could come to differ from its store. */
  public void check() {
    // An unclean leader puts other records at offsets that the store has, and nothing shows it.
    if (Boolean.parseBoolean(text(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false"))) {
      throw new Failure(
          Kind.INVALID,
          "a new leader of %s could replace committed records: set the topic's %s to false with kafka-configs, and topic.%<s=false in the job for its later topics"
              .formatted(topic, UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG));
    }
    // A task reads its row with the timestamp that it wrote, so the changelog must keep that one.
    if (text(MESSAGE_TIMESTAMP_TYPE_CONFIG, "CreateTime").equals("LogAppendTime")) {
      throw new Failure(
          Kind.INVALID,
          "the broker would replace the timestamps of the records of %s: set the topic's %s to CreateTime with kafka-configs, and remove topic.%<s from the job"
              .formatted(topic, MESSAGE_TIMESTAMP_TYPE_CONFIG));
    }
  }

  /** How long a tombstone stays. {@code Long.MAX_VALUE} if log compaction never removes one. */
  public long keepsDeletesMs() {
    return hasPolicy(CLEANUP_POLICY_COMPACT)
        ? limitMs(DELETE_RETENTION_MS_CONFIG, DEFAULT_DELETE_RETENTION_MS)
        : Long.MAX_VALUE;
  }

  /** Whether the broker removes old records, or refuses those with old timestamps. */
  public boolean hasAgeLimit() {
    return hasPolicy(CLEANUP_POLICY_DELETE)
        || Stream.of("message.timestamp.before.max.ms", "message.timestamp.difference.max.ms")
            .anyMatch(name -> limitMs(name, Long.MAX_VALUE) != Long.MAX_VALUE);
  }

  /** Whether the broker trims the topic by itself. */
  public boolean hasRetention() {
    return hasPolicy(CLEANUP_POLICY_DELETE)
        && (limitMs(RETENTION_MS_CONFIG, DEFAULT_RETENTION_MS) != Long.MAX_VALUE
            || !text(RETENTION_BYTES_CONFIG, "-1").startsWith("-"));
  }

  private boolean hasPolicy(String policy) {
    return text(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_DELETE).contains(policy);
  }

  private long limitMs(String name, long defaultMs) {
    var text = text(name, Long.toString(defaultMs));
    try {
      long ms = Long.parseLong(text);
      return ms < 0 ? Long.MAX_VALUE : ms;
    } catch (NumberFormatException e) {
      throw new Failure(
          Kind.INVALID,
          "the broker gives the %s of %s as \"%s\", which is no number"
              .formatted(name, topic, text));
    }
  }

  private String text(String name, String standard) {
    var entry = config.get(name);
    boolean isLeftOut = entry == null || entry.value() == null || entry.value().isBlank();
    return isLeftOut ? standard : entry.value().strip();
  }
}

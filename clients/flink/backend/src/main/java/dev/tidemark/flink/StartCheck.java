package dev.tidemark.flink;

import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.internals.FlinkVersion;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateChangelogOptions;
import org.apache.flink.runtime.jobmanager.HighAvailabilityMode;
import org.apache.flink.runtime.state.StateBackend;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a job's settings, and decides whether a bad one fails the job or only its tasks.
 *
 * <p>If a JobManager cannot make the backend, Flink ends the job and may discard its checkpoints.
 * It makes one again after a failover, and the adaptive scheduler does at each restart. So only a
 * job that cannot have a checkpoint yet is refused there.
 *
 * @param refusal null if the settings are good
 */
record StartCheck(IllegalConfigurationException refusal) implements Serializable {
  private static final Logger LOG = LoggerFactory.getLogger(StartCheck.class);

  /** The settings with which a job has started in this process. */
  private static final Set<Map<String, String>> ACCEPTED = ConcurrentHashMap.newKeySet();

  /** Throws if the settings are bad, and this is certainly the job's first start. */
  static StartCheck run(ReadableConfig config, Settings settings) {
    try {
      FlinkVersion.check();
      settings.check();
      checkFlink(config);
      ACCEPTED.add(settings.toMap());
      return new StartCheck(null);
    } catch (IllegalConfigurationException e) {
      boolean outlivesJobManagers =
          HighAvailabilityMode.isHighAvailabilityModeActivated(
              Configuration.fromMap(config.toMap()));
      if (!outlivesJobManagers && !ACCEPTED.contains(settings.toMap())) {
        throw e;
      }
      LOG.error("This process cannot use Tidemark: {}", e.getMessage());
      return new StartCheck(e);
    }
  }

  private static void checkFlink(ReadableConfig config) {
    for (var option :
        List.of(
            StateChangelogOptions.ENABLE_STATE_CHANGE_LOG,
            CheckpointingOptions.FILE_MERGING_ENABLED)) {
      if (config.get(option)) {
        throw new IllegalConfigurationException(
            "Tidemark does not work with %s: turn it off", option.key());
      }
    }
    if (StartCheck.class.getClassLoader() != StateBackend.class.getClassLoader()) {
      throw new IllegalConfigurationException(
          "the tidemark-flink jar must be in Flink's lib/ and not in the job's jar, or no snapshot would ever be released");
    }
  }

  boolean hasPassed() {
    return refusal == null;
  }

  /** Fails a task that starts with bad settings. Flink restarts it. */
  void admitTask() {
    if (refusal != null) {
      throw refusal;
    }
  }
}

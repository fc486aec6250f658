package dev.tidemark.flink.config;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Credentials;
import dev.tidemark.client.Failure;
import dev.tidemark.client.SpillConfig;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.configuration.MemorySize;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateRecoveryOptions;

/** The {@link TidemarkOptions} of a job or a process. */
public final class Settings implements Serializable {
  private static final long serialVersionUID = 1;

  /** The least {@code tidemark.memory}. */
  public static final long MIN_MEMORY_BYTES = 16 << 20;

  private final Configuration values = new Configuration();

  private final String checkpointDirectory;
  private final boolean hasFolderForEachJob;

  /** What the job was started from by hand, or null. */
  public final String savepointPath;

  /** Whether the job was started from a savepoint that Flink is to discard. */
  public final boolean claimsSavepoint;

  public Settings(ReadableConfig config) {
    savepointPath = config.get(StateRecoveryOptions.SAVEPOINT_PATH);
    // By name, since the enum has another name in Flink 1.20.
    claimsSavepoint =
        savepointPath != null
            && config.get(StateRecoveryOptions.RESTORE_MODE).name().equals("CLAIM");
    checkpointDirectory = config.get(CheckpointingOptions.CHECKPOINTS_DIRECTORY);
    hasFolderForEachJob = config.get(CheckpointingOptions.CREATE_CHECKPOINT_SUB_DIR);
    config
        .toMap()
        .forEach(
            (name, value) -> {
              if (name.startsWith(TidemarkOptions.PREFIX) && !value.isBlank()) {
                values.setString(name, value.strip());
              }
            });
  }

  public <T> T get(ConfigOption<T> option) {
    return values.get(option);
  }

  public Map<String, String> toMap() {
    return values.toMap();
  }

  /** Whether those of Flink's type "native" are too. */
  public boolean savepointsAreCanonical() {
    return get(TidemarkOptions.NATIVE_SAVEPOINTS) == TidemarkOptions.NativeSavepoints.CANONICAL;
  }

  /** Checkpoints without a folder are only in the JobManager's memory. */
  public boolean hasStateThatOutlivesTheJob() {
    return checkpointDirectory != null || savepointPath != null;
  }

  /** Where the settings put the job's checkpoints. Only for comparing: it need not be a path. */
  public String checkpointFolder(JobID job) {
    return checkpointDirectory + (hasFolderForEachJob ? "/" + job : "");
  }

  /** Throws unless a job can run with them, as far as that shows without a node. */
  public void check() {
    for (var name : values.keySet()) {
      require(
          TidemarkOptions.NAMES.contains(name),
          "%s is no setting. The settings are %s",
          name,
          String.join(", ", TidemarkOptions.NAMES));
    }
    var job = get(TidemarkOptions.JOB);
    require(job != null, "set tidemark.job to a name that no other running job has");
    require(
        job.matches("(?!\\.)[\\w.-]{1,249}"),
        "tidemark.job is \"%s\", but a name has 1 to 249 of A-Za-z0-9._- and starts with no dot",
        job);
    try {
      var shards = get(TidemarkOptions.SHARDS);
      require(shards == null || shards > 0, "tidemark.shards must be at least 1, not %s", shards);
      var memory = get(TidemarkOptions.MEMORY);
      require(
          memory.getBytes() >= MIN_MEMORY_BYTES,
          "tidemark.memory must be at least %s, not %s",
          new MemorySize(MIN_MEMORY_BYTES),
          memory);
      for (var option : List.of(TidemarkOptions.HEDGE_AFTER, TidemarkOptions.REQUEST_TIMEOUT)) {
        require(!get(option).isZero(), "%s must be above 0", option.key());
      }
      // Flink parses a value only when it is read.
      get(TidemarkOptions.SYNC);
      get(TidemarkOptions.TAIL_FILE);
      get(TidemarkOptions.NATIVE_SAVEPOINTS);
      // A JobManager checks too, and needs none of the TaskManagers' memory.
      Client.check(client(MIN_MEMORY_BYTES));
    } catch (IllegalArgumentException | Failure e) {
      throw new IllegalConfigurationException(e.getMessage(), e);
    }
  }

  private static void require(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new IllegalConfigurationException(format, arguments);
    }
  }

  /** The zone as nodes spell it, or null. */
  public String zone() {
    var zone = get(TidemarkOptions.ZONE);
    require(
        zone == null || zone.matches("[\\w.-]{1,63}"),
        "tidemark.zone is \"%s\", but a zone has 1 to 63 of A-Za-z0-9._-",
        zone);
    return zone == null ? null : zone.toLowerCase(Locale.ROOT);
  }

  /** With the tails' file in {@code folder}. */
  public SpillConfig spill(Path folder) {
    var size = get(TidemarkOptions.TAIL_FILE);
    long memoryBytes = get(TidemarkOptions.MEMORY).getBytes();
    return new SpillConfig(
        folder, size == null ? SpillConfig.usualTailBytes(memoryBytes) : size.getBytes());
  }

  public ClientConfig client(long memoryBytes) {
    var nodes =
        values.getOptional(TidemarkOptions.NODES).orElse(List.of()).stream()
            .flatMap(entry -> Stream.of(entry.split("[,\\s]+")))
            .filter(address -> !address.isEmpty())
            .toList();
    var credentials =
        new Credentials(
            path(TidemarkOptions.TLS_CA_FILE),
            get(TidemarkOptions.TLS_SERVER_NAME),
            path(TidemarkOptions.TLS_CERTIFICATE_FILE),
            path(TidemarkOptions.TLS_KEY_FILE),
            path(TidemarkOptions.TOKEN_FILE),
            get(TidemarkOptions.INSECURE));
    return new ClientConfig(
        nodes,
        memoryBytes,
        get(TidemarkOptions.HEDGE_AFTER),
        get(TidemarkOptions.REQUEST_TIMEOUT),
        credentials);
  }

  private Path path(ConfigOption<String> option) {
    return values.getOptional(option).map(Path::of).orElse(null);
  }
}

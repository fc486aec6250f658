package dev.tidemark.flink.config;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Credentials;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.MemorySize;

/** The backend's settings in Flink's configuration. docs/reference/flink.md describes them. */
public final class TidemarkOptions {
  /** Where operators of the synchronous state API keep their state. */
  public enum SyncState {
    TIDEMARK,
    ROCKSDB
  }

  /** What a savepoint of Flink's type "native" is. */
  public enum NativeSavepoints {
    /**
     * Taken and restored as fast as a checkpoint, so use it for large state. It is not the default
     * since Flink lets users copy a savepoint, so only an operator can free its snapshots: see
     * journal/flink-checkpoints.md.
     */
    SNAPSHOT,
    CANONICAL
  }

  static final String PREFIX = "tidemark.";

  /** Filled by the declarations below. */
  static final SortedSet<String> NAMES = new TreeSet<>();

  public static final ConfigOption<List<String>> NODES =
      key(ClientConfig.NODES).stringType().asList().noDefaultValue();
  public static final ConfigOption<String> JOB = text("tidemark.job");
  public static final ConfigOption<String> ZONE = text("tidemark.zone");
  public static final ConfigOption<Integer> SHARDS =
      key("tidemark.shards").intType().noDefaultValue();
  public static final ConfigOption<MemorySize> MEMORY =
      key("tidemark.memory").memoryType().defaultValue(MemorySize.ofMebiBytes(256));
  public static final ConfigOption<MemorySize> TAIL_FILE =
      key("tidemark.tail.file").memoryType().noDefaultValue();
  public static final ConfigOption<SyncState> SYNC =
      key("tidemark.sync").enumType(SyncState.class).defaultValue(SyncState.TIDEMARK);
  public static final ConfigOption<NativeSavepoints> NATIVE_SAVEPOINTS =
      key("tidemark.native-savepoints")
          .enumType(NativeSavepoints.class)
          .defaultValue(NativeSavepoints.CANONICAL);
  public static final ConfigOption<Duration> HEDGE_AFTER =
      key("tidemark.hedge.after").durationType().defaultValue(Duration.ofMillis(10));
  public static final ConfigOption<Duration> REQUEST_TIMEOUT =
      key("tidemark.request.timeout").durationType().defaultValue(Duration.ofSeconds(30));
  public static final ConfigOption<String> TLS_CA_FILE = text(Credentials.TLS_CA_FILE);
  public static final ConfigOption<String> TLS_SERVER_NAME = text(Credentials.TLS_SERVER_NAME);
  public static final ConfigOption<String> TLS_CERTIFICATE_FILE =
      text(Credentials.TLS_CERTIFICATE_FILE);
  public static final ConfigOption<String> TLS_KEY_FILE = text(Credentials.TLS_KEY_FILE);
  public static final ConfigOption<String> TOKEN_FILE = text(Credentials.TOKEN_FILE);
  public static final ConfigOption<Boolean> INSECURE =
      key(Credentials.INSECURE).booleanType().defaultValue(false);

  private TidemarkOptions() {}

  private static ConfigOptions.OptionBuilder key(String name) {
    NAMES.add(name);
    return ConfigOptions.key(name);
  }

  private static ConfigOption<String> text(String name) {
    return key(name).stringType().noDefaultValue();
  }
}

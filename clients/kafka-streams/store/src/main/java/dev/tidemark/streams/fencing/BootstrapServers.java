package dev.tidemark.streams.fencing;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.ConfigDef;

/** For the Kafka clients that the library makes after a job's start. */
public final class BootstrapServers {
  private BootstrapServers() {}

  /**
   * For a client that is made while the job runs. Its {@code bootstrap.servers} may have stopped
   * since its start, which Streams' own clients do not mind.
   */
  public static Map<String, Object> withBrokers(Map<String, Object> config, List<String> brokers) {
    var setting = CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG;
    var all = new LinkedHashSet<Object>(brokers);
    all.addAll((List<?>) ConfigDef.parseType(setting, config.get(setting), ConfigDef.Type.LIST));
    var copy = new HashMap<>(config);
    copy.put(setting, all.stream().map(String::valueOf).collect(Collectors.joining(",")));
    return copy;
  }
}

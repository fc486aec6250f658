package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** One use of the client that all subtasks with the same settings share. The last one closes it. */
public final class SharedClient implements AutoCloseable {
  private static final Map<ClientConfig, Set<SharedClient>> USES = new HashMap<>();

  public final Client client;

  public SharedClient(ClientConfig config) {
    synchronized (USES) {
      var others = USES.get(config);
      client = others == null ? new Client(config) : others.iterator().next().client;
      USES.computeIfAbsent(config, unused -> new HashSet<>()).add(this);
    }
  }

  @Override
  public void close() {
    synchronized (USES) {
      var uses = USES.get(client.config());
      if (uses != null && uses.remove(this) && uses.isEmpty()) {
        USES.remove(client.config());
        client.close();
      }
    }
  }
}

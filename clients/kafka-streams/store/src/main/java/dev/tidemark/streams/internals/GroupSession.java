package dev.tidemark.streams.internals;

import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.GroupRebalanceConfig;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.internals.AbstractCoordinator;

/** What a consumer of the classic protocol asks for when it next joins its group. */
public final class GroupSession {
  private final AbstractCoordinator coordinator;
  private final GroupRebalanceConfig config;

  private GroupSession(AbstractCoordinator coordinator) {
    this.coordinator = coordinator;
    config = (GroupRebalanceConfig) Members.get(coordinator, "rebalanceConfig");
  }

  /** Empty with another protocol, or if the job's wrapper hides Kafka's consumer. */
  public static Optional<GroupSession> of(Consumer<?, ?> consumer) {
    var layers = List.<Class<?>>of(Consumer.class, AbstractCoordinator.class);
    var found = Wrappers.find(consumer, AbstractCoordinator.class, layers);
    return found.size() == 1 ? Optional.of(new GroupSession(found.get(0))) : Optional.empty();
  }

  public int timeoutMs() {
    return config.sessionTimeoutMs;
  }

  public int heartbeatMs() {
    return config.heartbeatIntervalMs;
  }

  public boolean isStatic() {
    return config.groupInstanceId.isPresent();
  }

  public void setTimeoutMs(int ms) {
    // The thread that sends heartbeats reads it under this lock.
    synchronized (coordinator) {
      Members.set(Members.field(GroupRebalanceConfig.class, "sessionTimeoutMs"), config, ms);
    }
  }
}

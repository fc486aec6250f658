package dev.tidemark.streams.thread;

import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.internals.TaskInternals;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;

/**
 * Wraps an instance's admin client, so that a repartition topic is purged only up to its committed
 * offset. A task that starts again needs the records after that. Nothing is purged while a snapshot
 * reads the records in flight.
 */
public final class AdminWrapper extends ForwardingProxy<Admin> {
  private AdminWrapper(Admin inner) {
    super(inner);
  }

  public static Admin around(Admin admin) {
    return new AdminWrapper(admin).as(Admin.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    var thread = method.getName().equals("deleteRecords") ? ThreadContext.current() : null;
    if (thread != null && thread.worker.pauses.keepsRecords()) {
      args[0] = Map.of();
    } else if (thread != null && StreamsVersion.purgesUncommittedInput()) {
      args[0] = committedOf((Map<?, ?>) args[0]);
    }
    return forward(method, args);
  }

  private static Map<TopicPartition, RecordsToDelete> committedOf(Map<?, ?> wanted) {
    var committed = new HashMap<TopicPartition, RecordsToDelete>();
    TaskInternals.running()
        .flatMap(task -> task.task().committedOffsets().entrySet().stream())
        // It is -1 until the task's first commit, which would purge all records.
        .filter(input -> wanted.containsKey(input.getKey()) && input.getValue() >= 0)
        .forEach(
            input -> committed.put(input.getKey(), RecordsToDelete.beforeOffset(input.getValue())));
    return committed;
  }
}

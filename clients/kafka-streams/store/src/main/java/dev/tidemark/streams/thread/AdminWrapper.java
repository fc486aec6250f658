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
 * offset. A task that starts again needs the records after that.
 */
public final class AdminWrapper extends ForwardingProxy<Admin> {
  private AdminWrapper(Admin inner) {
    super(inner);
  }

  public static Admin around(Admin admin) {
    return StreamsVersion.purgesUncommittedInput()
        ? new AdminWrapper(admin).as(Admin.class)
        : admin;
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    if (method.getName().equals("deleteRecords") && ThreadContext.current() != null) {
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

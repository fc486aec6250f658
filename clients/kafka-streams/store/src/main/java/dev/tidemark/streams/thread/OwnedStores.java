package dev.tidemark.streams.thread;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.changelog.CommittedEnds;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.internals.TaskInternals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.StateStoreContext;

/** The remote stores of one stream thread's tasks, in the order of their {@code init}. */
public final class OwnedStores {
  private final List<StoreOwnership> all = new CopyOnWriteArrayList<>();
  private final Map<TopicPartition, StoreOwnership> byChangelog = new ConcurrentHashMap<>();

  /** By the context, of which each task has one. */
  private final Map<StateStoreContext, List<StoreOwnership>> byTask = new ConcurrentHashMap<>();

  synchronized void add(StoreOwnership store) {
    all.add(store);
    byChangelog.put(store.changelog, store);
    byTask.computeIfAbsent(store.context, none -> new CopyOnWriteArrayList<>()).add(store);
  }

  synchronized void remove(StoreOwnership store) {
    all.remove(store);
    byChangelog.remove(store.changelog, store);
    byTask.computeIfPresent(
        store.context, (task, own) -> own.remove(store) && own.isEmpty() ? null : own);
  }

  public List<StoreOwnership> all() {
    return all;
  }

  /** Those of the task that has this {@code context}. */
  public List<StoreOwnership> ofTask(StateStoreContext context) {
    return byTask.getOrDefault(context, List.of());
  }

  /** Those of the tasks that have the number of one of these {@code inputs}, so all its readers. */
  List<StoreOwnership> numberedAs(Set<TopicPartition> inputs) {
    var numbers = inputs.stream().map(TopicPartition::partition).collect(Collectors.toSet());
    return all.stream().filter(store -> numbers.contains(store.changelog.partition())).toList();
  }

  /** Null unless it is the changelog of one of these stores. */
  public StoreOwnership of(TopicPartition changelog) {
    return byChangelog.get(changelog);
  }

  /** Of the stores that are open. */
  public Stream<SegmentFeeder> feeders() {
    return all.stream().map(StoreOwnership::openFeeder).filter(Objects::nonNull);
  }

  /** Adds {@link CommittedEnds} to the input {@code offsets} of a commit. */
  public void addEnds(Map<TopicPartition, OffsetAndMetadata> offsets) {
    var byInput = new HashMap<TopicPartition, List<SegmentFeeder>>();
    var positions = new HashMap<TopicPartition, Map<SegmentFeeder, Long>>();
    for (var store : all) {
      var feeder = store.openFeeder();
      var task = TaskInternals.of(store.context);
      if (feeder == null || task.isEmpty()) {
        continue;
      }
      for (var input : task.get().task().inputPartitions()) {
        byInput.computeIfAbsent(input, none -> new ArrayList<>()).add(feeder);
        var position = store.positionToCommit(input);
        if (position != null) {
          positions.computeIfAbsent(input, none -> new HashMap<>()).put(feeder, position);
        }
      }
    }
    var local = new HashMap<TopicPartition, List<String>>();
    TaskInternals.running().forEach(task -> local.putAll(task.storesWithoutChangelog()));
    local.keySet().forEach(input -> byInput.putIfAbsent(input, List.of()));
    byInput.forEach(
        (input, stores) ->
            offsets.computeIfPresent(
                input,
                (same, at) ->
                    CommittedEnds.addTo(
                        at,
                        stores,
                        positions.getOrDefault(input, Map.of()),
                        local.getOrDefault(input, List.of()))));
  }

  /** The tasks of these stores that the group has revoked. */
  public Stream<TaskInternals> suspendedTasks() {
    return all.stream()
        .flatMap(store -> TaskInternals.of(store.context).stream())
        .filter(TaskInternals::isSuspended)
        .distinct();
  }

  /** Whether any task of the calling thread has a store that is not among these. */
  boolean hasLocalStores() {
    var remote = new HashMap<TaskInternals, Integer>();
    TaskInternals.running().forEach(task -> remote.put(task, 0));
    // These include a task that is starting.
    for (var store : all) {
      TaskInternals.of(store.context).ifPresent(task -> remote.merge(task, 1, Integer::sum));
    }
    return remote.entrySet().stream().anyMatch(task -> task.getKey().stores() > task.getValue());
  }

  /**
   * Before a commit, since a processor may have caught the exception of a failed read, and skipped
   * its record.
   *
   * @param giveUp makes the exception at which Streams gives its tasks up
   */
  public void checkReads(Function<String, RuntimeException> giveUp) {
    for (var store : all) {
      var failure = store.failedRead();
      if (failure != null) {
        var why =
            "A read or write of %s failed in this transaction: %s"
                .formatted(store, failure.getMessage());
        throw failure.isFatal() ? new KafkaException(why) : giveUp.apply(why);
      }
    }
  }

  /** Fails those that have writes which are not committed. */
  public void loseOpenWrites(String why) {
    feeders().forEach(feeder -> feeder.commits.lose(why));
  }

  /** Ends every ownership, so that no task waits for a node again while Streams closes it. */
  public void giveUp(Failure why) {
    feeders().forEach(feeder -> feeder.partition.fail(why));
  }
}

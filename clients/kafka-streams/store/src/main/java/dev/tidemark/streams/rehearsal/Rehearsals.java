package dev.tidemark.streams.rehearsal;

import static dev.tidemark.streams.rehearsal.Constants.REHEARSALS_PER_TIMEOUT;

import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.config.JobSettings;
import dev.tidemark.streams.thread.StoreOwnership;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.streams.Topology;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rehearsal of each of one thread's tasks, for as long as the task's stores stay open. */
public final class Rehearsals {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsals.class);

  /** A store, as of one open. */
  record Opened(StoreOwnership ownership, SegmentFeeder feeder) {}

  private final Topology topology;

  /** By each task's stores. Empty if its copy could not be made. Only {@link #thread} uses it. */
  private final Map<List<Opened>, Optional<Rehearsal>> byTask = new HashMap<>();

  public final RehearsalThread thread;

  /** Whether there may be copies to close. */
  private boolean hasRun;

  public Rehearsals(JobSettings settings) {
    topology = settings.rehearsed();
    var budget = settings.maxStall().dividedBy(REHEARSALS_PER_TIMEOUT);
    thread = new RehearsalThread(settings.job(), budget);
  }

  public void polled(ConsumerRecords<byte[], byte[]> polled, List<StoreOwnership> ownerships) {
    if (thread.isBarred()) {
      closeCopies();
      return;
    }
    var tasks =
        ownerships.stream()
            .map(ownership -> new Opened(ownership, ownership.openFeeder()))
            .collect(Collectors.groupingBy(store -> store.ownership.context))
            .values();
    tasks.removeIf(stores -> stores.stream().anyMatch(store -> store.feeder == null));
    hasRun = true;
    thread.run(() -> rehearse(polled, tasks));
  }

  private void rehearse(ConsumerRecords<byte[], byte[]> polled, Collection<List<Opened>> tasks) {
    for (var gone : List.copyOf(byTask.keySet())) {
      if (!thread.isLate() && !tasks.contains(gone)) {
        byTask.remove(gone).ifPresent(rehearsal -> rehearsal.copy().close());
      }
    }
    for (var stores : tasks) {
      if (!thread.isLate()) {
        byTask.computeIfAbsent(stores, this::start).ifPresent(rehearsal -> run(rehearsal, polled));
      }
    }
  }

  private static void run(Rehearsal rehearsal, ConsumerRecords<byte[], byte[]> polled) {
    var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    for (var source : polled.partitions()) {
      if (rehearsal.copy().reads(source)) {
        records.addAll(polled.records(source));
      }
    }
    if (!records.isEmpty()) {
      rehearsal.run(records);
    }
  }

  private Optional<Rehearsal> start(List<Opened> stores) {
    try {
      return Optional.of(new Rehearsal(new TaskCopy(topology, stores, thread), thread));
    } catch (Throwable e) {
      var task = stores.get(0).ownership.context.taskId();
      LOG.warn("Task {} is not rehearsed, since a copy of it could not be started", task, e);
      return Optional.empty();
    }
  }

  private void closeCopies() {
    if (hasRun) {
      hasRun = false;
      thread.run(() -> rehearse(ConsumerRecords.empty(), List.of()));
    }
  }

  public void close() {
    closeCopies();
    thread.close();
  }
}

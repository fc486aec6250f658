package dev.tidemark.streams;

import dev.tidemark.streams.changelog.Changelogs;
import dev.tidemark.streams.commit.AtLeastOnce;
import dev.tidemark.streams.commit.ExactlyOnce;
import dev.tidemark.streams.commit.FirstOffsets;
import dev.tidemark.streams.commit.WantedSnapshots;
import dev.tidemark.streams.migration.UnloggedRollbacks;
import dev.tidemark.streams.prefetch.ThreadPrefetch;
import dev.tidemark.streams.prefetch.WorkerPrefetch;
import dev.tidemark.streams.thread.EarlyEmissions;
import dev.tidemark.streams.thread.InputGate;
import dev.tidemark.streams.thread.InputTurns;
import dev.tidemark.streams.thread.LateGuards;
import dev.tidemark.streams.thread.OpensTogether;
import dev.tidemark.streams.thread.TaskHolds;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.WorkerContext;
import dev.tidemark.streams.thread.WriteLimiter;
import java.util.List;

/** Makes the contexts of one instance's stream threads, and gives each its features. */
final class StreamThreads {
  final WorkerContext worker;
  private final WorkerPrefetch prefetch;

  StreamThreads(TidemarkConfig config, Changelogs log) {
    var settings = config.settings();
    prefetch = new WorkerPrefetch(settings, config.namedKeys());
    worker = new WorkerContext(settings, log, ThreadContext::retriesRequest);
  }

  ThreadContext newContext() {
    var thread = new ThreadContext(worker);
    var holds = new TaskHolds();
    var writes = new WriteLimiter(thread, holds);
    thread.listeners.addAll(List.of(new InputGate(thread), writes, new ThreadPrefetch(prefetch)));
    thread.listeners.addAll(List.of(holds, new InputTurns(), new EarlyEmissions(thread)));
    thread.listeners.addAll(List.of(new LateGuards(thread), new WantedSnapshots(thread)));
    thread.listeners.add(new OpensTogether(thread));
    if (!worker.unloggedSubtopologies.isEmpty()) {
      thread.listeners.add(new UnloggedRollbacks(thread));
    }
    // Last, since a guarantee may throw as a store closes, and the others must still hear of that.
    // FirstOffsets adds an offset only where ExactlyOnce has added none.
    thread.listeners.addAll(
        worker.settings.transactional()
            ? List.of(new ExactlyOnce(thread), new FirstOffsets(thread, holds))
            : List.of(new AtLeastOnce(thread, holds)));
    return thread;
  }
}

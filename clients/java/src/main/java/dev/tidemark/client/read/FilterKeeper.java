package dev.tidemark.client.read;

import static dev.tidemark.client.read.Constants.FILTER_BYTES_PER_HIT;
import static dev.tidemark.client.read.Constants.FILTER_HIT_SHARE;
import static dev.tidemark.client.read.Constants.FILTER_LIST_ATTEMPTS;
import static dev.tidemark.client.read.Constants.FILTER_REVIEW_TICKS;
import static dev.tidemark.client.read.Constants.FILTER_SAMPLE;
import static dev.tidemark.client.read.Constants.FILTER_TICK_NANOS;
import static dev.tidemark.client.read.Constants.FILTER_TIMEOUT_NANOS;
import static dev.tidemark.client.read.Constants.MAX_FILTER_PAUSE_NANOS;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Prefix;
import dev.tidemark.client.Wire.ListFilters;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.filter.KeyFilter;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.CallError;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a {@link KeyFilter} once most reads at nodes find nothing, keeps it fresh, and drops it if
 * it saves too little. No read waits for this, and nothing that goes wrong here ends the ownership.
 *
 * <p>It needs the partition's lock. Its own steps are short, and run on a thread that all
 * partitions share.
 */
public final class FilterKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(FilterKeeper.class);
  private static final CompletableFuture<Void> NOW = CompletableFuture.completedFuture(null);

  private final PartitionState owner;
  private final KeyFilter filter;
  private final Router router;
  private final Executor thread;

  /** It is loading, has a filter, or is pausing after a failure. */
  private boolean isBusy;

  /** Of a node's latest answers for one member of a family, or for a store. */
  private static final class Sample {
    final long member;
    int answers;
    int emptyAnswers;

    /** Most have been empty, since the filter was last given up. */
    boolean wantsFilter;

    Sample(long member) {
      this.member = member;
    }
  }

  private final List<Sample> samples = new ArrayList<>(1);

  /** Since the last review. */
  private long probes;

  private long hits;
  private int ticks;

  /** In the present load. */
  private int lists;

  /** After the next failure. */
  private long pauseNanos = FILTER_TICK_NANOS;

  public FilterKeeper(PartitionState owner, KeyFilter filter, Router router, Executor thread) {
    this.owner = owner;
    this.filter = filter;
    this.router = router;
    this.thread = thread;
  }

  boolean isWhole() {
    return filter.isWhole();
  }

  /** Whether most reads of the key's member have found nothing, even if no filter has room. */
  boolean isWanted(byte[] key) {
    return sampleOf(key).wantsFilter;
  }

  private Sample sampleOf(byte[] key) {
    long member = owner.rules.memberOf(key);
    for (var sample : samples) {
      if (sample.member == member) {
        return sample;
      }
    }
    samples.add(new Sample(member));
    return samples.get(samples.size() - 1);
  }

  /** See {@link KeyFilter#excludes}. Members that do not want it do not count against it. */
  boolean excludes(Prefix key, long dead) {
    boolean isAbsent = filter.excludes(key, dead);
    probes += isAbsent || isWanted(key.key) ? 1 : 0;
    hits += isAbsent ? 1 : 0;
    return isAbsent;
  }

  /**
   * A node has answered a read. A filter is loaded once three quarters of a sample found nothing.
   */
  void noteAnswer(byte[] key, boolean isEmpty) {
    var sample = sampleOf(key);
    if (sample.wantsFilter) {
      return;
    }
    sample.emptyAnswers += isEmpty ? 1 : 0;
    if (++sample.answers == FILTER_SAMPLE) {
      sample.wantsFilter = 4 * sample.emptyAnswers >= 3 * sample.answers;
      sample.answers = sample.emptyAnswers = 0;
      if (sample.wantsFilter && !isBusy) {
        isBusy = true;
        after(NOW, none -> list());
      }
    }
  }

  private void startOver() {
    isBusy = false;
    samples.clear();
  }

  /** Goes on with {@code next}, under the lock, once {@code event} has succeeded. */
  private <T> void after(CompletableFuture<T> event, Consumer<T> next) {
    event.whenCompleteAsync(
        (value, thrown) -> {
          synchronized (owner) {
            if (owner.failure() == null) {
              run(thrown == null ? () -> next.accept(value) : () -> recover(CallError.of(thrown)));
              owner.report();
            }
          }
        },
        thread);
  }

  private void run(Runnable step) {
    try {
      step.run();
    } catch (Failure failure) {
      LOG.debug("{} goes on without a filter: {}", owner, failure.getMessage());
      filter.clear();
      probes = hits = ticks = lists = 0;
      after(owner.clock.after(pauseNanos), none -> startOver());
      pauseNanos = Math.min(2 * pauseNanos, MAX_FILTER_PAUSE_NANOS);
    }
  }

  /** A compaction may replace a file between the list and its pages. */
  private void recover(CallError error) {
    if (error.reason() != Reason.VIEW_LOST) {
      throw error.failure();
    }
    list();
  }

  private void list() {
    if (++lists > FILTER_LIST_ATTEMPTS) {
      throw new Failure(Failure.Kind.RETRY, "its files keep being replaced");
    }
    var list = ListFilters.newBuilder().setPartition(owner.id).setIncarnation(owner.incarnation);
    list.setAtLeast(owner.tail.floor).setMaxBytes(filter.maxFileBytes());
    after(
        router.call(Request.newBuilder().setListFilters(list), FILTER_TIMEOUT_NANOS), this::begin);
  }

  private void begin(Reply reply) {
    var list = reply.getFilterList();
    if (reply.hasFilterList() && owner.isCurrent(list.getEpoch(), list.getOffset())) {
      filter.begin(list);
      load();
    } else {
      list();
    }
  }

  private void load() {
    var page = filter.nextPage();
    if (filter.hasMissedWrites()) {
      list();
    } else if (filter.addBacklog()) {
      after(NOW, none -> load());
    } else if (page != null) {
      page.setPartition(owner.id).setIncarnation(owner.incarnation);
      after(
          router.call(Request.newBuilder().setReadFilter(page), FILTER_TIMEOUT_NANOS),
          this::addPage);
    } else {
      lists = 0;
      after(owner.clock.after(FILTER_TICK_NANOS), none -> tick());
    }
  }

  private void addPage(Reply reply) {
    if (!reply.hasFilterPage()) {
      throw Failure.malformed("it does not answer what was asked");
    }
    filter.addPage(reply.getFilterPage());
    load();
  }

  /** Only the time in which the filter is whole counts toward a review. */
  private void tick() {
    if (++ticks == FILTER_REVIEW_TICKS) {
      if (hits * FILTER_HIT_SHARE < probes || hits * FILTER_BYTES_PER_HIT < filter.sizeBytes()) {
        throw new Failure(Failure.Kind.RETRY, "it saves too few reads");
      }
      probes = hits = ticks = 0;
      pauseNanos = FILTER_TICK_NANOS;
    }
    if (filter.isStale()) {
      list();
    } else {
      after(owner.clock.after(FILTER_TICK_NANOS), none -> tick());
    }
  }
}

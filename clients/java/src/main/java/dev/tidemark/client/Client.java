package dev.tidemark.client;

import static dev.tidemark.client.read.Constants.MAX_DEAD_ROWS;
import static dev.tidemark.client.route.Constants.LOCATE_TIMEOUT_NANOS;

import dev.tidemark.client.Wire.Describe;
import dev.tidemark.client.Wire.Description;
import dev.tidemark.client.Wire.DropStore;
import dev.tidemark.client.Wire.Locate;
import dev.tidemark.client.Wire.Open;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.route.Futures;
import dev.tidemark.client.route.NodeDirectory;
import dev.tidemark.client.route.Retry;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.state.TailSpiller;
import dev.tidemark.client.transport.ConfigCheck;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** One worker's connections and memory. Calls wait for their answers, and throw {@link Failure}. */
public final class Client implements AutoCloseable {
  final ClientConfig config;
  final MemoryBudget memory;
  final PagePool pages;
  final TailSpiller spiller;
  final Clock clock;

  /** Runs the senders of all partitions, and loads their filters. */
  final ExecutorService sender =
      Executors.newSingleThreadExecutor(new DaemonThreads("tidemark-sender"));

  /** Asked on a caller's thread whenever its request has timed out: whether to go on trying. */
  final BooleanSupplier retries;

  private final NodeDirectory nodes;
  private final Map<Locate, Router> routers = new ConcurrentHashMap<>();

  /** Its own among those of the budget. Closed ones are dropped when the next opens. */
  private final Set<PartitionState> partitions = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Tests lower it, since their stores are small. */
  volatile int maxDeadRows = MAX_DEAD_ROWS;

  /** Connects to nothing yet. */
  public Client(ClientConfig config) {
    this(config, () -> false);
  }

  /** The same, but a call goes on beyond its timeout while {@code retries} says so. */
  public Client(ClientConfig config, BooleanSupplier retries) {
    this(config, retries, Clock.SYSTEM);
  }

  /** The same, with a temporary file for its tails. */
  public Client(ClientConfig config, BooleanSupplier retries, SpillConfig spill) {
    this(config, retries, Clock.SYSTEM, Memory.of(config.memoryBytes(), spill, Clock.SYSTEM));
  }

  /** With no such file, and all its timeouts and pauses on {@code clock}. */
  public Client(ClientConfig config, BooleanSupplier retries, Clock clock) {
    this(config, retries, clock, Memory.of(config.memoryBytes(), SpillConfig.NO_TAILS, clock));
  }

  /** Shares the memory of a client that is open, in place of what {@code config} asks for. */
  public Client(ClientConfig config, Client other) {
    this(
        config,
        () -> false,
        other.clock,
        new Memory(other.memory, other.pages.share(), other.spiller));
  }

  private record Memory(MemoryBudget budget, PagePool pages, TailSpiller spiller) {
    static Memory of(long bytes, SpillConfig spill, Clock clock) {
      var budget = new MemoryBudget(bytes, spill.tailBytes(), clock);
      var pages = new PagePool(bytes, budget::setBudgetBytes);
      return new Memory(budget, pages, new TailSpiller(spill, budget, clock));
    }
  }

  private Client(ClientConfig config, BooleanSupplier retries, Clock clock, Memory own) {
    this.clock = clock;
    this.config = config;
    this.retries = retries;
    pages = own.pages;
    memory = own.budget;
    spiller = own.spiller;
    try {
      nodes = new NodeDirectory(config, clock);
    } catch (RuntimeException e) {
      pages.close();
      throw e;
    }
  }

  /** Throws if an address or a file cannot work, so that a job can stop at its start. */
  public static void check(ClientConfig config) {
    ConfigCheck.check(config);
  }

  public ClientConfig config() {
    return config;
  }

  public MemoryBudget memory() {
    return memory;
  }

  /** What its temporary file has now. */
  public long spillFileBytes() {
    return spiller.fileBytes();
  }

  /** Raises the budget, for all clients that share it. Throws unless the JVM has room. */
  public void growMemory(long moreBytes) {
    pages.grow(moreBytes);
  }

  /** The cluster's random id, which changes when all its nodes restart. 0 before any answer. */
  public long cluster() {
    return nodes.cluster();
  }

  /**
   * A partition that does not exist is described too. Its primary reads the manifest first, so the
   * log may be trimmed up to the durable offset.
   */
  public Description describe(Wire.Partition id) {
    return description(
        request(id, Request.newBuilder().setDescribe(Describe.newBuilder().setPartition(id))));
  }

  /**
   * The same without the GET, for callers that trim nothing. An idle primary does not know that an
   * operator has restored another manifest.
   */
  public Description describeFromMemory(Wire.Partition id) {
    var describe = Describe.newBuilder().setPartition(id).setFromMemory(true);
    return description(request(id, Request.newBuilder().setDescribe(describe)));
  }

  /** Makes the caller the owner. It must then replay the log from the partition's offset. */
  public Partition open(Open open, PartitionCounters counters) {
    var id = open.getPartition();
    return start(id, description(request(id, Request.newBuilder().setOpen(open))), counters);
  }

  /**
   * Makes the caller the owner of a partition that has no log, and fences the last one. Its rows
   * become those of {@code snapshot}, which may be {@link Snapshots#EMPTY}. All snapshots stay. The
   * retention may differ from the last open's. The future's callbacks must not block. To cancel it
   * ends the attempts.
   */
  public CompletableFuture<Partition> openWithoutLog(
      Wire.Partition id, Wire.Settings settings, long snapshot, PartitionCounters counters) {
    var result = new CompletableFuture<Partition>();
    new OpenWithoutLog(this, id, settings, snapshot, result)
        .attempt()
        .thenApply(opened -> start(id, opened, counters))
        .whenComplete(
            (partition, thrown) -> {
              if (thrown != null) {
                result.completeExceptionally(thrown);
              } else if (!result.complete(partition)) {
                partition.close();
              }
            });
    return result;
  }

  private Partition start(Wire.Partition id, Description opened, PartitionCounters counters) {
    if (opened.getApplied() != opened.getDurable() || opened.getIncarnation() == 0) {
      throw Failure.malformed("it does not describe a store that has just been opened");
    }
    if (opened.getStoreId() == 0) {
      // Such a node would also ignore an owner's drop, and answer as if it had dropped.
      throw new Failure(
          Failure.Kind.INVALID, "its node is older than Tidemark 0.1.0: upgrade the nodes first");
    }
    var partition = new Partition(this, id, opened, counters);
    partitions.removeIf(state -> state.failure() != null);
    partitions.add(partition.state);
    partition.start();
    return partition;
  }

  /** Deletes the partition's rows, unless it has been recreated since {@code incarnation}. */
  public void drop(Wire.Partition id, long incarnation, boolean unlessOwned) {
    var drop = DropStore.newBuilder().setPartition(id).setIncarnation(incarnation);
    request(id, Request.newBuilder().setDropStore(drop.setUnlessOwned(unlessOwned)));
  }

  /**
   * Drops a partition that no owner has opened. Its rows are kept until a replay from {@code
   * logStart} has given them back.
   */
  public void dropImport(Wire.Partition id, long incarnation, long logStart) {
    var drop = DropStore.newBuilder().setPartition(id).setIncarnation(incarnation);
    request(id, Request.newBuilder().setDropStore(drop.setUnlessOwned(true).setLogStart(logStart)));
  }

  /** The same for an owner, unless another has opened the partition since {@code epoch}. */
  public void dropAsOwner(Wire.Partition id, long epoch, long logStart) {
    var drop = DropStore.newBuilder().setPartition(id).setOwnerEpoch(epoch).setLogStart(logStart);
    request(id, Request.newBuilder().setDropStore(drop));
  }

  /** Whether {@code test} holds for the key of every durable row. It needs no open. */
  public boolean allKeysMatch(
      Wire.Partition id, Description store, Range range, Predicate<byte[]> test) {
    var durable = Wire.StoreRead.newBuilder().setAtLeast(store.getDurable());
    durable.setIncarnation(store.getIncarnation());
    return !StoredRows.scan(this, id, durable, range).filter(row -> !test.test(row.key)).hasNext();
  }

  /** Its reads wait until the primary has applied the log up to the offset {@code atLeast}. */
  public ExternalReader reader(Wire.Partition id, long atLeast) {
    return new ExternalReader(this, id, atLeast);
  }

  /** What has been sent to nodes, and received from them. */
  public long nodeBytes() {
    return nodes.bytes(zone -> true);
  }

  /** The part of that with nodes of another zone than {@code own}, which may be null for none. */
  public long crossZoneBytes(String own) {
    return own == null ? 0 : nodes.bytes(zone -> !zone.isEmpty() && !zone.equals(own));
  }

  public Snapshots snapshots() {
    return new Snapshots(this);
  }

  /** The address of each task's primary. Empty unless all are found within a short time. */
  public Map<Integer, String> primaries(String job, List<Integer> tasks) {
    var located = tasks.stream().map(task -> router(job, task).refresh());
    var all = CompletableFuture.allOf(located.toArray(CompletableFuture[]::new));
    Futures.await(clock.afterEither(all, LOCATE_TIMEOUT_NANOS));
    if (!all.isDone() || all.isCompletedExceptionally()) {
      return Map.of();
    }
    var addresses = new HashMap<Integer, String>();
    for (int task : tasks) {
      var primary = router(job, task).route().primary();
      if (primary == null) {
        return Map.of();
      }
      addresses.put(task, primary.address);
    }
    return addresses;
  }

  /** The availability zone of the primary that was last found for the task, or the empty string. */
  public String primaryZone(String job, int task) {
    return router(job, task).primaryZone();
  }

  /** As {@code job/store/number}. */
  public static String show(Wire.Partition id) {
    return PartitionState.show(id);
  }

  Router router(Wire.Partition id) {
    return router(id.getJob(), id.getTask());
  }

  private Router router(String job, int number) {
    var task = Locate.newBuilder().setJob(job).setTask(number).build();
    return routers.computeIfAbsent(task, key -> new Router(nodes, key));
  }

  static Description description(Reply reply) {
    if (!reply.hasDescription()) {
      throw Failure.malformed("it is not a description");
    }
    return reply.getDescription();
  }

  /** Tries until the primary answers, or for the configured timeout. */
  CompletableFuture<Reply> send(Wire.Partition id, Request.Builder request) {
    var router = router(id);
    var built = request.build();
    return Retry.start(router, config.timeout(), left -> router.call(built.toBuilder(), left));
  }

  Reply request(Wire.Partition id, Request.Builder request) {
    return router(id).await(send(id, request), retries, () -> send(id, request));
  }

  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    partitions.forEach(PartitionState::close);
    pages.close();
    sender.shutdown();
    nodes.close();
  }
}

package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One client's partitions share its threads and messages. Time passes only where a test says. */
class ManyPartitionsTest {
  private static final Duration HEDGE_AFTER = Duration.ofMillis(10);
  private static final Duration TIMEOUT = Duration.ofHours(1);

  private final ScriptedNode first = new ScriptedNode();
  private final ScriptedNode second = new ScriptedNode();
  private final ManualClock clock = new ManualClock();
  private final Client client =
      new Client(
          new ClientConfig(
              List.of(first.address), 64 << 20, HEDGE_AFTER, TIMEOUT, Credentials.NONE),
          () -> false,
          clock);

  @AfterEach
  void stop() {
    client.close();
    first.close();
    second.close();
  }

  /** Its cache is empty. */
  private TestOwner open(int task) {
    var owner = new TestOwner(client, "job", task);
    DevCluster.flushAndEvict(owner.partition);
    return owner;
  }

  @Test
  void aBatchSendsEachNodeOneMessage() {
    var batch = new ReadBatch();
    var values =
        IntStream.range(0, 40)
            .mapToObj(
                task -> {
                  var primary = task % 2 == 0 ? first : second;
                  first.route = first.route.toBuilder().setPrimary(primary.address).build();
                  return batch.get(open(task).partition, bytes("k" + task));
                })
            .toList();
    first.messages.set(0);
    second.messages.set(0);
    batch.send().join();
    for (int task = 0; task < 40; task++) {
      assertArrayEquals(bytes("k" + task), values.get(task).get());
    }
    assertEquals(List.of(20, 20), List.of(first.heard.size(), second.heard.size()));
    assertEquals(List.of(1, 1), List.of(first.messages.get(), second.messages.get()));
  }

  @Test
  void aBatchThatMemoryAnswersIsCompleteAtOnce() {
    var owner = open(0).put("written", "v");
    owner.get("read");
    var batch = new ReadBatch();
    batch.get(owner.partition, bytes("written"));
    batch.get(owner.partition, bytes("read"));
    assertTrue(batch.send().isDone());
    assertEquals(1, first.heard.size());
  }

  @Test
  void aBatchThatNobodyWaitsForIsHedgedByTheClock() {
    first.route = second.route = first.route.toBuilder().setStandby(second.address).build();
    var partition = open(0).partition;
    first.isSilent = true;
    var batch = new ReadBatch();
    var value = batch.get(partition, bytes("k"));
    var sent = batch.send();
    clock.advance(HEDGE_AFTER.minusNanos(1));
    assertEquals(0, partition.counters().hedgedReads.sum());
    clock.advance(Duration.ofNanos(1));
    assertEquals(1, partition.counters().hedgedReads.sum());
    sent.join();
    assertArrayEquals(bytes("k"), value.get());
  }

  @Test
  void aBatchTimesOutByTheClock() {
    var batch = new ReadBatch();
    batch.get(open(0).partition, bytes("k"));
    first.isSilent = true;
    var sent = batch.send();
    clock.advance(TIMEOUT.minusSeconds(1));
    assertFalse(sent.isDone());
    clock.advance(Duration.ofSeconds(5));
    assertTrue(sent.isDone());
    var thrown = assertThrows(CompletionException.class, sent::join);
    assertEquals(Failure.Kind.RETRY, ((Failure) thrown.getCause()).kind());
  }

  @Test
  void aTimeoutNamesTheErrorBeforeTheAttemptThatItCutShort() {
    var batch = new ReadBatch();
    batch.get(open(0).partition, bytes("k"));
    var busy = Wire.Refusal.newBuilder().setReason(Wire.Refusal.Reason.BUSY).setMessage("no room");
    first.script =
        request ->
            first.heard.size() == 1
                ? CompletableFuture.completedFuture(Wire.Reply.newBuilder().setRefusal(busy))
                : new CompletableFuture<>();
    var sent = batch.send();
    DevCluster.await("the refusal", clock::hasDueTimer);
    // A pause of the JVM, so that the second attempt is the last.
    clock.jump(TIMEOUT.minusSeconds(1));
    clock.advance(Duration.ofSeconds(2));
    var thrown = assertThrows(CompletionException.class, () -> sent.getNow(null));
    assertTrue(thrown.getMessage().contains("in time. Before that: no room"), thrown::getMessage);
  }

  @Test
  void aCancelledBatchIsNotSentAgain() {
    var batch = new ReadBatch();
    var owner = open(0);
    batch.get(owner.partition, bytes("k"));
    first.script = request -> new CompletableFuture<>();
    var sent = batch.send();
    DevCluster.await("the request", () -> first.heard.size() == 1);
    sent.cancel(false);
    first.script = ScriptedNode::serve;
    clock.advance(Duration.ofMinutes(1));
    owner.get("a later one");
    assertEquals(2, first.heard.size());
  }

  @Test
  void aBatchAsksAgainIfTheFloorHasPassedItsAnswer() {
    var owner = open(0);
    var stale = new CompletableFuture<Wire.Reply.Builder>();
    first.script =
        request -> {
          var reply = ScriptedNode.serve(request);
          if (request.hasAppend()) {
            reply.join().getProgressBuilder().setDurable(1).setFloor(1);
          } else if (request.getRead().getStores(0).getAtLeast() == 0) {
            return stale;
          } else {
            reply.join().getAnswersBuilder().getStoresBuilder(0).setOffset(1);
          }
          return reply;
        };
    var batch = new ReadBatch();
    var value = batch.get(owner.partition, bytes("k"));
    var sent = batch.send();
    DevCluster.flushAndEvict(owner.put("k", "k").commit().partition);
    var absent = Wire.Reply.newBuilder();
    absent.getAnswersBuilder().addStoresBuilder().addLookupsBuilder();
    stale.complete(absent);
    sent.join();
    assertArrayEquals(bytes("k"), value.get());
  }

  @Test
  void partitionsShareOneSenderAndOneThatIsStuckHoldsUpNoOther() {
    first.script =
        request ->
            request.getAppend().getPartition().getTask() == 0
                ? new CompletableFuture<>()
                : ScriptedNode.serve(request);
    var before = Thread.getAllStackTraces().keySet();
    var owners = IntStream.range(0, 200).mapToObj(this::open).toList();
    owners.forEach(owner -> owner.put("k", "v").commit());
    owners.stream().skip(1).forEach(owner -> assertTrue(owner.partition.drain(TIMEOUT)));
    assertEquals(0, owners.get(0).partition.offsets().applied());
    var started = Thread.getAllStackTraces().keySet().stream().filter(it -> !before.contains(it));
    assertEquals(1, started.filter(it -> it.getName().startsWith("tidemark-sender")).count());
  }
}

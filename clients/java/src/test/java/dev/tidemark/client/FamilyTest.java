package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An open family's reads agree with a map in which each member expires by its own retention. */
class FamilyTest {
  private static final Wire.Settings SETTINGS =
      Wire.Settings.newBuilder()
          .setEscapedPrefix(true)
          .setFamily(Wire.Family.newBuilder().setIsOpen(true))
          .build();

  /** A tag is four times its letter. */
  private static final Map<Character, Long> RETENTIONS_MS = Map.of('a', 0L, 'b', 200L, 'c', 1500L);

  private record Stored(String value, long written) {}

  private final TreeMap<String, Stored> model = new TreeMap<>();
  private Random random;
  private Partition partition;
  private long time;
  private int found;

  @ParameterizedTest
  @ValueSource(ints = {32 << 10, 256 << 10, 64 << 20})
  void readsAgreeWithAMap(int memoryBytes) {
    random = new Random(memoryBytes);
    var id = Wire.Partition.newBuilder().setJob(DevCluster.newJob()).setStore("s").build();
    long snapshot = Snapshots.EMPTY;
    try (var client = new Client(DevCluster.shared().config(memoryBytes))) {
      for (int open = 0; open < 3; open++) {
        partition = client.openWithoutLog(id, SETTINGS, snapshot, new PartitionCounters()).join();
        RETENTIONS_MS.forEach((letter, ms) -> partition.setRetention(letter * 0x01010101, ms));
        assertThrows(Failure.class, () -> partition.setRetention('b' * 0x01010101, 201));
        for (int step = 0; step < 4000; step++) {
          step();
        }
        snapshot = Snapshots.newId();
        partition.snapshot(snapshot).join();
        partition.close();
        var stored = client.snapshots().scan(id, snapshot, Range.ALL);
        assertEquals(live(model), shown(stored));
      }
    }
    assertTrue(found > 10_000, "too few reads found anything");
  }

  /** It would make a plain store, whose snapshots no later node could open as a family. */
  @Test
  void aNodeThatKnowsNoFamiliesIsNotAskedToOpenOne() throws Exception {
    try (var node = new ScriptedNode()) {
      var asked = new CopyOnWriteArrayList<Wire.Request.BodyCase>();
      var usual = node.handler;
      node.handler =
          request -> {
            asked.add(request.getBodyCase());
            var description = Wire.Description.newBuilder().setFormat(3);
            return request.hasDescribe()
                ? CompletableFuture.completedFuture(
                    Wire.Reply.newBuilder().setDescription(description))
                : usual.apply(request);
          };
      var config =
          new ClientConfig(
              List.of(node.address),
              1 << 20,
              Duration.ofMillis(10),
              DevCluster.LIMIT,
              Credentials.NONE);
      try (var client = new Client(config)) {
        var id = Wire.Partition.newBuilder().setJob("job").setStore("s").build();
        var opening = client.openWithoutLog(id, SETTINGS, Snapshots.EMPTY, new PartitionCounters());
        var thrown = assertThrows(CompletionException.class, opening::join);
        assertTrue(thrown.getMessage().contains("a family needs format 4"), thrown::getMessage);
        assertFalse(asked.contains(Wire.Request.BodyCase.OPEN));
      }
    }
  }

  /** With its tag. */
  private String prefix(int prefixes) {
    return random.nextInt(prefixes)
        + "\0\1"
        + Character.toString('a' + random.nextInt(3)).repeat(4);
  }

  /** Some have no suffix. */
  private String key(int prefixes) {
    return prefix(prefixes) + (random.nextInt(4) == 0 ? "" : random.nextInt(30));
  }

  private void step() {
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> Stream.generate(() -> key(20)).limit(4).forEach(this::write);
      case 3, 4 -> get(key(20));
      case 5 -> Stream.generate(() -> key(100_000)).limit(20).forEach(this::get);
      case 6, 7 -> scan(prefix(25));
      case 8 -> scan(random.nextInt(20) + "\0\1");
      case 9 ->
          partition.prefetchAll(
              List.of(Wanted.key(bytes(key(25))), Wanted.prefix(bytes(prefix(25)))));
      case 10 -> {
        // At first the cache stays complete, if it has the memory.
        if (time > 2000) {
          partition.state.evict(2 + random.nextInt(30));
        } else {
          clear(prefix(20));
        }
      }
      default -> {
        partition.commit();
        assertTrue(random.nextInt(20) > 0 || partition.flush(DevCluster.LIMIT));
      }
    }
  }

  private void write(String key) {
    var value = random.nextInt(5) == 0 ? null : "v" + random.nextInt();
    partition.put(bytes(key), bytes(value), ++time);
    model.compute(key, (same, old) -> value == null ? null : new Stored(value, time));
  }

  private void clear(String prefix) {
    var rows = model.subMap(prefix, prefix + "z");
    rows.keySet().forEach(key -> partition.put(bytes(key), null, time));
    rows.clear();
  }

  private void get(String key) {
    var value = partition.get(bytes(key));
    var shown = value == null ? List.of() : List.of(key + "=" + new String(value, UTF_8));
    assertEquals(live(model.subMap(key, true, key, true)), shown);
  }

  private void scan(String start) {
    var shown = shown(partition.range(Range.prefix(bytes(start)), false));
    assertEquals(live(model.subMap(start, start + "z")), shown);
    found += shown.size();
  }

  private static List<String> shown(RowIterator rows) {
    return rows.toList().stream()
        .map(row -> new String(row.key, UTF_8) + "=" + new String(row.value, UTF_8))
        .toList();
  }

  private List<String> live(Map<String, Stored> rows) {
    return rows.entrySet().stream()
        .filter(row -> isLive(row.getKey(), row.getValue()))
        .map(row -> row.getKey() + "=" + row.getValue().value)
        .toList();
  }

  private boolean isLive(String key, Stored row) {
    long retentionMs = RETENTIONS_MS.get(key.charAt(key.indexOf('\1') + 1));
    return retentionMs == 0 || row.written + retentionMs > time;
  }
}
